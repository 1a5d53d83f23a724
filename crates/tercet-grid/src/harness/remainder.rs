//! The part of a resumable artifact that has not arrived yet.
//!
//! An interrupted stream lacks its digest, so the reader compares every byte with the generated content instead.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tercet::ByteStream;

use super::{
    artifact::{Artifact, CHUNK_BYTES},
    message::{Request, TransferOutcome},
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Remainder {
    pub artifact: Artifact,
    /// A multiple of [`CHUNK_BYTES`], and below the artifact's length unless it is 0.
    pub offset: u64,
}

impl Remainder {
    /// Returns the whole artifact of `request`.
    pub fn from_request(request: &Request) -> Self {
        Self { artifact: Artifact::from_request(request), offset: 0 }
    }

    /// Reads `stream` to its end. Calls `store_offset` with each later offset up to which the content was correct.
    pub async fn read_stream(self, mut stream: ByteStream, mut store_offset: impl FnMut(u64)) -> TransferOutcome {
        let mut expected_chunks = self.artifact.generate_chunks_from(self.offset);
        let (mut expected, mut offset) = (Bytes::new(), self.offset);
        loop {
            let mut actual = match stream.chunk().await {
                Ok(Some(chunk)) => chunk,
                Ok(None) if expected.is_empty() && expected_chunks.next().is_none() => return TransferOutcome::Intact,
                Ok(None) => return TransferOutcome::Corrupt,
                Err(error) => return TransferOutcome::Interrupted(error.to_string()),
            };
            while !actual.is_empty() {
                if expected.is_empty() {
                    let Some(chunk) = expected_chunks.next() else { return TransferOutcome::Corrupt };
                    expected = chunk;
                }
                let length = actual.len().min(expected.len());
                if actual[..length] != expected[..length] {
                    return TransferOutcome::Corrupt;
                }
                actual.advance(length);
                expected.advance(length);
                if expected.is_empty() && offset + (CHUNK_BYTES as u64) < self.artifact.byte_count {
                    offset += CHUNK_BYTES as u64;
                    store_offset(offset);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures_util::stream;

    use super::*;

    const CHUNK: u64 = CHUNK_BYTES as u64;
    const ARTIFACT: Artifact = Artifact { seed: 1, byte_count: 3 * CHUNK };

    async fn read_bytes(offset: u64, bytes: &[u8], error: Option<io::Error>) -> (TransferOutcome, u64) {
        let chunks = bytes.chunks(50_000).map(|chunk| Ok(Bytes::copy_from_slice(chunk))).chain(error.map(Err));
        let (stream, mut stored_offset) = (ByteStream::from_stream(stream::iter(Vec::from_iter(chunks))), offset);
        let outcome = Remainder { artifact: ARTIFACT, offset }.read_stream(stream, |new| stored_offset = new).await;
        (outcome, stored_offset)
    }

    fn generate_remainder(offset: u64) -> Vec<u8> {
        ARTIFACT.generate_chunks_from(offset).flatten().collect()
    }

    #[tokio::test]
    async fn interrupted_artifact_continues_after_its_last_whole_chunk() {
        let (whole, remainder) = (generate_remainder(0), generate_remainder(CHUNK));
        let (outcome, offset) = read_bytes(0, &whole[..2 * CHUNK_BYTES - 1], Some(io::Error::other("killed"))).await;
        assert!(matches!(outcome, TransferOutcome::Interrupted(_)) && offset == CHUNK, "{outcome:?} at {offset}");
        assert!(remainder[..2 * CHUNK_BYTES] == whole[CHUNK_BYTES..3 * CHUNK_BYTES]);
        assert_eq!(read_bytes(offset, &remainder, None).await, (TransferOutcome::Intact, 2 * CHUNK));
    }

    #[tokio::test]
    async fn altered_truncated_extended_and_shifted_remainders_are_corrupt() {
        let bytes = generate_remainder(CHUNK);
        let mut altered = bytes[..1000].to_vec();
        altered[500] ^= 1;
        assert_eq!(read_bytes(CHUNK, &altered, Some(io::Error::other("killed"))).await.0, TransferOutcome::Corrupt);
        for bytes in
            [&bytes[..CHUNK_BYTES], &bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &generate_remainder(0)]
        {
            assert_eq!(read_bytes(CHUNK, bytes, None).await.0, TransferOutcome::Corrupt);
        }
    }
}
