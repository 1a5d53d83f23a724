//! Passes a list of inputs that is too large for a message through a shard.

use std::collections::BTreeSet;

use tercet::NodeId;
use tokio::io::AsyncReadExt;

use crate::{
    BuildError, Client, Digest, Entry, EntryKind, Job, JobPath, Result, run_blocking,
    shard::{ShardRef, open_blob},
};

/// Half of `max_message_bytes`, which leaves room for the rest of the job.
const MAX_INLINE_BYTES: usize = 8 << 20;
/// An upper bound on what an [`Entry`] takes in a message, apart from its path and link target.
const ENTRY_OVERHEAD_BYTES: usize = 200;

/// Returns the shards from which a worker reads the inputs of `job`.
pub fn list_input_shards(job: &Job) -> BTreeSet<NodeId> {
    let mut ids = BTreeSet::from_iter(job.inputs.iter().filter_map(|input| input.blob()?.shard));
    for input in &job.inputs {
        if let EntryKind::InputList { blob, shard_ids } = &input.kind {
            ids.extend(shard_ids.iter().chain(&blob.shard));
        }
    }
    ids
}

/// Returns `job`, with an [`EntryKind::InputList`] in place of its inputs if those are too large.
pub async fn pack_inputs(client: &Client, mut job: Job) -> Result<Job> {
    if job.inputs.iter().map(|input| ENTRY_OVERHEAD_BYTES + input.count_text_bytes()).sum::<usize>() > MAX_INLINE_BYTES
    {
        let (shard_ids, function, inputs) = (list_input_shards(&job), job.hash_function, job.inputs);
        let encode_inputs = move || {
            let content = serde_json::to_vec(&inputs).map_err(std::io::Error::from)?;
            Ok((Digest::hash_bytes(function, &content), content))
        };
        let (digest, content) = run_blocking(encode_inputs).await?;
        let kind = EntryKind::InputList { blob: client.upload_bytes(digest, content.into()).await?, shard_ids };
        job.inputs = vec![Entry { path: JobPath::default(), kind }];
    }
    Ok(job)
}

/// Reverses [`pack_inputs`].
pub async fn unpack_inputs(mut job: Job, shards: &[(NodeId, ShardRef)]) -> Result<Job> {
    if let [Entry { kind: EntryKind::InputList { blob, .. }, .. }] = job.inputs[..] {
        let shard = shards.iter().find(|(id, _)| blob.shard == Some(*id));
        let (_, shard) = shard.ok_or_else(|| BuildError::Missing(vec![blob.digest]))?;
        let mut content = Vec::new();
        blob.digest.verify_stream(open_blob(shard, blob.digest, 0).await?).read_to_end(&mut content).await?;
        let describe_error =
            move |error| BuildError::InvalidArgument(format!("the input list {}: {error}", blob.digest));
        job.inputs = run_blocking(move || serde_json::from_slice(&content).map_err(describe_error)).await?;
    }
    Ok(job)
}
