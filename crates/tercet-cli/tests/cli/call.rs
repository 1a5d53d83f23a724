//! Values, references and exit statuses of `tercet call`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, Output, wait_until};

#[test]
fn read_the_target_and_arguments_from_each_source() {
    let fixture = Fixture::start();
    let uri = fixture.read_file("service.uri");
    fixture.write_file("windows.uri", format!("\u{feff} {uri} \r\n"));
    fixture.write_file("arguments.json", "\u{feff}{\"amount\": 1}\r\n");
    for (target, expected) in [&uri, "@windows.uri", "env:SERVICE_URI"].into_iter().zip(1..) {
        assert_eq!(fixture.run_command(&["call", target, "add", "@arguments.json"]).expect_json(), expected);
    }
    assert_eq!(fixture.run_with_input(&["call", "@-", "add", "@arguments.json"], &uri).expect_json(), 4);
    wait_until(|| fixture.node.peers().is_empty());
}

#[test]
fn pass_the_fields_of_a_flattened_parameter() {
    assert_eq!(Fixture::start().call_service(&["count_options", r#"{"level": 1, "size": 2}"#]).expect_json(), 2);
}

#[test]
fn round_trip_every_kind_of_data() {
    let value = json!([
        null, true, i64::MIN, u64::MAX, 0.1, "é\u{9b}\u{202e}\n", {"nested": {}}, {"$bytes": "AP8="},
        {"$float": "-inf"}, {"$map": [[1, {"$bytes": ""}]]}, {"$map": [["$file", "host.key"]]},
    ]);
    let text = Fixture::start().call_service(&["echo", &json!({ "value": value }).to_string()]).expect_text();
    assert!(!text.contains(['\u{9b}', '\u{202e}']), "{text:?}");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&text).unwrap(), value);
}

#[test]
fn hand_a_reference_to_another_node() {
    let (recipient, host) = (Fixture::start(), Fixture::start());
    let arguments = json!({ "other": { "$reference": host.read_file("service.uri") }, "amount": 5 });
    assert_eq!(recipient.call_service(&["add_to", &arguments.to_string()]).expect_json(), 5);
    assert_eq!((host.get_total(), host.node.statistics().counters.certificates_accepted), (5, 1));
}

#[test]
fn call_a_returned_reference() {
    let fixture = Fixture::start();
    let fork_then = |total, method| fixture.call_service(&["fork", total, "--then", method, r#"{"amount": 2}"#]);
    assert_eq!(fork_then(r#"{"total": 40}"#, "add").expect_json(), 42);
    assert!(fork_then(r#"{"total": 0}"#, "add").expect_failure(1, "returned Err").stdout.contains("total is 0"));
    fork_then(r#"{"total": 40}"#, "subtract").expect_failure(5, "no method \"subtract\"");
    let command = ["fork", r#"{"total": 40}"#, "--then", "block", "--timeout", "2s"];
    fixture.call_service(&command).expect_failure(5, "--then");
    let misspelled = ["fork", r#"{"total": 40}"#, "--then", "add", r#"{"amount": 2, "limit": 1}"#, "--unchecked"];
    fixture.call_service(&misspelled[..5]).expect_failure(5, "add has no parameter \"limit\"");
    assert_eq!(fixture.call_service(&misspelled).expect_json(), 42);
}

#[test]
fn pass_a_returned_reference_to_a_later_command_once() {
    let fixture = Fixture::start();
    let node_id = fixture.run_command(&["keygen", "client.key"]).expect_text();
    let result = fixture.call_service(&["fork", r#"{"total": 7}"#, "--recipient", node_id.trim()]).expect_json();
    let certificate = result["Ok"]["$reference"].as_str().unwrap();
    let fields = fixture.run_command(&["inspect", certificate, "--json"]).expect_json();
    assert_eq!((&fields["type"], &fields["recipient"]), (&json!("certificate"), &json!(node_id.trim())));

    let command = ["call", certificate, "add", r#"{"amount": 1}"#, "--key", "client.key"];
    fixture.run_command(&command[..4]).expect_failure(2, "--key");
    assert_eq!(fixture.run_command(&command).expect_json(), 8);
    fixture.run_command(&command).expect_failure(3, "certificate");
}

#[test]
fn make_no_call_for_invalid_input() {
    let fixture = Fixture::start();
    for (arguments, message) in [
        ("{amount: 1}", "line 1 column 2"),
        ("[1]", "by parameter name"),
        ("@/dev/null", "is empty"),
        (r#"{"amount": 1, "dryrun": true}"#, r#"no parameter "dryrun", only ["amount"]"#),
        ("@absent.json", "absent.json"),
        (r#"{"amount": 1, "data": {"$file": "absent.bin"}}"#, "absent.bin"),
        (r#"{"amount": 1, "data": {"$file": "."}}"#, "is a directory"),
        (r#"{"amount": 1, "data": {"$file": {"offset": 1}}}"#, "expected a path"),
        (r#"{"amount": 1, "data": {"$file": {"path": "service.uri", "size": 1}}}"#, r#"field "size""#),
        (r#"{"amount": 1, "data": {"$file": {"path": "service.uri", "offset": -1}}}"#, "invalid offset -1"),
        (r#"{"amount": 1, "data": {"$file": {"path": "service.uri", "length": 9999}}}"#, "0..9999 is not within"),
        (r#"{"amount": 1, "data": {"$file": {"path": "/dev/null", "immutable": true}}}"#, "regular file"),
        (r#"{"amount": 1, "data": {"$fiel": "a"}}"#, "$fiel"),
        (r#"{"amount": 1, "data": {"$bytes": "!"}}"#, "base64"),
    ] {
        fixture.call_service(&["add", arguments]).expect_failure(2, message);
    }
    fixture.call_service(&["add", r#"{"amount": 1}"#, "--output", "absent/file"]).expect_failure(2, "absent/file");
    fixture.call_service(&["add", r#"{"amount": 1}"#, "--output", "absent/"]).expect_failure(2, "absent/");
    fixture.run_command(&["call", "service.uri", "add"]).expect_failure(2, "write @service.uri");
    assert_eq!(fixture.get_total(), 0);
    assert_eq!(fixture.call_service(&["add", r#"{"amount": 1, "extra": 2}"#, "--unchecked"]).expect_json(), 1);
}

#[test]
fn exit_with_3_if_the_call_was_not_executed() {
    let fixture = Fixture::start();
    fixture.call_service(&["subtract"]).expect_failure(3, "no method \"subtract\"");
    let output = fixture.call_service(&["add", "--json"]).expect_failure(3, "amount");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&output.stderr).unwrap()["error"], "not_executed");
    fixture.node.unpublish("service");
    fixture.call_service(&["add", r#"{"amount": 1}"#]).expect_failure(3, "publishes no object");
    assert_eq!(fixture.get_total(), 0);
}

#[test]
fn exit_with_4_after_a_timeout() {
    Fixture::start().call_service(&["block", "--timeout", "100ms"]).expect_failure(4, "100ms");
}

#[test]
fn outlast_the_timeout_while_a_large_argument_makes_progress() {
    echo_through_slow_proxy(false, json!({}));
}

#[test]
fn outlast_the_timeout_of_a_call_with_a_blob_while_a_large_result_makes_progress() {
    echo_through_slow_proxy(true, json!({ "unused": { "$blob": "node.toml" } }));
}

fn echo_through_slow_proxy(is_result_slow: bool, mut arguments: serde_json::Value) {
    let (fixture, proxy) = (Fixture::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let uri: tercet::Uri = fixture.read_file("service.uri").parse().unwrap();
    fixture.write_file("service.uri", uri.with_addresses([proxy.local_addr().unwrap().into()]).expose());
    fixture.write_file("node.toml", "paths = 'tcp_only'");
    // This needs over 6 s at the proxy's rate.
    arguments["value"] = "x".repeat(4_000_000).into();
    fixture.write_file("arguments.json", arguments.to_string());
    let host_address = fixture.node.local_address().unwrap();
    thread::spawn(move || -> io::Result<()> {
        let (mut caller, mut buffer) = (proxy.accept()?.0, [0; 16_000]);
        let mut host = TcpStream::connect(host_address)?;
        if is_result_slow {
            std::mem::swap(&mut caller, &mut host);
        }
        let mut reverse_path = (host.try_clone()?, caller.try_clone()?);
        thread::spawn(move || io::copy(&mut reverse_path.0, &mut reverse_path.1));
        while let length @ 1.. = caller.read(&mut buffer)? {
            host.write_all(&buffer[..length])?;
            thread::sleep(Duration::from_millis(25));
        }
        Ok(())
    });
    fixture
        .call_service(&["echo", "@arguments.json", "--config", "node.toml", "--timeout", "4s", "--unchecked"])
        .expect_text();
}

#[test]
fn exit_with_4_and_remove_temporary_files_after_an_interrupt() {
    let fixture = Fixture::start();
    let file_count = fixture.count_files();
    let child = fixture.spawn_command(&["call", "@service.uri", "block", "--output", "output.bin"]);
    wait_until(|| fixture.get_total() == 1);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    Output::wait_for(child).expect_failure(4, "interrupted");
    assert_eq!(fixture.count_files(), file_count);
    wait_until(|| fixture.node.statistics().incoming_call_count == 0);
}

#[test]
fn send_an_integer_exactly_or_refuse_it() {
    let fixture = Fixture::start();
    let echo = |text: &str| fixture.call_service(&["echo", &format!(r#"{{"value": {text}}}"#), "--json"]);
    let exact = format!(r#"["-1\"2\\",18446744073709551617,{{"3":1e300}},-0.5,{},{}]"#, i128::MIN, i128::MAX);
    assert_eq!(echo(&exact).expect_text().trim().replace("e+", "e"), exact);
    assert_eq!(echo("-0").expect_text(), "0\n");
    echo(&u128::MAX.to_string()).expect_failure(2, "out of range");
}

#[test]
fn keep_the_exit_status_if_standard_error_is_full() {
    let fixture = Fixture::start();
    for (arguments, expected) in [(&["subtract"][..], 3), (&["get_two_streams", "-o", "-", "-o", "b"], 5)] {
        let mut command = fixture.create_command(&[&["call", "@service.uri"], arguments].concat());
        command.stderr(File::create("/dev/full").unwrap());
        assert_eq!(Output::wait_for(command.spawn().unwrap()).status, Some(expected));
    }
}

#[test]
fn report_a_usage_error_as_json() {
    let output = Fixture::start().call_service(&["add", "--timeout", "5", "--json"]).expect_failure(2, "--timeout");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&output.stderr).unwrap()["error"], "invalid_input");
}

#[test]
fn repeat_no_secret_in_an_error() {
    let fixture = Fixture::start();
    let (uri, key) = (fixture.read_file("service.uri"), fixture.read_file("host.key"));
    let secrets = [&uri["tercet1://".len()..][..20], &key.split_once(':').unwrap().1[..20]];
    for arguments in [
        &["ping", &format!("@{uri}")][..],
        &["ping", &format!("env:{uri}")],
        &["ping", "@service.uri", "--key", &key],
        &["ping", "@service.uri", &uri],
        &["config", "host.key"],
        &["config", "service.uri"],
        &[&uri],
        &["call", "@service.uri", "add", &json!({ "amount": uri }).to_string()],
    ] {
        let Output { status, stderr, .. } = fixture.run_command(arguments);
        assert!(matches!(status, Some(2 | 3)) && !secrets.iter().any(|secret| stderr.contains(secret)), "{stderr}");
    }
}

#[test]
fn print_timings_to_standard_error() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", "text");
    let arguments = ["echo_stream", r#"{"data": {"$file": "input.txt"}}"#, "-o", "output.txt", "--timings", "--json"];
    let stderr = fixture.call_service(&arguments).stderr;
    let lines = Vec::from_iter(stderr.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()));
    for (operation, phase) in
        [("connect", "handshake"), ("call", "network"), ("upload", "network"), ("download", "reader")]
    {
        let line = lines.iter().find(|line| line["operation"] == operation).unwrap();
        assert!(line["timings"][format!("{phase}_us")].as_u64() > Some(0), "{stderr}");
    }
    let stderr = fixture.call_service(&["block", "--timeout=100ms", "--timings"]).stderr;
    assert!(stderr.contains("\ncall block: ") && stderr.contains("unknown "), "{stderr}");
}
