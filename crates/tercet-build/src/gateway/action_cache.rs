//! The `ActionCache` service: an `ActionResult` is a shard's record under the action's digest.

use std::time::Duration;

use prost::Message;
use tercet::Bytes;
use tonic::{Request, Response, Status};

use super::{
    Gateway, Reply,
    api::{self, action_cache_server::ActionCache},
    convert::{parse_digest, parse_function},
    download_message,
    tree::download_directories,
};
use crate::{BuildError, Client, Digest, HashFunction, Result, client::records::RecordLookup};

/// A lookup that the shards cannot decide for this long runs the action. It allows for the restart of a shard.
const LOOKUP_RETRY_PERIOD: Duration = Duration::from_secs(5);

#[tonic::async_trait]
impl ActionCache for Gateway {
    async fn get_action_result(&self, request: Request<api::GetActionResultRequest>) -> Reply<api::ActionResult> {
        let api::GetActionResultRequest { action_digest, digest_function, .. } = request.into_inner();
        let action = parse_digest(parse_function(digest_function)?, action_digest.as_ref())?;
        // Bazel fails a build after any other status, and runs the action after this one.
        let result = look_up_result(&self.client, action).await.1;
        result.map(Response::new).ok_or_else(|| Status::not_found(format!("action {action} has no cached result")))
    }

    async fn update_action_result(&self, request: Request<api::UpdateActionResultRequest>) -> Reply<api::ActionResult> {
        let api::UpdateActionResultRequest { action_digest, action_result, digest_function, .. } = request.into_inner();
        let action = parse_digest(parse_function(digest_function)?, action_digest.as_ref())?;
        let result = action_result.ok_or_else(|| Status::invalid_argument("action_result is missing"))?;
        self.client.write_record(action, result.encode_to_vec().into()).await?;
        Ok(Response::new(result))
    }
}

/// Returns the lookup of the record of `action`, if the shards can decide it, and the result if that can be served.
pub async fn look_up_result(client: &Client, action: Digest) -> (Option<RecordLookup>, Option<api::ActionResult>) {
    let log_error = |error: &BuildError| tracing::debug!(%error, "the cache lookup of {action} is undecided");
    let lookup = client.look_up_record(action, Some(LOOKUP_RETRY_PERIOD)).await.inspect_err(log_error).ok();
    let record = lookup.as_ref().and_then(|lookup| lookup.content.clone());
    (lookup, verify_result(client, action, record).await.inspect_err(log_error).unwrap_or(None))
}

/// Returns the result in the `record` of `action`, unless that is malformed or one of its blobs is missing.
async fn verify_result(client: &Client, action: Digest, record: Option<Bytes>) -> Result<Option<api::ActionResult>> {
    // The records of releases 0.1.0 and 0.2.0 have no checksum, but no unknown field either.
    let decode_result = |record: Bytes| {
        api::ActionResult::decode(&record[..]).ok().filter(|result| result.encoded_len() == record.len())
    };
    let Some(result) = record.and_then(decode_result) else { return Ok(None) };
    match confirm_outputs(client, action.function, &result).await {
        Err(error) if error.is_transient() => Err(error),
        confirmation => Ok(confirmation.ok().map(|()| result)),
    }
}

async fn confirm_outputs(client: &Client, function: HashFunction, result: &api::ActionResult) -> Result<()> {
    let (mut directories, mut digests) = (Vec::new(), Vec::new());
    for api::OutputDirectory { tree_digest, root_directory_digest, .. } in &result.output_directories {
        if tree_digest.is_some() || root_directory_digest.is_none() {
            let digest = parse_digest(function, tree_digest.as_ref())?;
            let tree: api::Tree = download_message(client, digest).await?;
            digests.push(digest);
            directories.extend(tree.root.into_iter().chain(tree.children));
        }
        if let Some(root) = root_directory_digest {
            for (digest, directory) in download_directories(client, parse_digest(function, Some(root))?).await? {
                digests.push(digest);
                directories.push(directory.ok_or_else(|| BuildError::Missing(vec![digest]))?);
            }
        }
    }
    let nested_files = directories.iter().flat_map(|directory| &directory.files).map(|file| &file.digest);
    let files = result.output_files.iter().map(|file| &file.digest).chain(nested_files);
    for digest in files.chain([&result.stdout_digest, &result.stderr_digest]).flatten() {
        digests.push(parse_digest(function, Some(digest))?);
    }
    client.confirm_blobs(&digests).await.map(drop)
}
