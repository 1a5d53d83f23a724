//! Recipients that serve one another.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use tercet::{ByteStream, Context, Node};
use tercet_blob::protocol::{EndedOffer, Introduction, Offer, OfferRequest, Source, SourceRef};
use tercet_blob::{BlobConfig, BlobRef, Blobs, Misbehavior};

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
    let (blob, gate) = GatedStorage::host(&host, &content, usize::MAX / 2).await?;
    let mut peers = Vec::new();
    for misbehavior in [Misbehavior::CorruptRanges, Misbehavior::ServeNothing].repeat(2) {
        peers.push(start_node_with(BlobConfig { misbehavior: Some(misbehavior), ..BlobConfig::default() }).await?);
        assert!(fetch_gift(&blob, &peers[peers.len() - 1]).await? == content);
    }
    let recipient = start_node().await?;
    // The host could otherwise deliver everything before the second corrupt peer is asked.
    gate.close();
    let open_gate = async {
        let _gate = gate;
        wait_until(|| recipient.statistics().corrupt_source_count >= 2).await
    };
    assert!(tokio::try_join!(fetch_gift(&blob, &recipient), open_gate)?.0 == content);
    assert_eq!(recipient.statistics().corrupt_source_count, 2);
    Ok(())
}

/// Returns `count` nodes with `config` that have fetched `blob`.
async fn start_seeds(blob: &BlobRef, count: usize, config: BlobConfig) -> Result<Vec<Blobs>> {
    let mut seeds = Vec::new();
    for index in 0..count {
        seeds.push(start_node_with(config.clone()).await?);
        fetch_gift(blob, &seeds[index]).await?;
    }
    Ok(seeds)
}

#[tokio::test]
async fn late_recipient_needs_no_byte_from_the_host() -> Result<()> {
    let (host, content) = (start_node().await?, create_content(0, 2 * MIB));
    let (blob, _gate) = GatedStorage::host(&host, &content, content.len()).await?;
    let _seeds = start_seeds(&blob, 1, BlobConfig::default()).await?;
    for recipient in [start_node().await?, Blobs::new(&Node::builder().start().await?, BlobConfig::default())] {
        assert!(fetch_gift(&blob, &recipient).await? == content);
        assert_eq!(recipient.statistics().received_bytes_from_hosts, 0);
    }
    Ok(())
}

#[tokio::test]
async fn fetch_outlives_its_host_while_peers_deliver() -> Result<()> {
    let (host, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, 4 * MIB));
    let (blob, _gate) = GatedStorage::host(&host, &content, content.len()).await?;
    let _seeds =
        start_seeds(&blob, 1, BlobConfig { max_upload_rate: Some(4_000_000), ..BlobConfig::default() }).await?;
    let (recipient, path) = (start_node().await?, directory.path().join("blob"));
    let save = RunningSave::start(recipient.fetch(&give_blob(&blob, &recipient).await?), &path);
    save.wait_for_bytes(1).await?;
    host.node().shutdown_within(Duration::ZERO).await;
    save.join().await??;
    assert!(std::fs::read(&path)? == content);
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the fetch has failed beside a healthy peer")]
async fn fetch_outlives_its_host_for_longer_than_the_lifetime_of_its_sources() {
    let fetch_from_peer = async {
        let config = BlobConfig { source_lifetime: Duration::from_secs(2), ..BlobConfig::default() };
        let (host, recipient, content) =
            (start_node_with(config).await?, start_node().await?, create_content(0, 4 * MIB));
        let (blob, gate) = GatedStorage::host(&host, &content, 2 * content.len()).await?;
        let _seeds =
            start_seeds(&blob, 1, BlobConfig { max_upload_rate: Some(300_000), ..BlobConfig::default() }).await?;
        gate.close();
        let fetch = tokio::spawn(recipient.fetch(&give_blob(&blob, &recipient).await?).to_bytes());
        wait_until(|| recipient.statistics().received_bytes > 0).await?;
        host.node().shutdown_within(Duration::ZERO).await;
        anyhow::Ok(fetch.await?)
    };
    fetch_from_peer.await.unwrap().expect("the fetch has failed beside a healthy peer");
}

#[tokio::test]
async fn upload_limit_holds_while_sources_are_renewed() -> Result<()> {
    let host = start_node_with(BlobConfig { source_lifetime: Duration::from_secs(4), ..BlobConfig::default() }).await?;
    let content = create_content(0, 12 * MIB);
    let (blob, _gate) = GatedStorage::host(&host, &content, content.len()).await?;
    let config = BlobConfig { max_upload_rate: Some(MIB as u64), ..BlobConfig::default() };
    let (_seeds, start) = (start_seeds(&blob, 1, config).await?, Instant::now());
    assert!(fetch_gift(&blob, &start_node().await?).await? == content);
    assert!(start.elapsed() > Duration::from_millis(11_900), "elapsed={:?}", start.elapsed());
    Ok(())
}

#[tokio::test]
async fn more_recipients_than_the_host_admits_succeed_without_uploading() -> Result<()> {
    let (host, content) = (start_node().await?, create_content(0, MIB / 2));
    let blob = host.host_bytes(content.clone()).await?;
    let config = BlobConfig { max_upload_rate: Some(0), ..BlobConfig::default() };
    let recipients = try_join_all((0..60).map(|_| start_node_with(config.clone()))).await?;
    let copies = try_join_all(recipients.iter().map(|recipient| fetch_gift(&blob, recipient))).await?;
    assert!(copies.iter().all(|copy| *copy == content));
    assert!(recipients.iter().all(|recipient| recipient.statistics().sent_bytes == 0));
    Ok(())
}

#[tokio::test]
async fn silent_peer_does_not_delay_the_shutdown_of_a_recipient_that_has_stopped_serving() -> Result<()> {
    let config = tercet::Config { handoff_timeout: TEST_TIMEOUT / 2, ..Default::default() };
    let node = Node::builder().config(config).listen(([127, 0, 0, 1], 0).into()).start().await?;
    let recipient = Blobs::new(&node, BlobConfig { location: "rack".parse()?, ..BlobConfig::default() });
    let host = start_node().await?;
    let blob = host.host_bytes(create_content(0, 8 * MIB)).await?;
    // Its runtime stops without closing its sockets.
    let (peer_blob, (joined_sender, joined), (_end_sender, end)) =
        (blob.clone(), tokio::sync::oneshot::channel(), std::sync::mpsc::channel::<()>());
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _peer = runtime.block_on(join_importer(&peer_blob, "rack", 0))?;
        _ = joined_sender.send(());
        _ = end.recv();
        anyhow::Ok(())
    });
    joined.await?;
    fetch_gift(&blob, &recipient).await?;
    recipient.stop_serving();
    tokio::time::timeout(TEST_TIMEOUT / 4, node.shutdown_within(TEST_TIMEOUT)).await?;
    Ok(())
}

/// Has no piece, and keeps announcing the import of every piece to the peers that greet it.
struct FalseImporter {
    member_id: Arc<AtomicU64>,
    all_pieces: Bytes,
}

impl Source for FalseImporter {
    async fn greet(&self, _: Context, peer: Introduction) {
        while peer.source.announce_import(self.member_id.load(Relaxed), self.all_pieces.clone()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn announce_import(&self, _: Context, _: u64, _: Bytes) {}

    async fn request_offer(&self, _: Context, _: OfferRequest) -> Result<Offer, String> {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let available = vec![0; self.all_pieces.len()].into();
        Ok(Offer { id: None, piece_count: 0, available, proposed: None, import_depth: 0, delayed: None })
    }

    async fn read(&self, _: Context, _: Bytes, _: u64, _: Option<u64>) -> Result<ByteStream, String> {
        Err("no pieces".into())
    }

    async fn end_offer(&self, _: Context, _: EndedOffer) {}

    async fn exclude_reader(&self, _: Context, _: tercet::NodeId, _: Duration) {}
}

/// Adds a `FalseImporter` to a blob of 64 pieces. It is a member until the result is dropped.
async fn join_importer(blob: &BlobRef, location: &str, pieces: u8) -> Result<impl Sized + use<>> {
    let (peer, member_id) = (start_node().await?, Arc::new(AtomicU64::new(0)));
    let importer = FalseImporter { member_id: member_id.clone(), all_pieces: vec![pieces; 8].into() };
    let source = SourceRef::new(peer.node(), importer);
    let joined = give_blob(blob, &peer).await?.join(location.parse()?, Some(source)).await?.unwrap();
    member_id.store(joined.member_id, Relaxed);
    Ok((peer, joined.membership))
}

#[tokio::test]
async fn false_announcements_of_imports_delay_a_fetch_only_once() -> Result<()> {
    let config = BlobConfig { max_upload_rate: Some(8 * MIB as u64), ..BlobConfig::default() };
    let (host, content) = (start_node_with(config).await?, create_content(0, 8 * MIB));
    let blob = host.host_bytes(content.clone()).await?;
    // A recipient spares the host once it has three peers, of which one lies.
    let _peers = try_join_all([0xff, 0, 0].map(|pieces| join_importer(&blob, "", pieces))).await?;
    assert!(fetch_gift(&blob, &start_node().await?).await? == content);
    Ok(())
}

#[tokio::test]
async fn fetches_succeed_although_the_gateways_of_every_level_import_nothing() -> Result<()> {
    let (host, content) = (start_node().await?, create_content(0, 8 * MIB));
    let blob = host.host_bytes(content.clone()).await?;
    let format_location = |index| format!("zone/rack{}/machine{}", index % 2, index / 2 % 2);
    let mut gateways = Vec::new();
    for index in 0..16 {
        gateways.push(join_importer(&blob, &format_location(index), 0xff).await?);
    }
    let fetch = async |index| {
        let config = BlobConfig { location: format_location(index).parse()?, ..BlobConfig::default() };
        fetch_gift(&blob, &start_node_with(config).await?).await
    };
    assert!(try_join_all((0..4).map(fetch)).await?.iter().all(|copy| *copy == content));
    Ok(())
}

#[tokio::test]
async fn recipients_serve_one_another_only_if_they_trust_the_host_as_a_giver() -> Result<()> {
    for trusts_giver in [[true, true], [true, false], [false, true]] {
        let (host, content) = (start_node().await?, create_content(0, 2 * MIB));
        let (blob, host_id, mut recipients) = (host.host_bytes(content.clone()).await?, host.node().id(), Vec::new());
        for trusts_giver in trusts_giver {
            let builder = Node::builder()
                .introduction_filter(move |own| own.peer == host_id || (trusts_giver && own.giver == Some(host_id)));
            let recipient =
                Blobs::new(&builder.listen(([127, 0, 0, 1], 0).into()).start().await?, BlobConfig::default());
            assert!(fetch_gift(&blob, &recipient).await? == content);
            recipients.push(recipient);
        }
        assert_eq!(
            recipients[0].statistics().sent_bytes > 0,
            trusts_giver == [true, true],
            "trusts_giver={trusts_giver:?}"
        );
    }
    Ok(())
}
