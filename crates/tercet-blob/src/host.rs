//! The objects of a blob's host.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::stream;
use parking_lot::Mutex;
use tercet::__private::RevocationScope;
use tercet::{ByteStream, Context, Grant, NodeId, ReferenceState, Remote};
use tokio::sync::SetOnce;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::content::Content;
use crate::hosted_file::LoadedFile;
use crate::mesh::{Link, Links, Role, SourceObject, Tracker, Uploader, guard_link};
use crate::monitor::report_during;
use crate::protocol::{
    Blob, Introduction, Joined, MAX_INLINE_BYTES, MAX_PEERS, Membership, MembershipRef, OpenedBlob, Peers, SourceRef,
};
use crate::traffic::Traffic;
use crate::transfer::Sender;
use crate::{BlobConfig, Description, Location};

const MIN_SOURCE_LIFETIME: Duration = Duration::from_secs(1);

/// Dropping it releases the members' sources, which ends their serving.
pub(crate) struct HostedBlob {
    /// Empty while a file is hashed again.
    copy: Arc<SetOnce<HostedCopy>>,
    _hashing_guard: Option<DropGuard>,
    traffic: Arc<Traffic>,
    tracker: Arc<Mutex<Tracker<MemberSource>>>,
    source_lifetime: Duration,
}

#[derive(Clone)]
struct MemberSource {
    reference: SourceRef,
    /// Present if the member's gift can be revoked.
    scope: Option<RevocationScope>,
}

struct HostedCopy {
    content: Arc<Content>,
    uploader: Arc<Uploader>,
}

impl HostedBlob {
    pub fn new(loaded: LoadedFile, traffic: Arc<Traffic>, config: &BlobConfig) -> io::Result<Self> {
        let copy = Arc::new(SetOnce::new());
        let (cell, sender_traffic, misbehavior) = (copy.clone(), traffic.clone(), config.misbehavior);
        let set_content = move |content: Content| {
            let content = Arc::new(content);
            let sender = Sender::new(content.clone(), sender_traffic, None, misbehavior);
            _ = cell.set(HostedCopy { uploader: Uploader::new(sender, content.layout(), true), content });
        };
        let mut _hashing_guard = None;
        match loaded {
            LoadedFile::Current(content) => set_content(content),
            // The shutdown of a runtime would wait for a job of its blocking pool, or discard it.
            LoadedFile::Unconfirmed(tree) => {
                let cancellation = CancellationToken::new();
                _hashing_guard = Some(cancellation.clone().drop_guard());
                let builder = std::thread::Builder::new().name("tercet-hash".into());
                builder.spawn(move || set_content(tree.rebuild(&cancellation)))?;
            }
        }
        traffic.statistics.lock().hosted_blob_count += 1;
        let tracker = Tracker::new(|source: &MemberSource| source.reference.state() == ReferenceState::Healthy);
        let source_lifetime = config.source_lifetime.max(MIN_SOURCE_LIFETIME);
        Ok(Self { copy, _hashing_guard, traffic, tracker: Arc::new(Mutex::new(tracker)), source_lifetime })
    }

    async fn wait_for_copy(&self, context: &Context) -> &HostedCopy {
        match self.copy.get() {
            Some(copy) => copy,
            None => report_during(Some(&context.progress_reporter()), self.copy.wait()).await,
        }
    }
}

impl Drop for HostedBlob {
    fn drop(&mut self) {
        self.traffic.statistics.lock().hosted_blob_count -= 1;
    }
}

impl Blob for HostedBlob {
    async fn get_description(&self, context: Context) -> Description {
        let description = self.wait_for_copy(&context).await.content.description();
        // A save that waits for its turn announces itself with this call, and then needs only `open_blob`.
        if description.length <= MAX_INLINE_BYTES {
            context.mark_as_transfer();
        }
        description
    }

    async fn open_blob(&self, context: Context) -> OpenedBlob {
        let HostedCopy { content, uploader } = self.wait_for_copy(&context).await;
        let description = content.description();
        if description.length > MAX_INLINE_BYTES {
            // It is returned through the caller's gift, so it ends with that gift.
            let object = SourceObject { uploader: uploader.clone(), role: Role::for_host(context.caller()) };
            return OpenedBlob { description, content: None, source: Some(SourceRef::new(context.node(), object)) };
        }
        // It is read only when its bytes can leave.
        let (content, traffic) = (content.clone(), self.traffic.clone());
        let stream = ByteStream::from_stream(stream::once(async move {
            let bytes = content.run_job(Content::read_to_end).await?;
            traffic.statistics.lock().sent_bytes += description.length;
            Ok(bytes.into())
        }));
        OpenedBlob { description, content: Some(stream.with_length(description.length)), source: None }
    }

    async fn join(&self, context: Context, location: Location, source: Option<SourceRef>) -> Result<Joined, String> {
        let (node_id, scope) = (context.caller(), RevocationScope::find(&context));
        if let Some(source) = &source {
            source.ready().await.map_err(|error| error.to_string())?;
            if source.object_id().map(|id| id.host()) != Some(context.caller()) {
                return Err("`source` is not hosted by the caller".into());
            }
        }
        let source = source.map(|reference| MemberSource { reference, scope: scope.clone() });
        let (member_id, links) = self.tracker.lock().add_member(Instant::now(), node_id, location, source.clone());
        let (tracker, source_lifetime) = (Arc::downgrade(&self.tracker), self.source_lifetime);
        let entry = MemberEntry { member_id, node_id, scope, tracker, source_lifetime };
        let peers = entry.create_introductions(links);
        Ok(Joined { member_id, membership: MembershipRef::new(context.node(), entry), peers })
    }
}

struct MemberEntry {
    member_id: u64,
    node_id: NodeId,
    scope: Option<RevocationScope>,
    tracker: Weak<Mutex<Tracker<MemberSource>>>,
    source_lifetime: Duration,
}

impl MemberEntry {
    /// Leaves out the links of which one end is revoked.
    fn create_introductions(&self, Links { links, is_top_level, own_source }: Links<MemberSource>) -> Peers {
        let lifetime = self.source_lifetime;
        let guard = |scope: &Option<RevocationScope>, reader, source: &MemberSource| {
            scope.as_ref().is_none_or(|scope| guard_link(scope, reader, source.reference.clone(), lifetime))
        };
        let create_introduction = |Link::<MemberSource> { member_id, node_id, shared_depth, source }| {
            let is_guarded = guard(&self.scope, self.node_id, &source)
                && own_source.as_ref().is_none_or(|own_source| guard(&source.scope, node_id, own_source));
            let is_one_way = source.scope.is_some() && own_source.is_none();
            let source = source.reference.restrict(Grant::new().lifetime(lifetime).no_onward_gifts());
            is_guarded.then_some(Introduction { member_id, node_id, shared_depth, lifetime, source, is_one_way })
        };
        Peers { introductions: links.into_iter().filter_map(create_introduction).collect(), is_top_level }
    }
}

impl Membership for MemberEntry {
    async fn introduce(&self, renewed_ids: Vec<u64>, additional_count: usize) -> Result<Peers, String> {
        let peer_count = renewed_ids.len().saturating_add(additional_count);
        if peer_count > MAX_PEERS {
            return Err(format!("the request names {peer_count} peers, and the limit is {MAX_PEERS}"));
        }
        let tracker = self.tracker.upgrade().ok_or("the blob is no longer hosted")?;
        let links = tracker.lock().find_peers(Instant::now(), self.member_id, &renewed_ids, additional_count);
        Ok(self.create_introductions(links))
    }
}

impl Drop for MemberEntry {
    fn drop(&mut self) {
        let _source = self.tracker.upgrade().and_then(|tracker| tracker.lock().remove_member(self.member_id));
    }
}
