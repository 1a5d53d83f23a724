//! One shard's failure loses nothing and stops nothing, and two failures give no wrong answer.

use std::{fs, path::Path, process::Stdio, time::Duration};

use futures_util::future::join_all;
use rustix::process::{Resource, Signal};
use tercet::{ByteStream, Bytes, Node, Uri};
use tercet_build::{
    Authority, BuildError, Client, Digest, HashFunction, Record, RecordCopy, ShardMap, ShardSet, ShardStatus,
    cluster::list_uri_files, role::load_uris,
};
use tokio::{io::AsyncWriteExt, sync::watch};

use crate::{fixture::*, shards::*};

/// A lookup that wrongly decides does so well within this time.
pub const UNDECIDED_PERIOD: Duration = Duration::from_secs(3);

pub fn list_texts(prefix: &str) -> Vec<String> {
    (0..20).map(|index| format!("{prefix} {index}")).collect()
}

/// Stores each text as a blob, and `record` under its digest.
pub async fn store_texts(client: &Client, texts: &[String], record: &'static str) {
    let store_text = async |text: &String| {
        client.upload_bytes(hash_text(text), text.clone().into()).await.unwrap();
        client.write_record(hash_text(text), record.into()).await.unwrap();
    };
    join_all(texts.iter().map(&store_text)).await;
}

pub async fn check_texts(client: &Client, texts: &[String], record: &str) {
    for text in texts {
        assert_eq!(client.download_bytes(hash_text(text)).await.unwrap(), *text);
        assert_eq!(client.read_record(hash_text(text)).await.unwrap().unwrap(), record);
    }
}

pub async fn check_lookups_are_undecided(client: &Client, digest: Digest) {
    let digests = [digest];
    tokio::select! {
        blobs = client.find_blobs(&digests) => panic!("the search has decided: {blobs:?}"),
        record = client.read_record(digest) => panic!("the lookup has decided: {record:?}"),
        () = tokio::time::sleep(UNDECIDED_PERIOD) => {}
    }
}

#[tokio::test]
async fn lookups_writes_and_jobs_go_on_while_a_shard_is_down() {
    let (fixture, [old_texts, new_texts]) = (Fixture::start_shards(3).await, ["old", "new"].map(list_texts));
    store_texts(&fixture.client, &old_texts, "first").await;
    let text = fixture.select_texts("input", |candidates| candidates[0] == 0).next().unwrap();
    let input = upload_input(&fixture.client, "input", text.clone().leak()).await;
    fixture.kill_shard(0).await;
    for client in [&fixture.client, &connect_client(&fixture.cluster).await] {
        check_texts(client, &old_texts, "first").await;
        for digest in new_texts.iter().map(|text| hash_text(text)) {
            assert!(client.find_blobs(&[digest]).await.unwrap().is_empty());
            assert_eq!(client.read_record(digest).await.unwrap(), None);
        }
    }
    let texts = [old_texts, new_texts].concat();
    store_texts(&fixture.client, &texts, "second").await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "second").await;
    let execution = fixture.client.execute_job(&create_job("cat input input", vec![input], &[])).await.unwrap();
    assert_eq!(fixture.client.download_bytes(execution.result.stdout.digest).await.unwrap(), text.repeat(2));
}

#[tokio::test]
async fn shards_that_are_lost_in_turn_lose_no_file() {
    let (fixture, texts) = (Fixture::start_shards_with_early_repair(5).await, list_texts("text"));
    let uris = load_shard_uris(&fixture.cluster);
    store_texts(&fixture.client, &texts, "record").await;
    for index in 0..3 {
        fixture.kill_shard(index).await;
        wait_for_repair(&uris[index + 1..]).await;
        let count_copies =
            |text: &String| fixture.list_blob_holders(hash_text(text)).iter().filter(|&&holder| holder > index).count();
        assert!(texts.iter().map(count_copies).all(|copy_count| copy_count >= 2));
    }
    let client = connect_client(&fixture.cluster).await;
    check_texts(&client, &texts, "record").await;
    assert_eq!(client.shard_map().find_status(uris[0].node_id()), Some(ShardStatus::Down));
    store_texts(&client, &list_texts("new"), "record").await;
}

#[tokio::test]
async fn shard_with_an_old_or_empty_disk_catches_up() {
    let (mut fixture, [old_texts, new_texts]) = (Fixture::start_shards(3).await, ["old", "new"].map(list_texts));
    store_texts(&fixture.client, &old_texts, "first").await;
    let (snapshot, texts) = (fixture.create_snapshot(0), [old_texts, new_texts].concat());
    store_texts(&fixture.client, &texts, "second").await;
    for snapshot in [Some(snapshot.path()), None] {
        fixture.kill_shard(0).await;
        fixture.replace_data(0, snapshot);
        fixture.cluster.shards[0].restart().await.unwrap();
        wait_for_repair(&load_shard_uris(&fixture.cluster)).await;
        assert!(texts.iter().all(|text| fixture.list_blob_holders(hash_text(text)).len() >= 2));
        let read_record = |text: &String| fs::read(locate_shard_record(fixture.directory.path(), 0, hash_text(text)));
        assert!(texts.iter().all(|text| read_record(text).unwrap().ends_with(b"second")));
    }
}

/// The replacement and the blob are only on the first two shards, of which one loses them and the other is down.
#[tokio::test]
async fn shard_that_cannot_catch_up_decides_nothing() {
    let mut fixture = Fixture::start_shards(3).await;
    let (texts, digest) = (["text".to_owned()], hash_text("text"));
    fixture.client.write_record(digest, "old".into()).await.unwrap();
    fixture.kill_shard(2).await;
    store_texts(&fixture.client, &texts, "new").await;
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    fixture.replace_data(0, None);
    for index in [0, 2] {
        fixture.cluster.shards[index].restart().await.unwrap();
    }
    let client = connect_client(&fixture.cluster).await;
    check_lookups_are_undecided(&client, digest).await;
    fixture.cluster.shards[1].restart().await.unwrap();
    check_texts(&client, &texts, "new").await;
}

#[tokio::test]
async fn blob_is_not_missing_after_a_rollback_beside_an_outage() {
    let mut fixture = Fixture::start_shards(3).await;
    wait_for_map_files(&fixture).await;
    let (snapshot, text) =
        (fixture.create_snapshot(0), fixture.select_texts("text", |candidates| candidates[2] == 2).next().unwrap());
    fixture.kill_shard(2).await;
    let texts = [text];
    store_texts(&fixture.client, &texts, "record").await;
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    fixture.replace_data(0, Some(snapshot.path()));
    for index in [0, 2] {
        fixture.cluster.shards[index].restart().await.unwrap();
    }
    let client = connect_client(&fixture.cluster).await;
    check_lookups_are_undecided(&client, hash_text(&texts[0])).await;
    // The successor must not trust what its predecessor could not.
    fixture.take_over_shard(0).await;
    check_lookups_are_undecided(&client, hash_text(&texts[0])).await;
    fixture.cluster.shards[1].restart().await.unwrap();
    check_texts(&client, &texts, "record").await;
}

#[tokio::test]
async fn shards_that_are_taken_over_beside_an_outage_decide_lookups() {
    let (mut fixture, texts) = (Fixture::start_shards(3).await, list_texts("text"));
    store_texts(&fixture.client, &texts, "record").await;
    fixture.kill_shard(2).await;
    for index in [0, 1, 0] {
        fixture.take_over_shard(index).await;
    }
    let client = connect_client(&fixture.cluster).await;
    check_texts(&client, &texts, "record").await;
    store_texts(&client, &list_texts("new"), "record").await;
}

#[tokio::test]
async fn takeover_does_not_turn_a_corrupt_copy_into_a_miss() {
    let mut fixture = Fixture::start_shards(3).await;
    let texts = [fixture.select_texts("text", |candidates| candidates[2] == 2).next().unwrap()];
    let digests = [fixture.client.upload_bytes(hash_text(&texts[0]), texts[0].clone().into()).await.unwrap().digest];
    let shards = connect_shards(&fixture.cluster).await;
    fixture.kill_shard(1).await;
    fs::write(locate_shard_blob(fixture.directory.path(), 0, digests[0]), texts[0].to_uppercase()).unwrap();
    assert!(matches!(shards[0].get(digests[0], 0).await.unwrap(), Err(BuildError::Missing(_))));
    fixture.take_over_shard(0).await;
    let client = connect_client(&fixture.cluster).await;
    tokio::time::timeout(UNDECIDED_PERIOD, client.find_blobs(&digests)).await.expect_err("the search has decided");
}

/// The shard that was paused has the map in which it is one of two active shards.
#[tokio::test]
async fn one_shard_with_an_earlier_map_decides_nothing() {
    let mut fixture = Fixture::start_shards_with_early_repair(3).await;
    let (uris, node) = (load_shard_uris(&fixture.cluster), Node::builder().start().await.unwrap());
    fixture.client = connect_node(&node, &fixture.cluster).await;
    // A copy for the paused shard would wait in its socket.
    let [text, absent_text] =
        ["text", "absent"].map(|prefix| fixture.select_texts(prefix, |candidates| candidates[2] == 1).next().unwrap());
    let get_status = |fixture: &Fixture| fixture.client.shard_map().find_status(uris[2].node_id());
    fixture.kill_shard(2).await;
    wait_for_repair(&uris[..2]).await;
    wait_until(|| get_status(&fixture) == Some(ShardStatus::Down)).await;
    let schedulers = load_uris(&list_uri_files(&fixture.cluster.schedulers)).unwrap();
    fixture.cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
    fixture.cluster.shards[1].send_signal(Signal::STOP).unwrap();
    fixture.cluster.shards[2].restart().await.unwrap();
    // The others can mark the paused shard as down before the client has seen three active ones.
    wait_until(|| get_status(&fixture) == Some(ShardStatus::Active)).await;
    let digests = [fixture.client.upload_bytes(hash_text(&text), text.into()).await.unwrap().digest];
    // The fixture's client would send the later map.
    node.shutdown().await;
    join_all([0, 2].map(|index| fixture.kill_shard(index))).await;
    fixture.cluster.shards[1].send_signal(Signal::CONT).unwrap();
    let client = Client::connect(&Node::builder().start().await.unwrap(), &uris[1..2], &schedulers).await.unwrap();
    // The shard cannot tell this blob from one that the later map has confirmed.
    check_lookups_are_undecided(&client, hash_text(&absent_text)).await;
    // If the upload has also tried the paused shard, that one has a copy, and can answer that the blob exists.
    if let Ok(blobs) = tokio::time::timeout(UNDECIDED_PERIOD, client.find_blobs(&digests)).await {
        assert!(blobs.unwrap().contains_key(&digests[0]), "the search has reported a confirmed blob as missing");
    }
}

#[tokio::test]
async fn shard_that_has_just_joined_can_be_stopped() {
    let (mut fixture, texts) = (Fixture::start_shards(4).await, list_texts("text"));
    let ((client, list), uris) = (connect_with_list(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    store_texts(&client, &texts, "record").await;
    list.send_replace(uris[..3].to_vec());
    wait_for_repair(&uris[..3]).await;
    // The pause keeps the catch-up from ending before the shard stops.
    fixture.cluster.shards[0].send_signal(Signal::STOP).unwrap();
    // This client's list still has the removed shard.
    let stale_client = connect_client(&fixture.cluster).await;
    assert_eq!(stale_client.shard_map().find_status(uris[3].node_id()), Some(ShardStatus::Active));
    fixture.kill_shard(3).await;
    fixture.cluster.shards[0].send_signal(Signal::CONT).unwrap();
    store_texts(&stale_client, &texts, "second").await;
    fixture.cluster.shards[3].restart().await.unwrap();
    wait_for_repair(&uris).await;

    fixture.cluster.shards[0].send_signal(Signal::STOP).unwrap();
    let directory = fixture.directory.path().join("shard-4");
    let mut shard = create_command("shard").arg(&directory).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until(|| directory.join("node.uri").exists()).await;
    let uri = Uri::load(directory.join("node.uri")).unwrap();
    list.send_modify(|uris| uris.push(uri.clone()));
    wait_until(|| client.shard_map().find_status(uri.node_id()).is_some()).await;
    shard.kill().await.unwrap();
    fixture.cluster.shards[0].send_signal(Signal::CONT).unwrap();
    store_texts(&client, &texts, "third").await;
}

#[tokio::test]
#[should_panic(expected = "two outages stop a search")]
async fn new_blob_is_missing_while_two_of_its_candidates_are_down() {
    let fixture = Fixture::start_shards_with_early_repair(6).await;
    let digests = [hash_text(&fixture.select_texts("new", |candidates| candidates[..2] == [0, 1]).next().unwrap())];
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    let blobs = tokio::time::timeout(2 * UNDECIDED_PERIOD, fixture.client.find_blobs(&digests)).await;
    assert!(blobs.expect("two outages stop a search").unwrap().is_empty());
}

/// Waits until each shard has stored that all have caught up.
pub async fn wait_for_map_files(fixture: &Fixture) {
    let read_map = |index| fs::read_to_string(fixture.directory.path().join(format!("shard-{index}/node.map")));
    let is_final = |text: String| text.contains(r#""is_replicated":true"#) && !text.contains(":false");
    wait_until(|| (0..fixture.cluster.shards.len()).all(|index| read_map(index).is_ok_and(is_final))).await;
}

/// Each side runs while the other is paused, and its client reaches only that side.
#[tokio::test]
async fn removals_on_both_sides_of_a_partition_merge_and_lose_nothing() {
    let (fixture, texts) = (Fixture::start_shards(4).await, list_texts("text"));
    store_texts(&fixture.client, &texts, "old").await;
    let (uris, shards) = (load_shard_uris(&fixture.cluster), connect_shards(&fixture.cluster).await);
    let (mut sets, first_version) = (Vec::new(), fixture.client.shard_map().version());
    for side in [&uris[..2], &uris[2..]] {
        let (ids, (sender, list)) = (Vec::from_iter(side.iter().map(Uri::node_id)), watch::channel(uris.clone()));
        let node = Node::builder().peer_filter(move |peer| ids.contains(&peer)).start().await.unwrap();
        sets.push((ShardSet::connect(&node, list).await, sender));
    }
    for ((set, list), (index, paused_indices)) in sets.iter().zip([(0, 2..4), (3, 0..2)]) {
        let paused_shards = &fixture.cluster.shards[paused_indices];
        paused_shards.iter().for_each(|shard| shard.send_signal(Signal::STOP).unwrap());
        list.send_modify(|uris| drop(uris.remove(index)));
        wait_until(|| set.map().version() != first_version).await;
        shards[index].exchange_map(ShardMap::clone(&set.map())).await.unwrap().unwrap();
        paused_shards.iter().for_each(|shard| shard.send_signal(Signal::CONT).unwrap());
    }
    store_texts(&fixture.client, &texts, "new").await;
    wait_for_repair(&uris[1..3]).await;
    wait_until(|| fixture.client.shard_map().list_holders().count() == 2).await;
    join_all([0, 3].map(|index| fixture.kill_shard(index))).await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "new").await;
}

#[tokio::test]
async fn repair_passes_over_full_disks() {
    let add_option = |role: &str| {
        let mut command = create_command_without_size_signal(role);
        command.args((role == "shard").then_some("--repair-delay=1s"));
        command
    };
    let fixture = Fixture::start_commands(6, tempfile::tempdir().unwrap(), add_option).await;
    let (uris, texts) = (load_shard_uris(&fixture.cluster), list_texts(&"x".repeat(5000)));
    store_texts(&fixture.client, &texts, "record").await;
    for index in 3..6 {
        limit_node(&fixture.directory.path().join(format!("shard-{index}")), Resource::Fsize, 4096);
    }
    fixture.kill_shard(0).await;
    wait_for_repair(&uris[1..]).await;
    let count_copies =
        |text: &String| fixture.list_blob_holders(hash_text(text)).iter().filter(|&&index| index > 0).count();
    assert!(texts.iter().map(count_copies).all(|copy_count| copy_count >= 2));
    fixture.kill_shard(1).await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "record").await;
}

#[tokio::test]
async fn upload_during_which_its_shard_is_removed_ends_on_two_candidates() {
    let fixture = Fixture::start_shards(4).await;
    let ((client, list), uris) = (connect_with_list(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    let text = fixture.select_texts("text", |candidates| candidates[0] == 3).next().unwrap();
    let (mut writer, data) = ByteStream::pipe();
    let (blob, ()) = tokio::join!(client.upload_stream(hash_text(&text), data), async {
        let list_files = || fixture.directory.path().join("shard-3").read_dir().unwrap().flatten();
        writer.write_all(&text.as_bytes()[..1]).await.unwrap();
        wait_until(|| list_files().any(|file| file.file_name().as_encoded_bytes().starts_with(b"upload-"))).await;
        list.send_replace(uris[..3].to_vec());
        wait_for_repair(&uris[..3]).await;
        writer.write_all(&text.as_bytes()[1..]).await.unwrap();
        writer.shutdown().await.unwrap();
    });
    assert_eq!(fixture.list_blob_holders(blob.unwrap().digest).iter().filter(|&&index| index < 3).count(), 2);
}

/// The shard that is down can have the only copy of a file of an earlier release.
#[tokio::test]
async fn first_map_decides_nothing_until_each_shard_has_answered() {
    let mut fixture = Fixture::start_shards(3).await;
    fixture.cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
    let node = Node::builder().start().await.unwrap();
    fixture.client = connect_node(&node, &fixture.cluster).await;
    node.shutdown().await;
    join_all((0..3).map(|index| fixture.kill_shard(index))).await;
    (0..3).for_each(|index| fixture.replace_data(index, None));
    fs::write(locate_shard_blob(fixture.directory.path(), 0, hash_text("text")), "text").unwrap();
    for shard in &mut fixture.cluster.shards[1..] {
        shard.restart().await.unwrap();
    }
    let client = connect_client(&fixture.cluster).await;
    check_lookups_are_undecided(&client, hash_text("text")).await;
    fixture.cluster.shards[0].restart().await.unwrap();
    assert_eq!(client.download_bytes(hash_text("text")).await.unwrap(), "text");
}

#[tokio::test]
async fn new_shard_joins_while_another_is_down() {
    let (fixture, texts) = (Fixture::start_shards(3).await, list_texts("text"));
    let ((client, list), directory) =
        (connect_with_list(&fixture.cluster).await, fixture.directory.path().join("shard-3"));
    store_texts(&client, &texts, "record").await;
    fixture.kill_shard(0).await;
    let _shard = create_command("shard").arg(&directory).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until(|| directory.join("node.uri").exists()).await;
    list.send_modify(|uris| uris.push(Uri::load(directory.join("node.uri")).unwrap()));
    wait_until(|| client.shard_map().count_replicated_shards() == 4).await;
    check_texts(&client, &texts, "record").await;
    store_texts(&client, &list_texts("new"), "record").await;
}

#[tokio::test]
async fn cluster_that_restarts_without_one_shard_decides_lookups_once_that_is_abandoned() {
    let (mut fixture, texts) = (Fixture::start_shards(4).await, list_texts("text"));
    store_texts(&fixture.client, &texts, "record").await;
    wait_for_map_files(&fixture).await;
    join_all((0..4).map(|index| fixture.kill_shard(index))).await;
    for shard in &mut fixture.cluster.shards[1..] {
        shard.restart().await.unwrap();
    }
    let (client, list) = connect_with_list(&fixture.cluster).await;
    for text in &texts {
        assert_eq!(client.download_bytes(hash_text(text)).await.unwrap(), *text);
    }
    client.upload_bytes(hash_text("new"), "new".into()).await.unwrap();
    list.send_modify(|uris| drop(uris.remove(0)));
    check_lookups_are_undecided(&client, hash_text("absent")).await;
    fixture.abandon_shards(&[0]).await;
    check_texts(&client, &texts, "record").await;
    store_texts(&client, &list_texts("new"), "record").await;
}

#[tokio::test]
async fn file_of_two_shards_that_are_down_is_missing_only_once_both_are_abandoned() {
    let fixture = Fixture::start_shards(5).await;
    let ((client, list), uris) = (connect_with_list(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    let digest = {
        let text = fixture.select_texts("text", |candidates| candidates[..2] == [0, 1]).next().unwrap();
        client.upload_bytes(hash_text(&text), text.into()).await.unwrap().digest
    };
    join_all([0, 1].map(|index| fixture.kill_shard(index))).await;
    list.send_replace(uris[2..].to_vec());
    wait_until(|| client.shard_map().active_ids().len() == 3).await;
    // The second can have the only copy of a file once the first is given up.
    for index in 0..2 {
        check_lookups_are_undecided(&client, digest).await;
        fixture.abandon_shards(&[index]).await;
    }
    assert!(matches!(client.download_bytes(digest).await, Err(BuildError::Missing(_))));
    store_texts(&client, &list_texts("new"), "record").await;
}

#[tokio::test]
async fn running_shards_that_are_removed_hand_over_their_files() {
    let (fixture, texts) = (Fixture::start_shards(5).await, list_texts("text"));
    let ((client, list), uris) = (connect_with_list(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    store_texts(&client, &texts, "old").await;
    list.send_replace(uris[3..].to_vec());
    wait_for_repair(&uris[3..]).await;
    assert!(texts.iter().all(|text| fixture.list_blob_holders(hash_text(text)).ends_with(&[3, 4])));
    // This client's list still has every shard.
    store_texts(&fixture.client, &texts, "new").await;
    list.send_replace(uris.clone());
    wait_for_repair(&uris).await;
    list.send_replace(uris[..3].to_vec());
    wait_for_repair(&uris[..3]).await;
    join_all([3, 4].map(|index| fixture.kill_shard(index))).await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "new").await;
}

#[tokio::test]
async fn shard_refuses_a_request_with_an_earlier_map() {
    let fixture = Fixture::start_shards(4).await;
    let ((client, list), uris) = (connect_with_list(&fixture.cluster).await, load_shard_uris(&fixture.cluster));
    let (shards, version, digest) =
        (connect_shards(&fixture.cluster).await, client.shard_map().version(), hash_text("a"));
    list.send_replace(uris[..3].to_vec());
    wait_for_repair(&uris[..3]).await;
    let record = Record { version: 1, content: "record".into() };
    for shard in &shards[..3] {
        let results = [
            shard.look_up_blobs(version, vec![digest]).await.unwrap().map(drop),
            shard.look_up_record(version, digest).await.unwrap().map(drop),
            shard.put_copy(version, digest, Bytes::from("a").into()).await.unwrap(),
            shard.write_record_copy(version, digest, record.clone(), false).await.unwrap(),
        ];
        assert!(
            results.iter().all(|result| matches!(result, Err(BuildError::StaleMap { expected: 5, actual: 4 }))),
            "{results:?}"
        );
    }
}

#[tokio::test]
async fn corrupt_copy_is_replaced_from_the_other() {
    let fixture = Fixture::start_shards(3).await;
    let digest = upload_input(&fixture.client, "input", "content").await.blob().unwrap().digest;
    let path = locate_shard_blob(fixture.directory.path(), fixture.list_candidates(digest)[0], digest);
    for damaged_content in ["CONTENT", "cont", "", "content and more"] {
        fs::write(&path, damaged_content).unwrap();
        assert_eq!(connect_client(&fixture.cluster).await.download_bytes(digest).await.unwrap(), "content");
        wait_until(|| fs::read(&path).is_ok_and(|content| content == b"content")).await;
    }
}

#[tokio::test]
async fn confirmed_blob_is_found_after_a_second_upload_has_failed() {
    let fixture = Fixture::start_shards(2).await;
    let (digest, content, shards) = (hash_text("text"), Bytes::from("text"), connect_shards(&fixture.cluster).await);
    fixture.client.upload_bytes(digest, content.clone()).await.unwrap();
    // Its refusal then fails the upload at once.
    fs::rename(fixture.directory.path().join("shard-1"), fixture.directory.path().join("away")).unwrap();
    shards[0].put(digest, content.into()).await.unwrap().unwrap_err();
    assert!(fixture.client.find_blobs(&[digest]).await.unwrap().contains_key(&digest));
}

#[tokio::test]
async fn files_that_are_deleted_on_one_running_shard_are_repaired_and_not_denied() {
    let fixture = Fixture::start_shards(3).await;
    let texts = Vec::from_iter(fixture.select_texts("text", |candidates| candidates[2] == 2).take(10));
    store_texts(&fixture.client, &texts, "record").await;
    fixture.replace_data(0, None);
    wait_until(|| texts.iter().all(|text| fixture.list_blob_holders(hash_text(text)).len() >= 2)).await;

    let (texts, key) =
        ([fixture.select_texts("new", |candidates| candidates[2] == 2).next().unwrap()], hash_text("key"));
    store_texts(&fixture.client, &texts, "record").await;
    fixture.client.write_record(key, "record".into()).await.unwrap();
    fixture.kill_shard(1).await;
    let (digest, version) = (hash_text(&texts[0]), fixture.client.shard_map().version());
    fs::remove_file(locate_shard_blob(fixture.directory.path(), 0, digest)).unwrap();
    fs::remove_file(locate_shard_record(fixture.directory.path(), 0, key)).unwrap();
    let shard = connect_to_uris(&load_shard_uris(&fixture.cluster)[..1]).await.remove(0);
    let (copy, authority) = shard.look_up_record(version, key).await.unwrap().unwrap();
    assert!(copy != RecordCopy::Absent || authority == Authority::None, "a deleted record is denied");
    tokio::time::timeout(UNDECIDED_PERIOD, fixture.client.find_blobs(&[digest])).await.expect_err("it has decided");
}

/// Two shards refuse the blobs, so each of the others has some of which it is no candidate.
#[tokio::test]
async fn emptied_shard_gets_back_the_copies_that_it_had_in_place_of_a_candidate() {
    let (mut fixture, texts) = (Fixture::start_shards_with_size_limits(4).await, list_texts(&"x".repeat(5000)));
    for index in 0..2 {
        limit_node(&fixture.directory.path().join(format!("shard-{index}")), Resource::Fsize, 4096);
    }
    store_texts(&fixture.client, &texts, "record").await;
    for index in [2, 3, 2] {
        fixture.kill_shard(index).await;
        fixture.replace_data(index, None);
        fixture.cluster.shards[index].restart().await.unwrap();
        wait_until(|| texts.iter().all(|text| fixture.list_blob_holders(hash_text(text)) == [2, 3])).await;
    }
}

#[tokio::test]
async fn repair_does_not_replace_a_damaged_record_with_an_older_one() {
    let (mut fixture, key) = (Fixture::start_shards(3).await, hash_text("key"));
    fixture.client.write_record(key, "old".into()).await.unwrap();
    fixture.kill_shard(0).await;
    fixture.client.write_record(key, "new".into()).await.unwrap();
    (1..3).for_each(|index| fs::write(locate_shard_record(fixture.directory.path(), index, key), "").unwrap());
    fixture.cluster.shards[0].restart().await.unwrap();
    wait_for_repair(&load_shard_uris(&fixture.cluster)).await;
    assert_eq!(connect_client(&fixture.cluster).await.read_record(key).await.unwrap(), None);
}

#[tokio::test]
async fn record_that_a_lookup_has_returned_outlasts_its_only_shard() {
    let (fixture, key) = (Fixture::start_shards(3).await, hash_text("key"));
    fixture.client.write_record(key, "old".into()).await.unwrap();
    // A write that has failed can leave this state.
    let (shards, record) =
        (connect_shards(&fixture.cluster).await, Record { version: u64::MAX, content: "new".into() });
    shards[0].write_record_copy(fixture.client.shard_map().version(), key, record, false).await.unwrap().unwrap();
    // The other shards decide a lookup that the first answers late.
    let wait_for_new_record = async { while fixture.client.read_record(key).await.unwrap().unwrap() != "new" {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_new_record).await.unwrap();
    fixture.kill_shard(0).await;
    assert_eq!(connect_client(&fixture.cluster).await.read_record(key).await.unwrap().unwrap(), "new");
}

#[tokio::test]
async fn client_that_is_cut_off_from_a_shard_finds_what_others_store_there() {
    let (fixture, texts) = (Fixture::start_shards(4).await, list_texts("text"));
    let shard_id = load_shard_uris(&fixture.cluster)[0].node_id();
    let node = Node::builder().peer_filter(move |peer| peer != shard_id).start().await.unwrap();
    let reader = connect_node(&node, &fixture.cluster).await;
    for record in ["old", "new"] {
        store_texts(&fixture.client, &texts, record).await;
        check_texts(&reader, &texts, record).await;
    }
}

#[tokio::test]
async fn two_shards_confirm_a_write_only_once_both_have_it() {
    let fixture = Fixture::start_shards(2).await;
    fixture.cluster.shards[0].send_signal(Signal::STOP).unwrap();
    let mut upload = std::pin::pin!(upload_input(&fixture.client, "input", "content"));
    tokio::time::timeout(2 * UNDECIDED_PERIOD, &mut upload).await.expect_err("one copy has confirmed the write");
    fixture.cluster.shards[0].send_signal(Signal::CONT).unwrap();
    assert_eq!(fixture.list_blob_holders(upload.await.blob().unwrap().digest), [0, 1]);
}

/// Each fixture has the four shard directories in which that release stored a Bazel build, without the keys and URIs.
#[tokio::test]
async fn shard_directories_of_earlier_releases_open_and_gain_their_second_copies() {
    join_all(["0.1.0-cluster", "0.3.0-cluster"].map(check_migration)).await;
}

async fn check_migration(name: &str) {
    let (directory, mut blobs, mut records) = (tempfile::tempdir().unwrap(), Vec::new(), Vec::new());
    for shard in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name).read_dir().unwrap() {
        let shard = shard.unwrap();
        fs::create_dir(directory.path().join(shard.file_name())).unwrap();
        for entry in shard.path().read_dir().unwrap().map(Result::unwrap) {
            let path = directory.path().join(shard.file_name()).join(entry.file_name());
            let content = fs::copy(entry.path(), &path).and_then(|_| fs::read(&path)).unwrap();
            match Vec::from_iter(entry.file_name().to_str().unwrap().split(['-', '.']))[..] {
                ["sha256", _] => blobs.push(content),
                ["sha256", hash, size, "record"] => {
                    let (hash, size) = (hex::FromHex::from_hex(hash).unwrap(), size.parse().unwrap());
                    let key = Digest { function: HashFunction::Sha256, hash, size };
                    records.push((key, bind_record_file(key, &path, content)));
                }
                _ => {}
            }
        }
    }
    assert!(blobs.len() >= 9 && records.len() >= 3);
    let fixture = Fixture::start_shards_in(4, directory).await;
    fixture.kill_shard(0).await;
    for content in blobs {
        let digest = Digest::hash_bytes(HashFunction::Sha256, &content);
        assert!(fixture.list_blob_holders(digest).len() >= 2);
        assert_eq!(fixture.client.download_bytes(digest).await.unwrap(), content);
    }
    for (key, content) in records {
        assert!(
            (0..4).filter(|&index| locate_shard_record(fixture.directory.path(), index, key).exists()).count() >= 2
        );
        assert_eq!(fixture.client.read_record(key).await.unwrap().unwrap(), content);
    }
}

/// Returns the record in `content`. A file of 0.3.0 names its inode, so its copy at `path` is made to name the new one.
fn bind_record_file(key: Digest, path: &Path, mut content: Vec<u8>) -> Vec<u8> {
    use std::os::unix::fs::MetadataExt;
    if content[0] != 0 {
        return content;
    }
    let metadata = path.metadata().unwrap();
    let creation_time = metadata.created().unwrap().duration_since(std::time::UNIX_EPOCH).unwrap();
    content[56..72].copy_from_slice(&(creation_time.as_nanos() << 64 | u128::from(metadata.ino())).to_le_bytes());
    let checksum = blake3::Hasher::new().update(&key.hash).update(&content[48..]).finalize();
    content[16..48].copy_from_slice(checksum.as_bytes());
    fs::write(path, &content).unwrap();
    content.split_off(72)
}
