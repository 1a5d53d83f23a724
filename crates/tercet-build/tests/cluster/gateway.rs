//! The cases that Bazel does not produce. `check-bazel.sh` covers those that it does.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use bazel_remote_apis::{
    build::bazel::remote::execution::v2::{
        self as api, action_cache_client::ActionCacheClient,
        content_addressable_storage_client::ContentAddressableStorageClient as StorageClient,
        execution_client::ExecutionClient,
    },
    google::{
        bytestream::{ReadRequest, WriteRequest, byte_stream_client::ByteStreamClient},
        longrunning::{Operation, operation},
    },
};
use futures_util::{TryStreamExt, stream};
use prost::Message;
use rustix::process::Resource;
use tercet_build::{Digest, HashFunction, gateway::serve_gateway};
use tonic::{Code, Streaming, transport::Channel};

use crate::fixture::*;

struct GatewayFixture {
    fixture: Fixture,
    channel: Channel,
}

impl GatewayFixture {
    async fn start() -> Self {
        let fixture = Fixture::start().await;
        Self { channel: start_gateway(&fixture).await, fixture }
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
        let command = api::Command { output_paths: vec![output_path.into()], ..create_shell_command(script) };
        let files = vec![api::FileNode {
            name: input_name.into(),
            digest: Some(hash_text("input").into()),
            ..Default::default()
        }];
        self.execute_command(command, api::Directory { files, ..Default::default() }).await
    }

    async fn execute_command(&self, command: api::Command, root: api::Directory) -> api::ExecuteResponse {
        read_response(self.start_action(self.upload_action(command, root).await, false).await).await
    }

    async fn upload_action(&self, command: api::Command, root: api::Directory) -> Option<api::Digest> {
        let (command_digest, input_root_digest) = (self.upload_message(command).await, self.upload_message(root).await);
        self.upload_message(api::Action { command_digest, input_root_digest, ..Default::default() }).await
    }

    async fn start_action(&self, action_digest: Option<api::Digest>, skip_cache_lookup: bool) -> Streaming<Operation> {
        let request = api::ExecuteRequest { action_digest, skip_cache_lookup, ..Default::default() };
        ExecutionClient::new(self.channel.clone()).execute(request).await.unwrap().into_inner()
    }

    async fn get_action_result(&self, action_digest: Option<api::Digest>) -> Result<api::ActionResult, Code> {
        let request = api::GetActionResultRequest { action_digest, ..Default::default() };
        let response = ActionCacheClient::new(self.channel.clone()).get_action_result(request).await;
        response.map(tonic::Response::into_inner).map_err(|status| status.code())
    }

    async fn update_action_result(&self, action_digest: Option<api::Digest>, result: api::ActionResult) {
        let request =
            api::UpdateActionResultRequest { action_digest, action_result: Some(result), ..Default::default() };
        let mut client = ActionCacheClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        client.update_action_result(request).await.unwrap();
    }

    fn locate_shard(&self) -> PathBuf {
        self.fixture.directory.path().join("shard-0")
    }
}

async fn start_gateway(fixture: &Fixture) -> Channel {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let channel = Channel::from_shared(format!("http://{}", listener.local_addr().unwrap())).unwrap().connect_lazy();
    tokio::spawn(serve_gateway(listener, connect_client(&fixture.cluster).await));
    channel
}

fn create_shell_command(script: &str) -> api::Command {
    api::Command { arguments: vec!["/bin/sh".into(), "-c".into(), script.into()], ..Default::default() }
}

async fn read_response(operations: Streaming<Operation>) -> api::ExecuteResponse {
    match operations.try_collect::<Vec<_>>().await.unwrap().pop().unwrap().result {
        Some(operation::Result::Response(response)) => Message::decode(&response.value[..]).unwrap(),
        result => panic!("expected a response, got {result:?}"),
    }
}

fn get_code(response: api::ExecuteResponse) -> Code {
    response.status.unwrap_or_default().code.into()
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

    fs::remove_file(gateway.locate_shard().join(format!("sha256-{}", output.hash))).unwrap();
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
        ("blobs", "", 7, true, Ok(7)),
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
async fn limited_read_fails_if_its_blob_is_damaged_meanwhile() {
    const LENGTH: usize = 100 << 20;
    let gateway = GatewayFixture::start().await;
    let data = vec![1; LENGTH];
    let digest = Digest::hash_bytes(HashFunction::Sha256, &data);
    gateway.fixture.client.upload_bytes(digest, data.into()).await.unwrap();
    let request =
        ReadRequest { resource_name: format!("blobs/{digest}"), read_offset: 0, read_limit: LENGTH as i64 - 1 };
    let mut responses = ByteStreamClient::new(gateway.channel.clone()).read(request).await.unwrap().into_inner();
    responses.message().await.unwrap();
    let script =
        "find . -size +99M -exec dd if=/dev/zero of={} bs=1 count=8 seek=100000000 conv=notrunc status=none ';'";
    let mut command = std::process::Command::new("sh");
    assert!(command.args(["-c", script]).current_dir(gateway.fixture.directory.path()).status().unwrap().success());
    let result = responses.map_ok(|chunk| chunk.data).try_concat().await;
    assert!(result.is_err() || result.is_ok_and(|data| !data.contains(&0)), "the read has returned damaged bytes");
}

#[tokio::test]
async fn read_continues_after_its_shard_has_restarted() {
    check_read_during_restart(0).await
}

#[tokio::test]
#[should_panic(expected = "the read has failed")]
async fn read_from_an_offset_continues_after_its_shard_has_restarted() {
    check_read_during_restart(1).await
}

async fn check_read_during_restart(offset: usize) {
    let mut gateway = GatewayFixture::start().await;
    let mut data = vec![0; 100 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    let digest = Digest::hash_bytes(HashFunction::Blake3, &data);
    gateway.fixture.client.upload_bytes(digest, data.clone().into()).await.unwrap();
    let request =
        ReadRequest { resource_name: format!("blobs/blake3/{digest}"), read_offset: offset as i64, read_limit: 0 };
    let mut responses = ByteStreamClient::new(gateway.channel.clone()).read(request).await.unwrap().into_inner();
    let mut content = responses.message().await.unwrap().unwrap().data;
    restart_process(&mut gateway.fixture.cluster.shards[0], rustix::process::Signal::KILL).await;
    while let Some(response) = responses.message().await.expect("the read has failed") {
        content.extend_from_slice(&response.data);
    }
    assert!(content == data[offset..], "the content differs");
}

#[tokio::test]
async fn long_link_target_is_refused_before_its_tree_is_expanded() {
    let gateway = GatewayFixture::start().await;
    let symlinks = vec![api::SymlinkNode { name: "link".into(), target: "a".repeat(5000), node_properties: None }];
    let root = api::Directory { symlinks, ..Default::default() };
    let status = gateway.execute_command(create_shell_command("true"), root).await.status.unwrap();
    assert!(status.code == Code::InvalidArgument as i32 && status.message.contains("exceeds 4096"), "{status:?}");
}

#[tokio::test]
#[should_panic(expected = "the upload has timed out")]
async fn empty_write_requests_keep_an_upload_alive() {
    let gateway = GatewayFixture::start().await;
    let resource_name = format!("uploads/id/blobs/{}", hash_text("a"));
    let requests = futures_util::StreamExt::then(stream::iter(0..=40), move |index| {
        let (resource_name, finish_write) = (resource_name.clone(), index == 40);
        let data = if finish_write { "a" } else { "" }.into();
        let request = WriteRequest { resource_name, write_offset: 0, finish_write, data };
        futures_util::FutureExt::map(tokio::time::sleep(std::time::Duration::from_secs(1)), |()| request)
    });
    ByteStreamClient::new(gateway.channel.clone()).write(requests).await.expect("the upload has timed out");
}

#[tokio::test]
#[should_panic(expected = "the result is a miss")]
async fn result_with_a_tree_above_the_message_limit_is_found() {
    let gateway = GatewayFixture::start().await;
    let create_node = |index| api::FileNode {
        name: format!("{index:0200}"),
        digest: Some(hash_text("").into()),
        ..Default::default()
    };
    let root = api::Directory { files: (0..70_000).map(create_node).collect(), ..Default::default() };
    let tree = api::Tree { root: Some(root), children: Vec::new() }.encode_to_vec();
    let digest = Digest::hash_bytes(HashFunction::Sha256, &tree);
    gateway.fixture.client.upload_bytes(digest, tree.into()).await.unwrap();
    let directory = api::OutputDirectory { path: "out".into(), tree_digest: Some(digest.into()), ..Default::default() };
    let result = api::ActionResult { output_directories: vec![directory], ..Default::default() };
    gateway.fixture.client.write_record(hash_text("action"), result.encode_to_vec().into()).await.unwrap();
    let request = api::GetActionResultRequest { action_digest: Some(hash_text("action").into()), ..Default::default() };
    let mut client = api::action_cache_client::ActionCacheClient::new(gateway.channel.clone());
    client.get_action_result(request).await.expect("the result is a miss");
}

#[tokio::test]
#[should_panic(expected = "the status is Unavailable")]
async fn upload_that_fits_on_no_shard_is_resource_exhausted() {
    let fixture = Fixture::start_shards_with_size_limits(1).await;
    limit_node(&fixture.directory.path().join("shard-0"), Resource::Fsize, 4096);
    let data = vec![0; 100_000];
    let resource_name = format!("uploads/id/blobs/{}", Digest::hash_bytes(HashFunction::Sha256, &data));
    let requests = stream::iter([WriteRequest { resource_name, write_offset: 0, finish_write: true, data }]);
    let code = ByteStreamClient::new(start_gateway(&fixture).await).write(requests).await.unwrap_err().code();
    assert!(code == Code::ResourceExhausted, "the status is {code:?}");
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

/// The fixtures are files that each release wrote for a Bazel action whose executable output is the release's number.
#[tokio::test]
async fn results_of_earlier_releases_are_found_and_can_be_replaced() {
    let gateway = GatewayFixture::start().await;
    for release in ["0.1.0", "0.2.0"] {
        let mut action = None;
        for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release).read_dir().unwrap() {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name().into_string().unwrap())).unwrap();
            fs::copy(path, gateway.locate_shard().join(&name)).unwrap();
            if let [_, hash, size, "record"] = Vec::from_iter(name.split(['-', '.']))[..] {
                action = Some(api::Digest { hash: hash.into(), size_bytes: size.parse().unwrap() });
            }
        }
        let output = gateway.get_action_result(action.clone()).await.unwrap().output_files.remove(0);
        assert_eq!((output.digest, output.is_executable), (Some(hash_text(release).into()), true));
        assert_eq!(gateway.fixture.client.download_bytes(hash_text(release)).await.unwrap(), release);

        let replacement = api::ActionResult { stdout_raw: b"new".into(), ..Default::default() };
        gateway.update_action_result(action.clone(), replacement.clone()).await;
        assert_eq!(gateway.get_action_result(action).await, Ok(replacement));
    }
}

#[tokio::test]
async fn slow_execution_does_not_replace_a_later_result() {
    let (gateway, blocked) = (GatewayFixture::start().await, BlockedJob::new());
    let command = api::Command { arguments: blocked.job.arguments.clone(), ..Default::default() };
    let action = gateway.upload_action(command, Default::default()).await;
    let later_result = api::ActionResult { stdout_raw: b"later".into(), ..Default::default() };
    let (response, ()) = tokio::join!(read_response(gateway.start_action(action.clone(), false).await), async {
        blocked.wait_for_start().await;
        gateway.update_action_result(action.clone(), later_result.clone()).await;
        blocked.unblock();
    });
    assert_eq!((get_code(response), gateway.get_action_result(action).await), (Code::Ok, Ok(later_result)));
}

#[tokio::test]
async fn another_gateway_resumes_an_operation() {
    let (gateway, blocked) = (GatewayFixture::start().await, BlockedJob::new());
    let command = api::Command { arguments: blocked.job.arguments.clone(), ..Default::default() };
    let action = gateway.upload_action(command, Default::default()).await;
    let name = gateway.start_action(action, true).await.message().await.unwrap().unwrap().name;
    blocked.unblock();
    let mut client = ExecutionClient::new(start_gateway(&gateway.fixture).await);
    let operations = client.wait_execution(api::WaitExecutionRequest { name }).await.unwrap().into_inner();
    assert_eq!(read_response(operations).await.result.unwrap().stdout_digest, Some(hash_text("done").into()));
}

#[tokio::test]
async fn node_properties_of_inputs_are_invalid() {
    let gateway = GatewayFixture::start().await;
    let node_properties = Some(api::NodeProperties { mtime: Some(Default::default()), ..Default::default() });
    let (name, digest) = ("in".to_owned(), Some(hash_text("").into()));
    let file =
        api::FileNode { name: name.clone(), digest, node_properties: node_properties.clone(), is_executable: false };
    let link = api::SymlinkNode { name, target: "target".into(), node_properties: node_properties.clone() };
    for root in [
        api::Directory { files: vec![file], ..Default::default() },
        api::Directory { symlinks: vec![link], ..Default::default() },
        api::Directory { node_properties, ..Default::default() },
    ] {
        assert_eq!(get_code(gateway.execute_command(create_shell_command("true"), root).await), Code::InvalidArgument);
    }
}

#[tokio::test]
#[expect(deprecated, reason = "version 2.0 of the API has separate fields for files and directories")]
async fn output_must_have_its_declared_type() {
    let gateway = GatewayFixture::start().await;
    for (script, expected) in [
        ("touch file; mkdir directory", Code::Ok),
        ("touch a; ln -s a file; ln -s . directory", Code::Ok),
        ("mkdir file", Code::FailedPrecondition),
        ("touch directory", Code::FailedPrecondition),
        ("ln -s . file", Code::FailedPrecondition),
        ("touch file; ln -s file directory", Code::FailedPrecondition),
    ] {
        let (output_files, output_directories) = (vec!["file".into()], vec!["directory".into()]);
        let command = api::Command { output_files, output_directories, ..create_shell_command(script) };
        assert_eq!(get_code(gateway.execute_command(command, Default::default()).await), expected, "{script}");
    }
}

#[tokio::test]
async fn output_can_be_above_the_working_directory() {
    let gateway = GatewayFixture::start().await;
    let (working_directory, output_paths) = ("source".into(), vec!["../out".into()]);
    let command = api::Command { working_directory, output_paths, ..create_shell_command("printf a > ../out") };
    let output = gateway.execute_command(command, Default::default()).await.result.unwrap().output_files.remove(0);
    assert_eq!((&output.path[..], output.digest), ("../out", Some(hash_text("a").into())));
}

#[tokio::test]
async fn result_with_a_root_directory_is_found_while_its_directories_exist() {
    let (gateway, action) = (GatewayFixture::start().await, Some(api::Digest::from(hash_text("action"))));
    let mut command = api::Command { output_paths: vec!["out".into()], ..create_shell_command("mkdir -p out/a/b") };
    command.set_output_directory_format(api::command::OutputDirectoryFormat::DirectoryOnly);
    let mut result = gateway.execute_command(command, Default::default()).await.result.unwrap();
    result.output_directories[0].tree_digest = None;
    gateway.update_action_result(action.clone(), result.clone()).await;
    assert_eq!(gateway.get_action_result(action.clone()).await, Ok(result.clone()));

    let root = result.output_directories.remove(0).root_directory_digest.unwrap();
    fs::remove_file(gateway.locate_shard().join(format!("sha256-{}", root.hash))).unwrap();
    assert_eq!(gateway.get_action_result(action).await, Err(Code::NotFound));
}

#[tokio::test]
async fn requests_can_exceed_the_default_limit_of_grpc() {
    let (gateway, text) = (GatewayFixture::start().await, "x".repeat(5 << 20));
    let result = api::ActionResult { stdout_raw: text.clone().into(), ..Default::default() };
    gateway.update_action_result(Some(hash_text("action").into()), result).await;
    let resource_name = format!("uploads/id/blobs/{}", hash_text(&text));
    let request = WriteRequest { resource_name, write_offset: 0, finish_write: true, data: text.into() };
    ByteStreamClient::new(gateway.channel.clone()).write(stream::iter([request])).await.unwrap();
}

#[tokio::test]
async fn operation_continues_between_streams_that_reach_their_deadlines() {
    let (gateway, blocked) = (GatewayFixture::start().await, BlockedJob::new());
    let command = api::Command { arguments: blocked.job.arguments.clone(), ..Default::default() };
    let action_digest = gateway.upload_action(command, Default::default()).await;
    let (mut client, timeout) = (ExecutionClient::new(gateway.channel.clone()), Duration::from_secs(3));
    let mut request = tonic::Request::new(api::ExecuteRequest { action_digest, ..Default::default() });
    request.set_timeout(timeout);
    let mut operations = client.execute(request).await.unwrap().into_inner();
    let name = operations.message().await.unwrap().unwrap().name;
    tokio::join!(blocked.wait_for_start(), tokio::time::sleep(timeout));
    drop(operations);
    blocked.unblock();
    tokio::time::sleep(Duration::from_secs(1)).await;

    let operations = client.wait_execution(api::WaitExecutionRequest { name }).await.unwrap().into_inner();
    let response = read_response(operations).await;
    assert_eq!((response.cached_result, get_code(response), blocked.list_starts().len()), (false, Code::Ok, 1));
}

#[tokio::test]
async fn result_that_reports_a_lack_of_resources_on_every_worker_is_not_cached() {
    let gateway = GatewayFixture::start().await;
    let command = create_shell_command("echo 'sort: write failed: No space left on device' >&2");
    let action = gateway.upload_action(command, Default::default()).await;
    assert_eq!(get_code(read_response(gateway.start_action(action.clone(), false).await).await), Code::Ok);
    assert_eq!(gateway.get_action_result(action).await, Err(Code::NotFound));
}

#[tokio::test]
async fn result_that_is_not_cached_still_replaces_the_old_one() {
    let gateway = GatewayFixture::start().await;
    let command = create_shell_command("echo 'flock: Resource temporarily unavailable' >&2");
    let action = gateway.upload_action(command, Default::default()).await;
    gateway.update_action_result(action.clone(), Default::default()).await;
    assert_eq!(get_code(read_response(gateway.start_action(action.clone(), true).await).await), Code::Ok);
    assert_eq!(gateway.get_action_result(action).await, Err(Code::NotFound));
}

#[tokio::test]
async fn result_of_a_command_that_hides_a_lack_of_memory_is_not_cached() {
    let gateway = GatewayFixture::start().await;
    for name in ["worker-0", "worker-1"] {
        limit_node(&gateway.fixture.directory.path().join(name), Resource::Data, 1 << 30);
    }
    let command = create_shell_command("dd if=/dev/zero bs=1500M count=1 2>/dev/null | wc -c");
    let action = gateway.upload_action(command, Default::default()).await;
    read_response(gateway.start_action(action.clone(), false).await).await;
    assert_eq!(gateway.get_action_result(action).await, Err(Code::NotFound));
}

#[tokio::test]
async fn action_whose_output_fits_no_shard_fails_after_one_start() {
    let (gateway, blocked) = (GatewayFixture::start().await, BlockedJob::new());
    let command = api::Command { arguments: blocked.job.arguments.clone(), ..Default::default() };
    let action = gateway.upload_action(command, Default::default()).await;
    let (response, ()) = tokio::join!(read_response(gateway.start_action(action, false).await), async {
        blocked.wait_for_start().await;
        fs::rename(gateway.locate_shard(), gateway.fixture.directory.path().join("moved")).unwrap();
        blocked.unblock();
    });
    assert_eq!((get_code(response), blocked.list_starts().len()), (Code::ResourceExhausted, 1));
}

#[tokio::test]
async fn actions_skip_the_cache_while_a_shard_answers_with_errors() {
    let fixture = Fixture::start_shards(3).await;
    let mut gateway = GatewayFixture { channel: start_gateway(&fixture).await, fixture };
    let (shard_directory, moved_directory) = (gateway.locate_shard(), gateway.fixture.directory.path().join("moved"));
    fs::rename(&shard_directory, &moved_directory).unwrap();
    // This shard then cannot catch up, so writes go on, but no lookup is decided.
    restart_process(&mut gateway.fixture.cluster.shards[1], rustix::process::Signal::KILL).await;
    let action = gateway.upload_action(create_shell_command("true"), Default::default()).await;
    let execute_action = async || read_response(gateway.start_action(action.clone(), false).await).await;
    assert_eq!(get_code(execute_action().await), Code::Ok);
    // Another lookup would be repeated for over 30 s.
    assert_eq!(get_code(tokio::time::timeout(Duration::from_secs(29), execute_action()).await.unwrap()), Code::Ok);
    fs::rename(moved_directory, shard_directory).unwrap();
    let wait_for_hit = async { while !execute_action().await.cached_result {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_hit).await.unwrap();
}

#[tokio::test]
async fn action_does_not_wait_for_a_shard_that_has_its_unusable_record() {
    let fixture = Fixture::start_shards(3).await;
    let (gateway, blocked) = (GatewayFixture { channel: start_gateway(&fixture).await, fixture }, BlockedJob::new());
    let command = api::Command { arguments: blocked.job.arguments.clone(), ..create_shell_command("") };
    let action = gateway.upload_action(command, Default::default()).await;
    let api::Digest { hash, size_bytes } = action.clone().unwrap();
    let key =
        Digest { function: HashFunction::Sha256, hash: hex::FromHex::from_hex(hash).unwrap(), size: size_bytes as u64 };
    gateway.fixture.client.write_record(key, "\0".into()).await.unwrap();
    let operations = gateway.start_action(action, false).await;
    blocked.wait_for_start().await;
    fs::rename(gateway.locate_shard(), gateway.fixture.directory.path().join("moved")).unwrap();
    blocked.unblock();
    // A wait for that shard would take over 30 s.
    let response = tokio::time::timeout(Duration::from_secs(29), read_response(operations)).await;
    assert_eq!(get_code(response.unwrap()), Code::Ok);
}
