//! A node whose disk is unmounted is down. Only a URI file that is deleted removes it from a list.

use std::{fs, path::Path, process::Command, time::Duration};

use rustix::process::Signal;
use tempfile::TempDir;
use tercet::{Node, Reference};
use tercet_build::{
    Client,
    cluster::list_uri_files,
    role::{load_uris, watch_members},
};

use crate::fixture::*;

/// Returns true in a mount namespace of the calling test's own. Elsewhere, it runs that test again in one.
fn enter_mount_namespace() -> bool {
    const VARIABLE: &str = "TERCET_TEST_HAS_MOUNT_NAMESPACE";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    if !has_user_namespaces() {
        eprintln!("skipped: this user cannot create a user namespace");
        return false;
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap()).env(VARIABLE, "");
    let output = command.args(["--exact", std::thread::current().name().unwrap()]).output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("ok. 1 passed"), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    false
}

fn run_script(directory: &Path, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(directory).status().unwrap().success(), "{script}");
}

/// Returns a directory in which `script` has run.
fn prepare_directory(script: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    run_script(directory.path(), script);
    directory
}

#[tokio::test]
async fn list_keeps_a_node_whose_disk_is_unmounted() {
    if !enter_mount_namespace() {
        return;
    }
    let directory = prepare_directory(
        "mkdir -p disks/0 disks/1/shard disks/2 shard-0 mount shard-2
        mount --bind disks/0 shard-0; mount --bind disks/1 mount; ln -s mount/shard shard-1; mount --bind disks/2 shard-2",
    );
    let Fixture { cluster, directory, .. } = &Fixture::start_shards_in(5, directory).await;
    let (node, mut paths) = (Node::builder().start().await.unwrap(), list_uri_files(&cluster.shards));
    let mut expected_ids = Vec::from_iter(load_uris(&paths).unwrap().iter().map(|uri| uri.node_id()));
    // The list names this shard's directory.
    paths[2].pop();
    let members = watch_members::<Reference>(&node, paths).unwrap();
    let steps = [
        ("umount -l shard-0 mount shard-2; mv shard-3 removed", 3),
        ("mount --bind disks/0 shard-0; rm shard-4/node.uri", 3),
        ("rm shard-0/node.uri", 0),
    ];
    for (script, index) in steps {
        run_script(directory.path(), script);
        let removed_id = expected_ids.remove(index);
        wait_until(|| members.get_handle(removed_id).is_none()).await;
        assert!(expected_ids.iter().all(|&id| members.get_handle(id).is_some()), "a node has left after {script}");
        // The next step starts after a complete reading of the list.
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test]
async fn list_follows_a_directory_that_is_mounted_anew() {
    if !enter_mount_namespace() {
        return;
    }
    let (Fixture { directory, .. }, node) = (&Fixture::start().await, Node::builder().start().await.unwrap());
    let copy_files = "mkdir uris new; for name in worker-0 worker-1; do cp $name/node.uri uris/$name.uri; done";
    run_script(directory.path(), copy_files);
    let members = watch_members::<Reference>(&node, vec![directory.path().join("uris")]).unwrap();
    run_script(directory.path(), "cp uris/worker-0.uri new; mount --bind new uris");
    wait_until(|| members.list_ids().len() == 1).await;
    run_script(directory.path(), "umount -l uris");
}

#[tokio::test]
async fn cluster_restarts_a_shard_only_once_its_disk_is_back() {
    if !enter_mount_namespace() {
        return;
    }
    let directory = prepare_directory("mkdir disk shard-0; mount --bind disk shard-0");
    let Fixture { client, cluster, directory } = &mut Fixture::start_in(directory).await;
    upload_input(client, "input", "content").await;
    run_script(directory.path(), "umount -l shard-0");
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    let error = cluster.shards[0].restart().await.expect_err("a new shard has started in the mount point");
    assert!(error.to_string().contains("unmounted"), "{error}");
    assert_eq!(fs::read_dir(directory.path().join("shard-0")).unwrap().count(), 0);

    run_script(directory.path(), "mount --bind disk shard-0");
    cluster.shards[0].restart().await.unwrap();
    assert_eq!(client.download_bytes(hash_text("content")).await.unwrap(), "content");

    // A shard whose files are deleted starts as a new one.
    run_script(directory.path(), "rm disk/node.*");
    restart_process(&mut cluster.shards[0], Signal::KILL).await;
    run_script(directory.path(), "umount -l shard-0");
}

#[tokio::test]
async fn shard_whose_disk_is_unmounted_during_its_start_writes_nothing_to_the_mount_point() {
    if !enter_mount_namespace() {
        return;
    }
    let directory = prepare_directory("mkdir disk shard-0; mount --bind disk shard-0");
    let fixture = &mut Fixture::start_in(directory).await;
    fixture.kill_shard(0).await;
    let Fixture { cluster, directory, .. } = fixture;
    // The shard removes the second file when it opens its store, and then blocks while it opens the first.
    run_script(directory.path(), "mkfifo disk/fifo; mv disk/fifo disk/node.map; touch disk/upload-Ab12Cd");
    let (_, ()) = tokio::join!(cluster.shards[0].restart(), async {
        wait_until(|| !directory.path().join("disk/upload-Ab12Cd").exists()).await;
        // Opening the FIFO waits for the shard to do so.
        run_script(directory.path(), "exec 3>disk/node.map; umount -l shard-0");
    });
    assert!(!directory.path().join("shard-0/node.uri").exists());
}

#[tokio::test]
async fn client_uploads_while_the_listed_directory_of_another_shard_is_unmounted() {
    if !enter_mount_namespace() {
        return;
    }
    let directory = prepare_directory("mkdir disk shard-0; mount --bind disk shard-0");
    let Fixture { cluster, directory, .. } = &Fixture::start_shards_in(3, directory).await;
    let (node, paths) =
        (Node::builder().start().await.unwrap(), ["shard-0", "shard-1"].map(|name| directory.path().join(name)));
    let client = Client::watch_lists(&node, paths.into(), list_uri_files(&cluster.schedulers)).await.unwrap();
    run_script(directory.path(), "umount -l shard-0");
    tokio::time::sleep(Duration::from_secs(2)).await;
    upload_input(&client, "input", "content").await;
}

#[tokio::test]
#[should_panic(expected = "a deleted link is taken for an unmounted disk")]
async fn cluster_restarts_a_shard_whose_link_to_another_disk_is_deleted() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    // The link and its target need different mounts, also if temporary files are in memory.
    let directory = if directory.path().canonicalize().unwrap().starts_with("/dev/shm") {
        tempfile::tempdir_in("/var/tmp").unwrap()
    } else {
        directory
    };
    let link = directory.path().join("shard-0");
    std::os::unix::fs::symlink(disk.path(), &link).unwrap();
    let Fixture { cluster, .. } = &mut Fixture::start_in(directory).await;
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    fs::remove_file(link).unwrap();
    assert!(cluster.shards[0].restart().await.is_ok(), "a deleted link is taken for an unmounted disk");
}
