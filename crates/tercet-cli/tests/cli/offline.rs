//! `tercet keygen`, `uri`, `inspect`, `config` and `completions`.

use std::os::unix::fs::PermissionsExt;

use tercet::{Config, NodeKey};

use crate::fixture::Fixture;

#[test]
fn create_a_private_key_file_and_never_overwrite_it() {
    let fixture = Fixture::start();
    let node_id = fixture.run_command(&["keygen", "new.key"]).expect_text();
    fixture.run_command(&["keygen", "new.key"]).expect_failure(2, "not overwritten");

    let path = fixture.get_path("new.key");
    assert_eq!(NodeKey::load(&path).unwrap().id().to_string(), node_id.trim());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn compute_the_uri_that_the_host_publishes() {
    let fixture = Fixture::start();
    let address = fixture.node.addresses()[0].to_string();
    let uri = fixture.run_command(&["uri", "--key", "host.key", "service", &address]).expect_text();
    assert_eq!(uri.trim(), fixture.read_file("service.uri"));
    for address in ["0.0.0.0:7400", "[::]:7400", "127.0.0.1:0"] {
        fixture.run_command(&["uri", "--key", "host.key", "service", address]).expect_failure(2, address);
    }
}

#[test]
fn keep_secrets_out_of_output_and_errors() {
    let fixture = Fixture::start();
    for name in ["host.key", "service.uri"] {
        let text = fixture.read_file(name);
        let secret = &text[16..48];
        let output = fixture.run_command(&["inspect", &text]).expect_text();
        assert!(output.contains(&fixture.node.id().to_string()) && !output.contains(secret), "{output}");

        let output = fixture.run_command(&["inspect", &text[..text.len() - 3]]).expect_failure(2, "base32");
        assert!(!output.stderr.contains(secret), "{output:?}");
    }
}

#[test]
fn validate_and_print_a_configuration() {
    let fixture = Fixture::start();
    fixture.write_file("valid.toml", "\u{feff}max_connections = 7\r\n");
    let text = fixture.run_command(&["config", "valid.toml"]).expect_text();
    assert_eq!(Config::from_toml(&text).unwrap(), Config { max_connections: 7, ..Config::default() });

    fixture.write_file("invalid.toml", "max_connections = 0");
    fixture.run_command(&["config", "invalid.toml"]).expect_failure(2, "max_connections");
}

#[test]
fn print_shell_completions() {
    assert!(Fixture::start().run_command(&["completions", "bash"]).expect_text().contains("--connect-timeout"));
}
