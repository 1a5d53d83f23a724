//! `tercet top` finds the slow node among many.

use std::time::Duration;

use serde_json::{Value, json};
use tercet::Node;

use crate::fixture::Fixture;

const SLOW_INDEX: usize = 5;
/// Far above any delay of a loaded test machine.
const DELAY: Duration = Duration::from_secs(2);

#[tercet::interface]
trait Shard {
    async fn read(&self);
}

impl Shard for Duration {
    async fn read(&self) {
        tokio::time::sleep(*self).await;
    }
}

/// Starts shards that the fixture's node holds references to, and writes their administration URIs to `shards.txt`.
fn start_shards(fixture: &Fixture, slow_delay: Duration) -> (Vec<Node>, Vec<ShardRef>) {
    let start_shard = async |index| {
        let builder = Node::builder().name(format!("store {index}")).listen(crate::address::allocate_address());
        let node = builder.start().await.unwrap();
        let shard = ShardRef::new(&node, if index == SLOW_INDEX { slow_delay } else { Duration::ZERO });
        let reference = fixture.node.connect(&node.publish("shard", &shard).unwrap()).await.unwrap();
        (node, reference)
    };
    let (nodes, references): (Vec<_>, _) = (0..10).map(|index| fixture.runtime.block_on(start_shard(index))).unzip();
    let uris = nodes.iter().map(|node| node.publish_administration("admin").unwrap().expose() + "\n");
    fixture.write_file("shards.txt", uris.collect::<String>());
    (nodes, references)
}

fn run_top(fixture: &Fixture, targets: &[&str]) -> Value {
    fixture.run_command(&[&["top", "--json"], targets].concat()).expect_json()
}

#[track_caller]
fn assert_slow_row(row: &Value, field: &str) {
    assert!(row["name"] == "store 5" && row[field].as_u64() >= Some(DELAY.as_micros() as u64), "{field}: {row}");
}

#[test]
fn name_the_slow_shard_from_either_side() {
    let fixture = Fixture::start();
    let (_nodes, shards) = start_shards(&fixture, DELAY + Duration::from_millis(10));
    shards.iter().for_each(|shard| fixture.runtime.block_on(shard.read()).unwrap());

    assert_slow_row(&run_top(&fixture, &["@admin.uri"])["peers"][0], "outgoing_latency_us");
    assert_slow_row(&run_top(&fixture, &["@shards.txt"])["nodes"][0], "incoming_latency_us");
    assert_slow_row(&run_top(&fixture, &["@admin.uri", "@admin.uri"])["nodes"][0], "outgoing_latency_us");
    let text = fixture.run_command(&["top", "@admin.uri", "@shards.txt"]).expect_text();
    assert_eq!(text.lines().count(), 12, "{text}");
    assert_eq!(text.lines().nth(1).unwrap().split_whitespace().nth(1), Some("store_5"), "{text}");
}

#[test]
fn name_a_shard_that_has_not_answered_yet() {
    let fixture = Fixture::start();
    let (_nodes, shards) = start_shards(&fixture, Duration::from_secs(3600));
    let _call = shards[SLOW_INDEX].read().timeout(Duration::MAX);
    std::thread::sleep(DELAY + Duration::from_millis(10));
    let row = &run_top(&fixture, &["@admin.uri"])["peers"][0];
    assert_slow_row(row, "oldest_call_us");
    assert_eq!(row["outgoing_call_count"], 1);
}

#[test]
fn list_a_stopped_node_first_and_show_the_others() {
    let fixture = Fixture::start();
    let (nodes, shards) = start_shards(&fixture, Duration::ZERO);
    drop(shards);
    fixture.runtime.block_on(nodes[7].shutdown());
    let rows = run_top(&fixture, &["@shards.txt"])["nodes"].as_array().unwrap().clone();
    assert_eq!(rows[0]["node_id"], json!(nodes[7].id()));
    assert!(rows[0]["error"].as_str().unwrap().contains("nothing listens"), "{}", rows[0]);
    assert_eq!(rows.iter().filter(|row| row["health"] == "serving").count(), 9);

    fixture.run_command(&["top", "@service.uri", "@service.uri"]).expect_failure(2, "publish_administration");
    fixture.run_command(&["ping", "@shards.txt"]).expect_failure(2, "expected one target, got 10 lines");
}

#[test]
fn show_a_node_of_which_only_one_target_fails() {
    let fixture = Fixture::start();
    assert_eq!(run_top(&fixture, &["@admin.uri", "@service.uri"])["nodes"][0]["error"], Value::Null);
}

#[test]
fn show_the_phase_that_makes_a_shard_slow() {
    let fixture = Fixture::start();
    let (_nodes, shards) = start_shards(&fixture, DELAY + Duration::from_millis(10));
    shards.iter().for_each(|shard| fixture.runtime.block_on(shard.read()).unwrap());
    for targets in [&["@admin.uri"][..], &["@admin.uri", "@admin.uri", "@shards.txt"]] {
        let view = run_top(&fixture, &[targets, &["--columns=timings"]].concat());
        let rows = view["timings"].as_array().unwrap();
        let all_calls = rows.iter().find(|row| row["peer"].is_null() && row["operation"] == "call").unwrap();
        assert_eq!(all_calls["count"], 10);
        let row = rows.iter().find(|row| !row["peer"].is_null()).unwrap();
        assert!(
            row["name"] == "store 5" && row["mean"]["handler_us"].as_u64() >= Some(DELAY.as_micros() as u64),
            "{row}"
        );
    }
}

#[test]
fn show_the_release_and_the_features_of_each_peer() {
    let fixture = Fixture::start();
    let (_nodes, _shards) = start_shards(&fixture, Duration::ZERO);
    let expected = [env!("CARGO_PKG_VERSION").to_owned(), fixture.node.peers()[0].features.join(",")];
    for target in ["@admin.uri", "@shards.txt"] {
        let text = fixture.run_command(&["top", target, "--columns=features"]).expect_text();
        let row = text.lines().find(|line| line.contains("store_5")).unwrap();
        assert_eq!(Vec::from_iter(row.split_whitespace().skip(2)), expected, "{text}");
    }
}
