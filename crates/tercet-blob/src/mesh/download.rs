//! The loop that fetches a blob's missing pieces from its host and from other recipients.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Fuse, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use tercet::{CallError, NodeId, ReferenceError, ReferenceState, RejectReason, Remote};
use tokio::task::{self, AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::member::{Member, Registration};
use super::picker::{Picker, SourceKey};
use super::uploader::{ADMISSION_TIMEOUT, OFFER_TIMEOUT, Uploader};
use super::window::{Flight, Window};
use crate::content::Content;
use crate::error::flatten_result;
use crate::piece_set::PieceSet;
use crate::protocol::{BlobRef, EndedOffer, Introduction, MAX_PEERS, Offer, OfferRequest, SourceRef};
use crate::traffic::Traffic;
use crate::transfer::Receiver;
use crate::{BlobError, Blobs, Location};

/// More than a source's, so that a recipient whose link is not full seldom declines an offer.
const QUEUE_DURATION: Duration = Duration::from_millis(160);
const MIN_WINDOW_SIZE: usize = 4;
/// The sources share this many concurrent reads, but each may have one, and none more than `MAX_READS_PER_SOURCE`.
const SHARED_READ_COUNT: usize = 16;
const MAX_READS_PER_SOURCE: usize = 4;
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A peer that is this late with an offer or with the next byte of a read is not used for a while.
const PEER_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// A recipient whose window has been less than half full for this long takes old pieces from any source.
const STARVATION_DELAY: Duration = Duration::from_millis(300);
const AGING_INTERVAL: Duration = Duration::from_millis(500);
/// A fetch without progress for this long asks for further peers, and fails if its host does.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A recipient with fewer responsive peers asks for further ones.
const MIN_PEER_COUNT: usize = 4;

/// Completes `content`. It calls `report_progress` after every change, and several times a second.
pub(crate) async fn download_pieces(
    blobs: &Blobs,
    blob: &BlobRef,
    host_source: SourceRef,
    member: &mut Member,
    content: &Arc<Content>,
    mut report_progress: impl FnMut(&PieceSet) -> Result<(), BlobError>,
) -> Result<(), BlobError> {
    let Member { registration, greetings, uploader } = member;
    registration.leave();
    let host_source = host_source.with_timeout(blobs.node().config().call_timeout.saturating_add(ADMISSION_TIMEOUT));
    let mut download = Download::new(content, blobs.traffic(), uploader, registration, host_source);
    let mut introductions = registration.request_peers(blob, Vec::new(), 0).boxed().fuse();
    let mut ticks = interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let pieces = content.pieces();
        report_progress(&pieces)?;
        if pieces.is_full() {
            return Ok(());
        }
        tokio::select! {
            biased;
            Some(result) = download.read_tasks.join_next_with_id() => download.finish_read(result)?,
            Some((key, result)) = download.offers.next() => download.handle_offer(key, result)?,
            result = &mut introductions, if !introductions.is_terminated() => match result {
                Ok(introductions) => introductions.into_iter().for_each(|peer| download.add_peer(peer)),
                Err(error) => tracing::debug!(%error, "the blob's host did not introduce any peers"),
            },
            Some(greeting) = greetings.recv() => download.add_peer(greeting),
            _ = ticks.tick() => {
                download.handle_tick();
                if introductions.is_terminated() {
                    introductions = download.plan_introductions().map_or_else(Fuse::terminated, |(ids, count)| {
                        registration.request_peers(blob, ids, count).boxed().fuse()
                    });
                }
            }
        }
    }
}

struct Download<'a> {
    content: &'a Arc<Content>,
    traffic: &'a Arc<Traffic>,
    uploader: &'a Arc<Uploader>,
    registration: &'a Registration,
    picker: Picker,
    window: Window,
    sources: FxHashMap<SourceKey, Source>,
    corrupt_node_ids: FxHashSet<NodeId>,
    offers: FuturesUnordered<BoxFuture<'static, (SourceKey, Result<Offer, BlobError>)>>,
    read_tasks: JoinSet<Result<(), BlobError>>,
    reads: FxHashMap<task::Id, Read>,
    last_progress_at: Instant,
    last_busy_at: Instant,
    next_aging_at: Instant,
    introduction_backoff: Backoff,
}

struct Source {
    reference: SourceRef,
    shared_depth: Option<u8>,
    /// When `reference` should be replaced, with a random offset. `None` for the host.
    renew_at: Option<Instant>,
    /// When the latest request for an offer was sent.
    requested_at: Option<Instant>,
    is_awaiting_offer: bool,
    min_latency: Option<Duration>,
    backoff: Backoff,
}

struct Read {
    key: SourceKey,
    offer_id: u64,
    pieces: PieceSet,
    flight: Flight,
    waiting_since: Arc<Mutex<Option<Instant>>>,
    task: AbortHandle,
}

struct Backoff {
    retry_at: Instant,
    delay: Duration,
}

impl Backoff {
    fn new(now: Instant) -> Self {
        Self { retry_at: now, delay: MIN_RETRY_DELAY }
    }

    fn postpone(&mut self, now: Instant) {
        self.retry_at = now + self.delay.mul_f64(rand::rng().random_range(1.0..1.5));
        self.delay = MAX_RETRY_DELAY.min(self.delay * 2);
    }
}

impl<'a> Download<'a> {
    fn new(
        content: &'a Arc<Content>,
        traffic: &'a Arc<Traffic>,
        uploader: &'a Arc<Uploader>,
        registration: &'a Registration,
        host_source: SourceRef,
    ) -> Self {
        let now = Instant::now();
        let mut download = Self {
            content,
            traffic,
            uploader,
            registration,
            picker: Picker::new(content.layout().piece_count()),
            window: Window::new(QUEUE_DURATION, MIN_WINDOW_SIZE),
            sources: FxHashMap::default(),
            corrupt_node_ids: FxHashSet::default(),
            offers: FuturesUnordered::new(),
            read_tasks: JoinSet::new(),
            reads: FxHashMap::default(),
            last_progress_at: now,
            last_busy_at: now,
            next_aging_at: now,
            introduction_backoff: Backoff::new(now),
        };
        download.introduction_backoff.postpone(now);
        download.add_source(SourceKey::Host, host_source, None, None);
        download
    }

    fn add_peer(&mut self, introduction: Introduction) {
        let Introduction { member_id, node_id, shared_depth, lifetime, source } = introduction;
        let key = SourceKey::Member { node_id, member_id };
        let renewal_delay = lifetime.min(Duration::from_secs(3600)).mul_f64(rand::rng().random_range(0.5..0.7));
        let renew_at = Some(Instant::now() + renewal_delay);
        let entry_count = self.sources.keys().filter(|key| key.node_id() == Some(node_id)).count();
        if let Some(known) = self.sources.get_mut(&key) {
            (known.reference, known.renew_at) = (source, renew_at);
        } else if self.sources.len() <= MAX_PEERS && !self.corrupt_node_ids.contains(&node_id) && entry_count < 2 {
            self.add_source(key, source, Some(shared_depth.min(Location::MAX_DEPTH as u8)), renew_at);
        }
    }

    fn add_source(
        &mut self,
        key: SourceKey,
        reference: SourceRef,
        shared_depth: Option<u8>,
        renew_at: Option<Instant>,
    ) {
        let now = Instant::now();
        let source = Source {
            reference,
            shared_depth,
            renew_at,
            requested_at: None,
            is_awaiting_offer: false,
            min_latency: None,
            backoff: Backoff::new(now),
        };
        self.sources.insert(key, source);
        self.picker.add_source(key, shared_depth);
        self.uploader.set_import_depth(self.picker.find_import_depth());
        self.request_offer(now, key, None);
    }

    fn remove_source(&mut self, key: SourceKey) {
        self.sources.remove(&key);
        self.picker.remove_source(key);
        self.reads.values().filter(|read| read.key == key).for_each(|read| read.task.abort());
    }

    /// Returns the members whose references should be renewed, and the number of further peers that are needed.
    fn plan_introductions(&mut self) -> Option<(Vec<u64>, usize)> {
        let now = Instant::now();
        let is_stalled = now - self.last_progress_at >= STALL_TIMEOUT;
        let needs_peers = is_stalled || self.picker.count_responsive_peers() < MIN_PEER_COUNT;
        let needs_peers = needs_peers && now >= self.introduction_backoff.retry_at;
        let next_renewal_at = self.sources.values().filter_map(|source| source.renew_at).min();
        if !needs_peers && next_renewal_at.is_none_or(|renew_at| now < renew_at) {
            return None;
        }
        if needs_peers {
            self.introduction_backoff.postpone(now);
        }
        let is_renewal = next_renewal_at.is_some_and(|renew_at| renew_at <= now);
        let mut renewed_ids = Vec::new();
        for (key, source) in self.sources.iter_mut().filter(|_| is_renewal) {
            if let (SourceKey::Member { member_id, .. }, Some(_)) = (key, source.renew_at.take()) {
                renewed_ids.push(*member_id);
            }
        }
        let additional_count = if needs_peers { MIN_PEER_COUNT.min(MAX_PEERS + 1 - self.sources.len()) } else { 0 };
        Some((renewed_ids, additional_count))
    }

    fn handle_tick(&mut self) {
        let now = Instant::now();
        if now >= self.next_aging_at {
            self.next_aging_at = now + AGING_INTERVAL;
            self.picker.age_pieces();
        }
        for read in self.reads.values().filter(|read| read.key != SourceKey::Host) {
            let timeout = PEER_TIMEOUT.max(self.window.overdue_age());
            if read.waiting_since.lock().is_some_and(|since| now - since >= timeout) {
                read.task.abort();
            }
        }
        for (&key, source) in &self.sources {
            if source.is_awaiting_offer
                && source.requested_at.is_some_and(|time| now - time >= OFFER_TIMEOUT + PEER_TIMEOUT)
            {
                self.picker.set_responsive(key, false);
            }
        }
        self.uploader.set_import_depth(self.picker.find_import_depth());
        self.request_offers(now);
    }

    /// Asks as many of the sources that have waited longest as the window has room for.
    fn request_offers(&mut self, now: Instant) {
        let free_count = self.window.size().saturating_sub(self.count_in_flight(now));
        let idle_sources = self.sources.iter().filter(|(key, _)| self.can_request_offer(now, **key));
        let mut keys = Vec::from_iter(idle_sources.map(|(key, source)| (source.requested_at, *key)));
        keys.sort_unstable_by_key(|(requested_at, _)| *requested_at);
        keys.into_iter().take(free_count).for_each(|(_, key)| self.request_offer(now, key, None));
    }

    fn can_request_offer(&self, now: Instant, key: SourceKey) -> bool {
        let Some(source) = self.sources.get(&key) else { return false };
        let max_read_count = (SHARED_READ_COUNT / self.sources.len()).clamp(1, MAX_READS_PER_SOURCE);
        !source.is_awaiting_offer
            && now >= source.backoff.retry_at
            && self.reads.values().filter(|read| read.key == key).count() < max_read_count
    }

    fn request_offer(&mut self, now: Instant, key: SourceKey, ended_offer: Option<EndedOffer>) {
        let missing = self.find_candidates(now, key).encode();
        let request = OfferRequest { missing, is_import: self.picker.is_import(key), ended_offer };
        let Some(source) = self.sources.get_mut(&key) else { return };
        (source.requested_at, source.is_awaiting_offer) = (Some(now), true);
        let call = source.reference.request_offer(request).cancel_on_drop();
        self.offers.push(call.map(move |result| (key, flatten_result(result))).boxed());
    }

    /// Tells the source, and asks it for the next offer if the window has room.
    fn end_offer(&mut self, now: Instant, key: SourceKey, ended_offer: EndedOffer) {
        if self.can_request_offer(now, key) && self.count_in_flight(now) < self.window.size() {
            self.request_offer(now, key, Some(ended_offer));
        } else if let Some(source) = self.sources.get(&key) {
            // Its outcome is awaited, because a dropped call that the source refuses would break the reference.
            tokio::spawn(source.reference.end_offer(ended_offer));
        }
    }

    /// Returns the pieces that the source `key` may be asked for. An overdue piece is requested again from another source.
    fn find_candidates(&mut self, now: Instant, key: SourceKey) -> PieceSet {
        let mut missing = PieceSet::full(self.content.layout().piece_count()).without(&self.content.pieces());
        for read in self.reads.values().filter(|read| read.key == key || !self.window.is_overdue(now, &read.flight)) {
            missing.difference_with(&read.pieces);
        }
        let is_starved = now - self.last_busy_at >= STARVATION_DELAY;
        self.picker.filter_pieces(key, missing, self.registration.member_id().unwrap_or(0), is_starved)
    }

    fn count_in_flight(&self, now: Instant) -> usize {
        self.window.count_in_flight(now, self.reads.values().map(|read| &read.flight))
    }

    fn handle_offer(&mut self, key: SourceKey, result: Result<Offer, BlobError>) -> Result<(), BlobError> {
        let now = Instant::now();
        let Some(source) = self.sources.get_mut(&key) else { return Ok(()) };
        source.is_awaiting_offer = false;
        if key != SourceKey::Host && source.reference.state() == ReferenceState::Draining {
            self.remove_source(key);
            return Ok(());
        }
        match result.and_then(|offer| self.use_offer(now, key, offer)) {
            Ok(()) => Ok(()),
            Err(error) => self.handle_failure(now, key, error),
        }
    }

    fn use_offer(&mut self, now: Instant, key: SourceKey, offer: Offer) -> Result<(), BlobError> {
        let decode =
            |bytes: &[u8]| PieceSet::decode(bytes, self.content.layout().piece_count()).map_err(BlobError::InvalidData);
        let proposed = offer.proposed.as_deref().filter(|_| key == SourceKey::Host).map(decode).transpose()?;
        self.picker.update_source(key, decode(&offer.available)?, offer.import_depth);
        if self.sources[&key].backoff.delay == MIN_RETRY_DELAY {
            self.picker.set_responsive(key, true);
        }
        // The next tick asks again, so a source that answers at once cannot keep this loop busy.
        let Some(offer_id) = offer.id else { return Ok(()) };

        // Nearer peers wait for what this node imports.
        let limit = self.window.size() * if self.picker.is_import(key) { 2 } else { 1 };
        let count = if self.count_in_flight(now) < limit { self.window.size().div_ceil(2) } else { 0 };
        let mut candidates = self.find_candidates(now, key);
        let requested = self.reads.values().fold(PieceSet::default(), |requested, read| requested.with(&read.pieces));
        let count = count.min(offer.piece_count);
        let mut pieces =
            self.picker.select_pieces(key, candidates.clone().without(&requested), proposed.as_ref(), count);
        if pieces.is_clear() {
            candidates.intersect_with(&requested);
            pieces = self.picker.select_pieces(key, candidates, None, count);
        }
        if pieces.is_clear() {
            self.end_offer(now, key, EndedOffer { id: offer_id, is_delivered: false });
            return Ok(());
        }
        self.start_read(now, key, offer_id, pieces);
        if self.can_request_offer(now, key) && self.count_in_flight(now) < self.window.size() {
            self.request_offer(now, key, None);
        }
        Ok(())
    }

    fn start_read(&mut self, now: Instant, key: SourceKey, offer_id: u64, pieces: PieceSet) {
        let Source { reference, shared_depth, .. } = &self.sources[&key];
        let waiting_since = Arc::new(Mutex::new(Some(now)));
        let receiver = Receiver {
            content: self.content.clone(),
            traffic: self.traffic.clone(),
            shared_depth: *shared_depth,
            waiting_since: waiting_since.clone(),
        };
        let (call, read_pieces) = (reference.read(pieces.encode(), Some(offer_id)).cancel_on_drop(), pieces.clone());
        let task = self
            .read_tasks
            .spawn(async move { receiver.receive_pieces(flatten_result(call.await)?, &read_pieces).await });
        let flight = self.window.start_flight(now, pieces.count_ones(..));
        self.reads.insert(task.id(), Read { key, offer_id, pieces, flight, waiting_since, task });
        if 2 * self.count_in_flight(now) >= self.window.size() {
            self.last_busy_at = now;
        }
    }

    fn finish_read(&mut self, result: Result<(task::Id, Result<(), BlobError>), JoinError>) -> Result<(), BlobError> {
        let now = Instant::now();
        let (task_id, result) = result.unwrap_or_else(|error| match error.is_panic() {
            true => (error.id(), Err(BlobError::Io(error.into()))),
            false => (error.id(), Err(BlobError::Stream(std::io::ErrorKind::TimedOut.into()))),
        });
        let Some(Read { key, offer_id, flight, .. }) = self.reads.remove(&task_id) else { return Ok(()) };
        let is_delivered = result.is_ok();
        match (result, self.sources.get_mut(&key)) {
            (Ok(()), Some(source)) => {
                self.window.record_delivery(now, flight, &mut source.min_latency);
                (source.backoff, self.last_progress_at) = (Backoff::new(now), now);
                self.picker.set_responsive(key, true);
            }
            (Ok(()), None) => {}
            (Err(error), _) => self.handle_failure(now, key, error)?,
        }
        self.uploader.announce_pieces();
        self.end_offer(now, key, EndedOffer { id: offer_id, is_delivered });
        self.request_offers(now);
        Ok(())
    }

    /// Returns an error if the fetch cannot continue.
    fn handle_failure(&mut self, now: Instant, key: SourceKey, error: BlobError) -> Result<(), BlobError> {
        if matches!(error, BlobError::Io(_)) {
            return Err(error);
        }
        let Some(source) = self.sources.get_mut(&key) else { return Ok(()) };
        tracing::debug!(source = ?key, %error, "a source of a blob failed");
        source.backoff.postpone(now);
        self.picker.set_responsive(key, false);
        let state = source.reference.state();
        match (key, error, state) {
            (SourceKey::Host, error, state) => return self.check_host_failure(now, error, state),
            (SourceKey::Member { node_id, .. }, error @ BlobError::InvalidData(_), _) => {
                tracing::warn!(peer = %node_id, %error, "a peer sent corrupt data, and is no longer used for this blob");
                self.traffic.statistics.lock().corrupt_source_count += 1;
                self.corrupt_node_ids.insert(node_id);
                self.remove_source(key);
            }
            (_, _, ReferenceState::Failed(_) | ReferenceState::Broken(_)) => self.remove_source(key),
            _ => {}
        }
        Ok(())
    }

    /// A fetch outlives its host for as long as its peers deliver, unless its gift has ended.
    fn check_host_failure(&self, now: Instant, error: BlobError, state: ReferenceState) -> Result<(), BlobError> {
        let has_progress = self.picker.count_responsive_peers() > 0 && now - self.last_progress_at < STALL_TIMEOUT;
        match (error, state) {
            (_, ReferenceState::Broken(cause @ (ReferenceError::Revoked | ReferenceError::GiftExpired))) => {
                Err(cause.into())
            }
            (error @ BlobError::InvalidData(_), _) => Err(error),
            (
                BlobError::Call(CallError::NotExecuted(
                    RejectReason::Overloaded { .. } | RejectReason::Throttled { .. },
                )),
                _,
            ) => Ok(()),
            _ if has_progress => Ok(()),
            (_, ReferenceState::Broken(cause)) => Err(cause.into()),
            (error, _) => Err(error),
        }
    }
}
