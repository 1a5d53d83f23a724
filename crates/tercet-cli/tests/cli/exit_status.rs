//! The exit status after a signal, a closed pipe or a lost peer, in each step of each command.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tercet::{Node, NodeKey, Remote, Uri};
use tercet_blob::{BlobConfig, BlobRef, Blobs};

use crate::blob::{
    BLOB_ARGUMENT, LARGE_LENGTH, count_partial_bytes, create_content, publish_limited_blob, start_store, stop_command,
};
use crate::fixture::{Fixture, Output, wait_until};

const ADD_ONE: [&str; 4] = ["call", "@service.uri", "add", r#"{"amount": 1}"#];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Signal(Signal),
    LostPeer,
}

const FAULTS: [Fault; 3] = [Fault::Signal(Signal::INT), Fault::Signal(Signal::TERM), Fault::LostPeer];

fn inject_fault(fixture: &Fixture, child: Child, fault: Fault) -> Output {
    match fault {
        Fault::Signal(signal) => stop_command(child, signal),
        Fault::LostPeer => {
            fixture.runtime.block_on(fixture.node.shutdown_within(Duration::ZERO));
            Output::wait_for(child)
        }
    }
}

fn create_closed_pipe() -> Stdio {
    io::pipe().unwrap().1.into()
}

/// Returns an output in which a write blocks, and its reading end.
fn create_full_output() -> (Stdio, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (OwnedFd::from(writer).into(), reader)
}

fn read_line(child: &mut Child) -> String {
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    line
}

#[test]
fn report_a_failure_while_connecting() {
    let fixture = Fixture::start();
    for (command, status_after_signal) in
        [(&["call", "@silent.uri", "add"][..], 3), (&["fetch", "@silent.uri", "-o", "output"], 5)]
    {
        for signal in [Some(Signal::INT), Some(Signal::TERM), None] {
            let socket = UdpSocket::bind(crate::address::allocate_address()).unwrap();
            let uri = Uri::new(&NodeKey::generate(), "silent", vec![socket.local_addr().unwrap().into()]);
            fixture.write_file("silent.uri", uri.expose());
            let timeout = if signal.is_some() { "1m" } else { "500ms" };
            let child = fixture.spawn_command(&[command, &["--connect-timeout", timeout]].concat());
            match signal {
                Some(signal) => {
                    socket.recv(&mut [0; 2048]).unwrap();
                    stop_command(child, signal).expect_failure(status_after_signal, "error")
                }
                None => Output::wait_for(child).expect_failure(3, "--connect-timeout"),
            };
        }
    }
}

#[test]
fn exit_with_4_during_a_call() {
    for fault in FAULTS {
        let fixture = Fixture::start();
        let child = fixture.spawn_command(&["call", "@service.uri", "block"]);
        wait_until(|| fixture.get_total() == 1);
        inject_fault(&fixture, child, fault).expect_failure(4, "unknown");
    }
}

#[test]
fn exit_with_5_during_the_streams_of_a_result() {
    for fault in FAULTS {
        let fixture = Fixture::start();
        let command = ["call", "@service.uri", "echo_stream", r#"{"data": {"$file": "-"}}"#, "-o", "-"];
        let mut child = fixture.spawn_command(&command);
        let mut input = child.stdin.take().unwrap();
        input.write_all(b"line\n").unwrap();
        assert_eq!(read_line(&mut child), "line\n");
        inject_fault(&fixture, child, fault).expect_failure(5, "incomplete");
    }
}

#[test]
fn exit_with_5_while_the_callee_holds_an_unread_blob() {
    for fault in FAULTS {
        let fixture = start_store();
        fixture.write_file("input", create_content(1_000_000));
        let mut child = fixture.spawn_command(&["call", "@store.uri", "keep_beside_log", BLOB_ARGUMENT, "-o", "-"]);
        assert_eq!(read_line(&mut child), "log\n");
        wait_until(|| fixture.node.statistics().stream_count == 0);
        inject_fault(&fixture, child, fault).expect_failure(5, "incomplete");
    }
}

#[test]
fn exit_with_5_if_the_result_meets_a_closed_pipe() {
    let fixture = Fixture::start();
    let download = ["call", "@service.uri", "get_two_streams", "-o", "-", "-o", "/dev/null"];
    for command in [&ADD_ONE[..], &download] {
        Output::wait_for(fixture.create_command(command).stdout(create_closed_pipe()).spawn().unwrap())
            .expect_failure(5, "pipe");
    }
}

#[test]
fn keep_the_status_of_a_call_whose_timings_cannot_be_printed() {
    let fixture = Fixture::start();
    let failing_call = ["call", "@service.uri", "fork", r#"{"total": 0}"#];
    for (command, expected_status) in [(ADD_ONE, 0), (failing_call, 1)] {
        let spawn_command =
            |output| fixture.create_command(&command).args(["--timings", "--json"]).stderr(output).spawn().unwrap();
        for output in [create_closed_pipe(), std::fs::File::create("/dev/full").unwrap().into()] {
            assert_eq!(Output::wait_for(spawn_command(output)).status, Some(expected_status));
        }
        let (output, _reader) = create_full_output();
        let mut child = spawn_command(output);
        read_line(&mut child);
        assert_eq!(stop_command(child, Signal::TERM).status, Some(expected_status));
    }
}

#[test]
fn exit_with_5_for_a_stalled_result_of_a_call_with_a_blob() {
    let fixture = start_store();
    fixture.write_file("input", "content");
    let command = ["call", "@store.uri", "get_stalled_log", BLOB_ARGUMENT, "-o", "log", "--timeout", "2s"];
    fixture.run_command(&command).expect_failure(5, "no progress");
}

#[test]
fn wait_for_the_slow_reader_of_the_result_of_a_call_with_a_blob() {
    let (fixture, content) = (start_store(), create_content(3_000_000));
    fixture.write_file("input", &content);
    let mut child =
        fixture.spawn_command(&["call", "@store.uri", "read_back", BLOB_ARGUMENT, "-o", "-", "--timeout", "2s"]);
    let mut output = child.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    assert!(io::read_to_string(output).unwrap() == content[1..]);
    Output::wait_for(child).expect_text();
}

#[tercet::interface]
trait Archive {
    async fn get(&self) -> BlobRef;
}

impl Archive for BlobRef {
    async fn get(&self) -> BlobRef {
        self.clone()
    }
}

#[test]
fn exit_with_5_if_the_host_of_a_persistent_blob_does_not_return() {
    let fixture = Fixture::start();
    let builder = Node::builder().key(NodeKey::generate()).listen(crate::address::allocate_address());
    let state_directory = crate::memory_directory::create_memory_directory("state");
    let node = fixture.runtime.block_on(builder.state_directory(state_directory.path()).start()).unwrap();
    let (_blobs, storage) = publish_limited_blob(&fixture);
    storage.remaining_bytes.store(LARGE_LENGTH as u64 * 3 / 2, Ordering::SeqCst);
    let blobs = Blobs::new(&node, BlobConfig::default());
    let blob = fixture.runtime.block_on(blobs.host_storage(storage.clone(), LARGE_LENGTH as u64)).unwrap();
    let archive = ArchiveRef::new(&node, node.host_persistent(1.into(), blob).unwrap());
    fixture.write_file("archive.uri", node.publish("archive", archive.as_reference()).unwrap().expose());
    let child = fixture.spawn_command(&["call", "@archive.uri", "get", "-o", "output", "--timeout", "3s"]);
    wait_until(|| count_partial_bytes(&fixture) >= LARGE_LENGTH as u64 / 4);
    fixture.runtime.block_on(node.shutdown_within(Duration::ZERO));
    storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    let child = std::cell::RefCell::new(child);
    wait_until(|| child.borrow_mut().try_wait().unwrap().is_some());
    Output::wait_for(child.into_inner()).expect_failure(5, "cannot fetch the blob");
}

#[test]
fn exit_with_5_during_a_fetch() {
    for fault in FAULTS {
        let fixture = Fixture::start();
        let (_blobs, storage) = publish_limited_blob(&fixture);
        let child = fixture.spawn_command(&["fetch", "@blob.uri", "-o", "output", "--timeout", "3s"]);
        wait_until(|| count_partial_bytes(&fixture) >= LARGE_LENGTH as u64 / 4);
        inject_fault(&fixture, child, fault).expect_failure(5, "repeat the command");
        storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    }
}

#[test]
fn fail_a_fetch_only_if_the_blob_meets_a_closed_pipe() {
    let fixture = Fixture::start();
    publish_limited_blob(&fixture).1.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    let fetch = |path| {
        let mut command = fixture.create_command(&["fetch", "@blob.uri", "-o", path]);
        Output::wait_for(command.stdout(create_closed_pipe()).spawn().unwrap())
    };
    fetch("-").expect_failure(2, "cannot write all");
    fetch("output").expect_text();
    assert_eq!(fixture.read_file("output").len(), LARGE_LENGTH);
}

#[test]
fn exit_with_0_after_a_fetch_that_serves_a_paused_recipient() {
    let fixture = Fixture::start();
    let (_blobs, storage) = publish_limited_blob(&fixture);
    storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    let options = ["--listen", "127.0.0.1:0", "--serve-for", "1m", "--max-upload-rate", "4MB"];
    let mut server = fixture.spawn_command(&[&["fetch", "@blob.uri", "-o", "first"][..], &options].concat());
    read_line(&mut server);
    storage.remaining_bytes.store(1 << 20, Ordering::SeqCst);
    let recipient = fixture.spawn_command(&["fetch", "@blob.uri", "-o", "second"]);
    wait_until(|| count_partial_bytes(&fixture) >= 2 << 20);
    kill_process(Pid::from_child(&recipient), Signal::STOP).unwrap();
    let output = stop_command(server, Signal::TERM);
    stop_command(recipient, Signal::KILL);
    storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    output.expect_text();
}

#[test]
fn fail_to_host_a_file_whose_uri_meets_a_closed_pipe() {
    let fixture = Fixture::start();
    fixture.write_file("input", "content");
    let mut command = fixture.create_command(&["host", "input", "--listen", "127.0.0.1:0"]);
    Output::wait_for(command.stdout(create_closed_pipe()).spawn().unwrap()).expect_failure(2, "closed its pipe");
}

#[test]
fn exit_with_0_if_a_report_meets_a_closed_pipe() {
    let fixture = Fixture::start();
    for command in [["describe", "@service.uri"], ["ping", "@service.uri"], ["top", "@admin.uri"], ["config", "--json"]]
    {
        Output::wait_for(fixture.create_command(&command).stdout(create_closed_pipe()).spawn().unwrap()).expect_text();
    }
}

#[test]
fn follow_a_node_across_its_restart_in_top() {
    let fixture = Fixture::start();
    let (key, address) = (NodeKey::generate(), crate::address::allocate_address());
    let start_node = |name| {
        let node = fixture.runtime.block_on(Node::builder().name(name).key(key.clone()).listen(address).start());
        fixture.write_file("node.uri", node.as_ref().unwrap().publish_administration("admin").unwrap().expose());
        node.unwrap()
    };
    let node = start_node("predecessor");
    let mut child = fixture.spawn_command(&["top", "@node.uri", "--json", "--count", "1000000", "--interval", "20ms"]);
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut wait_for_text = |text: &str| assert!(lines.any(|line| line.unwrap().contains(text)), "no line has {text}");
    wait_for_text("predecessor");
    fixture.runtime.block_on(node.shutdown());
    wait_for_text("cannot obtain a reference");
    let _node = start_node("successor");
    wait_for_text("successor");
    drop(lines);
    Output::wait_for(child).expect_text();
}
