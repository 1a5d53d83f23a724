//! Fetches that outlast a timeout or a lifetime.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{CallError, Config, Node, Remote, UnknownReason};
use tercet_blob::protocol::{OfferRequest, SourceRef};
use tercet_blob::{BlobConfig, BlobError, BlobRef, Blobs, Storage};

use crate::support::*;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Each MiB takes a fifth of `CALL_TIMEOUT`, however many are read at once.
#[derive(Default)]
struct SlowZeros(parking_lot::Mutex<u64>);

const SLOW_LENGTH: u64 = 10 * MIB as u64;

impl Storage for SlowZeros {
    fn read_at(&self, _: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut read_bytes = self.0.lock();
        *read_bytes += buffer.len() as u64;
        // The first pass computes the hash.
        if *read_bytes > SLOW_LENGTH {
            std::thread::sleep((CALL_TIMEOUT / 5).mul_f64(buffer.len() as f64 / MIB as f64));
        }
        buffer.fill(0);
        Ok(())
    }
}

#[tercet::interface(concurrent)]
trait Store {
    async fn put(&self, blob: BlobRef) -> bool;
    async fn save_blob(&self, blob: BlobRef, path: PathBuf) -> bool;
}

impl Store for Blobs {
    async fn put(&self, blob: BlobRef) -> bool {
        self.fetch(&blob).to_bytes().await.is_ok()
    }

    async fn save_blob(&self, blob: BlobRef, path: PathBuf) -> bool {
        self.fetch(&blob).save(path).await.is_ok()
    }
}

/// Returns a client with a short `call_timeout`, and its reference to a new store.
async fn connect_to_store(config: Config) -> Result<(Blobs, StoreRef)> {
    let config = Config { call_timeout: CALL_TIMEOUT, ..config };
    let client = Blobs::new(&Node::builder().config(config).start().await?, BlobConfig::default());
    let server = start_node().await?;
    let uri = server.node().publish("store", &StoreRef::new(server.node(), server.clone()))?;
    let store = client.node().connect(&uri).await?;
    Ok((client, store))
}

fn is_timeout(result: &Result<bool, CallError>) -> bool {
    matches!(result, Err(CallError::OutcomeUnknown(UnknownReason::Timeout { .. })))
}

#[tokio::test]
async fn progress_of_an_upload_restarts_the_timeout_of_its_call() -> Result<()> {
    let (client, store) = connect_to_store(Config::default()).await?;
    assert!(store.put(client.host_storage(Arc::new(SlowZeros::default()), SLOW_LENGTH).await?).await?);
    Ok(())
}

#[tokio::test]
async fn progress_of_a_fetch_from_a_third_node_restarts_the_timeout_too() -> Result<()> {
    let ((client, store), host) = (connect_to_store(Config::default()).await?, start_node().await?);
    let blob = host.host_storage(Arc::new(SlowZeros::default()), SLOW_LENGTH).await?;
    assert!(store.put(give_blob(&blob, &client).await?).await?);
    Ok(())
}

/// The stream has the store's longer timeout, as it has a longer one in a queue.
#[tokio::test]
async fn wait_for_the_stream_of_a_small_upload_restarts_the_timeout_of_its_call() -> Result<()> {
    let (client, store) = connect_to_store(Config::default()).await?;
    let (blob, gate) = GatedStorage::host(&client, &create_content(0, 1000), 0).await?;
    let call = store.put(blob);
    tokio::time::sleep(CALL_TIMEOUT * 3 / 2).await;
    drop(gate);
    assert!(call.await?);
    Ok(())
}

#[tokio::test]
async fn shutdown_of_an_uploader_waits_for_its_upload() -> Result<()> {
    let client = Blobs::new(&Node::builder().start().await?, BlobConfig::default());
    let server = start_node().await?;
    let uri = server.node().publish("store", &StoreRef::new(server.node(), server.clone()))?;
    let (blob, gate) = GatedStorage::host(&client, &create_content(0, 16 * MIB), MIB).await?;
    let call = client.node().connect::<StoreRef>(&uri).await?.put(blob);
    wait_until(|| server.statistics().received_bytes > 0).await?;
    let open_gate = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        drop(gate)
    };
    assert!(tokio::join!(biased; client.node().shutdown_within(TEST_TIMEOUT), open_gate, call).2?);
    Ok(())
}

/// Shuts an uploader down while the save of its blob of `length` bytes waits for a lock. Returns whether that save succeeds.
async fn shut_down_during_queued_upload(length: usize) -> Result<bool> {
    let (client, server, directory) = (start_node().await?, start_node().await?, tempfile::tempdir()?);
    let (store, path) = (StoreRef::new(server.node(), server.clone()), directory.path().join("blob"));
    let store: StoreRef = client.node().connect(&server.node().publish("store", &store)?).await?;
    // A save that is no longer polled keeps its lock for 5 s.
    let (stalled_blob, _gate) = GatedStorage::host(&server, &create_content(0, 1000), 0).await?;
    let mut stalled_save = Box::pin(server.fetch(&stalled_blob).save(&path));
    tokio::select! {
        result = &mut stalled_save => anyhow::bail!("the stalled save has ended with {result:?}"),
        result = wait_until(|| find_partial_file(directory.path(), "data").is_some()) => result?,
    }
    let call = store.save_blob(client.host_bytes(create_content(1, length)).await?, path.clone());
    wait_until(|| client.node().statistics().counters.calls_handled > 0).await?;
    let release_lock = async { drop(stalled_save) };
    Ok(tokio::join!(biased; client.node().shutdown_within(TEST_TIMEOUT), release_lock, call).2?)
}

#[tokio::test]
async fn shutdown_of_an_uploader_waits_for_a_small_upload_whose_save_is_queued() -> Result<()> {
    assert!(shut_down_during_queued_upload(1000).await?);
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the upload has failed")]
async fn shutdown_of_an_uploader_waits_for_a_large_upload_whose_save_is_queued() {
    assert!(shut_down_during_queued_upload(MIB).await.unwrap(), "the upload has failed");
}

#[tokio::test]
async fn wait_for_the_admission_of_a_host_restarts_the_timeout_of_the_call() -> Result<()> {
    let ((client, store), host) = (connect_to_store(Config::default()).await?, start_node().await?);
    let blob = host.host_bytes(create_content(0, MIB)).await?;
    let mut sources = Vec::new();
    for _ in 0..24 {
        sources.extend(give_blob(&blob, &start_node().await?).await?.open_blob().await?.source);
    }
    // Each stays admitted for as long as it reads.
    let read_pieces = async |source: &SourceRef| {
        source.request_offer(OfferRequest { missing: vec![1].into(), is_import: false, ended_offer: None }).await?.ok();
        anyhow::Ok(source.read(vec![0].into(), 0, None).await?.ok())
    };
    try_join_all(sources.iter().map(read_pieces)).await?;
    let call = store.put(give_blob(&blob, &client).await?);
    let start = std::time::Instant::now();
    while start.elapsed() < CALL_TIMEOUT * 3 / 2 {
        try_join_all(sources.iter().map(read_pieces)).await?;
    }
    drop(sources);
    assert!(call.await?);
    Ok(())
}

#[tokio::test]
async fn fixed_deadline_and_stalled_upload_still_time_out() -> Result<()> {
    let (client, store) = connect_to_store(Config::default()).await?;
    let blob = client.host_storage(Arc::new(SlowZeros::default()), SLOW_LENGTH).await?;
    assert!(is_timeout(&store.with_timeout(CALL_TIMEOUT).put(blob).await));
    let (blob, _gate) = GatedStorage::host(&client, &create_content(0, 4 * MIB), 2 * MIB).await?;
    assert!(is_timeout(&store.put(blob).await));
    Ok(())
}

#[tokio::test]
async fn caller_without_the_feature_keeps_its_timeout() -> Result<()> {
    let masked_features = !Config::default().masked_features;
    let (client, store) = connect_to_store(Config { masked_features, ..Config::default() }).await?;
    assert!(is_timeout(&store.put(client.host_storage(Arc::new(SlowZeros::default()), SLOW_LENGTH).await?).await));
    Ok(())
}

fn get_tree_path(directory: &std::path::Path) -> std::path::PathBuf {
    let partial_directory = directory.join(format!(".tercet-partial-{}", rustix::process::geteuid().as_raw()));
    partial_directory.join(format!("{}.tree", &blake3::hash(b"blob").to_hex()[..32]))
}

#[tokio::test]
async fn save_ends_behind_a_paused_process() -> Result<()> {
    let (node, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, MIB));
    let (tree_path, path) = (get_tree_path(directory.path()), directory.path().join("blob"));
    std::fs::create_dir(tree_path.parent().expect("it has a directory"))?;
    let tree_file = File::create(tree_path)?;
    tree_file.lock()?;
    RunningSave::start(node.fetch(&node.host_bytes(content.clone()).await?), &path).join().await??;
    assert!(std::fs::read(path)? == content);
    Ok(())
}

#[tokio::test]
async fn save_whose_lock_was_broken_ends_as_superseded() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let (blob, _gate) = GatedStorage::host(&node, &create_content(0, 4 * MIB), 2 * MIB).await?;
    let save = RunningSave::start(node.fetch(&blob), &directory.path().join("blob"));
    save.wait_for_bytes(1).await?;
    std::fs::remove_file(get_tree_path(directory.path()))?;
    assert!(matches!(save.join().await?, Err(BlobError::Superseded)));
    Ok(())
}

#[tokio::test]
async fn save_that_completes_before_it_notices_its_broken_lock_ends_as_superseded() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let (blob, gate) = GatedStorage::host(&node, &create_content(0, MIB), MIB / 2).await?;
    let save = RunningSave::start(node.fetch(&blob), &directory.path().join("blob"));
    save.wait_for_bytes(1).await?;
    for extension in ["tree", "data"] {
        std::fs::remove_file(find_partial_file(directory.path(), extension).expect("the save has created it"))?;
    }
    drop(gate);
    let result = save.join().await?;
    assert!(matches!(result, Err(BlobError::Superseded)), "{result:?}");
    Ok(())
}
