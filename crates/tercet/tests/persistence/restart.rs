//! Planned restarts in which no process fails after the pause has begun.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::time::Duration;

use tercet::*;
use tokio::io::AsyncWriteExt;

use crate::host::*;

pub const CLEAN_REPORT: &str = "incoming_call_count: 0, outgoing_call_count: 0, stream_count: 0";

/// Returns the inodes of the host's UDP sockets. `/proc/net/udp` would skip rows while other sockets close.
pub fn list_socket_inodes(host: &Host) -> BTreeSet<u64> {
    let is_udp_socket = |path: &PathBuf| {
        let mut name = [0; 32];
        rustix::fs::getxattr(path, "system.sockprotoname", &mut name).is_ok() && name.starts_with(b"UDP")
    };
    let entries = std::fs::read_dir(format!("/proc/{}/fd", host.process.as_ref().unwrap().id().unwrap())).unwrap();
    entries
        .map(|entry| entry.unwrap().path())
        .filter(is_udp_socket)
        .map(|path| path.metadata().unwrap().ino())
        .collect()
}

#[tokio::test]
async fn successors_keep_the_sockets_and_unredeemed_gifts_and_fail_no_call() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    assert_eq!(host.get_path("tercet/handover").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let [used, unused] = [(); 2].map(|()| counter.issue_certificate(recipient.id()));
    let (used, unused, inodes) = (used.await.unwrap(), unused.await.unwrap(), list_socket_inodes(&host));
    recipient.redeem::<CounterRef>(used.clone()).get().await.unwrap();
    let restarts = async {
        for _ in 0..2 {
            let report = host.take_over().await;
            assert!(report.contains(CLEAN_REPORT) && report.contains("is_handed_over: true"), "{report}");
        }
    };
    assert_eq!(count_unknown_calls(&counter, restarts).await, 0);
    assert_eq!((inodes.len(), list_socket_inodes(&host)), (2, inodes));
    let gift: CounterRef = recipient.redeem(unused.clone());
    assert_eq!(gift.get_process_id().await.ok(), host.process.as_ref().unwrap().id());
    for certificate in [used, unused] {
        recipient.redeem::<CounterRef>(certificate).ready().await.unwrap_err();
    }
}

#[tokio::test]
async fn restarts_with_a_closed_port_fail_no_call() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let (_holder, counter) = host.open_counter(1).await;
    let restarts = async {
        for _ in 0..2 {
            let report = host.stop_for_restart().await;
            assert!(report.contains(CLEAN_REPORT) && report.contains("is_handed_over: false"), "{report}");
            assert!(!host.get_path("tercet/handover").exists());
            host.resume().await;
        }
    };
    assert_eq!(count_unknown_calls(&counter, restarts).await, 0);
}

#[tokio::test]
async fn successor_with_another_partition_count_serves_every_holder() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let holders = futures_util::future::join_all((0..8).map(|key| host.open_counter(key))).await;
    for (partition_count, expected_total) in [1, 2, 1].into_iter().zip(1..) {
        let certificate = holders[0].1.issue_certificate(holders[1].0.id()).await.unwrap();
        std::fs::write(host.get_path("config.toml"), format!("max_partitions = {partition_count}")).unwrap();
        host.take_over().await;
        assert_eq!(list_socket_inodes(&host).len(), partition_count);
        for (_, counter) in &holders {
            assert_eq!(counter.add(1).await, Ok(expected_total));
        }
        assert_eq!(holders[1].0.redeem::<CounterRef>(certificate).get().await, Ok(expected_total));
    }
}

#[tokio::test]
async fn successor_that_cannot_start_names_the_cause_and_leaves_its_predecessor_serving() {
    let mut host = Host::start_restartable("shutdown_timeout = '100ms'", Duration::ZERO).await;
    let (_holder, counter) = host.open_counter(1).await;
    let other_address = allocate_address().to_string();
    let attempts = async {
        for (name, contents, expected) in [
            ("key", None, "its owner has the key of"),
            ("address", Some(&*other_address), &*format!("but this node would listen on {other_address}")),
            ("tercet/state", Some("tercet-state2\n"), "format version \"2\""),
        ] {
            let (path, original) = (host.get_path(name), host.get_path("original"));
            std::fs::rename(&path, &original).unwrap();
            contents.inspect(|contents| std::fs::write(&path, contents).unwrap());
            let error = host.read_start_error().await;
            assert!(error.contains(expected), "{error}");
            std::fs::rename(&original, &path).unwrap();
        }
        let error = read_line(&mut host.create_command("ulimit -n 16").spawn().unwrap()).await;
        assert!(error.contains("Too many open files"), "{error}");
        let error = read_line(&mut host.create_command("trap '' XFSZ; ulimit -f 0").spawn().unwrap()).await;
        assert!(error.contains("File too large"), "{error}");
    };
    assert_eq!(count_unknown_calls(&counter, attempts).await, 0);
    assert_eq!(counter.get_process_id().await.ok(), host.process.as_ref().unwrap().id());
    assert!(host.take_over().await.contains("is_handed_over: true"));
    counter.add(1).await.unwrap();
}

#[tokio::test]
async fn grace_period_serves_an_open_stream_and_outlasts_a_killed_successor() {
    let mut host = Host::start_restartable("shutdown_timeout = '100ms'", TIMEOUT).await;
    let (_holder, counter) = host.open_counter(1).await;
    let (mut writer, stream) = ByteStream::pipe();
    let upload = counter.upload(stream);
    let (_, other_counter) = &host.open_counter(2).await;
    // This is longer than a successor waits for an owner that has not accepted it.
    let wait_for_request = || tokio::time::sleep(Duration::from_millis(500));
    let mut killed = host.create_command("").spawn().unwrap();
    wait_for_request().await;
    killed.kill().await.unwrap();
    let successor = host.create_command("").spawn().unwrap();
    wait_for_request().await;
    assert_eq!(other_counter.get_process_id().await.ok(), host.process.as_ref().unwrap().id());
    writer.write_all(b"abc").await.unwrap();
    writer.shutdown().await.unwrap();
    assert_eq!(upload.await, Ok(Some(3)));
    let report = read_line(&mut host.adopt_process(successor).await.unwrap()).await;
    assert!(report.contains(CLEAN_REPORT), "{report}");
}

#[tokio::test]
async fn stream_beyond_the_grace_period_fails_and_its_reference_survives() {
    let mut host = Host::start_restartable("", Duration::from_millis(50)).await;
    let (_holder, counter) = host.open_counter(1).await;
    let (_writer, stream) = ByteStream::pipe();
    let upload = counter.upload(stream);
    host.open_counter(2).await;
    let report = host.take_over().await;
    assert!(report.contains("stream_count: 1"), "{report}");
    assert_matches!(upload.await, Ok(None) | Err(CallError::OutcomeUnknown(_)));
    assert_eq!(counter.add(1).await, Ok(1));
}

#[tokio::test]
async fn empty_or_copied_directory_after_a_restart_refuses_tokens_and_certificates() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    for script in ["rm tercet/state", "cp -a tercet/state copy && mv copy tercet/state"] {
        let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
        let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
        // The running predecessor does not notice, so its successor gets a record of another state.
        let successor = host.create_command(script).current_dir(host.get_path(".")).spawn().unwrap();
        host.adopt_process(successor).await;
        assert_eq!(read_after_restart(&counter).await, Err(ReferenceError::RestoreRefused), "{script}");
        recipient.redeem::<CounterRef>(certificate).ready().await.unwrap_err();
    }
}

#[tokio::test]
async fn successor_waits_for_a_handler_that_outlasts_the_restart() {
    #[interface]
    trait Gate {
        async fn pass(&self);
    }
    impl Gate for std::sync::Arc<tokio::sync::Barrier> {
        async fn pass(&self) {
            self.wait().await;
            self.wait().await;
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let builder = Node::builder().key(NodeKey::generate()).listen(allocate_address()).state_directory(directory.path());
    let (predecessor, barrier) =
        (builder.clone().start().await.unwrap(), std::sync::Arc::new(tokio::sync::Barrier::new(2)));
    let gate = predecessor.host_persistent(1.into(), GateRef::new(&predecessor, barrier.clone())).unwrap();
    let uri = predecessor.publish("gate", &gate).unwrap();
    let call = start_node().await.connect::<GateRef>(&uri).await.unwrap().pass();
    barrier.wait().await;
    let successor = tokio::spawn(builder.start());
    let report = predecessor.shutdown_for_successor(Duration::ZERO).await;
    assert_eq!((report.interrupted.incoming_call_count, report.is_handed_over), (1, false));
    assert_matches!(call.await, Err(CallError::OutcomeUnknown(_)));
    assert!(!successor.is_finished());
    barrier.wait().await;
    successor.await.unwrap().unwrap();
}

#[tokio::test]
async fn node_without_a_state_directory_shuts_down() {
    let node = Node::bind("127.0.0.1:0").await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(1), node.wait_for_successor()).await.is_err());
    let reports = tokio::join!(node.shutdown_for_successor(TIMEOUT), node.shutdown_for_restart(TIMEOUT));
    assert_eq!((reports, node.check_health()), (Default::default(), Health::Stopped));
}
