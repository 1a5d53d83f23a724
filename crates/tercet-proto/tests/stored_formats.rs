//! Values that users store must open, unchanged, in every later release.

use std::fs;

use tercet_proto::{NodeKey, Uri};

const KEY_VERSION_1: &str = "tercet-key1:aaaqeayeaudaocajbifqydiob4ibceqtcqkrmfyydenbwha5dypq";
const URI_VERSION_1: &str = "tercet1://cd4n366zkhoeuljyqqaya22ojekzv3fevia3dc63rchwovwogiia@192.0.2.1:7400,[2001:db8::1]:7400,shard.example:7400/r5amllnwr4swesxfwikou5t2n3eu3au5hv5v4gwrxjxt4ijyfbpq";

#[test]
fn derive_the_stored_uri_from_the_stored_key() {
    let key: NodeKey = KEY_VERSION_1.parse().unwrap();
    let addresses = ["192.0.2.1:7400", "[2001:db8::1]:7400", "shard.example:7400"].map(|text| text.parse().unwrap());
    let uri = Uri::new(&key, "shard", addresses);
    assert_eq!(key.expose(), KEY_VERSION_1);
    assert_eq!(uri.expose(), URI_VERSION_1);
    assert_eq!(URI_VERSION_1.parse(), Ok(uri));
}

#[test]
fn ignore_surrounding_whitespace_and_a_byte_order_mark() {
    for (prefix, suffix) in [("", "\n"), ("", "\r\n"), ("  ", " \t"), ("\u{feff}", "\r\n\r\n")] {
        assert_eq!(format!("{prefix}{KEY_VERSION_1}{suffix}").parse::<NodeKey>().unwrap().expose(), KEY_VERSION_1);
        assert_eq!(format!("{prefix}{URI_VERSION_1}{suffix}").parse::<Uri>().unwrap().expose(), URI_VERSION_1);
    }
}

#[test]
fn name_an_unsupported_format_version() {
    let error = KEY_VERSION_1.replace("key1", "key2").parse::<NodeKey>().unwrap_err();
    assert_eq!(error.to_string(), "invalid node key: format version 2 is not supported; expected 1");
}

#[test]
fn reject_every_truncation_without_revealing_the_secret() {
    let secret_prefix = &URI_VERSION_1["tercet1://".len()..][..8];
    for length in 0..URI_VERSION_1.len() {
        let message = URI_VERSION_1[..length].parse::<Uri>().unwrap_err().to_string();
        assert!(!message.contains(secret_prefix), "{message}");
    }
    assert!(!format!("{:?}", URI_VERSION_1.parse::<Uri>()).contains(secret_prefix));
}

#[test]
fn never_overwrite_a_key_file() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (directory.path().join("node.key"), NodeKey::generate());
    key.save(&path).unwrap();
    assert_eq!(NodeKey::generate().save(&path).unwrap_err().kind(), std::io::ErrorKind::AlreadyExists);
    assert_eq!(NodeKey::load(&path).unwrap().id(), key.id());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn save_a_uri_through_a_link_but_not_over_a_key() {
    let (directory, uri) = (tempfile::tempdir().unwrap(), URI_VERSION_1.parse::<Uri>().unwrap());
    let (link_path, target_path) = (directory.path().join("link"), directory.path().join("target"));
    std::os::unix::fs::symlink("target", &link_path).unwrap();
    // The target is first missing, and then present.
    for _ in 0..2 {
        uri.save(&link_path).unwrap();
        assert!(link_path.is_symlink() && Uri::load(&target_path).unwrap().expose() == uri.expose());
    }
    fs::remove_file(&target_path).unwrap();
    let key = NodeKey::generate();
    key.save(&target_path).unwrap();
    for path in [&link_path, &target_path] {
        assert!(uri.save(path).unwrap_err().to_string().contains("is a key file"));
    }
    assert_eq!(NodeKey::load(&target_path).unwrap().id(), key.id());
}

#[test]
fn parse_a_node_id_with_a_byte_order_mark() {
    let node_id = NodeKey::generate().id();
    assert_eq!(format!("\u{feff}{node_id}\r\n").parse(), Ok(node_id));
}
