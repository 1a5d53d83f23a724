//! The modules below the RPC layer import one another in one direction.

use std::path::Path;

/// Each module may import those of earlier layers.
const LAYERS: [&[&str]; 5] =
    [&["io", "packet", "record"], &["pool", "transfer"], &["handshake"], &["link"], &["rpc", "stream"]];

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
