//! Streams of `tercet call`.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, Output, wait_until};

const FILE_ARGUMENT: &str = r#"{"data": {"$file": "input.txt"}}"#;

#[test]
fn upload_and_download_files() {
    let fixture = Fixture::start();
    for line_count in [0, 1, 500_000] {
        let text: String = (0..line_count).map(|number| format!("{number}\n")).collect();
        fixture.write_file("input.txt", &text);
        let result = fixture.call_service(&["echo_stream", FILE_ARGUMENT, "--output", "output.txt"]).expect_json();
        assert_eq!(result, json!({ "$stream": { "path": "output.txt", "bytes": text.len() } }));
        assert!(fixture.read_file("output.txt") == text, "line_count = {line_count}");
    }
}

#[test]
fn stream_from_standard_input_to_standard_output() {
    let command = ["call", "@service.uri", "echo_stream", r#"{"data": {"$file": "-"}}"#, "--output", "-"];
    assert_eq!(Fixture::start().run_with_input(&command, "raw\u{1b}\0").expect_text(), "raw\u{1b}\0");
}

#[test]
fn upload_a_range_or_a_declared_length() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", "0123456789");
    for (file, expected) in [
        (json!({"path": "input.txt", "offset": 2, "length": 3}), "234"),
        (json!({"path": "input.txt", "offset": 7, "immutable": true}), "789"),
        (json!({"path": "-", "length": 5}), "piped"),
    ] {
        let arguments = json!({"data": {"$file": file}}).to_string();
        let command = ["call", "@service.uri", "echo_stream", &arguments, "--output", "-"];
        assert_eq!(
            fixture.run_with_input(&command, if file["path"] == "-" { "piped" } else { "" }).expect_text(),
            expected
        );
    }
    let arguments = r#"{"data": {"$file": {"path": "-", "length": 6}}}"#;
    let command = ["call", "@service.uri", "echo_stream", arguments, "--output", "output.txt"];
    fixture.run_with_input(&command, "piped").expect_failure(5, "declared length is 6 bytes");
}

#[test]
fn finish_an_upload_that_outlasts_its_call() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", vec![b'x'; 5_000_000]);
    fixture.call_service(&["count_in_background", FILE_ARGUMENT]).expect_json();
    wait_until(|| fixture.get_total() == 5_000_000);
}

#[test]
fn match_outputs_to_streams_in_order() {
    let fixture = Fixture::start();
    fixture.call_service(&["get_two_streams", "-o", "a", "-o", "b"]).expect_json();
    assert_eq!([fixture.read_file("a"), fixture.read_file("b")], ["first", "second"]);
    fixture.call_service(&["get_two_streams", "-o", "/dev/null", "-o", "/dev/null"]).expect_json();
    for name in ["a", "new"] {
        let command = ["get_two_streams", "-o", name, "-o", &format!("./{name}")];
        fixture.call_service(&command).expect_failure(2, "the same file");
    }
    fixture.call_service(&["get_two_streams"]).expect_failure(5, "--output");
    fixture.call_service(&["add", r#"{"amount": 1}"#, "-o", "c"]).expect_failure(5, "no stream");
}

#[test]
fn keep_the_existing_file_if_a_download_fails() {
    let fixture = Fixture::start();
    fixture.write_file("output.txt", "original");
    let file_count = fixture.count_files();
    fixture.call_service(&["get_failing_stream", "--output", "output.txt"]).expect_failure(5, "disk failure");
    assert_eq!((fixture.read_file("output.txt").as_str(), fixture.count_files()), ("original", file_count));
}

#[test]
fn exit_with_5_if_an_upload_fails_after_its_call() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", "text");
    let child = fixture.spawn_command(&["call", "@service.uri", "keep_stream", FILE_ARGUMENT, "--timeout", "2s"]);
    Output::wait_for(child).expect_failure(5, r#"the upload of "input.txt" failed"#);
    // Reading this file at offset 0 gives EIO.
    let unreadable = r#"{"data": {"$file": "/proc/self/mem"}}"#;
    fixture.call_service(&["count_in_background", unreadable]).expect_failure(5, "/proc/self/mem");
    fixture.write_file("input.txt", vec![b'x'; 5_000_000]);
    fixture.call_service(&["drop_stream", FILE_ARGUMENT]).expect_json();
}

/// Runs `method` with an upload of ten bytes a second, and a timeout of 3 s.
fn call_with_slow_upload(fixture: &Fixture, method: &str, byte_count: u64, options: &[&str]) -> Output {
    let command = ["call", "@service.uri", method, r#"{"data": {"$file": "-"}}"#, "--timeout", "3s"];
    let mut child = fixture.spawn_command(&[&command[..], options].concat());
    let mut input = child.stdin.take().unwrap();
    for _ in (0..byte_count).take_while(|_| input.write_all(b"x").is_ok()) {
        thread::sleep(Duration::from_millis(100));
    }
    drop(input);
    Output::wait_for(child)
}

#[test]
fn start_the_timeout_of_the_second_call_after_the_upload_of_the_first() {
    let fixture = Fixture::start();
    let output = call_with_slow_upload(&fixture, "fork_with_length", 40, &["--then", "add", r#"{"amount": 2}"#]);
    assert_eq!(output.expect_json(), 42);
    fixture.write_file("input.txt", "x");
    let command = ["fork_and_count", FILE_ARGUMENT, "--timeout", "2s", "--then", "wait_for_total", r#"{"total": 2}"#];
    fixture.call_service(&command).expect_failure(5, "--then");
}

/// A known issue (`journal/bugs/timeouts/command-small-timeouts.md`).
#[test]
#[should_panic(expected = "no progress within the call timeout")]
fn keep_a_second_call_that_waits_for_the_upload_of_the_first() {
    let options = ["--then", "wait_for_total", r#"{"total": 100}"#];
    assert_eq!(call_with_slow_upload(&Fixture::start(), "fork_and_count", 100, &options).expect_json(), 100);
}

#[test]
fn print_a_reference_that_breaks_during_the_transfers_of_its_call() {
    let fixture = Fixture::start();
    let mut child = fixture.spawn_command(&["call", "@service.uri", "lend_fork", r#"{"data": {"$file": "-"}}"#]);
    let input = child.stdin.take().unwrap();
    wait_until(|| fixture.get_total() == 1);
    drop(input);
    let output = Output::wait_for(child);
    assert!(output.expect_json()["$reference"].is_string());
}

#[test]
fn complete_a_download_beside_a_broken_reference() {
    let fixture = Fixture::start();
    call_with_slow_upload(&fixture, "echo_beside_revoked_fork", 10, &["--output=copy.txt"])
        .expect_failure(5, "revoked");
    assert_eq!(fixture.read_file("copy.txt"), "x".repeat(10));
}

#[test]
fn start_the_timeout_of_the_second_call_after_the_large_arguments_of_the_first() {
    let (fixture, proxy) = (Fixture::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, proxy_address) = (fixture.node.addresses()[0].to_string(), proxy.local_addr().unwrap().to_string());
    thread::spawn(move || {
        let (client, host) = (Arc::new(proxy.accept()?.0), Arc::new(TcpStream::connect(address)?));
        let (reply_source, reply_destination) = (host.clone(), client.clone());
        thread::spawn(move || io::copy(&mut &*reply_source, &mut &*reply_destination));
        while io::copy(&mut (&*client).take(10_000), &mut &*host)? > 0 {
            thread::sleep(Duration::from_millis(10));
        }
        io::Result::Ok(())
    });
    let uri = fixture.run_command(&["uri", "--key", "host.key", "service", &proxy_address]).expect_text();
    fixture.write_file("config.toml", r#"paths = "tcp_only""#);
    fixture.write_file("arguments.json", json!({ "total": 40, "padding": "x".repeat(4_000_000) }).to_string());
    let first = ["call", uri.trim(), "fork", "@arguments.json", "--config=config.toml", "--timeout=3s", "--unchecked"];
    assert_eq!(fixture.run_command(&[&first[..], &["--then", "add", r#"{"amount": 2}"#]].concat()).expect_json(), 42);
}

#[test]
fn issue_a_certificate_after_the_transfers_of_its_call() {
    let fixture = Fixture::start();
    let node_id = fixture.run_command(&["keygen", "client.key"]).expect_text();
    fixture.write_file("config.toml", r#"certificate_ttl = "3s""#);
    let options = ["--config=config.toml", "--recipient", node_id.trim()];
    let result = call_with_slow_upload(&fixture, "fork_and_count", 40, &options).expect_json();
    let command = ["call", result["$reference"].as_str().unwrap(), "add", r#"{"amount": 2}"#, "--key=client.key"];
    assert_eq!(fixture.run_command(&command).expect_json(), 42);
}

#[test]
fn read_standard_input_only_once() {
    let fixture = Fixture::start();
    let command = ["call", "@service.uri", "keep_stream", "@-", "--timeout", "1s"];
    fixture.run_with_input(&command, r#"{"data": {"$file": "-"}}"#).expect_failure(2, "standard input");
    assert_eq!(fixture.get_total(), 0);
}

#[test]
fn append_to_the_file_behind_a_descriptor() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", "later\n");
    for output_path in ["/dev/stdout", "/dev/stderr", "/dev/fd/0"] {
        fixture.write_file("log", "earlier\n");
        let log = File::options().append(true).open(fixture.get_path("log")).unwrap();
        let mut command =
            fixture.create_command(&["call", "@service.uri", "echo_stream", FILE_ARGUMENT, "-o", output_path]);
        match output_path {
            "/dev/stdout" => command.stdout(log),
            "/dev/stderr" => command.stderr(log),
            _ => command.stdin(log),
        };
        Output::wait_for(command.spawn().unwrap()).expect_text();
        assert_eq!(fixture.read_file("log"), "earlier\nlater\n", "{output_path}");
    }
}

#[test]
fn keep_the_mode_of_an_output_and_follow_its_link() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", "text");
    symlink("target.txt", fixture.get_path("link")).unwrap();
    let download = || fixture.call_service(&["echo_stream", FILE_ARGUMENT, "--output", "link"]).expect_json();
    download();
    assert_eq!(fixture.read_file("target.txt"), "text");
    fs::set_permissions(fixture.get_path("target.txt"), Permissions::from_mode(0o666)).unwrap();
    download();
    assert_eq!(fs::metadata(fixture.get_path("target.txt")).unwrap().permissions().mode() & 0o777, 0o666);
}

#[test]
fn exit_after_a_signal_while_a_pipe_is_full() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", vec![b'x'; 5_000_000]);
    fixture.write_file("arguments.json", json!({ "value": "x".repeat(1_000_000) }).to_string());
    for arguments in [&["echo_stream", FILE_ARGUMENT, "--output", "-"][..], &["echo", "@arguments.json"]] {
        let mut child = fixture.spawn_command(&[&["call", "@service.uri"], arguments].concat());
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        let child = std::cell::RefCell::new(child);
        wait_until(|| child.borrow_mut().try_wait().unwrap().is_some());
        Output::wait_for(child.into_inner()).expect_failure(5, "terminated");
    }
}

#[test]
fn fail_the_upload_of_a_pipe_whose_producer_ends_with_the_same_signal() {
    for (signal, expected_total) in [(None, 104), (Some(Signal::INT), 204), (Some(Signal::TERM), 204)] {
        let fixture = Fixture::start();
        let mut child = fixture.spawn_command(&["call", "@service.uri", "count_to_end", r#"{"data": {"$file": "-"}}"#]);
        let mut pipe = child.stdin.take().unwrap();
        pipe.write_all(b"part").unwrap();
        wait_until(|| fixture.get_total() == 4);
        signal.into_iter().for_each(|signal| kill_process(Pid::from_child(&child), signal).unwrap());
        drop(pipe);
        assert_eq!(Output::wait_for(child).status == Some(0), signal.is_none());
        wait_until(|| fixture.get_total() > 4);
        assert_eq!(fixture.get_total(), expected_total, "signal = {signal:?}");
    }
}
