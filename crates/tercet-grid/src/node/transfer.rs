//! Uploads and downloads on a reference, and their resumption after an interruption.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use tercet::TimingPhase;

use super::{
    blob::{StampedeBlob, find_blob},
    interface::Download,
    reference::{RecordedReference, record_timings},
    slow_reading::throttle_download,
};
use crate::{
    harness::{
        artifact::{Artifact, Verifier},
        driver::Driver,
        history::SentCall,
        message::{CallOutcome, Method, Request, TransferOutcome},
        remainder::Remainder,
        schedule::{CallShape, Transfer},
    },
    measure::Class,
};

/// A resumable artifact fails after this many consecutive attempts that do not raise its offset.
const MAX_ATTEMPTS_WITHOUT_PROGRESS: u32 = 3;

/// Transfers an artifact, or downloads the blob of the stampede that `class` names. Returns whether it arrived intact.
pub fn transfer_artifact(
    reference: &Arc<RecordedReference>,
    transfer: Transfer,
    class: Class,
) -> impl Future<Output = bool> + use<> {
    let Transfer { is_upload, byte_count } = transfer;
    let blob = match class {
        Class::Stampede(index) if !is_upload => find_blob(index).map(|blob| (index, blob)),
        _ => None,
    };
    if reference.history.driver.workload().artifacts.resumable && blob.is_none() {
        return Box::pin(transfer_with_resumption(reference.clone(), transfer)).left_future();
    }
    let attempt = match is_upload {
        true => upload(reference, byte_count, None).left_future(),
        false => download(reference, byte_count, blob, None).map(|(outcome, _)| outcome).right_future(),
    };
    attempt.map(CallOutcome::is_success).right_future()
}

async fn transfer_with_resumption(reference: Arc<RecordedReference>, transfer: Transfer) -> bool {
    let (driver, Transfer { is_upload, byte_count }) = (reference.history.driver, transfer);
    let (artifact, mut offset, mut attempt_count) = (Artifact { seed: driver.allocate_id(), byte_count }, 0, 0);
    while attempt_count < MAX_ATTEMPTS_WITHOUT_PROGRESS {
        let remainder = Some(Remainder { artifact, offset });
        let (outcome, next_offset) = match is_upload {
            true => match upload(&reference, byte_count, remainder).await {
                CallOutcome::Unknown => fetch_upload_offset(&reference, artifact).await,
                outcome => (outcome, offset),
            },
            false => download(&reference, byte_count, None, remainder).await,
        };
        if outcome != CallOutcome::Unknown {
            if outcome.is_success() && offset > 0 {
                driver.meter().record_resumed_artifact();
            }
            return outcome.is_success();
        }
        attempt_count = if next_offset > offset { 0 } else { attempt_count + 1 };
        offset = offset.max(next_offset);
    }
    false
}

fn upload(
    reference: &RecordedReference,
    byte_count: u64,
    remainder: Option<Remainder>,
) -> impl Future<Output = CallOutcome> + use<> {
    let (history, (sent, request, timeout)) =
        (reference.history.clone(), start_call(reference, Method::Put, byte_count));
    let Remainder { artifact, offset } = remainder.unwrap_or_else(|| Remainder::from_request(&request));
    let stream = artifact.create_declared_stream(offset, &history.driver.workload().artifacts);
    let tracker = stream.track_timings();
    let call = reference.remote.put(request, stream, remainder).timeout(timeout);
    async move {
        let (result, timings) = call.timed().await;
        // The call's later phases overlap the stream's.
        let is_before_stream = |&(phase, _): &_| matches!(phase, TimingPhase::Handshake | TimingPhase::Fence);
        let is_wait =
            |&(phase, _): &_| matches!(phase, TimingPhase::Admission | TimingPhase::Source | TimingPhase::Reader);
        let stream_timings = tracker.timings();
        let phases = || timings.iter().filter(is_before_stream).chain(stream_timings.iter().filter(is_wait));
        // The wait at the host counts as far as no wait of the stream already covers it.
        let uncovered = timings.total().saturating_sub(phases().map(|(_, duration)| duration).sum());
        record_timings(phases().chain([(TimingPhase::Queue, timings.get(TimingPhase::Queue).min(uncovered))]));
        match (history.record_end(sent, result.as_ref().map(|(reply, _)| reply)), result) {
            (CallOutcome::Success, Ok((_, outcome))) => check_transfer(history.driver, sent, outcome),
            (outcome, _) => outcome,
        }
    }
}

/// Returns the outcome of the interrupted upload, which is a failure if this call is one, and the host's offset or 0.
async fn fetch_upload_offset(reference: &RecordedReference, artifact: Artifact) -> (CallOutcome, u64) {
    let (sent, request, timeout) = start_call(reference, Method::GetUploadOffset, 0);
    let result = reference.remote.get_upload_offset(request, artifact).timeout(timeout).await;
    match reference.history.record_end(sent, result.as_ref().map(|(reply, _)| reply)) {
        CallOutcome::Failure => (CallOutcome::Failure, 0),
        _ => (CallOutcome::Unknown, result.map_or(0, |(_, offset)| offset)),
    }
}

/// The future also returns the offset that a download of `remainder` has reached, or 0 if it got no further.
fn download(
    reference: &RecordedReference,
    byte_count: u64,
    blob: Option<(u32, &'static StampedeBlob)>,
    remainder: Option<Remainder>,
) -> impl Future<Output = (CallOutcome, u64)> + use<> {
    let (history, (sent, request, timeout)) =
        (reference.history.clone(), start_call(reference, Method::Get, byte_count));
    let artifact = remainder.unwrap_or_else(|| Remainder::from_request(&request)).artifact;
    let call = reference.remote.get(request, blob.map(|(index, _)| index), remainder).timeout(timeout);
    async move {
        let ((result, timings), mut offset) = (call.timed().await, 0);
        record_timings(timings.iter());
        let download = match (history.record_end(sent, result.as_ref().map(|(reply, _)| reply)), result) {
            (CallOutcome::Success, Ok((_, download))) => download,
            (outcome, _) => return (outcome, offset),
        };
        let outcome = match (download, blob) {
            (Download::Stream(stream), None) => {
                let tracker = stream.track_timings();
                let stream = throttle_download(history.driver, artifact, stream);
                let outcome = match remainder {
                    Some(remainder) => Box::pin(remainder.read_stream(stream, |verified| offset = verified)).await,
                    None => Verifier::new(artifact).read_stream(stream).await,
                };
                record_timings(timings.iter().chain(tracker.timings().iter()));
                outcome
            }
            (Download::Blob(reference), Some((_, blob))) => Box::pin(blob.fetch_content(&reference)).await,
            _ => TransferOutcome::Corrupt,
        };
        (check_transfer(history.driver, sent, outcome), offset)
    }
}

fn start_call(reference: &RecordedReference, method: Method, byte_count: u64) -> (SentCall, Request, Duration) {
    let timeout = Duration::from_secs_f64(reference.history.driver.workload().artifacts.stall_deadline_s);
    let (sent, request) =
        reference.history.record_send(method, CallShape { byte_count, ..CallShape::default() }, timeout);
    (sent, request, timeout)
}

fn check_transfer(driver: &Driver, call: SentCall, outcome: TransferOutcome) -> CallOutcome {
    match outcome {
        TransferOutcome::Intact => CallOutcome::Success,
        TransferOutcome::Interrupted(cause) => {
            driver.log(format_args!("the artifact of {} failed: {cause}", call.id));
            CallOutcome::Unknown
        }
        TransferOutcome::Corrupt => {
            driver.meter().record_wrong_answer(format!("the artifact of {} has a wrong length or content", call.id));
            CallOutcome::Failure
        }
    }
}
