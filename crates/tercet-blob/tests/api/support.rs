//! Nodes and content for the tests.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tercet::{Node, Remote};
use tercet_blob::{BlobConfig, BlobRef, Blobs};

pub const MIB: usize = 1 << 20;
/// Only a test that would otherwise hang reaches it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns pseudorandom bytes.
pub fn create_content(seed: u8, length: usize) -> Bytes {
    let mut content = vec![0; length];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut content);
    content.into()
}

pub async fn start_node() -> Result<Blobs> {
    start_node_with(BlobConfig::default()).await
}

pub async fn start_node_with(config: BlobConfig) -> Result<Blobs> {
    Ok(Blobs::new(&Node::bind("127.0.0.1:0").await?, config))
}

/// Hands `blob` off to `recipient`.
pub async fn give_blob(blob: &BlobRef, recipient: &Blobs) -> Result<BlobRef> {
    Ok(recipient.node().redeem(blob.issue_certificate(recipient.node().id()).await?))
}

/// Fetches `blob` into memory through a new gift.
pub async fn fetch_gift(blob: &BlobRef, recipient: &Blobs) -> Result<Bytes> {
    let gift = give_blob(blob, recipient).await?;
    Ok(tokio::time::timeout(TEST_TIMEOUT, recipient.fetch(&gift).to_bytes()).await??)
}
