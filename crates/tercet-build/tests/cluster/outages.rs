//! An error is not absence, and one node's failure costs only that node.

use std::{
    fs,
    net::TcpListener,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use rustix::process::{Pid, Signal, kill_process};
use tercet::{Bytes, Health, Node, ReplicaSet};
use tercet_build::{
    BuildError, Client, Record,
    cluster::list_uri_files,
    role::{load_uris, watch_members},
    shard::{DiskShard, Shard, ShardRef},
};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fixture::*;

#[tokio::test]
async fn requests_wait_for_a_shard_that_restarts() {
    let Fixture { client, cluster, .. } = &mut Fixture::start_shards(2).await;
    let texts = Vec::from_iter((0..20).map(|index| index.to_string()));
    let digests = Vec::from_iter(texts.iter().map(|text| hash_text(text)));
    // Half of these are not on their home shard.
    let writer = connect_to_shards(cluster, 0..1).await;
    for (text, &digest) in texts.iter().zip(&digests) {
        writer.upload_bytes(digest, text.clone().into()).await.unwrap();
        writer.write_record(digest, "record".into()).await.unwrap();
    }
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    let restart_shard = async {
        // Meanwhile, a new node of another test must not take the shard's port.
        let address = load_uris(&list_uri_files(&cluster.shards)).unwrap()[0].addresses()[0].to_string();
        wait_until(|| TcpListener::bind(&address).is_ok()).await;
        let listener = TcpListener::bind(&address);
        tokio::time::sleep(Duration::from_secs(4)).await;
        drop(listener);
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
    assert!(matches!(shard.find(vec![digest]).await.unwrap(), Err(BuildError::Io(_))));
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
    let subscription = shard.subscribe(Vec::new()).await.unwrap();
    let results = [
        shard.find(vec![digest]).await.unwrap().map(drop),
        shard.get(digest, 0).await.unwrap().map(drop),
        shard.read_record(digest).await.unwrap().map(drop),
        subscription.read_fingerprints().await.unwrap().map(drop),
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
    let shard = DiskShard::open(&path).unwrap();
    fs::create_dir(&other_path).and_then(|()| fs::rename(other_path, path)).unwrap();
    shard.spawn_disk_monitor(node.clone());
    wait_until(|| node.check_health() != Health::Serving).await;
}

#[tokio::test]
async fn shard_fails_its_health_check_while_a_read_stalls() {
    let (directory, node, key) =
        (tempfile::tempdir().unwrap(), Node::builder().start().await.unwrap(), hash_text("key"));
    let (shard, path) =
        (DiskShard::open(&directory.path().join("shard-0")).unwrap(), locate_shard_record(directory.path(), 0, key));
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
    let Fixture { client, cluster, directory } = &Fixture::start_shards(2).await;
    let input = upload_input(&connect_to_shards(cluster, 0..1).await, "input", "content").await;
    upload_input(&connect_to_shards(cluster, 1..2).await, "input", "content").await;
    let digest = hash_text("content");
    fs::write(directory.path().join(format!("shard-0/sha256-{}", hex::encode(digest.hash))), "CONTENT").unwrap();
    let execution = client.execute_job(&create_job("cat input", vec![input], &[])).await.unwrap();
    assert_eq!(execution.result.stdout.digest, digest);
}

#[tokio::test]
async fn blob_of_a_shard_that_has_left_is_missing() {
    let (Fixture { cluster, .. }, node) = (&Fixture::start_shards(2).await, Node::builder().start().await.unwrap());
    let uris = load_uris(&list_uri_files(&cluster.shards)).unwrap();
    let shards = ReplicaSet::new(&node, [uris[0].clone()]);
    let schedulers = watch_members(&node, list_uri_files(&cluster.schedulers)).unwrap();
    let client = Client::from_members(shards.clone(), schedulers).await;
    upload_input(&client, "input", "content").await;
    shards.follow_uris(futures_util::stream::iter([vec![uris[1].clone()]]));
    wait_until(|| shards.list_ids() == [uris[1].node_id()]).await;
    assert!(matches!(client.locate_blobs(&[hash_text("content")]).await, Err(BuildError::Missing(_))));
}

#[tokio::test]
async fn jobs_and_streams_avoid_a_worker_and_a_shard_whose_disks_fail() {
    let Fixture { client, directory, .. } = &Fixture::start_shards(2).await;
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

#[tokio::test]
async fn client_neither_denies_nor_confirms_files_while_its_list_is_out_of_date() {
    let fixture @ Fixture { cluster, directory, .. } = &Fixture::start_shards(2).await;
    let ((client, uri_directory), uri_files) = (watch_first_shard(fixture).await, list_uri_files(&cluster.shards));
    // Reading a FIFO blocks until its writer closes it, which pauses the updates of the list.
    let (fifo_path, blocking_path) = (directory.path().join("fifo"), uri_directory.join("blocking.uri"));
    let writer = create_fifo(&fifo_path);
    fs::rename(fifo_path, &blocking_path).unwrap();
    fs::copy(&uri_files[1], uri_directory.join("second.uri")).unwrap();
    let (other_client, digests) = (connect_to_shards(cluster, 1..2).await, [hash_text("content")]);
    upload_input(&other_client, "input", "content").await;
    other_client.write_record(digests[0], "record".into()).await.unwrap();

    let upload = async {
        upload_input(&client, "input", "other content").await;
        blocking_path.exists()
    };
    let (blobs, record, was_blocked, ()) =
        tokio::join!(client.find_blobs(&digests), client.read_record(digests[0]), upload, async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            fs::remove_file(&blocking_path).unwrap();
            drop(writer);
        });
    assert_eq!((blobs.unwrap().len(), record.unwrap(), was_blocked), (1, Some("record".into()), false));
}

/// Returns the writer of a new FIFO.
fn create_fifo(path: &Path) -> fs::File {
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
    fs::File::options().read(true).write(true).open(path).unwrap()
}

#[tokio::test]
async fn client_reports_no_miss_while_it_cannot_read_its_list() {
    let fixture @ Fixture { cluster, directory, .. } = &Fixture::start_shards(2).await;
    let ((client, uri_directory), uri_files) = (watch_first_shard(fixture).await, list_uri_files(&cluster.shards));
    let moved_directory = directory.path().join("moved");
    fs::rename(&uri_directory, &moved_directory).unwrap();
    fs::copy(&uri_files[1], moved_directory.join("second.uri")).unwrap();
    // No client can load these, so they must not delay a miss.
    fs::write(moved_directory.join("invalid.uri"), "not a URI").unwrap();
    fs::create_dir(moved_directory.join("directory.uri")).unwrap();
    upload_input(&connect_to_shards(cluster, 1..2).await, "input", "content").await;

    let digests = [hash_text("content"), hash_text("absent")];
    let (blobs, ()) = tokio::join!(client.find_blobs(&digests), async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        fs::rename(moved_directory, uri_directory).unwrap();
    });
    assert_eq!(Vec::from_iter(blobs.unwrap().into_keys()), digests[..1]);
}

/// Returns a client whose list is the directory `uris`, with only the first shard.
async fn watch_first_shard(Fixture { cluster, directory, .. }: &Fixture) -> (Client, PathBuf) {
    let (node, uri_directory) = (Node::builder().start().await.unwrap(), directory.path().join("uris"));
    fs::create_dir(&uri_directory).unwrap();
    fs::copy(&list_uri_files(&cluster.shards)[0], uri_directory.join("first.uri")).unwrap();
    let client = Client::watch_lists(&node, vec![uri_directory.clone()], list_uri_files(&cluster.schedulers));
    (client.await.unwrap(), uri_directory)
}

#[tokio::test]
async fn client_reports_no_miss_while_it_cannot_read_a_new_uri_file() {
    // A link to itself cannot be read, also by root.
    search_during_failed_join(|path| std::os::unix::fs::symlink(path, path)).await;
}

#[tokio::test]
async fn client_reports_no_miss_while_a_new_uri_file_is_empty() {
    search_during_failed_join(|path| fs::write(path, "")).await;
}

#[tokio::test]
async fn client_reports_no_miss_while_a_new_uri_file_has_only_zeros() {
    search_during_failed_join(|path| fs::write(path, [0; 100])).await;
}

#[tokio::test]
async fn client_reports_no_miss_while_the_target_of_a_linked_uri_file_is_absent() {
    search_during_failed_join(|path| std::os::unix::fs::symlink("unmounted/node.uri", path)).await;
}

#[tokio::test]
async fn client_reports_no_miss_while_one_of_its_list_directories_is_absent() {
    let (Fixture { cluster, directory, .. }, node) =
        (&Fixture::start_shards(3).await, Node::builder().start().await.unwrap());
    let ([uri_directory, moved_directory], uri_files) =
        (["uris", "moved"].map(|name| directory.path().join(name)), list_uri_files(&cluster.shards));
    fs::create_dir(&uri_directory).and_then(|()| fs::copy(&uri_files[1], uri_directory.join("second.uri"))).unwrap();
    let paths = vec![uri_files[0].clone(), uri_directory.clone()];
    let client = Client::watch_lists(&node, paths, list_uri_files(&cluster.schedulers)).await.unwrap();
    fs::rename(&uri_directory, &moved_directory)
        .and_then(|()| fs::copy(&uri_files[2], moved_directory.join("third.uri")))
        .unwrap();
    upload_input(&connect_to_shards(cluster, 2..3).await, "input", "content").await;
    let digests = [hash_text("content")];
    let restore_directory =
        tokio::time::sleep(Duration::from_secs(2)).map(|()| fs::rename(moved_directory, uri_directory).unwrap());
    assert_eq!(tokio::join!(client.find_blobs(&digests), restore_directory).0.unwrap().len(), 1);
}

/// Searches for a blob on a shard whose URI file is at first what `create_file` leaves.
async fn search_during_failed_join(create_file: fn(&Path) -> std::io::Result<()>) {
    let fixture = &Fixture::start_shards(2).await;
    let (client, uri_directory) = watch_first_shard(fixture).await;
    let path = uri_directory.join("second.uri");
    create_file(&path).unwrap();
    upload_input(&connect_to_shards(&fixture.cluster, 1..2).await, "input", "content").await;
    let digests = [hash_text("content")];
    let (blobs, ()) = tokio::join!(client.find_blobs(&digests), async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        fs::rename(&list_uri_files(&fixture.cluster.shards)[1], path).unwrap();
    });
    assert_eq!(blobs.unwrap().len(), 1);
}

#[tokio::test]
async fn client_confirms_writes_after_one_of_its_list_directories_is_removed() {
    let (Fixture { cluster, directory, .. }, node) = (&Fixture::start().await, Node::builder().start().await.unwrap());
    let (uri_directory, mut paths) = (directory.path().join("uris"), list_uri_files(&cluster.shards));
    fs::create_dir(&uri_directory).and_then(|()| fs::copy(&paths[0], uri_directory.join("first.uri"))).unwrap();
    paths.push(uri_directory.clone());
    let client = Client::watch_lists(&node, paths, list_uri_files(&cluster.schedulers)).await.unwrap();
    fs::remove_dir_all(uri_directory).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    upload_input(&client, "input", "content").await;
}

#[tokio::test]
async fn client_confirms_writes_while_its_list_has_the_lock_file_of_an_editor() {
    let fixture = &Fixture::start().await;
    let (client, uri_directory) = watch_first_shard(fixture).await;
    std::os::unix::fs::symlink("user@host.1234", uri_directory.join(".#first.uri")).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    upload_input(&client, "input", "content").await;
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
#[should_panic(expected = "a slow list stops every write")]
async fn client_confirms_a_write_although_each_reading_of_its_list_takes_over_two_seconds() {
    const PERIOD: Duration = Duration::from_secs(10);
    let fixture = &Fixture::start().await;
    let (client, uri_directory) = watch_first_shard(fixture).await;
    let (fifo_path, slow_path) = (fixture.directory.path().join("fifo"), uri_directory.join("slow.uri"));
    // Each reading ends when the FIFO that it has opened is replaced.
    let mut writers = Vec::new();
    let replace_fifos = async {
        loop {
            let writer = create_fifo(&fifo_path);
            fs::rename(&fifo_path, &slow_path).unwrap();
            writers = vec![writer];
            tokio::time::sleep(PERIOD).await;
        }
    };
    let upload = async {
        tokio::time::sleep(PERIOD).await;
        client.upload_bytes(hash_text("content"), "content".into()).await
    };
    let result = tokio::select! { result = upload => result, never = replace_fifos => never };
    fs::remove_file(slow_path).unwrap();
    drop(writers);
    assert!(result.is_ok(), "a slow list stops every write");
}

#[tokio::test]
#[should_panic(expected = "the command has killed a sixth worker")]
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
