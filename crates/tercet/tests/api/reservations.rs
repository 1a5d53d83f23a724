//! Handlers that reserve memory for their results.

use tercet::{Bytes, Config, Context, Remote};

use crate::support::*;

const RESULT_BYTES: usize = 700 << 10;

#[tercet::interface]
trait Source {
    /// Returns the result of `next` if that is present.
    async fn read(&self, context: Context, next: Option<SourceRef>, uses_context: bool) -> Bytes;
}

struct SourceServer;

impl Source for SourceServer {
    async fn read(&self, context: Context, next: Option<SourceRef>, uses_context: bool) -> Bytes {
        context.reserve_result(RESULT_BYTES).await.unwrap();
        match next {
            Some(next) if uses_context => {
                tokio::spawn(next.with_context(&context).read(None, false)).await.unwrap().unwrap()
            }
            Some(next) => next.read(None, false).await.unwrap(),
            None => vec![0; RESULT_BYTES].into(),
        }
    }
}

#[tokio::test]
async fn reservation_does_not_block_that_of_a_nested_call() {
    for uses_context in [false, true] {
        // The pool has room for one result.
        let host = start_node_with(Config { max_buffered_bytes: 1 << 20, ..Config::default() }).await;
        let (caller, object) = (start_node().await, SourceRef::new(&host, SourceServer));
        let [outer, inner] = [connect(&caller, &host, &object).await, connect(&caller, &host, &object).await];
        assert_eq!(outer.read(Some(inner), uses_context).await.unwrap().len(), RESULT_BYTES);
    }
}
