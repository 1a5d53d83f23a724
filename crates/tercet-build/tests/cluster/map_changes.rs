//! Only a completed copy or an operator gives up a shard's files, and no list or returning shard causes a wrong answer.

use std::{fs, process::Stdio, time::SystemTime};

use futures_util::future::join_all;
use rustix::process::{Resource, Signal};
use tercet::{Node, Uri};
use tercet_build::{
    Authority, BlobCopy, Client, MapRequirement, Record, ShardMap, ShardStatus, cluster::list_uri_files,
    role::load_uris,
};

use crate::{fixture::*, replicas::*, shards::*};

fn limit_file_size(fixture: &Fixture, index: usize, size: u64) {
    limit_node(&fixture.directory.path().join(format!("shard-{index}")), Resource::Fsize, size);
}

#[tokio::test]
async fn removed_shards_keep_their_files_until_the_others_have_stored_them() {
    let (mut fixture, texts) = (Fixture::start_shards_with_size_limits(4).await, list_texts(&"x".repeat(5000)));
    let ((client, list), uris) = (connect_with_list(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    (2..4).for_each(|index| limit_file_size(&fixture, index, 4096));
    store_texts(&client, &texts, "record").await;
    list.send_replace(uris[2..].to_vec());
    wait_until(|| client.shard_map().active_ids().len() == 2).await;
    tokio::time::sleep(UNDECIDED_PERIOD).await;
    assert_eq!(client.shard_map().list_holders().count(), 4, "a failed repair has released a shard");
    check_texts(&connect_with_uris(&fixture, &uris[2..]).await, &texts, "record").await;

    for index in 2..4 {
        restart_process(&mut fixture.cluster.shards[index], Signal::TERM).await;
    }
    wait_until(|| client.shard_map().list_holders().count() == 2).await;
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    check_texts(&client, &texts, "record").await;
}

async fn connect_with_uris(fixture: &Fixture, uris: &[Uri]) -> Client {
    let schedulers = load_uris(&list_uri_files(&fixture.cluster.schedulers)).unwrap();
    Client::connect(&Node::builder().start().await.unwrap(), uris, &schedulers).await.unwrap()
}

#[tokio::test]
async fn one_lost_shard_that_is_replaced_needs_no_abandonment() {
    let ((fixture, other), texts) = (tokio::join!(Fixture::start_shards(3), Fixture::start()), list_texts("text"));
    let (client, list) = connect_with_list(&fixture.cluster).await;
    store_texts(&client, &texts, "record").await;
    fixture.kill_shard(0).await;
    // The pause keeps the repair from ending before the new shard has joined.
    fixture.cluster.shards[1].send_signal(Signal::STOP).unwrap();
    list.send_modify(|uris| drop(uris.remove(0)));
    wait_until(|| client.shard_map().active_ids().len() == 2).await;
    list.send_modify(|uris| uris.extend(load_shard_uris(&other.cluster)));
    wait_until(|| client.shard_map().active_ids().len() == 3).await;
    fixture.cluster.shards[1].send_signal(Signal::CONT).unwrap();
    let uris = list.borrow().clone();
    wait_for_repair(&uris).await;
    fixture.kill_shard(1).await;
    check_texts(&client, &texts, "record").await;
}

#[tokio::test]
async fn running_shards_that_are_abandoned_first_copy_their_files() {
    let (fixture, texts) = (Fixture::start_shards(4).await, list_texts("text"));
    store_texts(&fixture.client, &texts, "record").await;
    fixture.abandon_shards(&[0, 1]).await;
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "record").await;
}

#[tokio::test]
async fn abandonment_of_an_unknown_or_the_last_shard_fails() {
    let fixture = Fixture::start().await;
    let (uri_files, version) = (list_uri_files(&fixture.cluster.shards), fixture.client.shard_map().version());
    for (role, expected) in [(&fixture.cluster.workers, "not in the shard map"), (&fixture.cluster.shards, "no active")]
    {
        let id = load_uris(&list_uri_files(role)).unwrap()[0].node_id().to_string();
        let output = create_command("abandon").args([&id, "--shards"]).args(&uri_files).output().await.unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
    assert_eq!(connect_client(&fixture.cluster).await.shard_map().version(), version);
}

#[tokio::test]
async fn undecided_search_names_the_shards_to_abandon() {
    let fixture = Fixture::start_shards(3).await;
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    let error = fixture.client.find_blobs(&[hash_text("absent")]).await.unwrap_err().to_string();
    let arguments = error.split_once("`tercet-build abandon ").expect(&error).1.split_once(" FILE`").unwrap().0;
    let mut command = create_command("abandon");
    command.args(arguments.split(' ')).arg(fixture.directory.path().join("shard-2"));
    assert!(command.status().await.unwrap().success());
    assert!(fixture.client.find_blobs(&[hash_text("absent")]).await.unwrap().is_empty());
    upload_input(&fixture.client, "input", "content").await;
}

/// The first record has the version that a gateway gives it whose clock is an hour ahead.
#[tokio::test]
async fn abandoned_shards_that_return_neither_deny_a_blob_nor_bring_back_a_record() {
    let mut fixture = Fixture::start_shards(6).await;
    let (uris, shards) = (load_shard_uris(&fixture.cluster), connect_shards(&fixture.cluster).await);
    let texts = [fixture.select_texts("text", |candidates| candidates.iter().all(|&index| index >= 3)).next().unwrap()];
    let (key, version) = (hash_text(&texts[0]), SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    let record = Record { version: version + 3_600_000_000, content: "old".into() };
    shards[3].write_record(key, record).await.unwrap().unwrap();
    // Their clients would send the later maps to the paused shards' sockets.
    let node = Node::builder().start().await.unwrap();
    fixture.client = connect_node(&node, &fixture.cluster).await;
    node.shutdown().await;
    fixture.cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
    let signal_shards = |indices: std::ops::Range<usize>, signal| {
        fixture.cluster.shards[indices].iter().for_each(|shard| shard.send_signal(signal).unwrap())
    };
    signal_shards(3..6, Signal::STOP);
    fixture.abandon_shards(&[3, 4, 5]).await;
    store_texts(&connect_with_uris(&fixture, &uris[..3]).await, &texts, "new").await;

    let map = shards[0].exchange_map(ShardMap::default()).await.unwrap().unwrap();
    signal_shards(0..3, Signal::STOP);
    signal_shards(3..6, Signal::CONT);
    let mut entries = serde_json::to_value(map).unwrap();
    for entry in entries.as_array_mut().unwrap().iter_mut().filter(|entry| entry["status"] == "removed") {
        (entry["status"], entry["generation"]) = ("active".into(), (entry["generation"].as_u64().unwrap() + 1).into());
    }
    let map: ShardMap = serde_json::from_value(entries).unwrap();
    for shard in connect_to_uris(&uris[3..]).await {
        let version = shard.exchange_map(map.clone()).await.unwrap().unwrap().version();
        assert_eq!(
            shard.look_up_blobs(version, vec![key]).await.unwrap().unwrap(),
            [BlobCopy::Absent(Authority::Local)]
        );
    }
    signal_shards(0..3, Signal::CONT);
    wait_for_repair(&uris).await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "new").await;
}

#[tokio::test]
async fn replaced_record_does_not_return_when_shards_with_restored_copies_of_its_replacement_leave() {
    let (fixture, key) = (Fixture::start_shards(3).await, hash_text("key"));
    let ((client, list), directory) = (connect_with_list(&fixture.cluster).await, fixture.directory.path());
    client.write_record(key, "old".into()).await.unwrap();
    let snapshot = RecordSnapshot::create(directory, 2..3, key);
    client.write_record(key, "new".into()).await.unwrap();
    snapshot.restore_files();
    for path in [0, 1].map(|index| locate_shard_record(directory, index, key)) {
        fs::copy(&path, directory.join("copy")).and_then(|_| fs::rename(directory.join("copy"), path)).unwrap();
    }
    list.send_modify(|uris| drop(uris.drain(..2)));
    wait_until(|| fixture.client.shard_map().list_holders().count() == 1).await;
    assert_eq!(fixture.client.read_record(key).await.unwrap(), None);
}

#[tokio::test]
async fn job_uses_the_other_copies_of_inputs_whose_directory_is_away() {
    let fixture = Fixture::start_shards(3).await;
    let mut inputs = Vec::new();
    for (path, prefix) in [("small", "text".into()), ("large", "x".repeat(1 << 20))] {
        let text = fixture.select_texts(&prefix, |candidates| candidates[0] == 0).next().unwrap();
        inputs.push(upload_input(&fixture.client, path, text.leak()).await);
    }
    let [directory, other_directory] = ["shard-0", "away"].map(|name| fixture.directory.path().join(name));
    fs::rename(&directory, &other_directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    fs::copy(other_directory.join("node.uri"), directory.join("node.uri")).unwrap();
    for input in inputs {
        // The worker and the scheduler would each repeat the read for over 30 s.
        let job = create_job("true", vec![input], &[]);
        let execution = tokio::time::timeout(20 * UNDECIDED_PERIOD, fixture.client.execute_job(&job)).await;
        execution.expect("the job leaves the failed shard").unwrap();
    }
}

#[tokio::test]
async fn write_is_not_confirmed_with_a_map_that_two_shards_cannot_store() {
    let fixture = Fixture::start_shards_with_size_limits(5).await;
    let (client, list) = connect_with_list(&fixture.cluster).await;
    wait_for_map_files(&fixture).await;
    (0..2).for_each(|index| limit_file_size(&fixture, index, 100));
    list.send_modify(|uris| drop(uris.pop()));
    wait_until(|| client.shard_map().active_ids().len() == 4).await;
    let upload = client.upload_bytes(hash_text("text"), "text".into());
    tokio::time::timeout(UNDECIDED_PERIOD, upload).await.expect_err("the write is confirmed");
}

#[tokio::test]
async fn client_that_reaches_no_shard_adds_none_to_the_map() {
    let (mut fixture, other) = tokio::join!(Fixture::start_shards(3), Fixture::start());
    let uris = [load_shard_uris(&fixture.cluster), load_shard_uris(&other.cluster)].concat();
    other.kill_shard(0).await;
    join_all((0..3).map(|index| fixture.kill_shard(index))).await;
    let client = connect_with_uris(&fixture, &uris).await;
    for shard in &mut fixture.cluster.shards {
        shard.restart().await.unwrap();
    }
    wait_until(|| client.shard_map().count_replicated_shards() == 3).await;
    assert_eq!(client.shard_map().find_status(uris[3].node_id()), None);
    store_texts(&client, &list_texts("text"), "record").await;
}

#[tokio::test]
async fn shard_detects_another_uri_in_a_map_with_its_version() {
    let mut fixture = Fixture::start_shards(3).await;
    let (shards, uris) = (connect_shards(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    // No list may have the shard, since it would restore its URI.
    fixture.cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
    fixture.client = connect_with_uris(&fixture, &uris[..1]).await;
    wait_for_map_files(&fixture).await;
    // Of two concurrent changes of a URI, the greater wins.
    let new_uri = uris[2].with_addresses([tercet::Address::Ip(([127, 99, 0, 1], 9).into())]).expose();
    let map = shards[0].exchange_map(ShardMap::default()).await.unwrap().unwrap();
    let text = serde_json::to_string(&map).unwrap().replace(&uris[2].expose(), &new_uri);
    let new_map = shards[0].exchange_map(serde_json::from_str(&text).unwrap()).await.unwrap().unwrap();
    assert!(new_map != map && new_map.version() == map.version());
    shards[0].check_map(map.version(), Some(MapRequirement::Stored)).await.unwrap().unwrap();
    wait_until(|| *fixture.client.shard_map() == new_map).await;
}

/// As when a shard is marked as down while a list changes its URI.
#[tokio::test]
async fn list_restores_the_uri_of_a_shard_that_a_concurrent_change_has_replaced() {
    let mut fixture = Fixture::start_shards(3).await;
    let (shards, uris) = (connect_shards(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    let old_uri = uris[2].with_addresses([tercet::Address::Ip(([127, 99, 0, 1], 9).into())]).expose();
    let text = serde_json::to_string(&*fixture.client.shard_map()).unwrap().replace(&uris[2].expose(), &old_uri);
    fixture.kill_shard(2).await;
    let map = shards[0].exchange_map(serde_json::from_str(&text).unwrap()).await.unwrap().unwrap();
    wait_until(|| serde_json::to_string(&*fixture.client.shard_map()).unwrap().contains(&old_uri)).await;
    fixture.cluster.shards[2].restart().await.unwrap();
    wait_until(|| serde_json::to_string(&*fixture.client.shard_map()).unwrap().contains(&uris[2].expose())).await;
    assert!(fixture.client.shard_map().version().number > map.version().number);
}

#[tokio::test]
async fn damaged_list_removes_no_shard() {
    let (Fixture { cluster, directory, .. }, node) =
        (&Fixture::start_shards(6).await, Node::builder().start().await.unwrap());
    let (list, other_list) = (directory.path().join("list"), directory.path().join("other"));
    let (uri_files, locate_file) = (list_uri_files(&cluster.shards), |index| list.join(format!("{index}.uri")));
    fs::create_dir(&list).and_then(|()| fs::create_dir(&other_list)).unwrap();
    for (index, file) in uri_files.iter().enumerate() {
        fs::copy(file, if index == 3 { other_list.join("3.uri") } else { locate_file(index) }).unwrap();
    }
    let client =
        Client::watch_lists(&node, vec![list.clone(), other_list.clone()], list_uri_files(&cluster.schedulers));
    let client = client.await.unwrap();
    let link_file = |target, path| {
        std::os::unix::fs::symlink(target, list.join("link"))
            .and_then(|()| fs::rename(list.join("link"), path))
            .unwrap()
    };
    fs::write(locate_file(0), "").and_then(|()| fs::write(locate_file(1), [0; 100])).unwrap();
    link_file("unmounted/node.uri", locate_file(2));
    link_file("user@host.1234", list.join(".#4.uri"));
    fs::rename(other_list, directory.path().join("away")).unwrap();
    // This deletion shows a reading of the whole list.
    fs::remove_file(locate_file(5)).unwrap();
    let uris = load_shard_uris(cluster);
    wait_until(|| client.shard_map().find_status(uris[5].node_id()) == Some(ShardStatus::Removed)).await;
    wait_for_repair(&uris[..5]).await;
}

#[tokio::test]
async fn scheduler_that_fails_to_read_a_list_does_not_take_over() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    let mut command = create_command("scheduler");
    let address = load_uris(&list_uri_files(&cluster.schedulers)).unwrap()[0].addresses()[0].to_string();
    command.arg(directory.path().join("scheduler-0")).args(["--listen", &address]).args([
        "--take-over",
        "--workers=absent",
        "--shards",
    ]);
    let status = command.args(list_uri_files(&cluster.shards)).stderr(Stdio::null()).status().await.unwrap();
    assert!(!status.success());
    client.execute_job(&create_job("true", Vec::new(), &[])).await.unwrap();
}

/// `first` stands for a successor that has the node, but not yet the lock of its predecessor's directory.
#[tokio::test]
async fn second_successor_leaves_the_directory_to_the_first() {
    let directory = tempfile::tempdir().unwrap();
    let key = tercet::NodeKey::load_or_generate(directory.path().join("node.key")).unwrap();
    let builder = Node::builder().key(key).listen(([127, 0, 0, 1], 0).into());
    let first = builder.state_directory(directory.path().join("tercet-state")).start().await.unwrap();
    let mut command = create_command("shard");
    command.arg(directory.path()).args(["--take-over", "--listen", &first.addresses()[0].to_string()]);
    let _second = command.kill_on_drop(true).spawn().unwrap();
    first.wait_for_successor().await;
    fs::File::open(directory.path()).unwrap().try_lock().unwrap();
}

#[tokio::test]
async fn scheduler_restarts_while_the_directory_of_a_shard_is_away() {
    let Fixture { client, cluster, directory } = &mut Fixture::start_shards(3).await;
    fs::rename(directory.path().join("shard-0"), directory.path().join("away")).unwrap();
    restart_process(&mut cluster.schedulers[0], Signal::KILL).await;
    client.execute_job(&create_job("echo text", Vec::new(), &[])).await.unwrap();
}

#[tokio::test]
async fn takeover_of_a_shard_whose_directory_is_gone_replaces_it_with_a_new_one() {
    let (mut fixture, texts) = (Fixture::start_shards(3).await, list_texts("text"));
    store_texts(&fixture.client, &texts, "record").await;
    fs::rename(fixture.directory.path().join("shard-0"), fixture.directory.path().join("away")).unwrap();
    tokio::time::timeout(20 * UNDECIDED_PERIOD, fixture.take_over_shard(0)).await.expect("the takeover ends");
    wait_for_repair(&load_shard_uris(&fixture.cluster)).await;
    fixture.kill_shard(1).await;
    check_texts(&fixture.client, &texts, "record").await;
}

/// A list can remove a shard from a copy of the map that precedes the shard's proof of redundancy.
#[tokio::test]
async fn removal_from_an_outdated_map_keeps_the_proof_of_a_lost_shard() {
    let (fixture, texts) = (Fixture::start_shards(3).await, list_texts("text"));
    store_texts(&fixture.client, &texts, "record").await;
    wait_for_map_files(&fixture).await;
    let (shards, uris) = (connect_shards(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    fixture.kill_shard(0).await;
    let mut entries = serde_json::to_value(&*fixture.client.shard_map()).unwrap();
    let entry = entries.as_array_mut().unwrap().iter_mut().find(|entry| entry["uri"] == uris[0].expose()).unwrap();
    (entry["status"], entry["generation"]) = ("removed".into(), (entry["generation"].as_u64().unwrap() + 1).into());
    (entry["is_replicated"], entry["redundant_epoch"]) = (false.into(), serde_json::Value::Null);
    shards[1].exchange_map(serde_json::from_value(entries).unwrap()).await.unwrap().unwrap();
    store_texts(&fixture.client, &list_texts("new"), "record").await;
    wait_until(|| fixture.client.shard_map().list_holders().count() == 2).await;
    check_texts(&fixture.client, &texts, "record").await;
}
