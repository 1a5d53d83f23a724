//! The `Execution` service: an action becomes a job.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bazel_remote_apis::google::{
    longrunning::{Operation, operation},
    protobuf, rpc,
};
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, WeakShared},
    stream,
};
use parking_lot::Mutex;
use prost::Message;
use tonic::{Code, Request, Response, Status};

use super::{
    Reply, ReplyStream,
    action_cache::verify_result,
    api::{self, command::OutputDirectoryFormat, execution_server::Execution, execution_stage::Value as Stage},
    convert::{
        encode_execution_error, format_resource_name, pack_message, parse_digest, parse_function, parse_resource_name,
    },
    download_message,
    tree::{OutputIndex, list_inputs},
    upload_message,
};
use crate::{BuildError, Client, Digest, EntryKind, Job, JobPath, JobResult, Result, run_transfers};

/// The timeout of an action that names none, and the longest that one can name.
const MAX_ACTION_TIMEOUT: Duration = Duration::from_hours(6);
/// Starts the name of an operation with `skip_cache_lookup`.
const UNCACHED_PREFIX: &str = "operations/uncached/";

type ResponseFuture = BoxFuture<'static, api::ExecuteResponse>;

/// Runs actions. An operation is cancelled and forgotten when its last stream is dropped.
pub struct Executor {
    client: Arc<Client>,
    operations: Mutex<HashMap<String, WeakShared<ResponseFuture>>>,
}

impl Executor {
    pub fn new(client: Arc<Client>) -> Self {
        Self { client, operations: Mutex::default() }
    }

    /// Starts the operation `name` unless it is running. The name holds the request, so a restarted gateway can too.
    fn open_operation(&self, name: String) -> Reply<ReplyStream<Operation>> {
        let mut operations = self.operations.lock();
        if let Some(response) = operations.get(&name).and_then(WeakShared::upgrade) {
            return Ok(stream_operation(name, response));
        }
        let action = parse_resource_name(&name).map_err(|_| Status::not_found("name is not that of an operation"))?;
        let response =
            respond_to_action(self.client.clone(), action, name.starts_with(UNCACHED_PREFIX)).boxed().shared();
        if operations.len() == operations.capacity() {
            operations.retain(|_, response| response.upgrade().is_some());
        }
        operations.extend(response.downgrade().map(|response| (name.clone(), response)));
        Ok(stream_operation(name, response))
    }
}

#[tonic::async_trait]
impl Execution for Executor {
    type ExecuteStream = ReplyStream<Operation>;
    type WaitExecutionStream = ReplyStream<Operation>;

    async fn execute(&self, request: Request<api::ExecuteRequest>) -> Reply<Self::ExecuteStream> {
        let api::ExecuteRequest { action_digest, skip_cache_lookup, digest_function, .. } = request.into_inner();
        let action = parse_digest(parse_function(digest_function)?, action_digest.as_ref())?;
        let prefix = if skip_cache_lookup { UNCACHED_PREFIX } else { "operations/" };
        self.open_operation(format!("{prefix}{:032x}/{}", rand::random::<u128>(), format_resource_name(action)))
    }

    async fn wait_execution(&self, request: Request<api::WaitExecutionRequest>) -> Reply<Self::WaitExecutionStream> {
        self.open_operation(request.into_inner().name)
    }
}

fn stream_operation(name: String, response: Shared<ResponseFuture>) -> Response<ReplyStream<Operation>> {
    let describe_operation = move |response: Option<api::ExecuteResponse>| {
        let stage = if response.is_some() { Stage::Completed } else { Stage::Executing };
        let metadata = api::ExecuteOperationMetadata { stage: stage.into(), ..Default::default() };
        let response =
            response.map(|response| pack_message("build.bazel.remote.execution.v2.ExecuteResponse", &response));
        Ok(Operation {
            name: name.clone(),
            metadata: Some(pack_message("build.bazel.remote.execution.v2.ExecuteOperationMetadata", &metadata)),
            done: response.is_some(),
            result: response.map(operation::Result::Response),
        })
    };
    Response::new(stream::iter([None]).chain(stream::once(response.map(Some))).map(describe_operation).boxed())
}

async fn respond_to_action(client: Arc<Client>, action: Digest, skip_cache_lookup: bool) -> api::ExecuteResponse {
    let describe_error =
        |error| api::ExecuteResponse { status: Some(encode_execution_error(error)), ..Default::default() };
    run_action(&client, action, skip_cache_lookup).await.unwrap_or_else(describe_error)
}

/// The cache is optional, except with `skip_cache_lookup`: the response then confirms that the old result is replaced.
async fn run_action(client: &Client, action_digest: Digest, skip_cache_lookup: bool) -> Result<api::ExecuteResponse> {
    // The lookup precedes the command, so that a slow execution does not replace the result of a later one.
    let mut lookup = None;
    if !skip_cache_lookup && !client.has_shard_outage() {
        lookup = client.look_up_record(action_digest).await.ok();
        let record = lookup.as_mut().and_then(|lookup| lookup.content.take());
        if let Ok(result @ Some(_)) = verify_result(client, action_digest, record).await {
            return Ok(api::ExecuteResponse { result, cached_result: true, ..Default::default() });
        }
    }
    let function = action_digest.function;
    let action: api::Action = download_message(client, action_digest).await?;
    if skip_cache_lookup && !action.do_not_cache {
        lookup = Some(client.look_up_record(action_digest).await?);
    }
    let (command, inputs) = tokio::try_join!(
        download_message::<api::Command>(client, parse_digest(function, action.command_digest.as_ref())?),
        list_inputs(client, parse_digest(function, action.input_root_digest.as_ref())?),
    )?;
    check_properties(&action, &command)?;
    let working_directory = JobPath::new(&command.working_directory)?;
    let job = Job {
        arguments: command.arguments.clone(),
        environment: command.environment_variables.iter().cloned().map(|entry| (entry.name, entry.value)).collect(),
        output_paths: list_output_paths(&command)
            .iter()
            .map(|path| working_directory.resolve_relative(path))
            .collect::<Result<_>>()?,
        working_directory,
        inputs,
        hash_function: function,
        timeout: parse_timeout(action.timeout.unwrap_or_default())?,
    };
    let result = client.execute_job(&job).await?.result;
    let status = result.has_timed_out.then(|| rpc::Status {
        code: Code::DeadlineExceeded.into(),
        message: format!("the command exceeded its timeout of {:?}", job.timeout),
        details: Vec::new(),
    });
    let result = convert_result(client, &command, &job, result).await?;
    if result.exit_code == 0
        && !action.do_not_cache
        && let Some(lookup) = lookup
        && let Err(error) = client.replace_record(&lookup, result.encode_to_vec().into()).await
    {
        if skip_cache_lookup {
            return Err(error);
        }
        tracing::debug!(%error, "cannot cache the result of {action_digest}");
    }
    Ok(api::ExecuteResponse { result: Some(result), status, ..Default::default() })
}

async fn convert_result(
    client: &Client,
    command: &api::Command,
    job: &Job,
    job_result: JobResult,
) -> Result<api::ActionResult> {
    let mut result = api::ActionResult {
        exit_code: job_result.exit_code,
        stdout_digest: Some(job_result.stdout.digest.into()),
        stderr_digest: Some(job_result.stderr.digest.into()),
        ..Default::default()
    };
    let outputs = OutputIndex::new(job.hash_function, &job_result.outputs);
    for (index, (path, job_path)) in list_output_paths(command).into_iter().zip(&job.output_paths).enumerate() {
        let is_directory = match outputs.get(job_path) {
            Some(EntryKind::Symlink { .. }) => job_result.is_directory_link.get(job_path).copied(),
            kind => kind.map(|kind| *kind == EntryKind::Directory),
        };
        check_output_type(command, index, &path, is_directory)?;
        match outputs.get(job_path).cloned() {
            Some(EntryKind::File { blob, is_executable }) => {
                let digest = Some(blob.digest.into());
                result.output_files.push(api::OutputFile { path, digest, is_executable, ..Default::default() });
            }
            Some(EntryKind::Symlink { target }) => {
                add_output_symlink(&mut result, command, api::OutputSymlink { path, target, node_properties: None })
            }
            Some(EntryKind::Directory) => {
                let (tree, mut directory) =
                    (outputs.build_tree(job_path), api::OutputDirectory { path, ..Default::default() });
                directory.tree_digest = Some(upload_message(client, job.hash_function, &tree).await?);
                if command.output_directory_format() != OutputDirectoryFormat::TreeOnly {
                    let uploads = tree
                        .children
                        .iter()
                        .chain(&tree.root)
                        .map(|part| upload_message(client, job.hash_function, part));
                    directory.root_directory_digest = run_transfers(uploads).await?.pop();
                }
                result.output_directories.push(directory);
            }
            None => {}
        }
    }
    Ok(result)
}

#[expect(deprecated, reason = "version 2.0 of the API has separate fields for files and directories")]
fn list_output_paths(command: &api::Command) -> Vec<String> {
    match command.output_paths.is_empty() {
        true => [&command.output_files[..], &command.output_directories].concat(),
        false => command.output_paths.clone(),
    }
}

/// Checks the output at `index` of [`list_output_paths`]. `is_directory` is `None` if it is absent or a dangling link.
#[expect(deprecated, reason = "version 2.0 of the API has separate fields for files and directories")]
fn check_output_type(command: &api::Command, index: usize, path: &str, is_directory: Option<bool>) -> Result<()> {
    let is_declared_file = index < command.output_files.len();
    if command.output_paths.is_empty() && is_directory == Some(is_declared_file) {
        let (field, kind) =
            if is_declared_file { ("output_files", "directory") } else { ("output_directories", "file") };
        return Err(BuildError::OutputType(format!("{path:?} of {field} is a {kind}")));
    }
    Ok(())
}

#[expect(deprecated, reason = "version 2.0 of the API has separate fields for files and directories")]
fn add_output_symlink(result: &mut api::ActionResult, command: &api::Command, symlink: api::OutputSymlink) {
    if command.output_files.contains(&symlink.path) {
        result.output_file_symlinks.push(symlink.clone());
    } else if command.output_directories.contains(&symlink.path) {
        result.output_directory_symlinks.push(symlink.clone());
    }
    result.output_symlinks.push(symlink);
}

/// Refuses an action that needs more than a Linux worker, such as a container image.
#[expect(deprecated, reason = "before version 2.2 of the API, the platform is a field of the command")]
fn check_properties(action: &api::Action, command: &api::Command) -> Result<()> {
    let properties = action.platform.iter().chain(&command.platform).flat_map(|platform| &platform.properties);
    let properties =
        properties.filter(|property| property.name != "OSFamily" || !property.value.eq_ignore_ascii_case("linux"));
    match properties.map(|property| &property.name).chain(&command.output_node_properties).next() {
        Some(name) => Err(BuildError::InvalidArgument(format!("the property {name:?} is not supported"))),
        None => Ok(()),
    }
}

fn parse_timeout(protobuf::Duration { seconds, nanos }: protobuf::Duration) -> Result<Duration> {
    match Duration::try_from_secs_f64(seconds as f64 + f64::from(nanos) / 1e9) {
        Ok(Duration::ZERO) => Ok(MAX_ACTION_TIMEOUT),
        Ok(timeout) if timeout <= MAX_ACTION_TIMEOUT => Ok(timeout),
        _ => {
            Err(BuildError::InvalidArgument(format!("timeout {seconds}s is not between 0s and {MAX_ACTION_TIMEOUT:?}")))
        }
    }
}
