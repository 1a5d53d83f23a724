//! A worker's downloads and uploads, across restarts of shards.
//!
//! A reference to a restarting shard is restored by the library, so a transfer is simply repeated on it.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use tercet::{ByteStream, Call, CallError, FileOptions, NodeId, ReferenceState, Remote};
use tercet_blob::{BlobRef, Blobs};

use crate::{
    Blob, BuildError, Digest, Entry, EntryKind, Job, JobResult, Result,
    error::{Backoff, is_unsupported},
    input_cache::InputCache,
    job_directory::JobDirectory,
    large_blobs::is_large,
    member::{abandon_if_suspect, is_unreachable},
    run_transfers,
    scheduler::GiverRef,
    shard::{OutputRef, ShardRef, allow_verification, open_blob},
};

/// A transfer waits this long for a shard to restart, if a scheduler can replace that shard.
pub const SHARD_RESTART_TIMEOUT: Duration = Duration::from_secs(5);

/// Downloads the inputs that one shard stores.
pub async fn download_inputs(
    job: &Job,
    directory: &Arc<JobDirectory>,
    (shard_id, mut shard): (NodeId, ShardRef),
    giver: &GiverRef,
    cache: &InputCache,
) -> Result<()> {
    let inputs = job.inputs.iter().filter(|input| input.blob().is_some_and(|blob| blob.shard == Some(shard_id)));
    let (mut inputs, mut backoff) = (Vec::from_iter(inputs), Backoff::default());
    loop {
        // After a failure no download starts, but none is dropped: its last write could follow the next attempt's.
        let first_error = OnceLock::new();
        let try_download = async |input| {
            let is_complete = first_error.get().is_none()
                && download_input(input, directory, &shard, cache)
                    .await
                    .map_err(|error| first_error.set(error))
                    .is_ok();
            Ok::<_, BuildError>((!is_complete).then_some(input))
        };
        inputs = tokio::select! {
            inputs = run_transfers(inputs.iter().copied().map(&try_download)) => inputs?.into_iter().flatten().collect(),
            // The client then searches for other copies.
            () = wait_for_outage(&shard, giver) => {
                return Err(BuildError::Missing(inputs.iter().filter_map(|input| Some(input.blob()?.digest)).collect()));
            }
        };
        match first_error.into_inner() {
            None => return Ok(()),
            // Another worker's disk may have room.
            Some(error @ BuildError::Io(_)) => return Err(error),
            Some(error) => backoff.wait_after(error).await?,
        }
        if has_ended(&shard) {
            shard = giver.give_input(shard_id).await??.accept();
        }
    }
}

async fn download_input(
    input: &Entry,
    directory: &Arc<JobDirectory>,
    shard: &ShardRef,
    cache: &InputCache,
) -> Result<()> {
    let Some(Blob { digest, .. }) = input.blob() else { return Ok(()) };
    if is_large(digest) && cache.fill_input(directory, &input.path, digest, shard).await? {
        return Ok(());
    }
    directory.fill_input(&input.path, digest.verify_stream(open_blob(shard, digest, 0).await?)).await
}

/// Uploads the blobs of `result` that have no shard yet.
pub async fn upload_outputs<'a>(
    result: &'a mut JobResult,
    directory: &JobDirectory,
    output: &OutputRef,
    giver: &GiverRef,
    blobs: &Blobs,
) -> Result<()> {
    let mut files = vec![(&mut result.stdout, directory.stdout_path()), (&mut result.stderr, directory.stderr_path())];
    for Entry { path, kind } in &mut result.outputs {
        if let EntryKind::File { blob, .. } = kind {
            files.push((blob, directory.resolve_path(path)));
        }
    }
    files.retain(|(blob, _)| blob.shard.is_none() && blob.digest.size > 0);
    // A shard receives the pulls of one digest one after another.
    let mut uploads = HashMap::<_, (PathBuf, Vec<_>)>::new();
    for (blob, path) in files {
        uploads.entry(blob.digest).or_insert((path, Vec::new())).1.push(blob);
    }
    let homes = &request_homes(giver, uploads.keys().copied().collect()).await;
    let upload_file = |(digest, (path, copies)): (_, (_, Vec<&'a mut Blob>))| async move {
        let stored_blob = upload_output(digest, path, homes, output, giver, blobs).await?;
        copies.into_iter().for_each(|blob| *blob = stored_blob);
        Ok::<_, BuildError>(())
    };
    run_transfers(uploads.into_iter().map(upload_file)).await.map(drop)
}

/// Returns the home shard of each of `digests`, or none if the scheduler has failed.
async fn request_homes(giver: &GiverRef, digests: Vec<Digest>) -> HashMap<Digest, ShardRef> {
    let mut homes = HashMap::new();
    if !digests.is_empty() {
        for (gift, digests) in abandon_if_suspect(giver, giver.give_homes(digests)).await.unwrap_or_default() {
            let shard = gift.accept();
            homes.extend(digests.into_iter().map(|digest| (digest, shard.clone())));
        }
    }
    homes
}

async fn upload_output(
    digest: Digest,
    path: PathBuf,
    homes: &HashMap<Digest, ShardRef>,
    output: &OutputRef,
    giver: &GiverRef,
    blobs: &Blobs,
) -> Result<Blob> {
    let source = if is_large(digest) { Some(blobs.host_file(&path).await?) } else { None };
    let upload = Upload { digest, path: &path, source, giver };
    if let Some(home) = homes.get(&digest)
        && let Ok(stored_blob) = upload.send_file(home, ShardRef::put, ShardRef::pull).await
    {
        return Ok(stored_blob);
    }
    upload.send_file(output, OutputRef::put, OutputRef::pull).await
}

/// One output on its way to a shard.
struct Upload<'a> {
    digest: Digest,
    path: &'a Path,
    /// The hosted file, if it is large.
    source: Option<BlobRef>,
    giver: &'a GiverRef,
}

impl Upload<'_> {
    /// Calls `put` or `pull` on `shard`, and again if a restart interrupts that. A `pull` then continues where it stopped.
    async fn send_file<R: Remote>(
        &self,
        shard: &R,
        put: fn(&R, Digest, ByteStream) -> Call<Result<Blob>>,
        pull: fn(&R, Digest, BlobRef) -> Call<Result<Blob>>,
    ) -> Result<Blob> {
        let (mut source, mut backoff) = (self.source.as_ref(), Backoff::default());
        let repeat_call = async {
            loop {
                let call = match source {
                    Some(source) => pull(&allow_verification(shard, self.digest), self.digest, source.clone()),
                    None => put(shard, self.digest, self.open_stream().await?),
                };
                match call.await {
                    Err(error) if source.is_some() && is_unsupported(&error) => source = None,
                    Err(error @ CallError::OutcomeUnknown(_)) => backoff.wait_after(error.into()).await?,
                    // Any other `Io` is a failure of this worker's disk.
                    Ok(Err(BuildError::Io(cause))) => return Err(BuildError::OutputRefused(cause)),
                    result => return result?,
                }
            }
        };
        tokio::select! {
            result = repeat_call => result,
            () = wait_for_outage(shard, self.giver) => Err(BuildError::Unavailable("a shard stopped answering".into())),
        }
    }

    async fn open_stream(&self) -> Result<ByteStream> {
        let file = tokio::fs::File::open(self.path).await?.into_std().await;
        // The receiver checks the digest, so a second read would add nothing.
        Ok(FileOptions::new().immutable(true).create_stream(file)?)
    }
}

/// Returns whether no later call on `reference` can succeed.
pub fn has_ended(reference: &impl Remote) -> bool {
    matches!(reference.state(), ReferenceState::Failed(_) | ReferenceState::Broken(_))
}

/// Returns once the host of `shard` has been unreachable for [`SHARD_RESTART_TIMEOUT`], and `giver` is not.
async fn wait_for_outage(shard: &impl Remote, giver: &GiverRef) {
    loop {
        if !is_unreachable(&shard.wait_for_state(is_unreachable).await) {
            return std::future::pending().await;
        }
        let recovery = shard.wait_for_state(|state| !is_unreachable(state));
        if tokio::time::timeout(SHARD_RESTART_TIMEOUT, recovery).await.is_err()
            && giver.state() == ReferenceState::Healthy
        {
            return;
        }
    }
}
