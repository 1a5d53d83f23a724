//! The top-level modules, and those of `rpc`, import one another in one direction.

use std::path::Path;

/// Each module may import those of earlier layers.
const LAYERS: [&[&str]; 5] =
    [&["io", "packet", "record"], &["pool", "transfer"], &["handshake"], &["link"], &["rpc", "stream"]];
/// These follow all other modules of `rpc`.
const RPC_LAYERS: [&[&str]; 7] =
    [&["persistence"], &["event"], &["node"], &["holder", "tables"], &["session"], &["partition"], &["endpoint"]];

fn read_sources(path: &Path) -> String {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_sources(&entry.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|extension| extension != "rs") => String::new(),
        Err(_) => std::fs::read_to_string(path.with_extension("rs")).unwrap(),
    }
}

#[test]
fn import_no_module_of_a_later_layer() {
    for (index, layer) in LAYERS.into_iter().enumerate() {
        for module in layer {
            let sources = read_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(module));
            for later in LAYERS[index + 1..].concat() {
                assert!(!sources.contains(&format!("crate::{later}::")), "`{module}` imports `{later}`");
            }
        }
    }
}

#[test]
fn import_no_rpc_module_of_a_later_layer() {
    for entry in std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src/rpc")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if ["fuzzing", "mod", "tests"].contains(&module) {
            continue;
        }
        let root_file = if path.is_dir() { path.join("mod.rs") } else { path.clone() };
        let sources = read_sources(&path) + &read_sources(&root_file).replace("super::", "rpc::");
        let next_index = RPC_LAYERS.iter().position(|layer| layer.contains(&module)).map_or(0, |index| index + 1);
        for later in RPC_LAYERS[next_index..].concat() {
            assert!(!sources.contains(&format!("rpc::{later}::")), "`rpc::{module}` imports `rpc::{later}`");
        }
    }
}
