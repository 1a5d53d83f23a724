//! Streams from and to files, when the file changes or the operation fails or is dropped.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::{FutureExt, StreamExt, stream};
use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::process::{Uid, geteuid};
use tercet::{ByteStream, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Builder;
use tokio::task::spawn_blocking;

use crate::support::*;

const OTHER_ID: u32 = 4242;

fn create_stream() -> ByteStream {
    b"new".to_vec().into()
}

/// Drops `operation` while its first, second or later job waits for the blocking pool, and then writes the file itself.
fn assert_no_effect_after_drop(operation: impl AsyncFn(&Path) -> std::io::Result<()>) -> Result<()> {
    Builder::new_current_thread().max_blocking_threads(1).build()?.block_on(async {
        for poll_count in 1.. {
            let directory = tempfile::tempdir()?;
            let path = directory.path().join("artifact");
            let (mut future, mut blocker) = (Box::pin(operation(&path)), None);
            for _ in 0..poll_count {
                drop(blocker.take());
                spawn_blocking(|| {}).await?;
                let (sender, receiver) = mpsc::channel::<()>();
                blocker = Some((sender, spawn_blocking(move || receiver.recv())));
                if let Some(result) = future.as_mut().now_or_never() {
                    assert!(poll_count > 1);
                    return Ok(result?);
                }
            }
            drop(future);
            fs::write(&path, "confirmed")?;
            drop(blocker);
            spawn_blocking(|| {}).await?;
            assert_eq!(fs::read_to_string(&path)?, "confirmed", "poll_count = {poll_count}");
            assert_eq!(directory.path().read_dir()?.count(), 1, "poll_count = {poll_count}");
        }
        unreachable!()
    })
}

#[test]
fn dropped_save_does_not_replace_a_later_file() -> Result<()> {
    assert_no_effect_after_drop(async |path| create_stream().save(path).await.map(drop))
}

#[test]
fn dropped_write_does_not_change_a_later_file() -> Result<()> {
    assert_no_effect_after_drop(async |path| create_stream().write_to_file(File::create(path)?).await.map(drop))
}

/// Lets each job of the blocking pool finish, and then drops the future instead of polling it again.
#[test]
#[should_panic(expected = "the dropped save has replaced the file")]
fn save_that_is_dropped_after_its_last_job_leaves_the_earlier_file() {
    Builder::new_current_thread().max_blocking_threads(1).build().unwrap().block_on(async {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut future = Box::pin(create_stream().save(&file));
        loop {
            let (sender, receiver) = mpsc::channel::<()>();
            spawn_blocking(move || receiver.recv());
            if future.as_mut().now_or_never().is_some() {
                return;
            }
            drop(sender);
            spawn_blocking(|| {}).await.unwrap();
            if !fs::read(&file).unwrap().is_empty() {
                drop(future);
                return assert!(fs::read(&file).unwrap().is_empty(), "the dropped save has replaced the file");
            }
        }
    });
}

/// Runs `operation` with the permissions of an ordinary user, also if the test runs as root.
fn run_without_privileges<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    let run_thread = || {
        if geteuid().is_root() {
            rustix::thread::set_thread_groups(&[]).unwrap();
            rustix::thread::set_thread_uid(Uid::from_raw(OTHER_ID + 1)).unwrap();
        }
        operation()
    };
    std::thread::scope(|scope| scope.spawn(run_thread).join().unwrap())
}

fn save_without_privileges(path: &Path) -> std::io::Result<u64> {
    run_without_privileges(|| Builder::new_current_thread().build()?.block_on(create_stream().save(path)))
}

#[test]
fn failed_save_leaves_the_earlier_file() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("artifact");
    fs::write(&path, "earlier")?;
    fs::set_permissions(&directory, Permissions::from_mode(0o333))?;
    let uri =
        Builder::new_current_thread().enable_all().build()?.block_on(async { publish_server(&start_node().await) });
    let results = [save_without_privileges(&path).map(drop), run_without_privileges(|| uri.save(&path))];
    fs::set_permissions(&directory, Permissions::from_mode(0o700))?;
    assert_eq!(results.map(|result| result.unwrap_err().kind()), [std::io::ErrorKind::PermissionDenied; 2]);
    assert_eq!(fs::read_to_string(&path)?, "earlier");
    Ok(())
}

#[test]
fn save_keeps_owner_group_and_mode_or_narrows_the_mode() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, Permissions::from_mode(0o777))?;
    let path = directory.path().join("credentials");
    let read_access = || path.metadata().map(|metadata| (metadata.uid(), metadata.gid(), metadata.mode() & 0o777));
    fs::write(&path, "earlier")?;
    fs::set_permissions(&path, Permissions::from_mode(0o660))?;
    let other_id = geteuid().is_root().then_some(OTHER_ID);
    chown(&path, other_id, other_id)?;
    let expected = read_access()?;
    Builder::new_current_thread().build()?.block_on(create_stream().save(&path))?;
    assert_eq!(read_access()?, expected);

    save_without_privileges(&path)?;
    assert_eq!(read_access()?.2, if other_id.is_some() { 0o600 } else { 0o660 });
    Ok(())
}

#[test]
fn save_keeps_the_owner_with_no_capability_but_chown() -> Result<()> {
    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("artifact");
    fs::write(&path, "earlier")?;
    let owner = if geteuid().is_root() { OTHER_ID } else { geteuid().as_raw() };
    chown(&path, Some(owner), None)?;
    let save_file = || {
        let set = if geteuid().is_root() { CapabilitySet::CHOWN } else { CapabilitySet::empty() };
        set_capabilities(None, CapabilitySets { effective: set, permitted: set, inheritable: CapabilitySet::empty() })?;
        Builder::new_current_thread().build()?.block_on(create_stream().save(&path))
    };
    assert_eq!(std::thread::scope(|scope| scope.spawn(save_file).join().unwrap())?, 3);
    assert_eq!(path.metadata()?.uid(), owner);
    Ok(())
}

#[test]
fn aborted_save_frees_its_file_on_the_blocking_pool() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let is_file_open = || {
        let mut targets = fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|entry| entry.path().read_link());
        targets.any(|target| target.parent() == Some(directory.path()))
    };
    Builder::new_current_thread().enable_all().max_blocking_threads(1).build()?.block_on(async {
        let (sender, receiver) = mpsc::channel::<()>();
        let fail_behind_blocker = async {
            tokio::task::yield_now().await;
            spawn_blocking(move || receiver.recv());
            Err(std::io::Error::other("aborted"))
        };
        let chunks = stream::iter([Ok(generate_bytes(2 << 20))]).chain(stream::once(fail_behind_blocker));
        ByteStream::from_stream(chunks).save(directory.path().join("artifact")).await.unwrap_err();
        assert!(is_file_open());
        drop(sender);
        wait_until(|| !is_file_open()).await;
        Ok(())
    })
}

#[tokio::test]
async fn save_keeps_the_access_control_list() -> Result<()> {
    const ACCESS_NAME: &str = "system.posix_acl_access";
    // Version 2; the owner and the mask have `rw`, one user has `r`, and the group and others have nothing.
    let entries =
        [(1, 6, u32::MAX), (2, 4, geteuid().as_raw()), (4, 0, u32::MAX), (16, 6, u32::MAX), (32, 0, u32::MAX)];
    let words = entries.into_iter().flat_map(|(tag, permissions, id)| [tag | permissions << 16, id]);
    let list = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
    let directory = tempfile::tempdir()?;
    let paths = ["with_list", "without_list"].map(|name| directory.path().join(name));
    paths.iter().try_for_each(|path| fs::write(path, "earlier"))?;
    match setxattr(&paths[0], ACCESS_NAME, &list, XattrFlags::empty()) {
        Err(rustix::io::Errno::NOTSUP) => return Ok(()),
        result => result?,
    }
    for path in &paths {
        let read_list = || {
            let mut buffer = [0; 64];
            getxattr(path, ACCESS_NAME, &mut buffer).map(|length| buffer[..length].to_vec())
        };
        let expected = read_list();
        create_stream().save(path).await?;
        assert_eq!(read_list(), expected, "{path:?}");
        setxattr(directory.path(), "system.posix_acl_default", &list, XattrFlags::empty())?;
    }
    Ok(())
}

#[tokio::test]
async fn save_follows_symbolic_links_except_those_of_descriptors() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let [link, target, descriptor_link] = ["link", "target", "stdout"].map(|name| directory.path().join(name));
    symlink("target", &link)?;
    for content in ["created", "replaced"] {
        ByteStream::from(content.as_bytes().to_vec()).save(&link).await?;
        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(&target)?, content);
    }
    let file = File::open(&target)?;
    symlink(format!("/proc/self/fd/{}", file.as_raw_fd()), &descriptor_link)?;
    assert_contains(create_stream().save(&descriptor_link).await.unwrap_err(), "file descriptor");
    assert_eq!(fs::read_to_string(&descriptor_link)?, "replaced");
    Ok(())
}

#[tokio::test]
async fn file_that_is_truncated_fails_its_stream_and_one_that_grows_does_not() -> Result<()> {
    let (_client, host) = start_pair().await;
    for (new_length, is_valid) in [(0, false), (99_999, false), (200_000, true)] {
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(&generate_bytes(100_000))?;
        let stream = ByteStream::open(&file).await?;
        file.as_file().set_len(new_length)?;
        match host.service.upload(stream).await? {
            Ok(data) => assert_eq!((data.len() as u64, true), (new_length, is_valid)),
            Err(error) => assert!(!is_valid && error.contains("truncated"), "{error}"),
        }
    }
    Ok(())
}

#[tokio::test]
async fn files_whose_metadata_has_a_false_length_arrive_whole() -> Result<()> {
    let (_client, host) = start_pair().await;
    for path in ["/proc/sys/kernel/pid_max", "/proc/version", "/sys/devices/system/cpu/online"] {
        assert_eq!(host.service.upload(ByteStream::open(path).await?).await?.unwrap(), fs::read(path)?, "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn overlapping_saves_do_not_share_a_file() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("artifact");
    let (mut writer, stream) = ByteStream::pipe();
    let first_save = tokio::spawn(stream.save(path.clone()));
    for _ in 0..20 {
        writer.write_chunk(generate_bytes(1 << 20)).await?;
    }
    create_stream().save(&path).await?;
    writer.write_chunk(generate_bytes(100)).await?;
    drop(writer);
    first_save.await?.unwrap_err();
    assert_eq!(fs::read_to_string(&path)?, "new");
    Ok(())
}

#[tokio::test]
async fn file_that_is_rewritten_while_it_is_read_fails_its_stream() -> Result<()> {
    for (new_length, unchanged_length) in [(100_000, 0), (100_000, 10_000), (200_000, 0)] {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, vec![1; 100_000])?;
        file.as_file().set_modified(SystemTime::UNIX_EPOCH)?;
        let mut stream = ByteStream::open(&file).await?;
        stream.chunk().await?;
        fs::write(&file, [vec![1; unchanged_length], vec![2; new_length - unchanged_length]].concat())?;
        assert_contains(read_to_end(stream).await.map(drop).unwrap_err(), "rewritten");
    }
    Ok(())
}

#[tokio::test]
async fn stream_fails_if_a_clone_of_its_file_moves_the_position() -> Result<()> {
    let (mut file, data) = (tempfile::tempfile()?, generate_bytes(2_500_000));
    file.write_all(&data)?;
    for (start, read_length, position) in [(0, 1, 0), (0, 1, 2_000_000), (0, 1, 2_500_000), (2_500_000, 0, 0)] {
        file.seek(SeekFrom::Start(start))?;
        let mut stream = ByteStream::from_file(file.try_clone()?);
        if read_length > 0 {
            stream.read_exact(&mut vec![0; read_length]).await?;
        }
        file.seek(SeekFrom::Start(position))?;
        assert_contains(read_to_end(stream).await.map(|data| data.len()).unwrap_err(), "position");
    }
    Ok(())
}

#[tokio::test]
async fn stream_of_a_cloned_file_continues_where_the_previous_one_ended() -> Result<()> {
    let mut log = tempfile::NamedTempFile::new()?;
    let file = File::open(&log)?;
    for length in [0, 100, 2_500_000, 0, 7] {
        log.write_all(&generate_bytes(length))?;
        assert!(read_to_end(ByteStream::from_file(file.try_clone()?)).await? == generate_bytes(length), "{length}");
    }
    Ok(())
}

/// The library sees the same calls as in the test above, in which the second stream must be empty.
#[tokio::test]
#[should_panic(expected = "the stream lacks the file's first bytes")]
async fn stream_of_a_clone_starts_at_its_rewind_although_another_stream_reads_meanwhile() {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(b"content").and_then(|()| file.rewind()).unwrap();
    let first_stream = ByteStream::from_file(file.try_clone().unwrap());
    file.rewind().unwrap();
    read_to_end(first_stream).await.unwrap();
    let result = read_to_end(ByteStream::from_file(file)).await;
    assert!(result.is_err() || result.is_ok_and(|data| data == "content"), "the stream lacks the file's first bytes");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn immutable_file_with_a_false_length_of_zero_is_refused() -> Result<()> {
    let options = tercet::FileOptions::new().immutable(true);
    assert_contains(options.open("/proc/version").await.unwrap_err(), "reported length");
    assert_contains(options.create_stream(File::open("/proc/version")?).unwrap_err(), "reported length");
    assert!(read_to_end(options.open(tempfile::NamedTempFile::new()?).await?).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn prepared_save_changes_its_path_only_at_its_commit() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("artifact");
    fs::write(&path, "earlier")?;
    drop(create_stream().prepare_save(&path).await?);
    assert_eq!(directory.path().read_dir()?.count(), 1);
    let prepared = create_stream().prepare_save(&path).await?;
    assert_eq!(fs::read_to_string(&path)?, "earlier");
    assert_eq!((prepared.commit()?, fs::read_to_string(&path)?), (3, "new".into()));
    Ok(())
}

/// An append changes the modification time before the length.
#[tokio::test]
async fn append_that_is_under_way_fails_no_stream() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("log");
    let (sender, receiver) = mpsc::sync_channel::<File>(0);
    std::thread::spawn(move || receiver.iter().try_for_each(|mut file| (0..4).try_for_each(|_| file.write_all(b"a"))));
    for _ in 0..500 {
        _ = fs::remove_file(&path);
        let file = File::create(&path)?;
        file.set_modified(SystemTime::UNIX_EPOCH)?;
        let stream = ByteStream::from_file(File::open(&path)?);
        sender.send(file)?;
        let start = std::time::Instant::now();
        while path.metadata()?.mtime() == 0 && start.elapsed().as_millis() < 2 {}
        read_to_end(stream).await?;
    }
    Ok(())
}

#[tokio::test]
async fn rewrite_that_restores_the_modification_time_fails_a_stream_and_a_rename_does_not() -> Result<()> {
    for is_rewritten in [false, true] {
        let (file, time) = (tempfile::NamedTempFile::new()?, SystemTime::UNIX_EPOCH);
        let write_version =
            |byte| fs::write(&file, vec![byte; 100_000]).and_then(|()| file.as_file().set_modified(time));
        write_version(1)?;
        let mut stream = ByteStream::open(&file).await?;
        stream.chunk().await?;
        // The change time may advance only with the kernel's tick.
        tokio::time::sleep(Duration::from_millis(20)).await;
        match is_rewritten {
            true => write_version(2)?,
            false => fs::rename(&file, &tempfile::NamedTempFile::new()?)?,
        }
        assert_eq!(read_to_end(stream).await.is_err(), is_rewritten);
    }
    Ok(())
}

#[tokio::test]
async fn change_of_any_byte_that_was_read_fails_a_stream_whatever_the_metadata_shows() -> Result<()> {
    for (offset, new_length) in [(0, 100_000), (512, 100_000), (9_999, 100_000), (512, 200_000), (9_999, 200_000)] {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, vec![1; 100_000])?;
        file.as_file().set_modified(SystemTime::UNIX_EPOCH)?;
        let mut stream = ByteStream::open(&file).await?;
        stream.read_exact(&mut [0; 10_000]).await?;
        file.as_file().write_all_at(&[2], offset)?;
        file.as_file().set_len(new_length)?;
        file.as_file().set_modified(SystemTime::UNIX_EPOCH)?;
        assert_contains(read_to_end(stream).await.map(drop).unwrap_err(), "rewritten");
    }
    Ok(())
}

#[tokio::test]
async fn link_mode_removal_and_append_fail_no_stream() -> Result<()> {
    let (directory, data) = (tempfile::tempdir()?, generate_bytes(2_500_000));
    let changes: [fn(&Path) -> std::io::Result<()>; 4] = [
        |path| fs::hard_link(path, path.with_extension("link")),
        |path| fs::set_permissions(path, Permissions::from_mode(0o400)),
        |path| fs::remove_file(path),
        |path| File::options().append(true).open(path)?.write_all(b"appended"),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let path = directory.path().join(index.to_string());
        fs::write(&path, &data)?;
        let mut file = File::open(&path)?;
        file.seek_relative(7)?;
        let mut stream = ByteStream::from_file(file);
        stream.read_exact(&mut [0; 3]).await?;
        change(&path)?;
        assert!(read_to_end(stream).await? == [&data[10..], if index == 3 { b"appended" } else { b"" }].concat());
    }
    Ok(())
}

/// Each job of the blocking pool takes 5 s, so the second read of 10 MiB outlasts the timeout of 30 s.
fn upload_with_slow_second_read(wrap_stream: fn(ByteStream) -> ByteStream) -> Result<()> {
    Builder::new_current_thread().enable_all().start_paused(true).max_blocking_threads(1).build()?.block_on(async {
        let node = tercet::Node::builder().start().await?;
        let (file, length) = (tempfile::NamedTempFile::new()?, 10 << 20);
        fs::write(&file, vec![1; length])?;
        let stream = wrap_stream(ByteStream::from_file(File::open(&file)?));
        fs::rename(&file, &tempfile::NamedTempFile::new()?)?;
        let (start, upload) = (tokio::time::Instant::now(), tokio::spawn(SinkRef::new(&node, ()).count_bytes(stream)));
        while !upload.is_finished() {
            let (sender, receiver) = mpsc::channel::<()>();
            let (started_sender, started_receiver) = tokio::sync::oneshot::channel();
            spawn_blocking(move || (started_sender.send(()), receiver.recv()));
            started_receiver.await?;
            for _ in 0..100 {
                tokio::time::advance(Duration::from_millis(50)).await;
            }
            drop(sender);
        }
        assert_eq!(upload.await??, Ok(length));
        assert!(start.elapsed() > Duration::from_secs(45));
        Ok(())
    })
}

#[test]
fn slow_second_read_of_a_renamed_file_does_not_time_out() -> Result<()> {
    upload_with_slow_second_read(|stream| stream)
}

#[test]
#[should_panic(expected = "no progress within its timeout")]
fn slow_second_read_behind_a_pipe_does_not_time_out() {
    let copy_to_pipe = |mut stream| {
        let (mut writer, output) = ByteStream::pipe();
        tokio::spawn(async move {
            tokio::io::copy_buf(&mut stream, &mut writer).await?;
            writer.shutdown().await
        });
        output
    };
    upload_with_slow_second_read(copy_to_pipe).unwrap();
}

#[tercet::interface]
trait Saver {
    async fn save(&self, data: ByteStream) -> Result<u64, String>;
}

/// It occupies the blocking pool when it has read the end of a stream, so that the commit waits.
struct BlockingSaver(PathBuf, Arc<Mutex<mpsc::Receiver<()>>>);

impl Saver for BlockingSaver {
    async fn save(&self, data: ByteStream) -> Result<u64, String> {
        let release = self.1.clone();
        let block_pool = stream::once(async move {
            spawn_blocking(move || release.lock().unwrap().recv());
            Ok(Bytes::new())
        });
        ByteStream::from_stream(StreamExt::chain(data, block_pool))
            .save(&self.0)
            .await
            .map_err(|error| error.to_string())
    }
}

/// The clock is paused, and a blocking job keeps it from advancing by itself.
#[test]
fn save_that_waits_behind_other_files_on_a_working_disk_does_not_time_out() -> Result<()> {
    Builder::new_current_thread().enable_all().start_paused(true).max_blocking_threads(1).build()?.block_on(async {
        let (node, directory) = (tercet::Node::builder().start().await?, tempfile::tempdir()?);
        let (release, receiver) = mpsc::channel();
        let receiver = Arc::new(Mutex::new(receiver));
        let saver = SaverRef::new(&node, BlockingSaver(directory.path().join("artifact"), receiver.clone()));
        let upload = tokio::spawn(saver.save(create_stream()));
        while receiver.try_lock().is_ok() {
            tokio::task::yield_now().await;
        }
        for _ in 0..5 {
            for _ in 0..200 {
                std::thread::sleep(Duration::from_micros(1100));
                tokio::time::advance(Duration::from_millis(50)).await;
            }
            let path = directory.path().join("other");
            let save_other_file = move || Builder::new_current_thread().build()?.block_on(create_stream().save(path));
            std::thread::spawn(save_other_file).join().unwrap()?;
        }
        drop(release);
        assert_eq!(upload.await??, Ok(3));
        Ok(())
    })
}

#[tercet::interface]
trait Sink {
    async fn count_bytes(&self, data: ByteStream) -> Result<usize, String> {
        read_to_end(data).await.map(|data| data.len()).map_err(|error| error.to_string())
    }
}

impl Sink for () {}
