//! An error is not absence, and one node's failure costs only that node.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Stdio, time::Duration};

use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tercet::{Bytes, Health, Node};
use tercet_build::{
    BuildError, Client, Record,
    cluster::list_uri_files,
    role::{load_uris, watch_members},
    shard::{DiskShard, Shard, ShardRef},
};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::{fixture::*, shards::locate_shard_blob};

#[tokio::test]
async fn requests_wait_for_a_shard_that_restarts() {
    let Fixture { client, cluster, .. } = &mut Fixture::start_shards(2).await;
    let texts = Vec::from_iter((0..20).map(|index| index.to_string()));
    let digests = Vec::from_iter(texts.iter().map(|text| hash_text(text)));
    for (text, &digest) in texts.iter().zip(&digests) {
        client.upload_bytes(digest, text.clone().into()).await.unwrap();
        client.write_record(digest, "record".into()).await.unwrap();
    }
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    let restart_shard = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.shards[0].restart().await.unwrap();
    };
    let (blobs, contents, records, write, ()) = tokio::join!(
        client.confirm_blobs(&digests),
        join_all(digests.iter().map(|&digest| client.download_bytes(digest))),
        join_all(digests.iter().map(|&digest| client.read_record(digest))),
        client.write_record(hash_text("key"), "record".into()),
        restart_shard,
    );
    assert_eq!((blobs.unwrap().len(), write.unwrap()), (20, ()));
    assert_eq!(Vec::from_iter(contents.into_iter().map(Result::unwrap)), texts);
    assert!(records.into_iter().all(|record| record.unwrap().unwrap() == "record"));
}

#[tokio::test]
async fn shard_that_cannot_inspect_its_files_does_not_report_them_as_missing() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    let digest = upload_input(client, "input", "content").await.blob().unwrap().digest;
    let node = Node::builder().start().await.unwrap();
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&cluster.shards)).unwrap()[0]).await.unwrap();
    replace_with_file(&directory.path().join("shard-0"));
    let version = client.shard_map().version();
    assert!(matches!(shard.look_up_blobs(version, vec![digest]).await.unwrap(), Err(BuildError::Io(_))));
}

#[tokio::test]
async fn shard_whose_directory_is_replaced_neither_denies_nor_confirms_files() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    let digest = upload_input(client, "input", "content").await.blob().unwrap().digest;
    client.write_record(digest, "record".into()).await.unwrap();
    let node = Node::builder().start().await.unwrap();
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&cluster.shards)).unwrap()[0]).await.unwrap();
    // Unmounting a disk also leaves an empty directory.
    let (path, moved_path) = (directory.path().join("shard-0"), directory.path().join("moved"));
    fs::rename(&path, &moved_path).and_then(|()| fs::create_dir(&path)).unwrap();
    let version = client.shard_map().version();
    let results = [
        shard.find(vec![digest]).await.unwrap().map(drop),
        shard.get(digest, 0).await.unwrap().map(drop),
        shard.read_record(digest).await.unwrap().map(drop),
        shard.look_up_blobs(version, vec![digest]).await.unwrap().map(drop),
        shard.look_up_record(version, digest).await.unwrap().map(drop),
        shard.check_space(1).await.unwrap(),
        shard.put(hash_text("new"), Bytes::from("new").into()).await.unwrap().map(drop),
        shard.write_record(digest, Record { version: u64::MAX, content: "new".into() }).await.unwrap(),
    ];
    assert!(results.iter().all(|result| matches!(result, Err(BuildError::Io(_)))), "{results:?}");

    fs::rename(moved_path, path).unwrap();
    assert_eq!(client.download_bytes(digest).await.unwrap(), "content");
    assert_eq!(client.read_record(digest).await.unwrap().unwrap(), "record");
}

#[tokio::test]
async fn shard_whose_directory_is_replaced_fails_its_health_check() {
    let (directory, node) = (tempfile::tempdir().unwrap(), Node::builder().start().await.unwrap());
    let (path, other_path) = (directory.path().join("shard"), directory.path().join("other"));
    let shard = DiskShard::open(&node, &path, Default::default()).unwrap();
    fs::create_dir(&other_path).and_then(|()| fs::rename(other_path, path)).unwrap();
    shard.spawn_disk_monitor(node.clone());
    wait_until(|| node.check_health() != Health::Serving).await;
}

#[tokio::test]
async fn shard_fails_its_health_check_while_a_read_stalls() {
    let (directory, node, key) =
        (tempfile::tempdir().unwrap(), Node::builder().start().await.unwrap(), hash_text("key"));
    let (shard, path) = (
        DiskShard::open(&node, &directory.path().join("shard-0"), Default::default()).unwrap(),
        locate_shard_record(directory.path(), 0, key),
    );
    // Reading a FIFO blocks until its writer closes it.
    let writer = create_fifo(&path);
    shard.spawn_disk_monitor(node.clone());
    let (copy, ()) = tokio::join!(shard.read_record(key), async {
        let _writer = writer;
        wait_until(|| node.check_health() != Health::Serving).await;
    });
    copy.unwrap();
    wait_until(|| node.check_health() == Health::Serving).await;
}

#[tokio::test]
async fn unreadable_blob_is_missing_until_it_is_uploaded_again() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    // Reading a directory fails also for root. Its size becomes that of the blob.
    let (path, shard_directory) = (directory.path().join("unreadable"), directory.path().join("shard-0"));
    fs::create_dir_all(path.join("entry")).unwrap();
    let text = "x".repeat(path.metadata().unwrap().len() as usize);
    let digest = hash_text(&text);
    let blob_path = shard_directory.join(format!("sha256-{}", hex::encode(digest.hash)));
    fs::rename(path, &blob_path).unwrap();

    assert!(matches!(client.download_bytes(digest).await, Err(BuildError::Missing(_))));
    assert!(matches!(client.confirm_blobs(&[digest]).await, Err(BuildError::Missing(_))));
    fs::remove_dir_all(blob_path).unwrap();
    client.upload_bytes(digest, text.into()).await.unwrap();
    client.confirm_blobs(&[digest]).await.unwrap();
}

#[tokio::test]
async fn job_uses_another_copy_of_a_corrupt_input() {
    let fixture @ Fixture { client, directory, .. } = &Fixture::start_shards(2).await;
    let (input, digest) = (upload_input(client, "input", "content").await, hash_text("content"));
    fs::write(locate_shard_blob(directory.path(), fixture.list_candidates(digest)[0], digest), "CONTENT").unwrap();
    let execution = client.execute_job(&create_job("cat input", vec![input], &[])).await.unwrap();
    assert_eq!(execution.result.stdout.digest, digest);
}

#[tokio::test]
async fn jobs_and_streams_avoid_a_worker_and_a_shard_whose_disks_fail() {
    let Fixture { client, directory, .. } = &Fixture::start_shards(3).await;
    replace_with_file(&directory.path().join("worker-0/tercet-jobs"));
    fs::remove_dir_all(directory.path().join("shard-0")).unwrap();
    for text in (0..20).map(|index| index.to_string()) {
        client.upload_stream(hash_text(&text), Bytes::from(text.clone()).into()).await.unwrap();
        let execution = client.execute_job(&create_job(&format!("echo {text}"), Vec::new(), &[])).await.unwrap();
        assert_eq!(client.download_bytes(execution.result.stdout.digest).await.unwrap(), text + "\n");
    }
}

#[tokio::test]
async fn exit_code_on_a_failed_disk_is_not_the_result() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    // The first attempt makes its worker's disk refuse new files, and leaves its own directory intact.
    let script = format!(
        "mkdir {:?} || exit 0; jobs=$(cd ../..; pwd); mv $jobs $jobs.old; ln -s /proc $jobs; exit 1",
        directory.path().join("first")
    );
    let execution = client.execute_job(&create_job(&script, Vec::new(), &[])).await.unwrap();
    assert_eq!((execution.result.exit_code, execution.attempt_count), (0, Some(2)));
}

#[tokio::test]
async fn restart_does_not_write_the_uri_files() {
    let Fixture { cluster, directory, .. } = &mut Fixture::start().await;
    let read_inodes = || {
        ["node.uri", "administration.uri"]
            .map(|name| directory.path().join("shard-0").join(name).metadata().unwrap().ino())
    };
    let inodes = read_inodes();
    restart_process(&mut cluster.shards[0], Signal::KILL).await;
    assert_eq!(read_inodes(), inodes);
}

#[tokio::test]
async fn cluster_repeats_a_restart_that_fails() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("cluster");
    command.arg(directory.path()).args(["--shards=1", "--workers=1", "--schedulers=1"]).env("RUST_LOG", "error");
    command.args(cfg!(feature = "gateway").then_some("--listen=127.0.0.1:0"));
    let mut cluster = command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut output = BufReader::new(cluster.stdout.take().unwrap()).lines();
    let mut errors = BufReader::new(cluster.stderr.take().unwrap()).lines();
    output.next_line().await.unwrap().unwrap();

    let (key_path, pid_path) = (directory.path().join("worker-0/node.key"), directory.path().join("worker-0/node.pid"));
    let (key, pid) = (fs::read(&key_path).unwrap(), fs::read_to_string(&pid_path).unwrap());
    fs::write(&key_path, "not a key").unwrap();
    kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    while !errors.next_line().await.unwrap().unwrap().contains("cannot load") {}
    fs::write(&key_path, key).unwrap();
    wait_until(|| fs::read_to_string(&pid_path).unwrap() != pid).await;
    assert!(cluster.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn unreadable_uri_file_keeps_its_member_and_lets_others_join() {
    let (Fixture { cluster, directory, .. }, node) = (&Fixture::start().await, Node::builder().start().await.unwrap());
    let (uri_directory, uri_files) = (directory.path().join("uris"), list_uri_files(&cluster.workers));
    fs::create_dir(&uri_directory).unwrap();
    fs::copy(&uri_files[0], uri_directory.join("first.uri")).unwrap();
    let members = watch_members::<tercet::Reference>(&node, vec![uri_directory.clone()]).unwrap();
    fs::write(uri_directory.join("first.uri"), "not a URI").unwrap();
    fs::copy(&uri_files[1], uri_directory.join("second.uri")).unwrap();
    wait_until(|| members.list_ids().len() == 2).await;
}

/// Makes every operation below `directory` fail, also for root.
fn replace_with_file(directory: &Path) {
    fs::remove_dir_all(directory).unwrap();
    fs::write(directory, "").unwrap();
}

#[tokio::test]
async fn cluster_stops_after_one_of_its_processes_has_ended() {
    let Fixture { mut cluster, directory, .. } = Fixture::start().await;
    fs::write(directory.path().join("worker-0/node.key"), "not a key").unwrap();
    cluster.workers[0].send_signal(Signal::TERM).unwrap();
    cluster.workers[0].restart().await.unwrap_err();
    cluster.stop().await.unwrap();
}

/// Runs a command after which its worker cannot read the job's files.
async fn count_starts_of_destructive_command() -> usize {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    let log = directory.path().join("starts");
    let error =
        client.execute_job(&create_job(&format!("echo >> {log:?}; rm ../stdout"), Vec::new(), &[])).await.unwrap_err();
    assert!(matches!(error, BuildError::Interrupted { .. }), "{error:?}");
    fs::read(log).unwrap().len()
}

#[tokio::test]
async fn command_that_makes_every_worker_fail_starts_five_times() {
    assert_eq!(count_starts_of_destructive_command().await, 5);
}

#[tokio::test]
#[should_panic(expected = "the command's own failure was taken for its worker's")]
async fn command_that_makes_its_worker_fail_starts_once() {
    assert_eq!(count_starts_of_destructive_command().await, 1, "the command's own failure was taken for its worker's");
}

#[tokio::test]
async fn search_keeps_each_answer_while_shards_restart_in_turn() {
    let Fixture { client, cluster, .. } = &mut Fixture::start_shards(2).await;
    let digests = [hash_text("absent")];
    cluster.shards[0].send_signal(Signal::STOP).unwrap();
    let (blobs, ()) = tokio::join!(client.find_blobs(&digests), async {
        tokio::time::sleep(Duration::from_secs(15)).await;
        cluster.shards[1].send_signal(Signal::STOP).unwrap();
        cluster.shards[0].send_signal(Signal::CONT).unwrap();
    });
    assert!(blobs.unwrap().is_empty());
}

#[tokio::test]
async fn cluster_and_shard_run_with_their_output_on_a_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    let spawn_role = |role, arguments: &[&str]| {
        let open_full_device = || fs::File::options().write(true).open("/dev/full").unwrap();
        let mut command = create_command(role);
        command.arg(directory.path().join(role)).args(arguments).env("RUST_LOG", "debug");
        command.stdout(open_full_device()).stderr(open_full_device()).kill_on_drop(true).spawn().unwrap()
    };
    let arguments = ["--shards=1", "--workers=1", "--schedulers=1", "--listen=127.0.0.1:0"];
    let mut processes =
        [spawn_role("shard", &[]), spawn_role("cluster", &arguments[..3 + usize::from(cfg!(feature = "gateway"))])];
    let read_pid =
        || fs::read_to_string(directory.path().join("cluster/scheduler-0/node.pid")).ok()?.trim().parse().ok();
    wait_until(|| read_pid().is_some() && directory.path().join("shard/administration.uri").exists()).await;
    let pid = read_pid().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    wait_until(|| read_pid().is_some_and(|new_pid| new_pid != pid)).await;
    assert!(processes.iter_mut().all(|process| process.try_wait().unwrap().is_none()));
}

/// Returns the writer of a new FIFO.
fn create_fifo(path: &Path) -> fs::File {
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
    fs::File::options().read(true).write(true).open(path).unwrap()
}

#[tokio::test]
async fn client_serves_every_shard_although_its_list_is_incomplete_and_cannot_be_read() {
    let (Fixture { client: writer, cluster, directory }, node) =
        (&Fixture::start_shards(5).await, Node::builder().start().await.unwrap());
    let uri_directory = directory.path().join("uris");
    fs::create_dir(&uri_directory).unwrap();
    fs::copy(&list_uri_files(&cluster.shards)[0], uri_directory.join("first.uri")).unwrap();
    let client =
        Client::watch_lists(&node, vec![uri_directory.clone()], list_uri_files(&cluster.schedulers)).await.unwrap();
    fs::write(uri_directory.join("empty.uri"), "").unwrap();
    std::os::unix::fs::symlink("unmounted/node.uri", uri_directory.join("link.uri")).unwrap();
    // Reading a FIFO blocks until its writer closes it, which pauses the updates of the list.
    let _fifo_writer = create_fifo(&uri_directory.join("slow.uri"));
    tokio::time::sleep(Duration::from_secs(3)).await;
    for text in (0..20).map(|index| index.to_string()) {
        assert!(client.find_blobs(&[hash_text(&text)]).await.unwrap().is_empty());
        writer.upload_bytes(hash_text(&text), text.clone().into()).await.unwrap();
        assert_eq!(client.download_bytes(hash_text(&text)).await.unwrap(), text);
        client.write_record(hash_text(&text), "record".into()).await.unwrap();
    }
}

#[tokio::test]
async fn node_leaves_when_the_copy_of_its_file_from_a_removed_directory_is_deleted() {
    let (Fixture { cluster, directory, .. }, node) = (&Fixture::start().await, Node::builder().start().await.unwrap());
    let (uri_directory, mut paths) = (directory.path().join("uris"), list_uri_files(&cluster.workers));
    fs::create_dir(&uri_directory).and_then(|()| fs::copy(&paths[0], uri_directory.join("first.uri"))).unwrap();
    let (shard_file, extra_file) = (&list_uri_files(&cluster.shards)[0], directory.path().join("extra.uri"));
    fs::copy(shard_file, &extra_file).unwrap();
    paths.extend([uri_directory.clone(), extra_file.clone()]);
    let members = watch_members::<tercet::Reference>(&node, paths.clone()).unwrap();
    fs::remove_dir_all(uri_directory).unwrap();
    // Each of these shows a reading of the list, of which the second began after the removal.
    for (path, member_count) in [(&extra_file, 2), (&paths[1], 1)] {
        fs::remove_file(path).unwrap();
        wait_until(|| members.list_ids().len() == member_count).await;
    }
    let first_id = members.list_ids()[0];
    fs::copy(shard_file, extra_file).and_then(|_| fs::remove_file(&paths[0])).unwrap();
    wait_until(|| members.get_handle(first_id).is_none()).await;
}

#[tokio::test]
async fn command_that_kills_its_worker_starts_at_most_five_times() {
    let Fixture { client, cluster, directory } = &mut Fixture::start().await;
    let log = directory.path().join("starts");
    let script = format!("echo >> {log:?}; until kill -9 $(cat ../../../node.pid); do sleep 0.1; done; sleep 90");
    let (job, count_starts) = (create_job(&script, Vec::new(), &[]), || fs::read(&log).unwrap_or_default().len());
    tokio::select! {
        _ = client.execute_job(&job) => {}
        () = wait_until(|| count_starts() > 5) => {}
        never = cluster.supervise_processes() => match never {},
    }
    assert!(count_starts() <= 5, "the command has killed a sixth worker");
}
