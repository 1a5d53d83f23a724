//! The test service.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet::{ByteStream, Bytes, Context};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::harness::KIB;

#[tercet::interface]
pub trait Shard {
    async fn store(&self, data: Bytes) -> usize;
    #[concurrent]
    async fn load_after_barrier(&self, length: usize) -> Bytes;
    #[concurrent]
    async fn upload(&self, data: ByteStream) -> Result<usize, String>;
    async fn upload_in_order(&self, data: ByteStream) -> Result<usize, String>;
    #[concurrent]
    async fn download(&self, length: usize) -> ByteStream;
    async fn block_thread(&self, duration: Duration);
    async fn hang(&self, reference: ShardRef, padding: Bytes);
    async fn create_objects(&self, context: Context, count: usize) -> Vec<ShardRef>;
}

#[derive(Default)]
pub struct ShardState {
    pub barrier: CancellationToken,
    /// Counts calls of `load_after_barrier` and `block_thread`.
    pub started_count: AtomicUsize,
}

#[derive(Default)]
pub struct TestShard(pub Arc<ShardState>);

impl Shard for TestShard {
    async fn store(&self, data: Bytes) -> usize {
        data.len()
    }

    async fn load_after_barrier(&self, length: usize) -> Bytes {
        self.0.started_count.fetch_add(1, Relaxed);
        self.0.barrier.cancelled().await;
        sleep(Duration::from_millis(20)).await;
        vec![7; length].into()
    }

    async fn upload(&self, data: ByteStream) -> Result<usize, String> {
        count_bytes(data).await
    }

    async fn upload_in_order(&self, data: ByteStream) -> Result<usize, String> {
        count_bytes(data).await
    }

    async fn download(&self, length: usize) -> ByteStream {
        create_stream(length)
    }

    async fn block_thread(&self, duration: Duration) {
        self.0.started_count.fetch_add(1, Relaxed);
        std::thread::sleep(duration);
    }

    async fn hang(&self, _reference: ShardRef, _padding: Bytes) {
        std::future::pending().await
    }

    async fn create_objects(&self, context: Context, count: usize) -> Vec<ShardRef> {
        (0..count).map(|_| ShardRef::new(context.node(), Self::default())).collect()
    }
}

pub fn create_bytes(length: usize) -> Bytes {
    vec![0; length].into()
}

pub fn create_stream(length: usize) -> ByteStream {
    ByteStream::from_reader(tokio::io::repeat(7).take(length as u64))
}

pub async fn count_bytes(mut stream: ByteStream) -> Result<usize, String> {
    let length = tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await;
    length.map(|length| length as usize).map_err(|error| error.to_string())
}

#[derive(Clone, Copy)]
pub enum Direction {
    Upload,
    Download,
}

pub const DIRECTIONS: [Direction; 2] = [Direction::Upload, Direction::Download];

pub async fn transfer_stream(shard: ShardRef, direction: Direction, length: usize) -> Result<(), String> {
    let received = match direction {
        Direction::Upload => shard.upload(create_stream(length)).await.map_err(|error| error.to_string())??,
        Direction::Download => count_bytes(shard.download(length).await.map_err(|error| error.to_string())?).await?,
    };
    assert_eq!(received, length);
    Ok(())
}

/// Runs `count` concurrent transfers on each of `shards`, and asserts that all succeed.
pub async fn run_transfers(shards: &[ShardRef], count: usize, direction: Direction, length: usize) {
    let shards = shards.iter().cycle().take(count * shards.len());
    let transfers: tokio::task::JoinSet<_> =
        shards.map(|shard| transfer_stream(shard.clone(), direction, length)).collect();
    transfers.join_all().await.into_iter().for_each(Result::unwrap);
}

/// Asserts that small calls, large calls and streams all succeed.
pub async fn assert_healthy(shard: &ShardRef) {
    for length in [64, 100 * KIB, 1024 * KIB] {
        assert_eq!(shard.store(create_bytes(length)).await, Ok(length));
        for direction in DIRECTIONS {
            transfer_stream(shard.clone(), direction, 8 * length).await.unwrap();
        }
    }
}
