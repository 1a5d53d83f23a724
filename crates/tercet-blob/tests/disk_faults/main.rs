//! Saves of streams and blobs on a disk whose system calls fail.

#![cfg(target_os = "linux")]

#[path = "../../../tercet/tests/support/address.rs"]
mod address;
mod disk;
#[expect(dead_code, reason = "it is shared with the tests of the API")]
#[path = "../api/support.rs"]
mod support;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tercet::{ByteStream, Node, NodeKey};
use tercet_blob::{BlobConfig, BlobError, Blobs};

use self::disk::{Disk, Event, Operation, Response};
use self::support::*;

const SMALL_LENGTH: usize = 10_000;
/// Enough for a synchronization beside the writes.
const LARGE_LENGTH: usize = 2 * MIB + 300_000;

/// Fails the `operation` with that index on the hash tree, or on all else. Returns it, once it has happened.
fn fail_operation(disk: &Disk, (operation, is_tree): (Operation, bool), index: usize) -> Arc<Mutex<Option<Event>>> {
    let (failure, mut indices) = (Arc::new(Mutex::new(None)), 0..);
    let recorded_failure = failure.clone();
    disk.set_policy(move |event| {
        let is_counted = event.operation == operation && (event.path.extension() == Some("tree".as_ref())) == is_tree;
        if !is_counted || indices.next() != Some(index) {
            return Response::Succeed;
        }
        *recorded_failure.lock() = Some(event.clone());
        Response::Fail
    });
    failure
}

/// Checks that a power loss from now on leaves `content` at `path`, and nowhere else.
fn check_durability(disk: &Disk, path: &Path, content: &[u8]) -> Result<()> {
    ensure!(disk.read_file(path)? == content, "the disk has other bytes");
    let (events, inode) = (disk.events.lock(), path.metadata()?.ino());
    let rename_index = events.iter().rposition(|event| event.operation == Operation::Rename).context("no rename")?;
    let is_change = |event: &&Event| event.metadata.ino() == inode && event.operation != Operation::Read;
    let last_change = events[..rename_index].iter().rfind(is_change).context("no write")?;
    ensure!(last_change.operation == Operation::Synchronize, "the rename follows {last_change:?}");
    ensure!(last_change.metadata.nlink() == 1, "the link count was not synchronized");
    let is_write = |event: &Event| is_change(&event) && event.operation != Operation::Synchronize;
    ensure!(!events[rename_index..].iter().any(is_write), "the file has changed after its rename");
    for directory in [disk.path(), &events[rename_index].path] {
        let inode = events.iter().find(|event| event.path == directory).context("unused directory")?.metadata.ino();
        let is_synchronization =
            |event: &Event| event.operation == Operation::Synchronize && event.metadata.ino() == inode;
        ensure!(events[rename_index..].iter().any(is_synchronization), "{directory:?} was not synchronized");
    }
    Ok(())
}

/// Fails each operation of `save` in turn, and then repeats it without a failure.
async fn fail_each_operation(disk: &Disk, content: &[u8], save: impl AsyncFn(&Path) -> Result<()>) -> Result<()> {
    use Operation::{Link, Rename, Synchronize, Truncate, Write};
    for operation in [Write, Synchronize, Rename, Truncate, Link] {
        let mut index = 0;
        while fail_one_operation(disk, content, &save, (operation, false), index).await? {
            index += 1;
        }
        ensure!(index > 0 || matches!(operation, Truncate | Link), "no {operation:?} was intercepted");
    }
    // A hash tree need not be durable, so its further writes are all alike.
    for (operation, index) in [(Truncate, 0), (Write, 0), (Write, 1), (Write, 30)] {
        fail_one_operation(disk, content, &save, (operation, true), index).await?;
    }
    Ok(())
}

/// Returns false if `save` has no operation with that index.
async fn fail_one_operation(
    disk: &Disk,
    content: &[u8],
    save: impl AsyncFn(&Path) -> Result<()>,
    (operation, is_tree): (Operation, bool),
    index: usize,
) -> Result<bool> {
    let path = disk.path().join("file");
    disk.set_policy(|_| Response::Succeed);
    _ = fs::remove_file(&path);
    fs::write(&path, "earlier")?;
    let failure = fail_operation(disk, (operation, is_tree), index);
    let result = save(&path).await;
    let failure = failure.lock().take();
    if result.is_err() {
        let failure = failure.as_ref().with_context(|| format!("no operation has failed: {result:?}"))?;
        let is_replaced = operation == Operation::Synchronize && failure.metadata.is_dir();
        ensure!(disk.read_file(&path)? == if is_replaced { content } else { b"earlier" }, "after {failure:?}");
        disk.set_policy(|_| Response::Succeed);
        save(&path).await?;
    }
    check_durability(disk, &path, content).with_context(|| format!("after {failure:?} and {result:?}"))?;
    ensure!(disk.path().read_dir()?.count() == 1, "files remain after {failure:?}");
    // A duplicate read can fail to write the hash tree without an effect.
    ensure!(result.is_err() || failure.is_none() || is_tree, "{failure:?} was ignored");
    Ok(failure.is_some())
}

#[test]
fn save_of_a_stream_reports_each_failure() -> Result<()> {
    for length in [SMALL_LENGTH, LARGE_LENGTH] {
        let (disk, content) = (Disk::new()?, create_content(0, length));
        let save = async |path: &Path| Ok(ByteStream::from(content.clone()).save(path).await.map(drop)?);
        disk.run_test(async || fail_each_operation(&disk, &content, save).await)?;
    }
    Ok(())
}

fn fail_each_operation_of_a_blob(length: usize, peer_count: usize) -> Result<()> {
    let (disk, content) = (Disk::new()?, create_content(0, length));
    disk.run_test(async || {
        let blob = start_node().await?.host_bytes(content.clone()).await?;
        let mut peers = Vec::new();
        for _ in 0..peer_count {
            peers.push(start_node().await?);
            fetch_gift(&blob, &peers[peers.len() - 1]).await?;
        }
        let recipient = start_node_with(BlobConfig { max_upload_rate: Some(0), ..BlobConfig::default() }).await?;
        let gift = give_blob(&blob, &recipient).await?;
        fail_each_operation(&disk, &content, async |path| Ok(recipient.fetch(&gift).save(path).await.map(drop)?)).await
    })
}

#[test]
fn save_of_a_small_blob_reports_each_failure() -> Result<()> {
    fail_each_operation_of_a_blob(SMALL_LENGTH, 0).and_then(|()| fail_each_operation_of_a_blob(SMALL_LENGTH, 3))
}

#[test]
fn save_of_a_large_blob_reports_each_failure() -> Result<()> {
    fail_each_operation_of_a_blob(LARGE_LENGTH, 0)
}

#[test]
fn save_of_a_large_blob_beside_peers_reports_each_failure() -> Result<()> {
    fail_each_operation_of_a_blob(LARGE_LENGTH, 3)
}

#[test]
fn failed_synchronization_is_reported_although_the_read_that_awaited_it_was_aborted() -> Result<()> {
    let (disk, content) = (Disk::new()?, create_content(0, 8 * MIB));
    disk.run_test(async || {
        let (key, address, recipient) = (NodeKey::generate(), address::allocate_address(), start_node().await?);
        let start_host = async || {
            let host =
                Blobs::new(&Node::builder().key(key.clone()).listen(address).start().await?, BlobConfig::default());
            anyhow::Ok((host.node().publish("blob", &host.host_bytes(content.clone()).await?)?, host))
        };
        // The test's end releases the stall too.
        let (stall, mut has_failed) = (Arc::new(()), false);
        let weak_stall = Arc::downgrade(&stall);
        disk.set_policy(move |event| match event.operation {
            Operation::Synchronize if weak_stall.strong_count() > 0 => Response::Stall,
            Operation::Synchronize if !std::mem::replace(&mut has_failed, true) => Response::Fail,
            _ => Response::Succeed,
        });
        let (uri, host) = start_host().await?;
        let save = RunningSave::start(recipient.fetch_uri(&uri), &disk.path().join("file"));
        save.wait_for_bytes(2 * MIB).await?;
        wait_until(|| recipient.statistics().received_bytes > save.count_verified_bytes()).await?;
        host.node().shutdown_within(Duration::ZERO).await;
        let (_, host) = start_host().await?;
        wait_until(|| host.statistics().sent_bytes > 0).await?;
        drop(stall);
        let result = save.join().await?;
        ensure!(matches!(result, Err(BlobError::Io(_))), "{result:?}");
        Ok(())
    })
}

/// Fails the first synchronization of a save of `content`, which cannot remove its files, as if it were killed.
async fn leave_failed_partial_file(disk: &Disk, node: &Blobs, content: &Bytes) -> Result<()> {
    disk.set_policy(|event| match event.operation {
        Operation::Synchronize | Operation::Remove => Response::Fail,
        _ => Response::Succeed,
    });
    ensure!(node.fetch(&node.host_bytes(content.clone()).await?).save(disk.path().join("file")).await.is_err());
    find_partial_file(disk.path(), "data").map(drop).context("no partial file")
}

#[test]
fn save_does_not_trust_the_cached_pages_of_a_failed_one() -> Result<()> {
    let (disk, content) = (Disk::new()?, create_content(0, MIB));
    disk.run_test(async || {
        let (node, path) = (start_node().await?, disk.path().join("file"));
        leave_failed_partial_file(&disk, &node, &content).await?;
        disk.set_policy(|_| Response::Succeed);
        node.fetch(&node.host_bytes(content.clone()).await?).save(&path).await?;
        check_durability(&disk, &path, &content)
    })
}

#[test]
fn unreadable_partial_file_is_replaced() -> Result<()> {
    let (disk, content) = (Disk::new()?, create_content(0, MIB));
    disk.run_test(async || {
        let (node, path) = (start_node().await?, disk.path().join("file"));
        leave_failed_partial_file(&disk, &node, &content).await?;
        let has_failed = Arc::new(AtomicBool::new(false));
        let recorded_failure = has_failed.clone();
        disk.set_policy(move |event| {
            let is_failed = event.operation == Operation::Read && event.path.extension() == Some("data".as_ref());
            recorded_failure.fetch_or(is_failed, SeqCst);
            if is_failed { Response::Fail } else { Response::Succeed }
        });
        node.fetch(&node.host_bytes(content.clone()).await?).save(&path).await?;
        ensure!(has_failed.load(SeqCst));
        check_durability(&disk, &path, &content)
    })
}

#[test]
fn hosted_file_is_synchronized_before_it_is_hashed_so_that_a_write_through_mmap_advances_its_times() -> Result<()> {
    let disk = Disk::new()?;
    disk.run_test(async || {
        let path = disk.path().join("file");
        fs::write(&path, "content")?;
        disk.set_policy(|_| Response::Succeed);
        start_node().await?.host_file_with_tree(&path, disk.path().join("tree")).await?;
        let first_operation = disk.events.lock().iter().find(|event| event.path == path).map(|event| event.operation);
        ensure!(first_operation == Some(Operation::Synchronize), "{first_operation:?}");
        Ok(())
    })
}

#[test]
fn tree_of_a_file_with_a_new_change_time_is_renewed_after_the_blob_is_hosted() -> Result<()> {
    let (disk, content) = (Disk::new()?, create_content(0, MIB));
    disk.run_test(async || {
        let (node, path, tree_path) = (start_node().await?, disk.path().join("file"), disk.path().join("tree"));
        fs::write(&path, &content)?;
        node.host_file_with_tree(&path, &tree_path).await?;
        advance_change_time(&path).await?;
        for is_renewed in [false, true] {
            let (stall, stalled_path) = (Arc::new(()), path.clone());
            let weak_stall = Arc::downgrade(&stall);
            disk.set_policy(move |event| match event.path == stalled_path && weak_stall.strong_count() > 0 {
                true => Response::Stall,
                false => Response::Succeed,
            });
            let blob = tokio::time::timeout(TEST_TIMEOUT, node.host_file_with_tree(&path, &tree_path)).await??;
            drop(stall);
            ensure!(blob.get_description().await?.hash == tercet_blob::BlobHash::compute(&content));
            ensure!(disk.events.lock().iter().any(|event| event.path == path) != is_renewed);
        }
        Ok(())
    })
}
