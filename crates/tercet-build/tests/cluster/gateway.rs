//! The cases that Bazel does not produce. `check-bazel.sh` covers those that it does.

use bazel_remote_apis::{
    build::bazel::remote::execution::v2::{
        self as api, content_addressable_storage_client::ContentAddressableStorageClient as StorageClient,
        execution_client::ExecutionClient,
    },
    google::{
        bytestream::{ReadRequest, WriteRequest, byte_stream_client::ByteStreamClient},
        longrunning::operation,
    },
};
use futures_util::{TryStreamExt, stream};
use prost::Message;
use tercet_build::{Digest, HashFunction, gateway::serve_gateway};
use tonic::{Code, transport::Channel};

use crate::fixture::*;

struct GatewayFixture {
    fixture: Fixture,
    channel: Channel,
}

impl GatewayFixture {
    async fn start() -> Self {
        let (fixture, listener) = (Fixture::start().await, tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let channel =
            Channel::from_shared(format!("http://{}", listener.local_addr().unwrap())).unwrap().connect_lazy();
        tokio::spawn(serve_gateway(listener, connect_client(&fixture.cluster).await));
        Self { fixture, channel }
    }

    async fn upload_message(&self, message: impl Message) -> Option<api::Digest> {
        let data = message.encode_to_vec();
        let digest = Some(Digest::hash_bytes(HashFunction::Sha256, &data).into());
        let requests = vec![api::batch_update_blobs_request::Request { digest, data, compressor: 0 }];
        let request = api::BatchUpdateBlobsRequest { requests, ..Default::default() };
        let response = StorageClient::new(self.channel.clone()).batch_update_blobs(request).await.unwrap();
        response.into_inner().responses.remove(0).digest
    }

    async fn execute_script(&self, script: &str, input_name: &str, output_path: &str) -> api::ExecuteResponse {
        let arguments = vec!["/bin/sh".into(), "-c".into(), script.into()];
        let command = api::Command { arguments, output_paths: vec![output_path.into()], ..Default::default() };
        let files = vec![api::FileNode {
            name: input_name.into(),
            digest: Some(hash_text("input").into()),
            ..Default::default()
        }];
        let action = api::Action {
            command_digest: self.upload_message(command).await,
            input_root_digest: self.upload_message(api::Directory { files, ..Default::default() }).await,
            ..Default::default()
        };
        let request = api::ExecuteRequest { action_digest: self.upload_message(action).await, ..Default::default() };
        let operations = ExecutionClient::new(self.channel.clone()).execute(request).await.unwrap().into_inner();
        match operations.try_collect::<Vec<_>>().await.unwrap().pop().unwrap().result {
            Some(operation::Result::Response(response)) => Message::decode(&response.value[..]).unwrap(),
            result => panic!("expected a response, got {result:?}"),
        }
    }
}

#[tokio::test]
async fn action_asks_for_missing_inputs_and_is_cached_while_its_outputs_exist() {
    let gateway = GatewayFixture::start().await;
    let execute_action = || gateway.execute_script("printf output > out", "in", "out");
    let status = execute_action().await.status.unwrap();
    assert_eq!(status.code, Code::FailedPrecondition as i32);
    assert!(status.details[0].value.ends_with(format!("blobs/{}", hash_text("input")).as_bytes()));

    upload_input(&gateway.fixture.client, "in", "input").await;
    let (first, second) = (execute_action().await, execute_action().await);
    assert_eq!((first.cached_result, second.cached_result, &first.result), (false, true, &second.result));
    let output = first.result.unwrap().output_files.remove(0).digest.unwrap();
    assert_eq!(output, hash_text("output").into());

    std::fs::remove_file(gateway.fixture.directory.path().join(format!("shard-0/sha256-{}", output.hash))).unwrap();
    assert!(!execute_action().await.cached_result);
}

#[tokio::test]
async fn paths_that_leave_the_action_directory_are_invalid() {
    let gateway = GatewayFixture::start().await;
    upload_input(&gateway.fixture.client, "in", "input").await;
    for (input_name, output_path) in [("..", "out"), ("a/b", "out"), ("", "out"), ("in", "../out"), ("in", "/out")] {
        let status = gateway.execute_script("true", input_name, output_path).await.status.unwrap();
        assert_eq!(status.code, Code::InvalidArgument as i32, "{input_name} {output_path}");
    }
}

#[tokio::test]
async fn byte_stream_checks_digests_and_offsets() {
    let gateway = GatewayFixture::start().await;
    let (mut client, digest) = (ByteStreamClient::new(gateway.channel.clone()), hash_text("content"));
    for (kind, data, write_offset, finish_write, expected) in [
        ("blobs", "CONTENT", 0, true, Err(Code::InvalidArgument)),
        ("blobs", "content", 1, true, Err(Code::InvalidArgument)),
        ("blobs", "content", 0, false, Err(Code::InvalidArgument)),
        ("compressed-blobs/zstd", "content", 0, true, Err(Code::InvalidArgument)),
        ("blobs", "content", 0, true, Ok(7)),
    ] {
        let resource_name = format!("instance/uploads/id/{kind}/{digest}");
        let result = client
            .write(stream::iter([WriteRequest { resource_name, write_offset, finish_write, data: data.into() }]))
            .await;
        assert_eq!(result.map(|response| response.get_ref().committed_size).map_err(|status| status.code()), expected);
    }
    for (digest, read_offset, read_limit, expected) in [
        (digest.to_string(), 2, 3, Ok("nte")),
        (hash_text("").to_string(), 0, 0, Ok("")),
        (digest.to_string(), 8, 0, Err(Code::OutOfRange)),
        (hash_text("absent").to_string(), 0, 0, Err(Code::NotFound)),
        ("node.key/7".into(), 0, 0, Err(Code::InvalidArgument)),
    ] {
        let request = ReadRequest { resource_name: format!("blobs/{digest}"), read_offset, read_limit };
        let result = async { client.read(request).await?.into_inner().map_ok(|chunk| chunk.data).try_concat().await };
        assert_eq!(result.await.map_err(|status| status.code()), expected.map(Vec::from));
    }
}

#[tokio::test]
async fn tree_is_listed_in_pages_and_batches_have_a_status_for_each_blob() {
    let gateway = GatewayFixture::start().await;
    let mut digests = vec![hash_text("absent").into()];
    for _ in 0..3 {
        let directories = vec![api::DirectoryNode { name: "child".into(), digest: digests.last().cloned() }];
        digests.extend(gateway.upload_message(api::Directory { directories, ..Default::default() }).await);
    }
    let mut client = StorageClient::new(gateway.channel.clone());
    let request = api::GetTreeRequest { root_digest: digests.last().cloned(), page_size: 2, ..Default::default() };
    let pages = client
        .get_tree(request)
        .await
        .unwrap()
        .into_inner()
        .map_ok(|page| (page.directories.len(), page.next_page_token));
    assert_eq!(pages.try_collect::<Vec<_>>().await.unwrap(), [(2, "2".into()), (1, String::new())]);

    let batch = client.batch_read_blobs(api::BatchReadBlobsRequest { digests, ..Default::default() }).await.unwrap();
    let codes = batch.into_inner().responses.into_iter().map(|response| Code::from(response.status.unwrap().code));
    assert_eq!(Vec::from_iter(codes), [Code::NotFound, Code::Ok, Code::Ok, Code::Ok]);
}
