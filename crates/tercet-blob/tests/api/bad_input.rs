//! Hosts that lie, files that change, and destinations that fail.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use tercet::{Context, Remote};
use tercet_blob::protocol::{Blob, Joined, OpenedBlob, SourceRef};
use tercet_blob::{BlobConfig, BlobError, BlobRef, Description, Location, Misbehavior, Storage};

use crate::support::*;

/// Announces `length` for the content of `blob`.
struct FalseLength {
    blob: BlobRef,
    length: u64,
}

impl Blob for FalseLength {
    async fn get_description(&self, _: Context) -> Description {
        Description { length: self.length, ..self.blob.get_description().await.unwrap() }
    }

    async fn open_blob(&self, context: Context) -> OpenedBlob {
        let OpenedBlob { content, source, .. } = self.blob.open_blob().await.unwrap();
        let content = content.map(tercet::ByteStream::from_stream);
        OpenedBlob { description: self.get_description(context).await, content, source }
    }

    async fn join(&self, _: Context, _: Location, _: Option<SourceRef>) -> Result<Joined, String> {
        Err("no peers".into())
    }
}

#[tokio::test]
async fn false_length_is_refused_within_the_first_window() -> Result<()> {
    let (host, directory) = (start_node().await?, tempfile::tempdir()?);
    let (large, small) = (16 * MIB as u64 - 500, 1000);
    for (actual, length) in [(large, large - 1), (large, large + 1), (large, large / 2), (large, 2 * large), (large, 0)]
        .into_iter()
        .chain([(large, 1 << 43), (large, u64::MAX), (small, small - 1), (small, small + 1), (small, large)])
    {
        let (blob, recipient) = (host.host_bytes(create_content(0, actual as usize)).await?, start_node().await?);
        let blob = give_blob(&BlobRef::new(host.node(), FalseLength { blob, length }), &recipient).await?;
        let result = RunningSave::start(recipient.fetch(&blob), &directory.path().join("blob")).join().await?;
        assert!(result.is_err(), "length={length}");
        assert!(recipient.statistics().received_bytes < large / 2, "length={length}");
        assert_eq!(directory.path().read_dir()?.count(), 0, "length={length}: {result:?}");
    }
    Ok(())
}

#[tokio::test]
async fn corrupt_host_fails_the_fetch_and_the_old_file_stays() -> Result<()> {
    let config = BlobConfig { misbehavior: Some(Misbehavior::CorruptRanges), ..BlobConfig::default() };
    let (host, recipient, directory) = (start_node_with(config).await?, start_node().await?, tempfile::tempdir()?);
    let path = directory.path().join("blob");
    fs::write(&path, "old")?;
    let blob = give_blob(&host.host_bytes(create_content(0, MIB)).await?, &recipient).await?;
    assert!(matches!(recipient.fetch(&blob).save(&path).await, Err(BlobError::InvalidData(_))));
    assert_eq!((fs::read(&path)?, directory.path().read_dir()?.count()), (b"old".into(), 1));
    Ok(())
}

/// Keeps the modification time, as `strip -p` does.
fn overwrite_start(path: &std::path::Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let modified_at = file.metadata()?.modified()?;
    file.write_all_at(b"secret", 0)?;
    file.set_modified(modified_at)
}

#[tokio::test]
async fn hosted_file_may_be_replaced_but_not_modified() -> Result<()> {
    let (host, recipient, directory) = (start_node().await?, start_node().await?, tempfile::tempdir()?);
    let (path, moved_path) = (directory.path().join("blob"), directory.path().join("moved"));
    for content in [create_content(0, 1000), create_content(0, MIB)] {
        fs::write(&path, &content)?;
        let blob = host.host_file(&path).await?;
        fs::rename(&path, &moved_path)?;
        fs::write(&path, "other")?;
        assert!(fetch_gift(&blob, &recipient).await? == content);
        recipient.stop_serving();
        overwrite_start(&moved_path)?;
        let error = fetch_gift(&blob, &recipient).await.err().context("the fetch succeeded")?;
        assert!(error.to_string().contains("changed since it was hashed"), "{error}");
        assert!(matches!(error.downcast_ref(), Some(BlobError::Refused(_))), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn recipient_never_sends_what_was_written_to_its_file_after_the_fetch() -> Result<()> {
    let (host, seed, directory) = (start_node().await?, start_node().await?, tempfile::tempdir()?);
    let (blob, path) = (host.host_bytes(create_content(0, MIB)).await?, directory.path().join("blob"));
    let gift = give_blob(&blob, &seed).await?;
    seed.fetch(&gift).save(&path).await?;
    overwrite_start(&path)?;
    let joined = give_blob(&blob, &start_node().await?).await?.join(Location::default(), None).await?;
    let source = joined.ok().and_then(|mut joined| joined.peers.introductions.pop()).context("no peer")?.source;
    for (pieces, is_intact) in [(0b01, false), (0b10, true)] {
        let mut stream = source.read(vec![pieces].into(), 0, None).await?.ok().context("the read was refused")?;
        assert_eq!(stream.chunk().await.is_ok(), is_intact);
    }
    Ok(())
}

#[tokio::test]
async fn failing_storage_fails_the_fetch_with_its_error() -> Result<()> {
    struct FullDisk;

    impl Storage for FullDisk {
        fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
            Err(ErrorKind::InvalidInput.into())
        }

        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            Err(ErrorKind::StorageFull.into())
        }
    }

    let (host, recipient) = (start_node().await?, start_node().await?);
    let blob = give_blob(&host.host_bytes(create_content(0, MIB)).await?, &recipient).await?;
    let result = recipient.fetch(&blob).write_to(Arc::new(FullDisk)).await;
    assert!(matches!(&result, Err(BlobError::Io(error)) if error.kind() == ErrorKind::StorageFull), "{result:?}");
    Ok(())
}

#[tokio::test]
async fn paths_that_are_not_regular_files_are_refused_by_name() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let blob = node.host_bytes(create_content(0, MIB)).await?;
    for path in [directory.path(), &directory.path().join("missing/blob")] {
        for error in [node.host_file(path).await.err(), node.fetch(&blob).save(path).await.err()] {
            let message = error.context("no error")?.to_string();
            assert!(message.starts_with(&path.display().to_string()), "{message}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn destination_keeps_its_link_and_permissions() -> Result<()> {
    let (node, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, MIB));
    let (link, path) = (directory.path().join("link"), directory.path().join("blob"));
    fs::write(&path, "old")?;
    fs::set_permissions(&path, Permissions::from_mode(0o510))?;
    symlink("blob", &link)?;
    node.fetch(&node.host_bytes(content.clone()).await?).save(&link).await?;
    assert!(link.is_symlink() && fs::read(&path)? == content);
    assert_eq!(path.metadata()?.permissions().mode() & 0o777, 0o510);
    Ok(())
}

/// Its first write takes 2 s.
struct SlowStorage {
    bytes: Mutex<Vec<u8>>,
    write_count: AtomicUsize,
}

impl Storage for SlowStorage {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.bytes.lock()[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.write_count.fetch_add(1, SeqCst) == 0 {
            std::thread::sleep(Duration::from_secs(2));
        }
        self.bytes.lock()[offset as usize..][..data.len()].copy_from_slice(data);
        Ok(())
    }
}

#[tokio::test]
async fn failed_fetch_writes_nothing_after_it_has_returned() -> Result<()> {
    let (host, worker) = (start_node().await?, start_node().await?);
    let storage = Arc::new(SlowStorage { bytes: Mutex::new(vec![0; MIB]), write_count: 0.into() });
    let (revocable, revoker) = host.host_bytes(create_content(0, MIB)).await?.revocable();
    let task = tokio::spawn(worker.fetch(&give_blob(&revocable, &worker).await?).write_to(storage.clone()));
    wait_until(|| storage.write_count.load(SeqCst) > 0).await?;
    revoker.revoke().await?;
    assert!(task.await?.is_err());
    let content = create_content(1, MIB);
    worker
        .fetch(&give_blob(&host.host_bytes(content.clone()).await?, &worker).await?)
        .write_to(storage.clone())
        .await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(*storage.bytes.lock() == content, "the failed fetch has overwritten the result of the next one");
    Ok(())
}

#[tokio::test]
async fn dropped_fetch_writes_nothing_afterwards() -> Result<()> {
    for length in [MIB, 1000] {
        let (host, worker) = (start_node().await?, start_node().await?);
        let storage = Arc::new(SlowStorage { bytes: Mutex::new(vec![0; length]), write_count: 0.into() });
        let gift = give_blob(&host.host_bytes(create_content(0, length)).await?, &worker).await?;
        let task = tokio::spawn(worker.fetch(&gift).write_to(storage.clone()));
        wait_until(|| storage.write_count.load(SeqCst) > 0).await?;
        task.abort();
        _ = task.await;
        storage.bytes.lock().fill(0);
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(storage.bytes.lock().iter().all(|&byte| byte == 0), "length={length}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drop_of_a_fetch_that_allows_late_writes_does_not_wait_for_a_stalled_storage() -> Result<()> {
    let (node, (storage, _gate)) = (start_node().await?, GatedStorage::create_destination(0));
    let blob = node.host_bytes(create_content(0, MIB)).await?;
    let fetch = tokio::spawn(node.fetch(&blob).allow_late_writes().write_to(storage.clone()));
    wait_until(|| storage.has_waiter()).await?;
    fetch.abort();
    assert!(tokio::time::timeout(TEST_TIMEOUT, fetch).await?.is_err());
    Ok(())
}

#[tokio::test]
async fn path_that_ends_in_a_slash_is_refused_before_the_transfer() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let result = node.fetch(&node.host_bytes(vec![0; MIB]).await?).save(directory.path().join("new/")).await;
    assert!(matches!(result, Err(BlobError::Io(_))) && node.statistics().received_bytes == 0, "{result:?}");
    Ok(())
}
