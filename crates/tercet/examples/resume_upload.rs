//! Resumes an upload after a call whose outcome is unknown.
//!
//! Tercet never retries a call, because only the application knows what is safe to repeat. Here each `append` names its
//! offset, and the store refuses any offset but the current length. After a failure the client asks for the length and
//! continues from there. An earlier attempt that runs late is refused, so it cannot corrupt the data.

use std::io::Cursor;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tercet::{ByteStream, Bytes, Context, Node, Uri};

const ARTIFACT_BYTES: usize = 8 << 20;
const FAULT_OFFSET: usize = 3 << 20;
const MAX_ATTEMPTS: u32 = 5;

#[tercet::interface]
trait Upload {
    /// Returns the number of bytes that the store has.
    async fn get_length(&self) -> usize;
    /// Appends `data`, which must start at the current length.
    async fn append(&self, context: Context, offset: usize, data: ByteStream) -> Result<(), String>;
}

#[derive(Default)]
struct Store(Mutex<Vec<u8>>);

impl Store {
    fn write_chunk(&self, offset: usize, chunk: &[u8]) -> Result<(), String> {
        let mut content = self.0.lock().unwrap();
        if offset != content.len() {
            return Err(format!("offset {offset} is not the current length {}", content.len()));
        }
        content.extend_from_slice(chunk);
        Ok(())
    }
}

impl Upload for Store {
    async fn get_length(&self) -> usize {
        self.0.lock().unwrap().len()
    }

    async fn append(&self, context: Context, mut offset: usize, mut data: ByteStream) -> Result<(), String> {
        while let Some(chunk) = data.chunk().await.map_err(|error| error.to_string())? {
            self.write_chunk(offset, &chunk)?;
            // The injected fault: the client's session ends in the middle of the upload.
            if (offset..offset + chunk.len()).contains(&FAULT_OFFSET) {
                context.node().evict(context.caller());
            }
            offset += chunk.len();
        }
        Ok(())
    }
}

async fn upload_remainder(client: &Node, uri: &Uri, artifact: &Bytes) -> Result<()> {
    // A broken reference never recovers, so each attempt connects again.
    let upload: UploadRef = client.connect(uri).await?;
    let offset = upload.get_length().await?;
    println!("uploading from offset {offset}");
    let mut reader = Cursor::new(artifact.clone());
    reader.set_position(offset as u64);
    upload.append(offset, ByteStream::from_reader(reader)).await?.map_err(|error| anyhow!(error))
}

async fn upload_with_retries(client: &Node, uri: &Uri, artifact: &Bytes) -> Result<u32> {
    for attempt in 1..=MAX_ATTEMPTS {
        match upload_remainder(client, uri, artifact).await {
            Ok(()) => return Ok(attempt),
            Err(error) => println!("attempt {attempt} failed: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(25 << attempt)).await;
    }
    bail!("the upload failed {MAX_ATTEMPTS} times")
}

#[tokio::main]
async fn main() -> Result<()> {
    let host = Node::bind("127.0.0.1:0").await?;
    let store = Arc::new(Store::default());
    let uri = host.publish("upload", &UploadRef::new(&host, store.clone()))?;

    let client = Node::builder().start().await?;
    let artifact: Bytes = (0..=250).cycle().take(ARTIFACT_BYTES).collect();
    let attempt_count = upload_with_retries(&client, &uri, &artifact).await?;

    assert!(attempt_count > 1, "the injected fault did not interrupt the upload");
    assert!(*store.0.lock().unwrap() == artifact, "the stored bytes differ from the artifact");
    println!("stored {ARTIFACT_BYTES} bytes in {attempt_count} attempts");
    Ok(())
}

#[test]
fn upload_resumes_after_fault() -> Result<()> {
    main()
}
