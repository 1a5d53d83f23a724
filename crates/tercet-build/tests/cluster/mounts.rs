//! A node whose disk is unmounted is down. Only a URI file that is deleted removes it from a list.

use std::{fs, path::Path, process::Command, time::Duration};

use rustix::process::Signal;
use tempfile::TempDir;
use tercet::{Node, Reference};
use tercet_build::{
    BuildError, Client,
    cluster::list_uri_files,
    role::{load_uris, watch_members},
};

use crate::{fixture::*, replicas::*, shards::*};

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
    let Fixture { cluster, directory, .. } = &Fixture::start_shards_in(6, directory).await;
    let (node, mut paths) = (Node::builder().start().await.unwrap(), list_uri_files(&cluster.shards));
    let mut expected_ids = Vec::from_iter(load_uris(&paths).unwrap().iter().map(|uri| uri.node_id()));
    // The list names this shard's directory.
    paths[2].pop();
    let members = watch_members::<Reference>(&node, paths).unwrap();
    let steps = [
        ("umount -l shard-0 mount shard-2; mv shard-5 renamed; rm shard-3/node.uri", 3),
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

/// Returns a directory in which each of the first `shard_count` shards has a small disk of its own.
fn mount_disks(shard_count: usize) -> TempDir {
    let mount_disk = |index| format!("mkdir shard-{index}; mount -t tmpfs -o size=4m tmpfs shard-{index}");
    prepare_directory(&Vec::from_iter((0..shard_count).map(mount_disk)).join("; "))
}

#[tokio::test]
async fn shard_starts_on_a_full_or_read_only_disk() {
    if !enter_mount_namespace() {
        return;
    }
    let mut fixture = Fixture::start_in(mount_disks(1)).await;
    upload_input(&fixture.client, "input", "content").await;
    for script in ["head -c 4M /dev/zero > shard-0/filler || true", "mount -o remount,ro,bind shard-0"] {
        fixture.cluster.shards[0].send_signal(Signal::KILL).unwrap();
        wait_until(|| fs::File::open(fixture.directory.path().join("shard-0")).unwrap().try_lock().is_ok()).await;
        // A process that is exiting can still have a file open for writing.
        run_script(fixture.directory.path(), &format!("until {script}; do sleep 0.01; done"));
        fixture.cluster.shards[0].restart().await.unwrap();
        assert_eq!(fixture.client.download_bytes(hash_text("content")).await.unwrap(), "content");
    }
    run_script(fixture.directory.path(), "umount -l shard-0");
}

#[tokio::test]
async fn shards_join_a_cluster_whose_disks_are_full() {
    if !enter_mount_namespace() {
        return;
    }
    let (fixture, other) = tokio::join!(Fixture::start_shards_in(3, mount_disks(3)), Fixture::start_shards(2));
    let (client, list) = connect_with_list(&fixture.cluster).await;
    wait_for_map_files(&fixture).await;
    run_script(fixture.directory.path(), "for path in shard-?; do head -c 4M /dev/zero > $path/filler || true; done");
    list.send_modify(|uris| uris.extend(load_shard_uris(&other.cluster)));
    wait_until(|| client.shard_map().active_ids().len() == 5).await;
    store_texts(&client, &list_texts(&"x".repeat(5000)), "record").await;
    let map_text = fs::read_to_string(fixture.directory.path().join("shard-0/node.map")).unwrap();
    assert_eq!(map_text.matches("active").count(), 5);
    run_script(fixture.directory.path(), "umount -l shard-?");
}

/// Reading `/proc/self/mem` fails with `EIO`, and the disk takes no writes, as after the failure of its device.
#[tokio::test]
async fn shard_whose_disk_fails_denies_nothing_and_is_replaced() {
    if !enter_mount_namespace() {
        return;
    }
    let (fixture, texts) = (Fixture::start_commands(4, mount_disks(1), add_repair_delay).await, list_texts("text"));
    let (directory, key) = (fixture.directory.path(), hash_text("key"));
    store_texts(&fixture.client, &texts, "record").await;
    std::os::unix::fs::symlink("/proc/self/mem", locate_shard_record(directory, 0, key)).unwrap();
    // The running shard has files open for writing, so another mount replaces the writable one.
    run_script(directory, "mount --bind -o ro shard-0 shard-0");
    let copy = connect_shards(&fixture.cluster).await[0].read_record(key).await.unwrap();
    assert!(matches!(copy, Err(BuildError::Io(_))), "{copy:?}");
    wait_for_repair(&load_shard_uris(&fixture.cluster)[1..]).await;
    fixture.kill_shard(1).await;
    check_texts(&fixture.client, &texts, "record").await;
    run_script(directory, "umount -l shard-0; umount -l shard-0");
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
