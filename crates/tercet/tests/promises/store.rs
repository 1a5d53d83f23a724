//! The object that every test node hosts.

use std::io;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tercet::{ByteStream, Bytes, Context};
use tokio_util::sync::CancellationToken;

pub const MIB: u64 = 1 << 20;

/// Streams repeat this pattern. Its length is prime, so a lost or repeated chunk shifts it.
static PATTERN: LazyLock<Bytes> = LazyLock::new(|| SmallRng::seed_from_u64(1).random_iter().take(65_521).collect());

#[tercet::interface]
pub trait Store {
    /// Logs `entry`.
    async fn append(&self, entry: u32);
    async fn append_padded(&self, entry: u32, padding: Bytes);
    /// Blocks its queue until the test cancels [`StoreState::barrier`].
    async fn wait_for_barrier(&self);
    /// Saves `reference` in [`StoreState::references`].
    async fn save_reference(&self, reference: StoreRef);
    /// Calls `append(entry)` on `reference` at once, and returns whether that succeeded.
    async fn append_through(&self, reference: StoreRef, entry: u32) -> bool;
    async fn take_reference(&self) -> Result<StoreRef, String>;
    /// Logs `entry`, and returns a new object with the same state.
    async fn create_child(&self, context: Context, entry: u32) -> StoreRef;
    /// Returns the length of a stream from [`generate_stream`].
    async fn upload(&self, data: ByteStream) -> Result<u64, String>;
    async fn download(&self, length: u64) -> ByteStream;
    /// Logs `length`, and returns that many bytes.
    async fn read_bytes(&self, length: u32) -> Bytes;
    /// Like `read_bytes`, after the test has cancelled [`StoreState::barrier`].
    #[concurrent]
    async fn read_bytes_after_barrier(&self, length: u32) -> Bytes;
    async fn wait_for_cancellation(&self, context: Context);
}

#[derive(Default)]
pub struct StoreState {
    pub entries: Mutex<Vec<u32>>,
    pub references: Mutex<Vec<StoreRef>>,
    pub upload_results: Mutex<Vec<Result<u64, String>>>,
    pub barrier: CancellationToken,
}

pub struct TestStore(pub Arc<StoreState>);

impl Store for TestStore {
    async fn append(&self, entry: u32) {
        self.0.entries.lock().push(entry);
    }

    async fn append_padded(&self, entry: u32, _padding: Bytes) {
        self.append(entry).await;
    }

    async fn wait_for_barrier(&self) {
        self.0.barrier.cancelled().await;
    }

    async fn save_reference(&self, reference: StoreRef) {
        self.0.references.lock().push(reference);
    }

    async fn append_through(&self, reference: StoreRef, entry: u32) -> bool {
        reference.append(entry).await.is_ok()
    }

    async fn take_reference(&self) -> Result<StoreRef, String> {
        self.0.references.lock().pop().ok_or_else(|| "no saved reference".into())
    }

    async fn create_child(&self, context: Context, entry: u32) -> StoreRef {
        self.append(entry).await;
        StoreRef::new(context.node(), Self(self.0.clone()))
    }

    async fn upload(&self, data: ByteStream) -> Result<u64, String> {
        let result = verify_stream(data).await.map_err(|error| error.to_string());
        self.0.upload_results.lock().push(result.clone());
        result
    }

    async fn download(&self, length: u64) -> ByteStream {
        generate_stream(length)
    }

    async fn read_bytes(&self, length: u32) -> Bytes {
        self.append(length).await;
        create_padding(length.into())
    }

    async fn read_bytes_after_barrier(&self, length: u32) -> Bytes {
        self.wait_for_barrier().await;
        self.read_bytes(length).await
    }

    async fn wait_for_cancellation(&self, context: Context) {
        context.cancelled().await;
    }
}

pub fn create_padding(length: u64) -> Bytes {
    vec![0; length as usize].into()
}

pub fn generate_stream(length: u64) -> ByteStream {
    let get_chunk = move |offset: u64| Ok(PATTERN.slice(..(length - offset).min(PATTERN.len() as u64) as usize));
    ByteStream::from_stream(futures_util::stream::iter((0..length).step_by(PATTERN.len()).map(get_chunk)))
}

/// Compares every byte with the pattern, and returns the length.
pub async fn verify_stream(mut stream: ByteStream) -> io::Result<u64> {
    let mut length = 0;
    while let Some(mut chunk) = stream.chunk().await? {
        while !chunk.is_empty() {
            let expected = &PATTERN[(length % PATTERN.len() as u64) as usize..];
            let actual = chunk.split_to(expected.len().min(chunk.len()));
            assert!(expected.starts_with(&actual), "wrong bytes after offset {length}");
            length += actual.len() as u64;
        }
    }
    Ok(length)
}

/// Uploads and downloads `length` bytes at the same time.
pub async fn transfer_streams(store: &StoreRef, length: u64) {
    let (download, upload) = (store.download(length), store.upload(generate_stream(length)));
    assert_eq!(verify_stream(download.await.unwrap()).await.unwrap(), length);
    assert_eq!(upload.await, Ok(Ok(length)));
}
