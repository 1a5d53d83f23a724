//! Incompressible test data that a sender produces without copying and a receiver checks byte for byte.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use rand::{RngCore, SeedableRng, rngs::SmallRng};

pub const CHUNK_BYTES: usize = 256 * 1024;
/// Consecutive chunks and payloads start at different offsets of the data, so that a reordering is detected.
const SHIFT_COUNT: u64 = 4093;
const MAX_PAYLOAD_BYTES: usize = 16 << 20;

static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);
static SMALL_DATA: LazyLock<&[u8]> = LazyLock::new(|| generate_data(CHUNK_BYTES));
static LARGE_DATA: LazyLock<&[u8]> = LazyLock::new(|| generate_data(MAX_PAYLOAD_BYTES));

/// Returns the payload of the call with the ID `call_id`.
pub fn get_payload(call_id: u64, byte_count: usize) -> Bytes {
    let data = if byte_count <= CHUNK_BYTES { *SMALL_DATA } else { *LARGE_DATA };
    Bytes::from_static(&data[(call_id % SHIFT_COUNT) as usize..][..byte_count])
}

/// Sends a payload through `echo` and checks that the reply is identical.
pub async fn check_echo<R: AsRef<[u8]>>(
    call_id: u64,
    byte_count: usize,
    echo: impl AsyncFnOnce(Bytes) -> Result<R>,
) -> Result<()> {
    let payload = get_payload(call_id, byte_count);
    ensure!(echo(payload.clone()).await?.as_ref() == payload, "the reply to call {call_id} differs from its request");
    Ok(())
}

/// Returns the stream's bytes from `offset` to the next chunk boundary, or to `end` if that is nearer.
pub fn get_chunk(offset: u64, end: u64) -> Bytes {
    let chunk = get_payload(offset / CHUNK_BYTES as u64, CHUNK_BYTES).slice(offset as usize % CHUNK_BYTES..);
    chunk.slice(..chunk.len().min((end - offset) as usize))
}

/// Returns the offset of each chunk of a stream of `byte_count` bytes.
pub fn list_offsets(byte_count: u64) -> impl Iterator<Item = u64> {
    (0..byte_count).step_by(CHUNK_BYTES)
}

pub fn generate_stream(byte_count: u64) -> impl Stream<Item = Bytes> {
    futures::stream::iter(list_offsets(byte_count).map(move |offset| get_chunk(offset, byte_count)))
}

/// Generates 100 bytes a second without end.
pub fn generate_slow_stream() -> impl Stream<Item = Bytes> {
    futures::stream::iter((0..).step_by(100)).then(async |offset| {
        tokio::time::sleep(Duration::from_secs(1)).await;
        get_chunk(offset, offset + 100)
    })
}

/// Checks `chunks` at 10,000 bytes a second.
pub async fn check_slow_stream<E: Into<anyhow::Error>>(chunks: impl Stream<Item = Result<Bytes, E>>) -> Result<()> {
    let delay_chunk = async |chunk: Bytes| {
        tokio::time::sleep(Duration::from_micros(100 * chunk.len() as u64)).await;
        Ok(chunk)
    };
    check_stream(chunks.and_then(delay_chunk)).await.map(drop)
}

/// Checks that `data` is the stream's content at `offset`, and returns the offset after it.
pub fn check_chunk(mut offset: u64, mut data: &[u8]) -> Result<u64> {
    let end = offset + data.len() as u64;
    while offset < end {
        let expected = get_chunk(offset, end);
        ensure!(data.starts_with(&expected), "the {} bytes at stream offset {offset} are corrupt", expected.len());
        data = &data[expected.len()..];
        offset += expected.len() as u64;
    }
    Ok(end)
}

/// Returns the stream bytes that this process has received, those of unfinished streams included.
pub fn count_received_bytes() -> u64 {
    RECEIVED_BYTES.load(Ordering::Relaxed)
}

pub fn add_received_bytes(byte_count: usize) {
    RECEIVED_BYTES.fetch_add(byte_count as u64, Ordering::Relaxed);
}

/// Checks the content of `chunks` and returns its length.
pub async fn check_stream<E: Into<anyhow::Error>>(chunks: impl Stream<Item = Result<Bytes, E>>) -> Result<u64> {
    let chunks = chunks.err_into().inspect_ok(|chunk| add_received_bytes(chunk.len()));
    chunks.try_fold(0, |offset, chunk| std::future::ready(check_chunk(offset, &chunk))).await
}

pub fn check_length(actual: u64, expected: u64) -> Result<()> {
    ensure!(actual == expected, "the stream ended at offset {actual}, expected {expected}");
    Ok(())
}

fn generate_data(byte_count: usize) -> &'static [u8] {
    let mut data = vec![0; byte_count + SHIFT_COUNT as usize];
    SmallRng::seed_from_u64(1).fill_bytes(&mut data);
    data.leak()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTE_COUNT: u64 = 3 * CHUNK_BYTES as u64 + 17;

    fn collect_stream() -> Vec<u8> {
        list_offsets(BYTE_COUNT).flat_map(|offset| get_chunk(offset, BYTE_COUNT)).collect()
    }

    #[test]
    fn accepts_any_chunk_boundaries() {
        assert_eq!(collect_stream().chunks(100_003).try_fold(0, check_chunk).unwrap(), BYTE_COUNT);
    }

    #[test]
    fn rejects_corrupt_and_reordered_data() {
        let mut corrupt = collect_stream();
        *corrupt.last_mut().unwrap() ^= 1;
        assert!(check_chunk(0, &corrupt).is_err());
        assert!(check_chunk(0, &get_chunk(CHUNK_BYTES as u64, BYTE_COUNT)).is_err());
    }

    #[tokio::test]
    async fn rejects_the_reply_to_another_call() {
        assert!(check_echo(1, 64, async |payload| Ok(payload)).await.is_ok());
        assert!(check_echo(1, 64, async |_| Ok(get_payload(2, 64))).await.is_err());
    }
}
