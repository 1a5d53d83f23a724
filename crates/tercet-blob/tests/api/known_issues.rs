//! The entries of `docs/known-issues.md`. Each test is expected to fail.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tercet::{Config, Node};
use tercet_blob::{BlobConfig, BlobRef, Blobs, Storage};

use crate::support::*;

const CALL_TIMEOUT: Duration = Duration::from_millis(200);

async fn start_node_with_short_timeout() -> Blobs {
    let config = Config { call_timeout: CALL_TIMEOUT, ..Config::default() };
    Blobs::new(&Node::builder().config(config).start().await.unwrap(), BlobConfig::default())
}

#[tokio::test]
#[should_panic(expected = "the upload timed out")]
async fn progress_of_an_upload_restarts_the_timeout_of_its_call() {
    struct SlowZeros;

    impl Storage for SlowZeros {
        fn read_at(&self, _: u64, buffer: &mut [u8]) -> io::Result<()> {
            std::thread::sleep(CALL_TIMEOUT / 5);
            buffer.fill(0);
            Ok(())
        }
    }

    #[tercet::interface]
    trait Store {
        async fn put(&self, blob: BlobRef) -> bool;
    }

    impl Store for Blobs {
        async fn put(&self, blob: BlobRef) -> bool {
            self.fetch(&blob).to_bytes().await.is_ok()
        }
    }

    let (server, client) = (start_node().await.unwrap(), start_node_with_short_timeout().await);
    let uri = server.node().publish("store", &StoreRef::new(server.node(), server.clone())).unwrap();
    let store: StoreRef = client.node().connect(&uri).await.unwrap();
    let blob = client.host_storage(Arc::new(SlowZeros), 2 * MIB as u64).await.unwrap();
    assert!(store.put(blob).await.expect("the upload timed out"));
}

#[tokio::test]
#[should_panic(expected = "the save still waits")]
async fn save_ends_behind_a_paused_process() {
    let (node, directory) = (start_node_with_short_timeout().await, tempfile::tempdir().unwrap());
    let partial_directory = directory.path().join(format!(".tercet-partial-{}", rustix::process::geteuid().as_raw()));
    std::fs::create_dir(&partial_directory).unwrap();
    let tree_file =
        File::create(partial_directory.join(format!("{}.tree", &blake3::hash(b"blob").to_hex()[..32]))).unwrap();
    tree_file.lock().unwrap();
    let save = node.fetch(&node.host_bytes(vec![0; MIB]).await.unwrap()).save(directory.path().join("blob"));
    _ = tokio::time::timeout(CALL_TIMEOUT * 5, save).await.expect("the save still waits");
}
