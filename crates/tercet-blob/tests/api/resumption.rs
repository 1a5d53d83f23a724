//! Fetches that are interrupted, and their partial files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use tercet::{Node, NodeKey};
use tercet_blob::{BlobConfig, BlobError, BlobHash, Blobs, remove_expired_partial_files};

use crate::address::allocate_address;
use crate::support::*;

pub const LENGTH: usize = 8 * MIB;

/// Cancels a fetch to `path` after at least a quarter of `content`, and returns its verified bytes.
pub async fn interrupt_fetch(recipient: &Blobs, content: &Bytes, path: &Path) -> Result<u64> {
    let (blob, _gate) = GatedStorage::host(&start_node().await?, content, LENGTH * 3 / 4).await?;
    let save = RunningSave::start(recipient.fetch(&give_blob(&blob, recipient).await?), path);
    save.wait_for_bytes(LENGTH / 4).await?;
    Ok(save.cancel().await)
}

/// Fetches `content` to `path` between two new nodes, and returns the bytes that were transferred.
pub async fn complete_fetch(content: &Bytes, path: &Path) -> Result<u64> {
    let (host, recipient) = (start_node().await?, start_node().await?);
    let blob = give_blob(&host.host_bytes(content.clone()).await?, &recipient).await?;
    RunningSave::start(recipient.fetch(&blob), path).join().await??;
    assert!(fs::read(path)? == *content);
    assert_eq!(path.parent().context("no directory")?.read_dir()?.count(), 1);
    Ok(recipient.statistics().received_bytes)
}

#[tokio::test]
async fn cancelled_fetch_keeps_the_old_file_and_another_node_continues_it() -> Result<()> {
    let (directory, content) = (tempfile::tempdir()?, create_content(0, LENGTH));
    let path = directory.path().join("blob");
    fs::write(&path, "old")?;
    let verified_bytes = interrupt_fetch(&start_node().await?, &content, &path).await?;
    assert_eq!(fs::read(&path)?, b"old");
    assert!(complete_fetch(&content, &path).await? <= LENGTH as u64 - verified_bytes);
    Ok(())
}

#[tokio::test]
async fn damaged_partial_files_cost_only_time() -> Result<()> {
    let content = create_content(0, LENGTH);
    type Damage = fn(&File) -> std::io::Result<()>;
    let damages: [(&str, Damage); 6] = [
        ("data", |file| file.write_all_at(b"damage", 1000)),
        ("data", |file| file.set_len(100_000)),
        ("data", |file| file.set_len(2 * LENGTH as u64)),
        ("tree", |file| file.write_all_at(b"damage", 200)),
        ("tree", |file| file.write_all_at(&2_u32.to_le_bytes(), 20)),
        ("tree", |file| file.set_len(7)),
    ];
    for (extension, damage) in damages {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("blob");
        interrupt_fetch(&start_node().await?, &content, &path).await?;
        damage(&File::options().write(true).open(find_partial_file(directory.path(), extension).context("no file")?)?)?;
        complete_fetch(&content, &path).await?;
    }
    Ok(())
}

#[tokio::test]
async fn partial_file_of_other_content_is_replaced() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("blob");
    interrupt_fetch(&start_node().await?, &create_content(0, LENGTH), &path).await?;
    assert_eq!(complete_fetch(&create_content(1, LENGTH), &path).await?, LENGTH as u64);
    Ok(())
}

/// Later releases must continue from these bytes.
#[tokio::test]
async fn partial_files_of_format_1_are_continued() -> Result<()> {
    use blake3::hazmat::HasherExt;

    const BLOCK: usize = 64 << 10;
    let (directory, content) = (tempfile::tempdir()?, create_content(0, 8 * BLOCK));
    let partial_directory = directory.path().join(format!(".tercet-partial-{}", rustix::process::geteuid().as_raw()));
    fs::create_dir(&partial_directory)?;
    let stem = partial_directory.join(&blake3::hash(b"blob").to_hex()[..32]);
    let mut tree = b"tercet partial blob\n\x01\0\0\0\0\0\x08\0\0\0\0\0".to_vec();
    tree.extend(BlobHash::compute(&content).as_bytes());
    // The hash pairs from the root to the first piece, which has two blocks.
    for (start, end) in [(0, 4), (4, 8), (0, 2), (2, 4), (0, 1), (1, 2)] {
        let mut hasher = blake3::Hasher::new();
        tree.extend(
            hasher
                .set_input_offset((start * BLOCK) as u64)
                .update(&content[start * BLOCK..end * BLOCK])
                .finalize_non_root(),
        );
    }
    fs::write(stem.with_extension("tree"), tree)?;
    fs::write(stem.with_extension("0123456789abcdef.data"), &content[..2 * BLOCK])?;
    assert_eq!(complete_fetch(&content, &directory.path().join("blob")).await?, 6 * BLOCK as u64);
    Ok(())
}

#[tokio::test]
async fn upload_from_a_new_client_takes_over_from_one_that_hangs() -> Result<()> {
    let (store, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, LENGTH));
    let path = directory.path().join("blob");
    let (blob, _gate) = GatedStorage::host(&start_node().await?, &content, LENGTH * 3 / 4).await?;
    let first_upload = RunningSave::start(store.fetch(&give_blob(&blob, &store).await?), &path);
    first_upload.wait_for_bytes(LENGTH / 4).await?;
    assert!(complete_fetch(&content, &path).await? <= LENGTH as u64 * 3 / 4);
    assert!(matches!(first_upload.join().await?, Err(BlobError::Superseded)));
    Ok(())
}

#[tokio::test]
async fn fetch_from_a_uri_survives_a_restart_of_the_host() -> Result<()> {
    let (recipient, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, LENGTH));
    let (key, path) = (NodeKey::generate(), directory.path().join("blob"));
    let node = Node::builder().key(key.clone()).listen(allocate_address()).start().await?;
    let (blob, _gate) = GatedStorage::host(&Blobs::new(&node, BlobConfig::default()), &content, LENGTH * 3 / 4).await?;
    let save = RunningSave::start(recipient.fetch_uri(&node.publish("blob", &blob)?), &path);
    save.wait_for_bytes(LENGTH / 4).await?;
    node.shutdown_within(Duration::ZERO).await;

    let node = Node::builder().key(key).listen(node.local_address().context("no address")?).start().await?;
    let host = Blobs::new(&node, BlobConfig::default());
    node.publish("blob", &host.host_bytes(content.clone()).await?)?;
    save.join().await??;
    assert!(fs::read(&path)? == content);
    assert!(host.statistics().sent_bytes <= LENGTH as u64 * 3 / 4);
    Ok(())
}

#[tokio::test]
async fn small_blob_survives_a_restart_of_its_host_after_a_wait_beyond_the_reconnect_timeout() -> Result<()> {
    const RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
    let (recipient, key, content) = (start_node().await?, NodeKey::generate(), create_content(0, 1000));
    let node = Node::builder().key(key.clone()).listen(allocate_address()).start().await?;
    let (blob, _gate) = GatedStorage::host(&Blobs::new(&node, BlobConfig::default()), &content, 0).await?;
    let fetch = recipient.fetch_uri(&node.publish("blob", &blob)?).reconnect_timeout(RECONNECT_TIMEOUT);
    let fetch = tokio::spawn(fetch.to_bytes());
    tokio::time::sleep(RECONNECT_TIMEOUT).await;
    node.shutdown_within(Duration::ZERO).await;

    let node = Node::builder().key(key).listen(node.local_address().context("no address")?).start().await?;
    node.publish("blob", &Blobs::new(&node, BlobConfig::default()).host_bytes(content.clone()).await?)?;
    assert!(fetch.await?? == content);
    Ok(())
}

#[tokio::test]
async fn stalled_save_of_any_size_does_not_overwrite_a_later_one_of_any_size() -> Result<()> {
    let run_saves = async |(earlier_length, later_length): (usize, usize)| {
        let (store, directory) = (start_node().await?, tempfile::tempdir()?);
        let (path, content) = (directory.path().join("blob"), create_content(1, later_length));
        let (blob, gate) = GatedStorage::host(&start_node().await?, &create_content(0, earlier_length), 0).await?;
        let earlier_save = RunningSave::start(store.fetch(&give_blob(&blob, &store).await?), &path);
        wait_until(|| find_partial_file(directory.path(), "data").is_some()).await?;
        store.fetch(&store.host_bytes(content.clone()).await?).save(&path).await?;
        drop(gate);
        assert!(matches!(earlier_save.join().await?, Err(BlobError::Superseded)) && fs::read(path)? == content);
        anyhow::Ok(())
    };
    futures_util::future::try_join_all([(MIB, 1000), (1000, MIB), (1000, 1000)].map(run_saves)).await.map(drop)
}

#[tokio::test]
async fn fetch_fails_with_its_host_and_leaves_a_partial_file() -> Result<()> {
    let (host, recipient, directory) = (start_node().await?, start_node().await?, tempfile::tempdir()?);
    let (path, content) = (directory.path().join("blob"), create_content(0, LENGTH));
    let (blob, _gate) = GatedStorage::host(&host, &content, LENGTH * 3 / 4).await?;
    let save = RunningSave::start(recipient.fetch(&give_blob(&blob, &recipient).await?), &path);
    save.wait_for_bytes(LENGTH / 4).await?;
    host.node().shutdown_within(Duration::ZERO).await;
    assert!(save.join().await?.is_err() && !path.exists());
    assert!(complete_fetch(&content, &path).await? <= LENGTH as u64 * 3 / 4);
    Ok(())
}

#[tokio::test]
async fn partial_files_expire_unless_they_are_recent_or_in_use() -> Result<()> {
    let (recipient, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, LENGTH));
    let (blob, _gate) = GatedStorage::host(&start_node().await?, &content, LENGTH * 3 / 4).await?;
    let save =
        RunningSave::start(recipient.fetch(&give_blob(&blob, &recipient).await?), &directory.path().join("blob"));
    save.wait_for_bytes(LENGTH / 4).await?;
    assert_eq!(remove_expired_partial_files(&directory, Duration::ZERO)?, 1);
    save.cancel().await;
    assert_eq!(remove_expired_partial_files(&directory, Duration::from_secs(3600))?, 1);
    wait_until(|| remove_expired_partial_files(&directory, Duration::ZERO).is_ok_and(|count| count == 0)).await?;
    assert_eq!(directory.path().read_dir()?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn process_removes_the_partial_files_that_it_has_abandoned() -> Result<()> {
    let config = BlobConfig { partial_file_lifetime: Duration::from_millis(200), ..BlobConfig::default() };
    let (recipient, directory) = (start_node_with(config).await?, tempfile::tempdir()?);
    interrupt_fetch(&recipient, &create_content(0, LENGTH), &directory.path().join("blob")).await?;
    wait_until(|| directory.path().read_dir().is_ok_and(|entries| entries.count() == 0)).await
}

/// A worker clears its job directory and starts another job, while the fetch of the first still runs.
#[tokio::test]
async fn save_never_commits_the_partial_file_of_another_fetch() -> Result<()> {
    let (host, worker, root) = (start_node().await?, start_node().await?, tempfile::tempdir()?);
    let (directory, path) = (root.path().join("job"), root.path().join("job/input"));
    let (first_content, second_content) = (create_content(0, 8 * MIB), create_content(1, 8 * MIB));
    fs::create_dir(&directory)?;
    let (first_blob, first_gate) = GatedStorage::host(&host, &first_content, 6 * MIB).await?;
    let first = RunningSave::start(worker.fetch(&give_blob(&first_blob, &worker).await?), &path);
    first.wait_for_bytes(MIB).await?;
    fs::remove_dir_all(&directory)?;
    fs::create_dir(&directory)?;
    let (second_blob, _second_gate) = GatedStorage::host(&host, &second_content, 6 * MIB).await?;
    let second = RunningSave::start(worker.fetch(&give_blob(&second_blob, &worker).await?), &path);
    second.wait_for_bytes(MIB).await?;
    drop(first_gate);
    let result = first.join().await?;
    let actual = fs::read(&path).ok();
    assert!(actual.as_ref().is_none_or(|actual| *actual == first_content), "wrong file after {result:?}");
    Ok(())
}

#[tokio::test]
async fn slow_fetch_is_not_superseded_while_bytes_arrive() -> Result<()> {
    let (host, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, (256 << 10) + 1));
    let (blob, _gate) = GatedStorage::host(&host, &content, content.len()).await?;
    let seed = start_node_with(BlobConfig { max_upload_rate: Some(55_000), ..BlobConfig::default() }).await?;
    fetch_gift(&blob, &seed).await?;
    let (recipient, path) = (start_node().await?, directory.path().join("blob"));
    let slow_save = RunningSave::start(recipient.fetch(&give_blob(&blob, &recipient).await?), &path);
    slow_save.wait_for_bytes(1).await?;
    let _waiter = RunningSave::start(recipient.fetch(&give_blob(&blob, &recipient).await?), &path);
    slow_save.join().await??;
    Ok(())
}
