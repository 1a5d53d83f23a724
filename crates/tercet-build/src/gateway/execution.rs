//! Executes an action as a job.

use std::{sync::Arc, time::Duration};

use bazel_remote_apis::google::{protobuf, rpc};
use prost::Message;
use tonic::Code;

use super::{
    action_cache::look_up_result,
    api::{self, command::OutputDirectoryFormat},
    convert::{encode_execution_error, parse_digest},
    download_message,
    tree::{OutputIndex, list_inputs},
    upload_message,
};
use crate::{BuildError, Client, Digest, EntryKind, Job, JobPath, JobResult, Result, run_transfers};

/// The timeout of an action that names none, and the longest that one can name.
const MAX_ACTION_TIMEOUT: Duration = Duration::from_hours(6);
/// Replaces a result without caching another. It is no valid `ActionResult`, so a lookup misses.
const NO_RESULT_RECORD: &[u8] = b"\0";

pub async fn respond_to_action(client: Arc<Client>, action: Digest, skip_cache_lookup: bool) -> api::ExecuteResponse {
    let describe_error =
        |error| api::ExecuteResponse { status: Some(encode_execution_error(error)), ..Default::default() };
    run_action(&client, action, skip_cache_lookup).await.unwrap_or_else(describe_error)
}

/// The cache is optional, except with `skip_cache_lookup`: the response then confirms that the old result is replaced.
async fn run_action(client: &Client, action_digest: Digest, skip_cache_lookup: bool) -> Result<api::ExecuteResponse> {
    // The lookup precedes the command, so that a slow execution does not replace the result of a later one.
    let (mut lookup, result) =
        if skip_cache_lookup { (None, None) } else { look_up_result(client, action_digest).await };
    if result.is_some() {
        return Ok(api::ExecuteResponse { result, cached_result: true, ..Default::default() });
    }
    let function = action_digest.function;
    let action: api::Action = download_message(client, action_digest).await?;
    if skip_cache_lookup && !action.do_not_cache {
        lookup = Some(client.look_up_record(action_digest, None).await?);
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
    let has_resource_failure = result.has_resource_failure;
    let result = convert_result(client, &command, &job, result).await?;
    let encode_record = || if has_resource_failure { NO_RESULT_RECORD.into() } else { result.encode_to_vec().into() };
    if result.exit_code == 0
        && !action.do_not_cache
        && (skip_cache_lookup || !has_resource_failure)
        && let Some(lookup) = lookup
        && let Err(error) = client.replace_record(&lookup, encode_record(), skip_cache_lookup).await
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
            Some(EntryKind::InputList { .. }) | None => {}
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
