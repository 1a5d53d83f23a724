//! Recipients that serve one another.

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet_blob::{BlobConfig, Misbehavior};

use crate::support::*;

#[tokio::test]
async fn concurrent_recipients_take_most_bytes_from_one_another() -> Result<()> {
    let (host, content) = (start_node().await?, create_content(0, 4 * MIB));
    let blob = host.host_bytes(content.clone()).await?;
    let recipients = try_join_all((0..16).map(|_| start_node())).await?;
    let copies = try_join_all(recipients.iter().map(|recipient| fetch_gift(&blob, recipient))).await?;
    assert!(copies.iter().all(|copy| *copy == content));
    let host_copies = host.statistics().sent_bytes as f64 / content.len() as f64;
    assert!(host_copies < 8.0, "host_copies={host_copies}");
    Ok(())
}

#[tokio::test]
async fn corrupt_and_silent_peers_are_replaced() -> Result<()> {
    let (host, content) = (start_node().await?, create_content(0, 4 * MIB));
    let blob = host.host_bytes(content.clone()).await?;
    let mut peers = Vec::new();
    for misbehavior in [Misbehavior::CorruptRanges, Misbehavior::ServeNothing].repeat(2) {
        peers.push(start_node_with(BlobConfig { misbehavior: Some(misbehavior), ..BlobConfig::default() }).await?);
        assert!(fetch_gift(&blob, &peers[peers.len() - 1]).await? == content);
    }
    let recipient = start_node().await?;
    assert!(fetch_gift(&blob, &recipient).await? == content);
    assert_eq!(recipient.statistics().corrupt_source_count, 2);
    Ok(())
}
