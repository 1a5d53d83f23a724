//! A confirmed record is never replaced by an older or a damaged one.

use std::{
    fs,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, SystemTime},
};

use rustix::process::{Pid, Resource, Signal, kill_process};
use tercet::{CallInfo, Interceptor, Node};
use tercet_build::{Client, Digest};

use crate::fixture::*;

fn list_keys() -> impl Iterator<Item = Digest> {
    (0..20).map(|index| hash_text(&index.to_string()))
}

fn locate_record(fixture: &Fixture, shard_index: usize, key: Digest) -> PathBuf {
    locate_shard_record(fixture.directory.path(), shard_index, key)
}

#[tokio::test]
async fn replaced_record_does_not_return_when_shards_are_restored_from_copies() {
    let fixture = Fixture::start_shards(5).await;
    for key in list_keys() {
        fixture.client.write_record(key, "old".into()).await.unwrap();
        let paths = Vec::from_iter((0..4).map(|index| locate_record(&fixture, index, key)));
        let copies = Vec::from_iter(paths.iter().map(fs::read));
        fixture.client.write_record(key, "new".into()).await.unwrap();
        for (path, copy) in paths.iter().zip(copies) {
            _ = copy.map_or_else(|_| fs::remove_file(path), |copy| fs::write(path, copy));
        }
        assert_eq!(fixture.client.read_record(key).await.unwrap().unwrap(), "new");
    }
}

#[tokio::test]
async fn damaged_record_is_a_miss_until_it_is_replaced() {
    let (fixture, key) = (Fixture::start().await, hash_text("key"));
    let path = locate_record(&fixture, 0, key);
    for damage_file in [Vec::clear, |file: &mut Vec<u8>| *file.last_mut().unwrap() ^= 1] {
        fixture.client.write_record(key, "record".into()).await.unwrap();
        assert_eq!(fixture.client.read_record(key).await.unwrap().unwrap(), "record");
        let mut file = fs::read(&path).unwrap();
        damage_file(&mut file);
        fs::write(&path, file).unwrap();
        assert_eq!(fixture.client.read_record(key).await.unwrap(), None);
    }
}

#[tokio::test]
async fn conflicting_records_without_versions_are_a_miss() {
    let (fixture, key) = (Fixture::start_shards(2).await, hash_text("key"));
    fs::write(locate_record(&fixture, 0, key), "one").unwrap();
    fs::write(locate_record(&fixture, 1, key), "other").unwrap();
    assert_eq!(fixture.client.read_record(key).await.unwrap(), None);

    fixture.client.write_record(key, "after the upgrade".into()).await.unwrap();
    assert_eq!(fixture.client.read_record(key).await.unwrap().unwrap(), "after the upgrade");
    fs::write(locate_record(&fixture, 0, key), "after a downgrade").unwrap();
    assert_eq!(fixture.client.read_record(key).await.unwrap(), None);
}

#[tokio::test]
async fn damaged_copy_that_cannot_be_replaced_does_not_hide_a_later_record() {
    let (fixture, key) = (Fixture::start_shards(3).await, hash_text("key"));
    // A directory cannot be read, replaced or unlinked, also by root.
    fs::create_dir_all(locate_record(&fixture, 0, key).join("entry")).unwrap();
    fixture.client.write_record(key, "record".into()).await.unwrap();
    assert_eq!(fixture.client.read_record(key).await.unwrap().as_deref(), Some(&b"record"[..]));
}

#[tokio::test]
async fn replaced_record_does_not_return_when_every_shard_is_restored() {
    let (fixture, key) = (Fixture::start().await, hash_text("key"));
    fixture.client.write_record(key, "old".into()).await.unwrap();
    let copy = fs::read(locate_record(&fixture, 0, key)).unwrap();
    fixture.client.write_record(key, "new".into()).await.unwrap();
    fs::write(locate_record(&fixture, 0, key), copy).unwrap();
    let record = connect_client(&fixture.cluster).await.read_record(key).await.unwrap();
    assert!(record.is_none_or(|record| record == "new"), "the replaced record has returned");
}

/// Replaces a record, and rolls its only shard back to a snapshot. Returns a client that has read the replacement.
async fn roll_back_replacement(fixture: &Fixture, key: Digest) -> Client {
    fixture.client.write_record(key, "old".into()).await.unwrap();
    let snapshot = RecordSnapshot::create(fixture.directory.path(), 0..1, key);
    fixture.client.write_record(key, "new".into()).await.unwrap();
    let reader = connect_client(&fixture.cluster).await;
    assert_eq!(reader.read_record(key).await.unwrap().unwrap(), "new");
    snapshot.restore_files();
    reader
}

#[tokio::test]
async fn client_that_has_seen_a_replacement_does_not_return_the_record_of_a_snapshot() {
    let (fixture, key) = (Fixture::start().await, hash_text("key"));
    let reader = roll_back_replacement(&fixture, key).await;
    for client in [&fixture.client, &reader] {
        assert_eq!(client.read_record(key).await.unwrap(), None);
    }
    fixture.client.write_record(key, "third".into()).await.unwrap();
    assert_eq!(reader.read_record(key).await.unwrap().unwrap(), "third");
}

#[tokio::test]
#[should_panic(expected = "the replaced record has returned")]
async fn new_client_does_not_return_the_record_of_a_snapshot() {
    let (fixture, key) = (Fixture::start().await, hash_text("key"));
    roll_back_replacement(&fixture, key).await;
    let record = connect_client(&fixture.cluster).await.read_record(key).await.unwrap();
    assert!(record.is_none_or(|record| record == "new"), "the replaced record has returned");
}

#[tokio::test]
async fn copied_record_is_found_while_a_shard_has_the_original_or_after_another_write() {
    let (fixture, key) = (Fixture::start_shards(2).await, hash_text("key"));
    fixture.client.write_record(key, "record".into()).await.unwrap();
    for (shard_index, expected) in [(0, Some("record".into())), (1, None)] {
        let (path, copy_path) = (locate_record(&fixture, shard_index, key), fixture.directory.path().join("copy"));
        fs::copy(&path, &copy_path).and_then(|_| fs::rename(copy_path, path)).unwrap();
        assert_eq!(fixture.client.read_record(key).await.unwrap(), expected);
    }
    fixture.client.write_record(key, "record".into()).await.unwrap();
    assert_eq!(fixture.client.read_record(key).await.unwrap().unwrap(), "record");
}

#[tokio::test]
async fn replacement_that_fails_leaves_the_confirmed_record() {
    let (Fixture { client, directory, .. }, key) = (&Fixture::start_shards_with_size_limits(1).await, hash_text("key"));
    client.write_record(key, "confirmed".into()).await.unwrap();
    limit_node(&directory.path().join("shard-0"), Resource::Fsize, 10_000);
    client.write_record(key, vec![1; 20_000].into()).await.unwrap_err();
    assert_eq!(client.read_record(key).await.unwrap().unwrap(), "confirmed");
}

/// Pauses the shard with this process ID between a lookup and its write.
struct ShardPauser(Pid, AtomicBool);

impl Interceptor for ShardPauser {
    fn before_call(&self, info: &mut CallInfo) -> Result<(), String> {
        if info.method() == "write_record" && !self.1.swap(true, Ordering::Relaxed) {
            kill_process(self.0, Signal::STOP).unwrap();
        }
        Ok(())
    }
}

async fn connect_with_interceptor(Fixture { cluster, .. }: &Fixture, interceptor: impl Interceptor) -> Client {
    connect_node(&Node::builder().interceptor(interceptor).start().await.unwrap(), cluster).await
}

/// Writes a record to two shards, awaits `replace_record`, and copies the first files back into the existing ones.
///
/// With an `age`, they get the modification time that `cp -a` gives a file of that age.
async fn restore_in_place(
    fixture: &Fixture,
    key: Digest,
    age: Option<Duration>,
    replace_record: impl Future<Output = ()>,
) {
    fixture.client.write_record(key, "old".into()).await.unwrap();
    let paths = [0, 1].map(|index| locate_record(fixture, index, key));
    let copies = paths.each_ref().map(|path| fs::read(path).unwrap());
    replace_record.await;
    for (path, copy) in paths.iter().zip(copies) {
        fs::write(path, copy).unwrap();
        if let Some(age) = age {
            fs::File::open(path).unwrap().set_modified(SystemTime::now() - age).unwrap();
        }
    }
    // A write that a paused shard has queued can store the replacement again after the restore.
    let record = connect_client(&fixture.cluster).await.read_record(key).await.unwrap();
    assert!(record.is_none_or(|record| record == "new"), "the replaced record has returned");
}

#[tokio::test]
async fn restore_in_place_is_a_miss_although_a_shard_was_down_during_the_replacement() {
    let (fixture, key) = (&Fixture::start_shards(2).await, hash_text("key"));
    let pid = fs::read_to_string(fixture.directory.path().join("shard-0/node.pid")).unwrap();
    let pid = Pid::from_raw(pid.trim().parse().unwrap()).unwrap();
    let writer = connect_with_interceptor(fixture, ShardPauser(pid, AtomicBool::new(false))).await;
    let replace_record = async {
        let resume_shard = async {
            let path = locate_record(fixture, 1, key);
            wait_until(|| fs::read(&path).unwrap().ends_with(b"new")).await;
            kill_process(pid, Signal::CONT).unwrap();
        };
        tokio::join!(writer.write_record(key, "new".into()), resume_shard).0.unwrap();
    };
    restore_in_place(fixture, key, None, replace_record).await;
}

#[tokio::test]
async fn restore_in_place_is_a_miss_although_a_read_only_shard_has_kept_the_replaced_record() {
    restore_beside_read_only_shard(Some(Duration::from_mins(1))).await
}

#[tokio::test]
#[should_panic(expected = "the replaced record has returned")]
async fn restore_in_place_of_a_new_record_is_a_miss() {
    restore_beside_read_only_shard(None).await
}

async fn restore_beside_read_only_shard(age: Option<Duration>) {
    let (fixture, key) = (&Fixture::start_shards(2).await, hash_text("key"));
    let replace_record = async {
        // This leaves the first shard's file as a read-only disk does.
        let snapshot = RecordSnapshot::create(fixture.directory.path(), 0..1, key);
        fixture.client.write_record(key, "new".into()).await.unwrap();
        snapshot.restore_files();
    };
    restore_in_place(fixture, key, age, replace_record).await;
}

/// Moves this shard's directory away between a lookup and its write.
struct DirectoryMover(PathBuf);

impl Interceptor for DirectoryMover {
    fn before_call(&self, info: &mut CallInfo) -> Result<(), String> {
        if info.method() == "write_record" {
            _ = fs::rename(&self.0, self.0.with_file_name("moved"));
        }
        Ok(())
    }
}

#[tokio::test]
async fn replacement_fails_while_the_directory_of_a_shard_with_a_copy_is_away() {
    let (fixture, key) = (&Fixture::start_shards(2).await, hash_text("key"));
    fixture.client.write_record(key, "old".into()).await.unwrap();
    let writer = connect_with_interceptor(fixture, DirectoryMover(fixture.directory.path().join("shard-0"))).await;
    let result = writer.write_record(key, "new".into()).await;
    assert!(result.as_ref().is_err_and(|error| error.is_transient()), "{result:?}");
}
