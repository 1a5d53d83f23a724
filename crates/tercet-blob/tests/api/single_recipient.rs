//! A host and one recipient.

use std::fs;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tercet::Node;
use tercet_blob::{BlobConfig, BlobError, BlobHash, BlobRef, Blobs};

use crate::support::*;

#[tokio::test]
async fn blobs_of_every_boundary_length_arrive_in_files_and_in_memory() -> Result<()> {
    let (host, recipient, directory) = (start_node().await?, start_node().await?, tempfile::tempdir()?);
    let (input, output) = (directory.path().join("input"), directory.path().join("output"));
    for length in [0, 1, 256 << 10, (256 << 10) + 1, 320 << 10, (320 << 10) + 1025, MIB - 1, MIB, 3 * MIB + 7] {
        let content = create_content(0, length);
        fs::write(&input, &content)?;
        let blob = give_blob(&host.host_file(&input).await?, &recipient).await?;
        let description = recipient.fetch(&blob).save(&output).await?;
        assert_eq!((description.hash, description.length), (BlobHash::compute(&content), length as u64));
        assert!(fs::read(&output)? == content, "length={length}");
        assert_eq!(directory.path().read_dir()?.count(), 2, "length={length}");
        assert!(fetch_gift(&host.host_bytes(content.clone()).await?, &recipient).await? == content, "length={length}");
    }
    assert_eq!(host.statistics().sent_bytes, recipient.statistics().received_bytes);
    Ok(())
}

#[tokio::test]
async fn progress_rises_from_zero_to_the_length() -> Result<()> {
    let (host, recipient) = (start_node().await?, start_node().await?);
    let blob = give_blob(&host.host_bytes(create_content(0, 2 * MIB + 1)).await?, &recipient).await?;
    let reports = Arc::new(Mutex::new(Vec::new()));
    let callback_reports = reports.clone();
    let fetch =
        recipient.fetch(&blob).on_progress(move |progress| callback_reports.lock().push(progress.verified_bytes));
    fetch.to_bytes().await?;
    let reports = reports.lock();
    assert!(reports.is_sorted_by(|earlier, later| earlier < later) && reports.len() > 2, "{reports:?}");
    assert_eq!((reports[0], reports.last()), (0, Some(&(2 * MIB as u64 + 1))));
    Ok(())
}

#[tokio::test]
async fn unexpected_hash_and_excess_length_are_refused_before_any_piece() -> Result<()> {
    let (host, recipient) = (start_node().await?, start_node().await?);
    let content = create_content(0, MIB);
    let blob = give_blob(&host.host_bytes(content.clone()).await?, &recipient).await?;
    let result = recipient.fetch(&blob).expect_hash(BlobHash::compute(b"other")).to_bytes().await;
    assert!(matches!(result, Err(BlobError::UnexpectedHash { .. })), "{result:?}");
    let result = recipient.fetch(&blob).max_length(MIB as u64 - 1).to_bytes().await;
    assert!(matches!(result, Err(BlobError::TooLong { .. })), "{result:?}");
    assert_eq!(host.statistics().sent_bytes, 0);
    let fetch = recipient.fetch(&blob).expect_hash(BlobHash::compute(&content)).max_length(MIB as u64);
    assert!(fetch.to_bytes().await? == content);
    Ok(())
}

#[tokio::test]
async fn small_blob_takes_one_call() -> Result<()> {
    let (host, recipient) = (start_node().await?, start_node().await?);
    fetch_gift(&host.host_bytes(create_content(0, 100_000)).await?, &recipient).await?;
    assert_eq!(recipient.node().statistics().counters.calls_completed, 1);
    Ok(())
}

#[tokio::test]
async fn node_that_does_not_listen_uploads_a_blob() -> Result<()> {
    #[tercet::interface]
    trait Store {
        async fn put(&self, blob: BlobRef) -> Option<BlobHash>;
    }

    impl Store for Blobs {
        async fn put(&self, blob: BlobRef) -> Option<BlobHash> {
            Some(BlobHash::compute(&self.fetch(&blob).to_bytes().await.ok()?))
        }
    }

    let (server, content) = (start_node().await?, create_content(0, 2 * MIB));
    let uri = server.node().publish("store", &StoreRef::new(server.node(), server.clone()))?;
    let client = Blobs::new(&Node::builder().start().await?, BlobConfig::default());
    let store: StoreRef = client.node().connect(&uri).await?;
    assert_eq!(store.put(client.host_bytes(content.clone()).await?).await?, Some(BlobHash::compute(&content)));
    Ok(())
}

#[tokio::test]
async fn one_node_fetches_a_blob_many_times_at_once() -> Result<()> {
    let (host, recipient, content) = (start_node().await?, start_node().await?, create_content(0, MIB / 2));
    let blob = host.host_bytes(content.clone()).await?;
    let copies = futures_util::future::try_join_all((0..60).map(|_| fetch_gift(&blob, &recipient))).await?;
    assert!(copies.iter().all(|copy| *copy == content));
    Ok(())
}
