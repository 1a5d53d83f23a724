//! Generated payloads.
//!
//! An artifact is pseudorandom bytes followed by their digest, so that neither end stores it or generates it twice.

use std::{hash::Hasher, io, time::Instant};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tercet::ByteStream;
use twox_hash::XxHash3_64;

use super::message::{Request, TransferOutcome};
use crate::{
    measure::{Phase, PhaseRecorder},
    workload::Artifacts,
};

/// Takes about 10 us to generate and hash, which is the longest that a call waits for it.
pub const CHUNK_BYTES: usize = 128 << 10;
pub const DIGEST_BYTES: usize = size_of::<u64>();

/// Returns `length` incompressible bytes that depend only on `seed`.
///
/// The compiler vectorizes these independent xorshift generators. A scalar one is five times slower, and would hide
/// the cost of the transport in bulk measurements (`journal/decisions/testing/fault-workloads.md`).
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut states: [u64; 16] = SmallRng::seed_from_u64(seed).random();
    let block_count = (length + DIGEST_BYTES).div_ceil(size_of_val(&states));
    let generate_block = move |_| {
        for state in &mut states {
            *state ^= *state << 7;
            *state ^= *state >> 9;
        }
        states.map(u64::to_le_bytes)
    };
    let mut bytes = (0..block_count).map(generate_block).collect::<Vec<_>>().into_flattened().into_flattened();
    // The remaining capacity fits a digest.
    bytes.truncate(length);
    bytes
}

/// Identifies the contents of an artifact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Artifact {
    pub seed: u64,
    pub byte_count: u64,
}

impl Artifact {
    /// Returns the artifact of `request`, which fails verification as the artifact of another call.
    pub fn from_request(request: &Request) -> Self {
        Self { seed: request.compute_digest().into(), byte_count: request.byte_count }
    }

    /// Generates the artifact on demand. The last chunk ends with the digest.
    pub fn generate_chunks(self) -> impl Iterator<Item = Bytes> + Send {
        self.generate_chunks_from(0)
    }

    /// Omits the chunks before `start`, a multiple of [`CHUNK_BYTES`]. The digest covers the others.
    pub fn generate_chunks_from(self, start: u64) -> impl Iterator<Item = Bytes> + Send {
        let mut hasher = XxHash3_64::new();
        let (mut rng, recorder) = (SmallRng::seed_from_u64(self.seed), PhaseRecorder::get_current());
        (0..start / CHUNK_BYTES as u64).for_each(|_| _ = rng.random::<u64>());
        (start..self.byte_count.max(1)).step_by(CHUNK_BYTES).map(move |offset| {
            let (remaining_bytes, step) =
                (self.byte_count - offset, recorder.as_ref().map(|recorder| (recorder, Instant::now())));
            let mut chunk = generate_bytes(rng.random(), remaining_bytes.min(CHUNK_BYTES as u64) as usize);
            hasher.write(&chunk);
            if let Some((recorder, start)) = step {
                recorder.record_chunk(Phase::Source, start, offset + chunk.len() as u64, self.byte_count);
            }
            if chunk.len() as u64 == remaining_bytes {
                chunk.extend(self.finish_digest(&hasher));
            }
            chunk.into()
        })
    }

    /// Returns a stream of the chunks from `start` on, which lets other tasks run between them.
    pub fn create_stream(self, start: u64) -> ByteStream {
        let mut chunks = self.generate_chunks_from(start);
        if self.byte_count - start <= CHUNK_BYTES as u64 {
            return chunks.next().unwrap_or_default().into();
        }
        ByteStream::from_stream(futures_util::stream::unfold(chunks, async |mut chunks| {
            tokio::task::yield_now().await;
            chunks.next().map(|chunk| (io::Result::Ok(chunk), chunks))
        }))
    }

    /// Like [`Self::create_stream`]. The seed determines whether it is in the `known_length_share` of `spec`.
    pub fn create_declared_stream(self, start: u64, spec: &Artifacts) -> ByteStream {
        match SmallRng::seed_from_u64(!self.seed).random_bool(spec.known_length_share) {
            true => self.create_stream(start).with_length(self.byte_count - start + DIGEST_BYTES as u64),
            false => self.create_stream(start),
        }
    }

    fn finish_digest(self, hasher: &XxHash3_64) -> [u8; DIGEST_BYTES] {
        (hasher.finish() ^ self.seed).to_le_bytes()
    }
}

/// Checks the length and the digest of an artifact as it arrives.
pub struct Verifier {
    artifact: Artifact,
    hasher: XxHash3_64,
    remaining_bytes: u64,
    /// What followed the content.
    trailer: Vec<u8>,
    recorder: Option<PhaseRecorder>,
}

impl Verifier {
    pub fn new(artifact: Artifact) -> Self {
        Self {
            artifact,
            hasher: XxHash3_64::new(),
            remaining_bytes: artifact.byte_count,
            trailer: Vec::new(),
            recorder: PhaseRecorder::get_current(),
        }
    }

    pub fn add_chunk(&mut self, chunk: &[u8]) {
        let (content, trailer) = chunk.split_at(self.remaining_bytes.min(chunk.len() as u64) as usize);
        let step = self.recorder.as_ref().map(|recorder| (recorder, Instant::now()));
        self.hasher.write(content);
        self.remaining_bytes -= content.len() as u64;
        if let Some((recorder, start)) = step {
            let byte_count = self.artifact.byte_count;
            recorder.record_chunk(Phase::Reader, start, byte_count - self.remaining_bytes, byte_count);
        }
        if self.trailer.len() <= DIGEST_BYTES {
            self.trailer.extend_from_slice(trailer);
        }
    }

    /// Returns the outcome of an artifact whose stream has ended normally.
    pub fn finish(self) -> TransferOutcome {
        match self.trailer == self.artifact.finish_digest(&self.hasher) {
            true => TransferOutcome::Intact,
            false => TransferOutcome::Corrupt,
        }
    }

    /// Reads `stream` to its end.
    pub async fn read_stream(mut self, mut stream: ByteStream) -> TransferOutcome {
        loop {
            match stream.chunk().await {
                Ok(Some(chunk)) => self.add_chunk(&chunk),
                Ok(None) => return self.finish(),
                Err(error) => return TransferOutcome::Interrupted(error.to_string()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::load_smoke;

    fn generate_artifact(artifact: Artifact) -> Vec<u8> {
        artifact.generate_chunks().flatten().collect()
    }

    fn verify_bytes(artifact: Artifact, bytes: &[u8]) -> TransferOutcome {
        let mut verifier = Verifier::new(artifact);
        bytes.chunks(1003).for_each(|chunk| verifier.add_chunk(chunk));
        verifier.finish()
    }

    #[test]
    fn artifacts_verify_at_every_chunk_boundary() {
        for length in [0, 1, 1000, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES] {
            let artifact = Artifact { seed: 1, byte_count: length as u64 };
            let bytes = generate_artifact(artifact);
            assert_eq!(bytes.len(), length + DIGEST_BYTES);
            assert_eq!(verify_bytes(artifact, &bytes), TransferOutcome::Intact, "length {length}");
        }
    }

    #[tokio::test]
    async fn known_length_share_of_streams_declare_their_length() {
        let spec = load_smoke(&["artifacts.known_length_share=0.25"]).artifacts;
        let mut declared_count = 0;
        for seed in 0..200 {
            let artifact = Artifact { seed, byte_count: CHUNK_BYTES as u64 + 1 };
            let stream = artifact.create_declared_stream(0, &spec);
            declared_count += usize::from(stream.length().is_some());
            assert_eq!(Verifier::new(artifact).read_stream(stream).await, TransferOutcome::Intact);
        }
        assert!((30..70).contains(&declared_count), "{declared_count} of 200 streams declare their length");
    }

    #[test]
    fn altered_truncated_extended_and_substituted_artifacts_are_corrupt() {
        let artifact = Artifact { seed: 1, byte_count: 5000 };
        let bytes = generate_artifact(artifact);
        let mut altered = bytes.clone();
        altered[2500] ^= 1;
        let substituted = generate_artifact(Artifact { seed: 2, ..artifact });
        for bytes in [altered, bytes[..5000].to_vec(), [&bytes[..], &[0]].concat(), substituted] {
            assert_eq!(verify_bytes(artifact, &bytes), TransferOutcome::Corrupt);
        }
    }
}
