//! The object that is handed off.
#![allow(missing_docs, reason = "the methods of a test object")]

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use rand::{RngCore, SeedableRng};
use tercet::{ByteStream, Context, MessageStream};
use tokio::io::AsyncReadExt;

#[tercet::interface]
pub trait Log {
    /// Returns the entry's index.
    async fn append(&self, entry: u64, padding: Bytes) -> usize;
    async fn read(&self) -> Vec<u64>;
    async fn sleep(&self, duration: Duration);
    async fn echo(&self, bytes: Bytes) -> Bytes;
    /// Returns whether the stream has the bytes of `generate_bytes(length)`, or its error.
    async fn upload(&self, length: usize, stream: ByteStream) -> Result<bool, String>;
    async fn download(&self, length: usize) -> ByteStream;
    async fn tail(&self) -> MessageStream<u64>;
    /// Appends `entry` once the call is cancelled.
    async fn append_when_cancelled(&self, context: Context, entry: u64);
    /// Appends `entry` to `target`, and returns its entries.
    async fn append_to(&self, target: LogRef, entry: u64) -> Result<Vec<u64>, String>;
}

pub struct LogServer {
    entries: Arc<Mutex<Vec<u64>>>,
    live_count: Arc<AtomicU64>,
}

impl LogServer {
    /// `live_count` counts this object until it is dropped.
    pub fn new(live_count: Arc<AtomicU64>) -> Self {
        Self::with_entries(Arc::default(), live_count)
    }

    /// `entries` stands for the storage of a persistent object.
    pub fn with_entries(entries: Arc<Mutex<Vec<u64>>>, live_count: Arc<AtomicU64>) -> Self {
        live_count.fetch_add(1, Ordering::Relaxed);
        Self { entries, live_count }
    }
}

impl Drop for LogServer {
    fn drop(&mut self) {
        self.live_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Log for LogServer {
    async fn append(&self, entry: u64, _padding: Bytes) -> usize {
        let mut entries = self.entries.lock().unwrap();
        entries.push(entry);
        entries.len() - 1
    }

    async fn read(&self) -> Vec<u64> {
        self.entries.lock().unwrap().clone()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn echo(&self, bytes: Bytes) -> Bytes {
        bytes
    }

    async fn upload(&self, length: usize, mut stream: ByteStream) -> Result<bool, String> {
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).await.map_err(|error| error.to_string())?;
        Ok(bytes == generate_bytes(length))
    }

    async fn download(&self, length: usize) -> ByteStream {
        generate_bytes(length).into()
    }

    async fn tail(&self) -> MessageStream<u64> {
        MessageStream::from_stream(stream::iter(self.read().await.into_iter().map(Ok)))
    }

    async fn append_when_cancelled(&self, context: Context, entry: u64) {
        context.cancelled().await;
        self.append(entry, Bytes::new()).await;
    }

    async fn append_to(&self, target: LogRef, entry: u64) -> Result<Vec<u64>, String> {
        target.append(entry, Bytes::new()).await.map_err(|error| error.to_string())?;
        target.read().await.map_err(|error| error.to_string())
    }
}

/// Returns pseudorandom bytes that depend only on `length`. An odd period keeps misplaced chunks from matching.
pub fn generate_bytes(length: usize) -> Bytes {
    let mut period = vec![0; length.min(65_537)];
    rand::rngs::SmallRng::seed_from_u64(length as u64).fill_bytes(&mut period);
    Bytes::from(period.repeat(length / 65_537 + 1)).split_to(length)
}
