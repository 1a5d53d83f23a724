//! Backups, moves and interrupted writes of a state directory: none revives a gift, and an unchanged one keeps its references.

use std::path::Path;

use tercet::*;

use crate::directory::create_builder;
use crate::host::*;

const REFUSED: Result<u64, ReferenceError> = Err(ReferenceError::RestoreRefused);
/// Leaves the directory as release 0.4.0 writes it.
const EMPTY_MARKER: &str = "truncate --size 0 tercet/length-*";

fn run_script(directory: &Path, script: &str) {
    let status = std::process::Command::new("sh").args(["-ec", script]).current_dir(directory).status();
    assert!(status.unwrap().success(), "{script}");
}

fn run_host_script(host: &Host, script: &str) {
    run_script(&host.get_path("."), script);
}

/// Returns once the host has confirmed a new entry of its log.
async fn write_entry(host: &Host) {
    host.connect(&start_node().await).await.evict(NodeId::from_bytes([7; 32])).await.unwrap().unwrap();
}

/// Evicts `holder` in a successor of the stopped `host` that does not listen, so that the holder keeps its token.
async fn evict_unnoticed(host: &Host, holder: &Node) {
    let builder = create_builder(&host.get_path("tercet")).key(NodeKey::load(host.get_path("key")).unwrap());
    let successor = builder.start().await.unwrap();
    successor.evict_durably(holder.id()).await.unwrap();
    successor.shutdown().await;
}

/// Returns what a reference reads after the host is killed, `script` has run, and the host has started again.
async fn restart_after_script(host: &mut Host, script: &str) -> Result<u64, ReferenceError> {
    let (_holder, counter) = host.open_counter(1).await;
    host.kill().await;
    run_host_script(host, script);
    host.resume().await;
    read_after_restart(&counter).await
}

#[tokio::test]
async fn backup_of_hard_links_refuses_every_token() {
    let mut host = Host::start("").await;
    for is_of_previous_release in [false, true] {
        for restore in
            ["mv backup/state tercet/state", "rm tercet/*; cp -al backup/* tercet", "cp -alf backup/* tercet"]
        {
            let (holder, counter) = host.open_counter(1).await;
            host.kill().await;
            is_of_previous_release.then(|| run_host_script(&host, EMPTY_MARKER));
            run_host_script(&host, "rm -rf backup; cp -al tercet backup");
            evict_unnoticed(&host, &holder).await;
            run_host_script(&host, restore);
            host.resume().await;
            assert_eq!(read_after_restart(&counter).await, REFUSED, "{restore}");
        }
    }
}

#[tokio::test]
async fn marker_that_was_removed_from_a_running_host_cannot_return() {
    let mut host = Host::start("").await;
    run_host_script(&host, "cp -al tercet backup; rm tercet/length-*");
    let store = host.connect(&start_node().await).await;
    while store.evict(NodeId::from_bytes([7; 32])).await.unwrap().is_err() {}
    assert_eq!(restart_after_script(&mut host, "rm tercet/*; cp -al backup/* tercet").await, REFUSED);
}

#[tokio::test]
async fn directory_that_lacks_nothing_keeps_its_references() {
    let mut host = Host::start("").await;
    for script in [
        "cp -al tercet backup; rm -r backup",
        "chmod -R g+r tercet; touch tercet/*",
        "rm tercet/lock",
        EMPTY_MARKER,
        // A crash between the two renames of a replacement: in this release, and in 0.4.0 before and after an upgrade.
        "mv tercet/state tercet/state.new; echo earlier >tercet/state",
        "mv tercet/length-* tercet/length-1-1-100; truncate --size 0 tercet/length-*",
        "mv tercet/length-* tercet/length-1-1-100",
        "echo incomplete >tercet/state.new",
    ] {
        if script.contains("length-1-1") && host.get_path("tercet").metadata().unwrap().created().is_err() {
            continue;
        }
        write_entry(&host).await;
        assert_eq!(restart_after_script(&mut host, script).await, Ok(0), "{script}");
    }
}

/// Release 0.4.0 leaves the marker's content as it is.
#[tokio::test]
async fn directory_keeps_its_references_after_a_rollback_and_another_upgrade() {
    let mut host = Host::start("").await;
    run_host_script(&host, "cp tercet/length-* marker");
    host.restart().await;
    write_entry(&host).await;
    assert_eq!(restart_after_script(&mut host, "cp marker tercet/length-*").await, Ok(0));
}

/// The copy may lack entries of release 0.4.0, which the marker's content does not record.
#[tokio::test]
async fn copy_of_the_state_file_beside_its_marker_refuses_every_token() {
    let mut host = Host::start("").await;
    assert_eq!(restart_after_script(&mut host, "cp tercet/state copy; mv copy tercet/state").await, REFUSED);
}

#[tokio::test]
async fn host_writes_to_its_own_directory_after_a_move() {
    let root = tempfile::tempdir().unwrap();
    let node = create_builder(&root.path().join("tercet")).start().await.unwrap();
    // The missing file makes the node replace it.
    run_script(root.path(), "mv tercet moved; rm moved/state; mkdir tercet; touch tercet/handover");
    let peer = NodeId::from_bytes([7; 32]);
    while node.evict_durably(peer).await.is_err() {}
    node.shutdown().await;
    assert!(std::fs::read(root.path().join("moved/state")).unwrap().windows(32).any(|bytes| bytes == peer.as_bytes()));
    run_script(root.path(), "test \"$(ls tercet)\" = handover; test ! -e moved/handover");
}

/// Only a witness outside the disk could tell this from a crash (K400).
#[tokio::test]
#[should_panic(expected = "the evicted holder has returned")]
async fn rollback_of_the_file_system_revives_no_evicted_holder() {
    let mut host = Host::start("").await;
    let (holder, counter) = host.open_counter(1).await;
    host.kill().await;
    run_host_script(&host, "cp -al tercet inodes; mkdir contents; cp tercet/state tercet/length-* contents");
    evict_unnoticed(&host, &holder).await;
    run_host_script(&host, "rm tercet/*; cp contents/* inodes; mv inodes/* tercet");
    host.resume().await;
    assert!(read_after_restart(&counter).await.is_err(), "the evicted holder has returned");
}
