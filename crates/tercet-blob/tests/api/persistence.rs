//! Blobs that outlive their host's process.

use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet::{Node, NodeKey, ReferenceError, Remote};
use tercet_blob::protocol::OfferRequest;
use tercet_blob::{BlobConfig, BlobError, BlobHash, BlobRef, Blobs};

use crate::address::allocate_address;
use crate::authority::{join_blob, read_first_piece};
use crate::support::*;

/// Starts the node with the state in `directory`, whose loader hosts the file `content` there.
async fn start_host(directory: &Path, address: SocketAddr) -> Result<(Node, Arc<Mutex<Option<Blobs>>>)> {
    let (path, loaded) = (directory.join("content"), Arc::new(Mutex::new(None)));
    let slot = Arc::downgrade(&loaded);
    let builder = Node::builder().key(NodeKey::from_bytes([1; 32])).state_directory(directory.join("state"));
    let builder = builder.listen(address).object_loader(move |node, _| {
        let (blobs, path): (_, PathBuf) = (Blobs::new(&node, BlobConfig::default()), path.clone());
        slot.upgrade().inspect(|slot| *slot.lock() = Some(blobs.clone()));
        async move { blobs.host_file_with_tree(&path, path.with_extension("tree")).await.map(Some) }
    });
    Ok((builder.start().await?, loaded))
}

/// Restarts the host of `content` once `recipient_count` saves have half of it, after their giver has stopped. The new host has
/// `new_content`. Returns the saves' results, and the bytes that the new host has sent.
async fn restart_during_saves(
    directory: &Path,
    [content, new_content]: [&bytes::Bytes; 2],
    recipient_count: usize,
) -> Result<(Vec<Result<(), BlobError>>, u64)> {
    std::fs::write(directory.join("content"), new_content)?;
    let (host, _) = start_host(directory, allocate_address()).await?;
    let address = host.local_address().expect("it listens");
    let (blob, gate) =
        GatedStorage::host(&Blobs::new(&host, BlobConfig::default()), content, content.len() / 2).await?;
    let giver = start_node().await?;
    let giver_blob: BlobRef = give_blob(&host.host_persistent(1.into(), blob)?, &giver).await?;
    let mut saves = Vec::new();
    for (index, recipient) in try_join_all((0..recipient_count).map(|_| start_node())).await?.iter().enumerate() {
        let fetch = recipient.fetch(&give_blob(&giver_blob, recipient).await?);
        saves.push(RunningSave::start(fetch, &directory.join(index.to_string())));
    }
    try_join_all(saves.iter().map(|save| save.wait_for_bytes(content.len() / 8))).await?;
    giver.node().shutdown_within(Duration::ZERO).await;
    host.shutdown_within(Duration::ZERO).await;
    drop((host, gate));

    let (_host, loaded) = start_host(directory, address).await?;
    let results = try_join_all(saves.into_iter().map(RunningSave::join)).await?;
    let sent_bytes = loaded.lock().as_ref().map_or(0, |blobs| blobs.statistics().sent_bytes);
    Ok((results.into_iter().map(|result| result.map(drop)).collect(), sent_bytes))
}

#[tokio::test]
async fn fetches_continue_after_a_restart_without_their_giver() -> Result<()> {
    for recipient_count in [1, 4] {
        let (directory, content) = (tempfile::tempdir()?, create_content(0, 8 * MIB));
        let (results, sent_bytes) = restart_during_saves(directory.path(), [&content; 2], recipient_count).await?;
        for (index, result) in results.into_iter().enumerate() {
            result?;
            assert!(std::fs::read(directory.path().join(index.to_string()))? == content);
        }
        assert!((1..(recipient_count * content.len()) as u64).contains(&sent_bytes), "sent_bytes={sent_bytes}");
    }
    Ok(())
}

#[tokio::test]
async fn other_content_after_a_restart_is_refused() -> Result<()> {
    let (directory, contents) = (tempfile::tempdir()?, [0, 1].map(|seed| create_content(seed, 8 * MIB)));
    let (results, _) = restart_during_saves(directory.path(), contents.each_ref(), 1).await?;
    assert!(matches!(results[..], [Err(BlobError::UnexpectedHash { .. })]), "{results:?}");
    Ok(())
}

#[tokio::test]
async fn revocation_during_a_restart_fails_the_fetch() -> Result<()> {
    let (directory, content) = (tempfile::tempdir()?, create_content(0, 8 * MIB));
    std::fs::write(directory.path().join("content"), &content)?;
    let (host, _) = start_host(directory.path(), allocate_address()).await?;
    let address = host.local_address().expect("it listens");
    let (blob, gate) = GatedStorage::host(&Blobs::new(&host, BlobConfig::default()), &content, MIB).await?;
    let (giver, recipient) = (start_node().await?, start_node().await?);
    let (revocable, revoker) = give_blob(&host.host_persistent(1.into(), blob)?, &giver).await?.revocable();
    let fetch = recipient.fetch(&give_blob(&revocable, &recipient).await?);
    // The fetch cannot write, and so cannot end, before the revocation has.
    let (storage, write_gate) = GatedStorage::create_destination(content.len() / 2);
    let fetch = tokio::spawn(fetch.write_to(storage));
    wait_until(|| recipient.statistics().received_bytes > 0).await?;
    host.shutdown_within(Duration::ZERO).await;
    drop((host, gate));
    let (revocation, restart) = tokio::join!(revoker.revoke(), start_host(directory.path(), address));
    let _host = (revocation?, restart?);
    drop(write_gate);
    let result = tokio::time::timeout(TEST_TIMEOUT, fetch).await??;
    assert!(matches!(result, Err(BlobError::Reference(ReferenceError::Revoked))), "{result:?}");
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the holder has read a peer's copy")]
async fn revocation_ends_access_to_a_peer_that_the_previous_process_has_introduced() {
    let read_after_revocation = async {
        let (directory, content, address) = (tempfile::tempdir()?, create_content(0, MIB), allocate_address());
        std::fs::write(directory.path().join("content"), &content)?;
        let (host, _) = start_host(directory.path(), address).await?;
        let config = BlobConfig { source_lifetime: 5 * TEST_TIMEOUT, ..BlobConfig::default() };
        let blob = host.host_persistent(1.into(), Blobs::new(&host, config).host_bytes(content).await?)?;
        let (giver, holder) = (start_node().await?, start_node().await?);
        let seed = start_node_with(BlobConfig { serve_timeout: 5 * TEST_TIMEOUT, ..BlobConfig::default() }).await?;
        fetch_gift(&blob, &seed).await?;
        let (revocable, revoker) = give_blob(&blob, &giver).await?.revocable();
        let gift = give_blob(&revocable, &holder).await?;
        let source = join_blob(&gift, None).await?.peers.introductions.remove(0).source;
        read_first_piece(&source).await?;
        host.shutdown_within(Duration::ZERO).await;
        drop((host, blob));
        let _host = start_host(directory.path(), address).await?;
        revoker.revoke().await?;
        anyhow::Ok(read_first_piece(&source).await)
    };
    assert!(read_after_revocation.await.unwrap().is_err(), "the holder has read a peer's copy");
}

#[tokio::test]
#[should_panic(expected = "the restart has not waited for the fetch")]
async fn grace_period_of_a_planned_restart_waits_for_a_fetch_between_two_ranges() {
    let measure_restart = async {
        let (directory, recipient) = (tempfile::tempdir()?, start_node().await?);
        let (host, _) = start_host(directory.path(), allocate_address()).await?;
        let blob = Blobs::new(&host, BlobConfig::default()).host_bytes(create_content(0, MIB)).await?;
        let source = give_blob(&blob, &recipient).await?.open_blob().await?.source.context("no source")?;
        let request = OfferRequest { missing: vec![0xff].into(), is_import: false, ended_offer: None };
        source.request_offer(request).await?.map_err(anyhow::Error::msg)?;
        let start = std::time::Instant::now();
        host.shutdown_for_restart(TEST_TIMEOUT).await;
        anyhow::Ok(start.elapsed())
    };
    assert!(measure_restart.await.unwrap() >= TEST_TIMEOUT, "the restart has not waited for the fetch");
}

#[tokio::test]
async fn tree_file_is_reused_unless_it_is_damaged_or_outdated() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let (path, tree_path) = (directory.path().join("content"), directory.path().join("tree"));
    // Returns the inode of the tree file, which changes when that is replaced.
    let host_file = async |content: &[u8]| {
        let blob = node.host_file_with_tree(&path, &tree_path).await?;
        assert!(node.fetch(&blob).expect_hash(BlobHash::compute(content)).to_bytes().await? == content);
        anyhow::Ok(tree_path.metadata()?.ino())
    };
    for (seed, length) in [(0, 0), (1, MIB), (2, MIB + 1)] {
        let content = create_content(seed, length);
        std::fs::write(&path, &content)?;
        let inode = host_file(&content).await?;
        assert_eq!(host_file(&content).await?, inode);
        std::fs::File::options().write(true).open(&tree_path)?.write_all_at(b"damage", 200)?;
        assert_ne!(host_file(&content).await?, inode);
    }
    let content = std::fs::read(&path)?;
    assert!(matches!(node.host_file_with_tree(&path, &path).await, Err(BlobError::Io(_))));
    assert!(std::fs::read(&path)? == content);
    Ok(())
}

#[tokio::test]
async fn overwrite_that_restores_the_modification_time_gets_its_own_hash() -> Result<()> {
    let (node, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(1, MIB));
    let (path, tree_path) = (directory.path().join("content"), directory.path().join("tree"));
    std::fs::write(&path, create_content(0, MIB))?;
    node.host_file_with_tree(&path, &tree_path).await?;
    let (file, modified_at) = (std::fs::File::options().write(true).open(&path)?, path.metadata()?.modified()?);
    file.write_all_at(&content, 0)?;
    file.set_modified(modified_at)?;
    advance_change_time(&path).await?;
    let blob = node.host_file_with_tree(&path, &tree_path).await?;
    assert_eq!(blob.get_description().await?.hash, BlobHash::compute(&content));
    Ok(())
}

/// Writes the tree file of release 0.4.0 for the file at `path`, as if that had `content`, which has one block.
fn write_earlier_tree(path: &Path, tree_path: &Path, content: &[u8]) -> Result<()> {
    let (file, hash) = (path.metadata()?, blake3::hash(content));
    let version =
        [file.ino() as i64, file.len() as i64, file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
    let checksum = blake3::hash(&[version.map(i64::to_le_bytes).as_flattened(), hash.as_bytes()].concat());
    Ok(std::fs::write(tree_path, [*b"tercet blob hash tree, format 1\n", hash.into(), checksum.into()].concat())?)
}

#[tokio::test]
async fn tree_of_the_earlier_release_is_used_until_it_contradicts_its_file() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let (path, tree_path) = (directory.path().join("content"), directory.path().join("tree"));
    std::fs::write(&path, "new")?;
    write_earlier_tree(&path, &tree_path, b"old")?;
    let blob = node.host_file_with_tree(&path, &tree_path).await?;
    assert_eq!(blob.get_description().await?.hash, BlobHash::compute(b"old"));
    assert!(node.fetch(&blob).to_bytes().await.is_err());
    assert_eq!(node.fetch(&node.host_file_with_tree(&path, &tree_path).await?).to_bytes().await?, "new");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn file_with_more_than_its_reported_length_is_refused() -> Result<()> {
    assert!(matches!(start_node().await?.host_file("/proc/self/status").await, Err(BlobError::Io(_))));
    Ok(())
}
