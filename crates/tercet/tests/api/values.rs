//! References, streams and large vectors inside serde's derived types. `src/payload/tests.rs` covers plain data.

use std::net::IpAddr;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tercet::ByteStream;

use crate::support::*;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Upload {
    Named {
        data: ByteStream,
        name: String,
    },
    Routed {
        data: ByteStream,
        #[serde(flatten)]
        route: Route,
    },
}

#[derive(Serialize, Deserialize)]
struct Route {
    origin: IpAddr,
    target: ServiceRef,
}

#[tercet::interface]
trait Store {
    async fn route(&self, upload: Upload) -> Option<String> {
        let Upload::Routed { data, route } = upload else { return None };
        Some(format!("{} {:?}", route.origin, route.target.upload(ByteStream::from_stream(data)).await))
    }

    async fn echo(&self, data: Vec<u8>, update: Option<Option<()>>) -> (Vec<u8>, Option<Option<()>>) {
        (data, update)
    }
}

impl Store for () {}

#[tokio::test]
async fn stream_survives_a_variant_that_does_not_match() -> Result<()> {
    let (client, host) = start_pair().await;
    let store = connect(&client, &host.node, &StoreRef::new(&host.node, ())).await;
    let route = Route { origin: [192, 0, 2, 1].into(), target: host.service.clone() };
    let result = store.route(Upload::Routed { data: b"data".to_vec().into(), route }).await?;
    assert_eq!(result.unwrap(), r#"192.0.2.1 Ok(Ok(b"data"))"#);
    Ok(())
}

#[tokio::test]
async fn large_byte_vector_and_nested_option_arrive_equal() -> Result<()> {
    let (_host, store) = host_remotely(|node| StoreRef::new(node, ())).await;
    let data = vec![255; 11 << 20];
    assert!(store.echo(data.clone(), Some(None)).await? == (data, Some(None)));
    Ok(())
}
