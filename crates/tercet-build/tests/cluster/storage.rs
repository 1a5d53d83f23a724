use std::fs;

use rustix::process::Signal;
use tercet::{Address, ByteStream, Reference};
use tercet_build::{
    BuildError, Client, Digest, HashFunction,
    cluster::list_uri_files,
    role::{load_uris, watch_members},
};
use tokio::io::AsyncWriteExt;

use crate::fixture::*;

#[tokio::test]
async fn shard_directory_of_the_first_release_opens() {
    // That release named each file by its BLAKE3 hash alone.
    const FILE_NAME: &str = "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85";
    let directory = tempfile::tempdir().unwrap();
    let shard_directory = directory.path().join("shard-0");
    fs::create_dir(&shard_directory).unwrap();
    fs::write(shard_directory.join(FILE_NAME), "abc").unwrap();
    fs::write(shard_directory.join("upload-Ab12Cd"), "interrupted").unwrap();
    fs::write(shard_directory.join("upload-to-backup.sh"), "the operator's").unwrap();

    let Fixture { client, .. } = &Fixture::start_in(directory).await;
    assert_eq!(client.download_bytes(Digest::hash_bytes(HashFunction::Blake3, b"abc")).await.unwrap(), "abc");
    assert!(!shard_directory.join("upload-Ab12Cd").exists());
    assert!(shard_directory.join("upload-to-backup.sh").exists());
}

#[tokio::test]
async fn only_confirmed_blobs_and_records_exist_after_a_kill() {
    let Fixture { client, cluster, .. } = &mut Fixture::start().await;
    let digests @ [complete, mismatched, unfinished] = ["complete", "mismatched", "unfinished"].map(hash_text);
    client.upload_bytes(complete, "complete".into()).await.unwrap();
    client.write_record(complete, "record".into()).await.unwrap();
    for content in ["mismatch", "MISMATCHED", "mismatched and longer"] {
        let error = client.upload_bytes(mismatched, content.into()).await.unwrap_err();
        assert!(matches!(error, BuildError::InvalidArgument(_)), "{error:?}");
    }
    let (mut writer, data) = ByteStream::pipe();
    let write_without_shutdown = async move { writer.write_all(b"unfinished").await.unwrap() };
    assert!(tokio::join!(client.upload_stream(unfinished, data), write_without_shutdown).0.is_err());

    restart_process(&mut cluster.shards[0], Signal::KILL).await;
    assert_eq!(Vec::from_iter(client.find_blobs(&digests).await.unwrap().into_keys()), [complete]);
    assert!(client.find_blobs(&[Digest { size: 1, ..complete }]).await.unwrap().is_empty());
    assert_eq!(client.download_bytes(complete).await.unwrap(), "complete");
    assert_eq!(client.read_record(complete).await.unwrap().unwrap(), "record");
}

#[tokio::test]
async fn damaged_and_lost_inputs_are_reported() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    let job = create_job("cat input", vec![upload_input(client, "input", "content").await], &[]);
    let digest = hash_text("content");
    let path = directory.path().join(format!("shard-0/sha256-{}", hex::encode(digest.hash)));

    fs::write(&path, "CONTENT").unwrap();
    assert!(matches!(client.execute_job(&job).await, Err(BuildError::Missing(digests)) if digests == [digest]));
    for offset in [0, 2] {
        assert!(client.find_blobs(&[digest]).await.unwrap().is_empty());
        upload_input(client, "input", "content").await;
        fs::write(&path, "CONTENT").unwrap();
        assert!(matches!(client.download_stream(digest, offset).await, Err(BuildError::Missing(_))));
    }
    upload_input(client, "input", "content").await;
    assert_eq!(client.execute_job(&job).await.unwrap().result.stdout.digest, digest);
    fs::remove_file(&path).unwrap();
    assert!(matches!(client.execute_job(&job).await, Err(BuildError::Missing(digests)) if digests == [digest]));
    assert!(client.find_blobs(&[digest]).await.unwrap().is_empty());
}

#[tokio::test]
async fn second_process_cannot_use_the_directory_of_a_shard() {
    let fixture = Fixture::start().await;
    let output = create_command("shard").arg(fixture.directory.path().join("shard-0")).output().await.unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("another process"),
        "{output:?}"
    );
}

#[tokio::test]
async fn shard_joins_through_a_directory_of_uri_files() {
    let (first, second) = tokio::join!(Fixture::start(), Fixture::start());
    upload_input(&second.client, "input", "content").await;
    let (directory, node) = (tempfile::tempdir().unwrap(), tercet::Node::builder().start().await.unwrap());
    fs::copy(&list_uri_files(&first.cluster.shards)[0], directory.path().join("first.uri")).unwrap();
    let client = Client::watch_lists(&node, vec![directory.path().into()], list_uri_files(&first.cluster.schedulers));
    let client = client.await.unwrap();

    fs::copy(&list_uri_files(&second.cluster.shards)[0], directory.path().join("second.uri")).unwrap();
    wait_until(|| client.shard_map().active_ids().len() == 2).await;
    assert_eq!(client.download_bytes(hash_text("content")).await.unwrap(), "content");
}

#[tokio::test]
async fn directory_of_a_node_names_that_node_until_its_uri_file_is_removed() {
    let (Fixture { cluster, directory, .. }, node) =
        (&Fixture::start().await, tercet::Node::builder().start().await.unwrap());
    let (first_directory, uri_files) = (directory.path().join("worker-0"), list_uri_files(&cluster.workers));
    assert_eq!(load_uris(std::slice::from_ref(&first_directory)).unwrap(), load_uris(&uri_files[..1]).unwrap());
    let conflicting_files = vec![uri_files[0].clone(), first_directory.join("administration.uri")];
    let error = watch_members::<Reference>(&node, conflicting_files).unwrap_err();
    assert!(error.to_string().contains("different URIs"), "{error}");

    let members = watch_members::<Reference>(&node, uri_files.clone()).unwrap();
    fs::remove_file(&uri_files[0]).unwrap();
    wait_until(|| members.list_ids().len() == 1).await;
}

#[tokio::test]
async fn new_node_leaves_its_stopped_neighbors_their_ports() {
    let (directory, node) = (tempfile::tempdir().unwrap(), tercet::Node::bind("127.0.0.1:0").await.unwrap());
    let uri = node.publish_administration("administration").unwrap();
    for port in 20_000..32_000 {
        let (neighbor, address) = (directory.path().join(port.to_string()), Address::Ip(([127, 0, 0, 1], port).into()));
        fs::create_dir(&neighbor).unwrap();
        fs::write(neighbor.join("node.uri"), uri.with_addresses([address]).expose()).unwrap();
    }
    let Fixture { cluster, .. } = &Fixture::start_in(directory).await;
    for uri in load_uris(&list_uri_files(&cluster.workers)).unwrap() {
        assert!(matches!(uri.addresses(), [Address::Ip(address)] if address.port() >= 32_000), "{uri:?}");
    }
}

#[tokio::test]
async fn node_without_a_port_listens_on_the_advertised_one() {
    let (directory, node) = (tempfile::tempdir().unwrap(), tercet::Node::bind("127.0.0.1:0").await.unwrap());
    // The port stays reserved on the first address, and the shard uses it on another.
    let [Address::Ip(address)] = node.publish_administration("administration").unwrap().addresses()[..] else {
        panic!()
    };
    let mut command = create_command("shard");
    command.arg(directory.path()).args(["--listen=127.0.0.2:0", &format!("--advertise=127.0.0.2:{}", address.port())]);
    let _shard = command.stdout(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until(|| directory.path().join("node.uri").exists()).await;
    node.connect::<Reference>(&load_uris(&[directory.path().into()]).unwrap()[0]).await.unwrap();
}
