//! Parses the stored form of a build cluster's shard map. Whatever parses must survive a round trip, must not depend on the order
//! of its entries, and must select only active shards.

#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use serde_json::{Value, json};
use tercet_build::{Digest, HashFunction, ShardMap, ShardStatus};
use tercet_fuzz::Edit;
use tercet_proto::{NodeKey, Uri};

/// Two for each shard.
static URIS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let create_uri = |index: u8| {
        Uri::new(
            &NodeKey::from_bytes([index / 2; 32]),
            &index.to_string(),
            ["192.0.2.1:7000".parse().expect("the address is valid")],
        )
    };
    (0..16).map(|index| create_uri(index).expose()).collect()
});

#[derive(Arbitrary, Debug)]
struct Entry {
    uri_index: u8,
    generation: u32,
    status_index: u8,
    is_replicated: bool,
}

fn convert_entry(entry: &Entry) -> Value {
    let uri = &URIS[usize::from(entry.uri_index) % URIS.len()];
    let status = ["active", "down", "removed"][usize::from(entry.status_index) % 3];
    json!({ "uri": uri, "generation": entry.generation, "status": status, "is_replicated": entry.is_replicated })
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Entry>, Vec<Edit>, [u8; 32])| {
    let (entries, edits, hash) = input;
    let parse_entries = |entries: Value| serde_json::from_value::<ShardMap>(entries).expect("the entries are valid");
    let entries = entries.iter().map(convert_entry);
    assert_eq!(parse_entries(entries.clone().collect()), parse_entries(entries.clone().rev().collect()));

    let mut bytes = Value::from_iter(entries).to_string().into_bytes();
    edits.iter().for_each(|edit| edit.apply_to(&mut bytes));
    let Ok(map) = serde_json::from_slice::<ShardMap>(&bytes) else { return };
    assert_eq!(parse_entries(json!(map)), map);
    for id in map.list_candidates(Digest { function: HashFunction::Blake3, hash, size: 0 }) {
        assert_eq!(map.find_status(id), Some(ShardStatus::Active));
    }
});
