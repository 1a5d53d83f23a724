//! Who reaches a copy, and for how long.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use parking_lot::Mutex;
use tercet::{ByteStream, ReferenceError, Remote};
use tercet_blob::protocol::*;
use tercet_blob::{BlobConfig, BlobError, BlobHash, Blobs, Description, Location};
use tokio::io::AsyncReadExt;

use crate::support::*;

pub async fn join_blob(gift: &BlobRef, source: Option<SourceRef>) -> Result<Joined> {
    gift.join(Location::default(), source).await?.map_err(|message| anyhow!(message))
}

/// Reads the first of eight pieces.
pub async fn read_first_piece(source: &SourceRef) -> Result<u64> {
    let mut stream = source.read(vec![1].into(), 0, None).await?.map_err(|message| anyhow!(message))?;
    Ok(tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await?)
}

/// Returns a host, its blob of eight pieces, and a recipient that serves it.
async fn start_seeded_blob(config: BlobConfig) -> Result<(Blobs, BlobRef, Blobs)> {
    let (host, seed) = (start_node_with(config).await?, start_node().await?);
    let blob = host.host_bytes(create_content(0, MIB)).await?;
    fetch_gift(&blob, &seed).await?;
    Ok((host, blob, seed))
}

#[tokio::test]
async fn revocation_ends_access_to_the_host_at_once_and_to_peers_within_one_lifetime() -> Result<()> {
    let config = BlobConfig { source_lifetime: Duration::from_secs(3), ..BlobConfig::default() };
    let ((_host, blob, _seed), holder) = (start_seeded_blob(config).await?, start_node().await?);
    let (revocable, revoker) = blob.revocable();
    let gift = give_blob(&revocable, &holder).await?;
    let host_source = gift.open_blob().await?.source.context("no source")?;
    let Joined { membership, peers, .. } = join_blob(&gift, None).await?;
    let peer = peers.introductions.first().context("no peer")?;
    read_first_piece(&peer.source).await?;
    read_first_piece(&host_source).await?;

    revoker.revoke().await?;
    assert!(read_first_piece(&host_source).await.is_err());
    assert!(membership.introduce(vec![peer.member_id], 1).await.is_err());
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(read_first_piece(&peer.source).await.is_err());
    Ok(())
}

#[tokio::test]
async fn revocation_reaches_a_peer_before_it_is_confirmed_although_the_holder_has_left() -> Result<()> {
    for has_separate_giver in [false, true] {
        let (host, seed, giver, holder) = tokio::try_join!(start_node(), start_node(), start_node(), start_node())?;
        let blob = host.host_bytes(create_content(0, 64 * MIB)).await?;
        fetch_gift(&blob, &seed).await?;
        let (revocable, revoker) =
            if has_separate_giver { give_blob(&blob, &giver).await? } else { blob.clone() }.revocable();
        let source =
            join_blob(&give_blob(&revocable, &holder).await?, None).await?.peers.introductions.remove(0).source;
        let read_all = async || source.read(vec![0xff; 64].into(), 0, None).await?.map_err(|message| anyhow!(message));
        // Only the host can exclude a reader.
        source.exclude_reader(holder.node().id(), TEST_TIMEOUT).await?;
        let mut stream = read_all().await?;
        stream.chunk().await?;

        revoker.revoke().await?;
        assert!(read_all().await.is_err(), "has_separate_giver={has_separate_giver}");
        assert!(tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await.is_err());
        let other_holder = give_blob(&blob, &giver).await?;
        let source = join_blob(&other_holder, None).await?.peers.introductions.remove(0).source;
        source.read(vec![0xff; 64].into(), 0, None).await?.map_err(|message| anyhow!(message))?.chunk().await?;
    }
    Ok(())
}

#[tokio::test]
async fn revocation_ends_access_to_later_recipients_that_have_greeted_the_holder() -> Result<()> {
    let (host, holder, sources) = (start_node().await?, start_node().await?, Arc::<Mutex<Vec<SourceRef>>>::default());
    let blob = host.host_bytes(create_content(0, MIB)).await?;
    let (revocable, revoker) = blob.revocable();
    let source = SourceRef::new(holder.node(), SilentSource(sources.clone()));
    let _joined = join_blob(&give_blob(&revocable, &holder).await?, Some(source)).await?;
    let located = || anyhow::Ok(BlobConfig { location: "rack".parse()?, ..BlobConfig::default() });
    // With a location, a fetch reads nothing before the host has introduced its peers.
    let recipients =
        [Blobs::new(&tercet::Node::builder().start().await?, located()?), start_node_with(located()?).await?];
    for recipient in &recipients {
        fetch_gift(&blob, recipient).await?;
    }
    wait_until(|| {
        sources.lock().last().and_then(Remote::object_id).map(|id| id.host()) == Some(recipients[1].node().id())
    })
    .await?;
    let sources = sources.lock().clone();
    read_first_piece(&sources[sources.len() - 1]).await?;

    revoker.revoke().await?;
    for source in &sources {
        assert!(read_first_piece(source).await.is_err());
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the holder has read a peer's copy")]
async fn eviction_ends_access_to_peers_at_once() {
    let read_after_eviction = async {
        let config = BlobConfig { source_lifetime: 5 * TEST_TIMEOUT, ..BlobConfig::default() };
        let ((host, blob, _seed), holder) = (start_seeded_blob(config).await?, start_node().await?);
        let source = join_blob(&give_blob(&blob, &holder).await?, None).await?.peers.introductions.remove(0).source;
        read_first_piece(&source).await?;
        host.node().evict(holder.node().id());
        anyhow::Ok(read_first_piece(&source).await)
    };
    assert!(read_after_eviction.await.unwrap().is_err(), "the holder has read a peer's copy");
}

#[tokio::test]
async fn revocation_fails_a_running_fetch() -> Result<()> {
    let (recipient, directory) = (start_node().await?, tempfile::tempdir()?);
    let (blob, _gate) = GatedStorage::host(&start_node().await?, &create_content(0, 4 * MIB), 2 * MIB).await?;
    let (revocable, revoker) = blob.revocable();
    let gift = give_blob(&revocable, &recipient).await?;
    let save = RunningSave::start(recipient.fetch(&gift), &directory.path().join("blob"));
    save.wait_for_bytes(1).await?;
    revoker.revoke().await?;
    let result = save.join().await?;
    assert!(matches!(result, Err(BlobError::Reference(ReferenceError::Revoked))), "{result:?}");
    Ok(())
}

#[tokio::test]
async fn introduced_source_cannot_be_passed_on_or_registered_by_another_node() -> Result<()> {
    let (_host, blob, _seed) = start_seeded_blob(BlobConfig::default()).await?;
    let (holder, stranger) = (start_node().await?, start_node().await?);
    let gift = give_blob(&blob, &holder).await?;
    let source = join_blob(&gift, None).await?.peers.introductions.pop().context("no peer")?.source;
    if let Ok(certificate) = source.issue_certificate(stranger.node().id()).await {
        assert!(read_first_piece(&stranger.node().redeem(certificate)).await.is_err());
    }
    assert!(join_blob(&gift, Some(source)).await.is_err());
    let error =
        join_blob(&gift, gift.open_blob().await?.source).await.err().context("the host's own source was accepted")?;
    assert_eq!(error.to_string(), "`source` is not hosted by the caller");
    Ok(())
}

#[tokio::test]
async fn recipients_of_equal_content_in_another_blob_are_not_introduced() -> Result<()> {
    let (host, _blob, seed) = start_seeded_blob(BlobConfig::default()).await?;
    let other_blob = host.host_bytes(create_content(0, MIB)).await?;
    fetch_gift(&other_blob, &start_node().await?).await?;
    assert_eq!(seed.statistics().sent_bytes, 0);
    Ok(())
}

#[tokio::test]
async fn host_forgets_a_recipient_that_stops_serving() -> Result<()> {
    let (host, blob, seed) = start_seeded_blob(BlobConfig::default()).await?;
    wait_until(|| host.node().statistics().object_count == 2).await?;
    seed.stop_serving();
    wait_until(|| host.node().statistics().object_count == 1 && seed.node().statistics().object_count == 0).await?;
    assert!(join_blob(&give_blob(&blob, &seed).await?, None).await?.peers.introductions.is_empty());
    Ok(())
}

#[tokio::test]
async fn recipient_stops_serving_when_the_host_drops_the_blob() -> Result<()> {
    let (host, blob, seed) = start_seeded_blob(BlobConfig::default()).await?;
    assert_eq!(seed.node().statistics().object_count, 1);
    assert_eq!(host.statistics().hosted_blob_count, 1);
    drop(blob);
    wait_until(|| host.statistics().hosted_blob_count == 0).await?;
    let count_objects = || host.node().statistics().object_count + seed.node().statistics().object_count;
    tokio::time::timeout(seed.config().serve_timeout / 2, wait_until(|| count_objects() == 0)).await?
}

#[tokio::test]
async fn long_lists_of_peers_and_pieces_are_refused() -> Result<()> {
    let (_host, blob, seed) = start_seeded_blob(BlobConfig::default()).await?;
    let gift = give_blob(&blob, &seed).await?;
    let membership = join_blob(&gift, None).await?.membership;
    assert!(membership.introduce(vec![1; MAX_PEERS + 1], 0).await?.is_err());
    assert!(membership.introduce(vec![1], usize::MAX).await?.is_err());
    let source = gift.open_blob().await?.source.context("no source")?;
    assert!(source.read(vec![0xff; MIB].into(), 0, None).await?.is_err());
    Ok(())
}

/// Knows only the description, and keeps the sources of its recipients.
struct HashOnlyBlob {
    description: Description,
    sources: Arc<Mutex<Vec<SourceRef>>>,
}

/// Keeps the sources of the recipients that greet it.
#[derive(Default)]
struct SilentSource(Arc<Mutex<Vec<SourceRef>>>);

impl Source for SilentSource {
    async fn announce_import(&self, _: tercet::Context, _: u64, _: Bytes) {}

    async fn greet(&self, _: tercet::Context, introduction: Introduction) {
        self.0.lock().push(introduction.source);
    }

    async fn request_offer(&self, _: tercet::Context, _: OfferRequest) -> Result<Offer, String> {
        std::future::pending().await
    }

    async fn read(&self, _: tercet::Context, _: Bytes, _: u64, _: Option<u64>) -> Result<ByteStream, String> {
        Err("no pieces".into())
    }

    async fn end_offer(&self, _: tercet::Context, _: EndedOffer) {}

    async fn exclude_reader(&self, _: tercet::Context, _: tercet::NodeId, _: Duration) {}
}

impl Blob for HashOnlyBlob {
    async fn get_description(&self, _: tercet::Context) -> Description {
        self.description
    }

    async fn open_blob(&self, context: tercet::Context) -> OpenedBlob {
        let source = Some(SourceRef::new(context.node(), SilentSource::default()));
        OpenedBlob { description: self.description, content: None, source }
    }

    async fn join(&self, _: tercet::Context, _: Location, source: Option<SourceRef>) -> Result<Joined, String> {
        self.sources.lock().extend(source);
        Err("no peers".into())
    }
}

async fn count_readable_bytes(source: &SourceRef, pieces: Vec<u8>) -> usize {
    let mut bytes = Vec::new();
    if let Ok(Ok(mut stream)) = source.read(pieces.into(), 0, None).await {
        _ = stream.read_to_end(&mut bytes).await;
    }
    bytes.len()
}

#[tokio::test]
async fn hash_gives_no_access_to_an_interrupted_upload() -> Result<()> {
    let (store, directory, content) = (start_node().await?, tempfile::tempdir()?, create_content(0, 8 * MIB));
    let path = directory.path().join("blob");
    let (blob, _gate) = GatedStorage::host(&start_node().await?, &content, 6 * MIB).await?;
    let upload = RunningSave::start(store.fetch(&give_blob(&blob, &store).await?), &path);
    upload.wait_for_bytes(2 * MIB).await?;
    upload.cancel().await;

    let (stranger, sources) = (start_node().await?, Arc::<Mutex<Vec<SourceRef>>>::default());
    let description = Description { hash: BlobHash::compute(&content), length: content.len() as u64 };
    let blob = BlobRef::new(stranger.node(), HashOnlyBlob { description, sources: sources.clone() });
    let _upload = RunningSave::start(store.fetch(&give_blob(&blob, &store).await?), &path);
    wait_until(|| !sources.lock().is_empty()).await?;
    let source = sources.lock().pop().context("no source")?;
    let mut byte_count = 0;
    for index in 0..64 {
        let mut pieces = vec![0; 8];
        pieces[index / 8] = 1 << (index % 8);
        byte_count += count_readable_bytes(&source, pieces).await;
    }
    assert_eq!(byte_count, 0);
    Ok(())
}

#[tokio::test]
async fn recipient_serves_only_the_newest_blobs_within_its_limits() -> Result<()> {
    let by_count = BlobConfig { max_served_blobs: 2, ..BlobConfig::default() };
    for config in [by_count, BlobConfig { max_served_memory_bytes: 2 * MIB as u64, ..BlobConfig::default() }] {
        let (host, recipient, mut blobs) = (start_node().await?, start_node_with(config).await?, Vec::new());
        for seed in 0..4 {
            blobs.push(host.host_bytes(create_content(seed, MIB)).await?);
            fetch_gift(&blobs[usize::from(seed)], &recipient).await?;
        }
        wait_until(|| recipient.node().statistics().object_count == 2).await?;
        assert_eq!(join_blob(&blobs[3], None).await?.peers.introductions.len(), 1);
    }
    Ok(())
}
