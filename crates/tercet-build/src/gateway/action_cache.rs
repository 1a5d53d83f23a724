//! The `ActionCache` service: an `ActionResult` is a shard's record under the action's digest.

use prost::Message;
use tonic::{Request, Response, Status};

use super::{
    Gateway, Reply,
    api::{self, action_cache_server::ActionCache},
    convert::{parse_digest, parse_function},
    download_message,
};
use crate::{Client, Digest, HashFunction, Result};

#[tonic::async_trait]
impl ActionCache for Gateway {
    async fn get_action_result(&self, request: Request<api::GetActionResultRequest>) -> Reply<api::ActionResult> {
        let api::GetActionResultRequest { action_digest, digest_function, .. } = request.into_inner();
        let action = parse_digest(parse_function(digest_function)?, action_digest.as_ref())?;
        let result = find_cached_result(&self.client, action).await;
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

/// Returns the result of `action`, if it and all its blobs are available. Any failure is a cache miss.
pub async fn find_cached_result(client: &Client, action: Digest) -> Option<api::ActionResult> {
    let result = api::ActionResult::decode(client.read_record(action).await.ok()??).ok()?;
    confirm_outputs(client, action.function, &result).await.ok()?;
    Some(result)
}

async fn confirm_outputs(client: &Client, function: HashFunction, result: &api::ActionResult) -> Result<()> {
    let mut directories = Vec::new();
    for output in &result.output_directories {
        let tree: api::Tree = download_message(client, parse_digest(function, output.tree_digest.as_ref())?).await?;
        directories.extend(tree.root.into_iter().chain(tree.children));
    }
    let nested_files = directories.iter().flat_map(|directory| &directory.files).map(|file| &file.digest);
    let files = result.output_files.iter().map(|file| &file.digest).chain(nested_files);
    let trees = result.output_directories.iter().map(|output| &output.tree_digest);
    let digests = files.chain(trees).chain([&result.stdout_digest, &result.stderr_digest]).flatten();
    let digests: Vec<_> = digests.map(|digest| parse_digest(function, Some(digest))).collect::<Result<_>>()?;
    client.confirm_blobs(&digests).await.map(drop)
}
