//! The bytes of payloads and streams, and how their calls are recorded.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use bytes::Bytes;
use tercet_check::{Digest, Outcome};
use tercet_proto::{CallError, RejectReason};

use crate::random::Random;

pub const KIB: usize = 1024;
/// The transfer of a larger argument or result postpones its call's timeout, as that of a stream does.
pub const MAX_INLINE_BYTES: usize = 66 * KIB;

static CONTENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut random = Random::new(0);
    std::iter::repeat_with(|| random.draw_bytes()).flatten().take(2048 * KIB).collect()
});

/// Returns `length` random bytes, below 2 MiB, that depend only on the arguments.
pub fn slice_content(offset: usize, length: usize) -> Bytes {
    Bytes::from_static(&CONTENT[offset % (CONTENT.len() - length)..][..length])
}

pub fn compute_digest(payload: &[u8]) -> Digest {
    rustc_hash::FxBuildHasher.hash_one(payload) as Digest
}

pub fn convert_outcome(result: Result<Digest, &CallError>) -> Outcome {
    match result {
        Ok(digest) => Outcome::Result(digest),
        Err(CallError::NotExecuted(RejectReason::Expired { .. })) => Outcome::Expired,
        Err(CallError::NotExecuted(RejectReason::Overloaded { .. })) => Outcome::Overloaded,
        Err(CallError::NotExecuted(_)) => Outcome::NotExecuted,
        Err(CallError::OutcomeUnknown(_)) => Outcome::Unknown,
    }
}
