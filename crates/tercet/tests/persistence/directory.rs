//! State directories that are locked, replaced, damaged or unwritable.

use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tercet::*;

use crate::host::*;

pub fn create_builder(path: &Path) -> NodeBuilder {
    let config = Config { shutdown_timeout: Duration::from_millis(50), ..Config::default() };
    Node::builder().key(NodeKey::from_bytes([1; 32])).config(config).state_directory(path)
}

pub async fn read_start_error(path: &Path) -> io::Error {
    match create_builder(path).start().await {
        Err(StartError::StateDirectory { path: named, cause }) if named == path => cause,
        result => panic!("expected an error of the state directory, got {result:?}"),
    }
}

#[tokio::test]
async fn lock_excludes_other_processes_and_other_nodes() {
    let mut host = Host::start("shutdown_timeout = '100ms'").await;
    let error = host.read_start_error().await;
    assert!(
        error.contains("another process has locked it") && error.contains("does not hand the node over"),
        "{error}"
    );
    host.kill().await;
    let node = create_builder(&host.get_path("tercet")).start().await.unwrap();
    assert_eq!(read_start_error(&host.get_path("tercet")).await.kind(), ErrorKind::WouldBlock);
    // The second node has not closed a descriptor of the lock file.
    let error = host.read_start_error().await;
    assert!(error.contains("another process has locked it"), "{error}");
    node.shutdown().await;
    host.resume().await;
}

#[tokio::test]
async fn empty_or_copied_directory_refuses_every_token_and_a_moved_one_does_not() {
    let mut host = Host::start("").await;
    let refused = Err(ReferenceError::RestoreRefused);
    for (script, expected) in [
        ("mv tercet moved && mv moved tercet", &Ok(0)),
        ("rm -r tercet", &refused),
        ("mv tercet original && cp -a original tercet && rm -r original", &refused),
        ("mv tercet original && cp -al original tercet", &refused),
        ("cp -a tercet/state backup && mv backup tercet/state", &refused),
        ("rm tercet/length-*", &refused),
    ] {
        let (_, counter) = host.open_counter(1).await;
        host.kill().await;
        let status = std::process::Command::new("sh").args(["-c", script]).current_dir(host.get_path(".")).status();
        assert!(status.unwrap().success());
        host.resume().await;
        assert_eq!(&read_after_restart(&counter).await, expected, "{script}");
    }
}

#[tokio::test]
async fn backup_that_is_copied_over_the_files_revives_no_gift() {
    let mut host = Host::start("").await;
    let run_script = |host: &Host, script: &str| {
        let status = std::process::Command::new("sh").args(["-c", script]).current_dir(host.get_path(".")).status();
        assert!(status.unwrap().success(), "{script}");
    };
    for (restore, is_running) in [
        ("cp backup/state tercet/state", false),
        ("cp -p backup/state tercet/state", true),
        ("cp -p backup/* tercet", false),
        ("rm tercet/length-* && cp -p backup/* tercet", false),
    ] {
        let (_giver, counter) = host.open_counter(1).await;
        let (revocable, revoker) = counter.revocable();
        let (_holder, gift) = give_counter(&revocable).await;
        run_script(&host, "rm -rf backup && cp -a tercet backup && rm backup/handover");
        // This holder stands for one that has missed the revocation, and keeps its token.
        let token_holder = host.open_counter(2).await;
        revoker.revoke().await.unwrap();
        is_running.then(|| run_script(&host, restore));
        host.kill().await;
        (!is_running).then(|| run_script(&host, restore));
        host.resume().await;
        assert!(read_after_restart(&gift).await.is_err(), "{restore}");
        assert_eq!(read_after_restart(&token_holder.1).await, Err(ReferenceError::RestoreRefused), "{restore}");
    }
    let (_holder, counter) = host.open_counter(1).await;
    host.kill().await;
    run_script(&host, "cp tercet/state backup/state && cp backup/state tercet/state");
    host.resume().await;
    assert_eq!(read_after_restart(&counter).await, Ok(0));
}

#[tokio::test]
async fn unusable_directory_names_the_cause_and_keeps_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let (path, state_path) = (directory.path(), directory.path().join("state"));
    create_builder(path).start().await.unwrap().shutdown().await;
    let valid = std::fs::read(&state_path).unwrap();
    let cases = [
        (&valid[..valid.len() - 1], "altered or truncated from byte 70 on"),
        (b"", "is no state file"),
        (b"tercet-state2\n", "format version \"2\""),
    ];
    for (bytes, expected) in cases {
        std::fs::write(&state_path, bytes).unwrap();
        let error = read_start_error(path).await;
        assert!(error.kind() == ErrorKind::InvalidData && error.to_string().contains(expected), "{error}");
        assert_eq!(std::fs::read(&state_path).unwrap(), bytes);
    }
    std::fs::write(&state_path, &valid).unwrap();
    assert_eq!(read_start_error(&state_path.join("below")).await.kind(), ErrorKind::NotADirectory);
    std::os::unix::fs::symlink("/dev/full", path.join("state.new")).unwrap();
    assert_eq!(read_start_error(path).await.kind(), ErrorKind::StorageFull);
    std::fs::remove_file(path.join("state.new")).unwrap();
    if !rustix::process::geteuid().is_root() {
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o500)).unwrap();
        assert_eq!(read_start_error(path).await.kind(), ErrorKind::PermissionDenied);
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o700)).unwrap();
    }
    assert_eq!(std::fs::read(&state_path).unwrap(), valid);
}

#[tokio::test]
async fn incomplete_options_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let load = |_, _| async { Ok::<Option<Reference>, String>(None) };
    for (builder, missing) in [
        (Node::builder().state_directory(directory.path()), "`key`"),
        (Node::builder().object_loader(load), "`state_directory`"),
    ] {
        let error = builder.start().await.unwrap_err().to_string();
        assert!(error.ends_with(missing), "{error}");
    }
    let node = start_node().await;
    let object = RecipientRef::new(&node, tokio::sync::mpsc::unbounded_channel().0);
    assert_eq!(node.host_persistent(1.into(), object).unwrap_err(), ReferenceError::NoStateDirectory);
}

#[tokio::test]
async fn calls_and_handoffs_write_nothing() {
    let host = Host::start("").await;
    let before = std::fs::read(host.get_path("tercet/state")).unwrap();
    let (revocable, revoker) = host.open_counter(1).await.1.revocable();
    give_counter(&revocable).await.1.add(1).await.unwrap();
    assert_eq!(std::fs::read(host.get_path("tercet/state")).unwrap(), before);
    revoker.revoke().await.unwrap();
    assert!(std::fs::read(host.get_path("tercet/state")).unwrap().len() > before.len());
}

#[tokio::test]
async fn write_to_a_replaced_file_fails_the_health_check_and_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let (node, path) = (create_builder(directory.path()).start().await.unwrap(), directory.path().join("state"));
    let peer = NodeId::from_bytes([7; 32]);
    std::fs::copy(&path, path.with_extension("copy")).unwrap();
    std::fs::rename(path.with_extension("copy"), &path).unwrap();
    let error = node.evict_durably(peer).await.unwrap_err();
    assert!(error.to_string().contains("replaced"), "{error}");
    assert_matches!(node.check_health(), Health::Unavailable { .. });
    wait_until(|| node.check_health() == Health::Serving).await;
    assert!(std::fs::read(&path).unwrap().windows(32).any(|bytes| bytes == peer.as_bytes()));
}

/// A panic would end a program that is built with `panic = "abort"`.
#[tokio::test]
async fn remote_eviction_that_is_not_durable_fails_without_a_panic() {
    let (previous_hook, thread_id) = (std::panic::take_hook(), std::thread::current().id());
    static HAS_PANICKED: AtomicBool = AtomicBool::new(false);
    std::panic::set_hook(Box::new(move |info| {
        HAS_PANICKED.fetch_or(std::thread::current().id() == thread_id, Relaxed);
        previous_hook(info);
    }));
    let directory = tempfile::tempdir().unwrap();
    let node = create_builder(directory.path()).listen(allocate_address()).start().await.unwrap();
    let uri = node.publish_administration("administration").unwrap();
    let administration: AdministrationRef = start_node().await.connect(&uri).await.unwrap();
    directory.close().unwrap();
    let error = administration.evict(NodeId::from_bytes([7; 32])).await.unwrap_err();
    assert!(matches!(error, CallError::OutcomeUnknown(_)) && error.to_string().contains("not durable"), "{error}");
    assert!(!HAS_PANICKED.load(Relaxed));
}

#[tokio::test]
async fn lock_survives_a_read_and_the_removal_of_its_file() {
    let mut host = Host::start("shutdown_timeout = '100ms'").await;
    host.kill().await;
    let _node = create_builder(&host.get_path("tercet")).start().await.unwrap();
    for use_file in [|path| std::fs::read(path).map(drop), std::fs::remove_file] {
        use_file(host.get_path("tercet/lock")).unwrap();
        let error = host.read_start_error().await;
        assert!(error.contains("another process has locked it"), "{error}");
    }
}

/// K553.
#[tokio::test]
#[should_panic(expected = "the child has kept the lock")]
async fn forked_child_keeps_no_lock_of_a_killed_host() {
    let mut host = Host::start("").await;
    let _child_input = host.process.as_mut().unwrap().stdin.take();
    host.connect(&start_node().await).await.fork_child().await.unwrap();
    host.kill().await;
    // Only the lock can then refuse a successor.
    std::fs::remove_file(host.get_path("tercet/handover")).unwrap();
    if let Err(error) = create_builder(&host.get_path("tercet")).start().await {
        assert!(!error.to_string().contains("another process has locked it"), "the child has kept the lock");
        panic!("{error}");
    }
}
