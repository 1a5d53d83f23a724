//! The loop that fetches a blob's missing pieces from its host and from other recipients.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::{BoxFuture, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rand::Rng;
use tercet::{CallError, ReferenceError, ReferenceState, RejectReason, Remote};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::member::{Member, Registration};
use super::picker::SourceKey;
use super::reads::{Read, Reads};
use super::sources::{Source, Sources};
use super::uploader::{ADMISSION_TIMEOUT, OFFER_TIMEOUT, PeerMessage, Uploader};
use super::window::{Distance, Windows};
use crate::content::Content;
use crate::error::flatten_result;
use crate::monitor::Wait;
use crate::piece_set::PieceSet;
use crate::protocol::{BlobRef, EndedOffer, Introduction, Offer, OfferRequest, Peers, SourceRef, add_metadata};
use crate::transfer::Receiver;
use crate::{BlobError, Blobs};

/// More than a source's, so that a recipient whose link is not full seldom declines an offer.
const QUEUE_DURATION: Duration = Duration::from_millis(160);
/// The sources share this many concurrent reads, but each may have one, and none more than `MAX_READS_PER_SOURCE`.
const SHARED_READ_COUNT: usize = 16;
const MAX_READS_PER_SOURCE: usize = 4;
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A peer that is this late with an offer or with the next byte of a read is not relied on.
const PEER_TIMEOUT: Duration = Duration::from_millis(1500);
/// A recipient whose window has been less than half full for this long takes old pieces from any source.
const STARVATION_DELAY: Duration = Duration::from_millis(300);
const AGING_INTERVAL: Duration = Duration::from_millis(500);
/// A fetch without progress for this long asks for further peers, and fails if its host does.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long without progress, even a recipient that is no gateway takes any piece from the host.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(8);
/// A suspended source is asked again after the time in which about this many pieces arrive, or `MAX_SUSPENSION`.
const PIECES_PER_SUSPENSION: u32 = 16;
const MAX_SUSPENSION: Duration = Duration::from_secs(1);

/// Completes `content`. It calls `report_progress` after every change, and several times a second.
pub(crate) async fn download_pieces(
    blobs: &Blobs,
    blob: &BlobRef,
    host_source: SourceRef,
    member: &mut Member,
    content: &Arc<Content>,
    mut report_progress: impl FnMut(&PieceSet, Option<Wait>) -> Result<(), BlobError>,
) -> Result<(), BlobError> {
    let Member { registration, messages, uploader } = member;
    let host_source = add_metadata(host_source, blob.call_metadata());
    let mut download = Download::start(blobs, content, uploader, registration, host_source);
    registration.leave();
    let mut introductions = registration.request_peers(blob, Vec::new(), 0).boxed().fuse();
    let mut ticks = interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let pieces = content.pieces();
        report_progress(&pieces, download.is_queued().then_some(Wait::Admission))?;
        if pieces.is_full() {
            return Ok(());
        }
        tokio::select! {
            biased;
            Some((read, result)) = download.reads.join_next() => download.finish_read(read, result)?,
            _ = ticks.tick() => {
                download.handle_tick()?;
                if introductions.is_terminated() && let Some((ids, count)) = download.plan_introductions() {
                    introductions = registration.request_peers(blob, ids, count).boxed().fuse();
                }
            }
            result = &mut introductions, if !introductions.is_terminated() => download.handle_peers(result),
            Some((key, result)) = download.offers.next() => download.handle_offer(key, result)?,
            Some(message) = messages.recv() => download.handle_message(message),
        }
    }
}

struct Download<'a> {
    blobs: &'a Blobs,
    content: &'a Arc<Content>,
    uploader: &'a Arc<Uploader>,
    registration: &'a Registration,
    sources: Sources,
    windows: Windows,
    offers: FuturesUnordered<BoxFuture<'static, (SourceKey, Result<Offer, BlobError>)>>,
    reads: Reads,
    last_progress_at: Instant,
    /// The mean time between recent deliveries.
    delivery_interval: Duration,
    last_busy_at: Instant,
    next_aging_at: Instant,
    /// A bit for each of the latest ticks, which is set if a write waited for the disk.
    disk_waits: u32,
}

impl<'a> Download<'a> {
    fn start(
        blobs: &'a Blobs,
        content: &'a Arc<Content>,
        uploader: &'a Arc<Uploader>,
        registration: &'a Registration,
        host_source: SourceRef,
    ) -> Self {
        let now = Instant::now();
        let mut download = Self {
            blobs,
            content,
            uploader,
            registration,
            sources: Sources::new(now, content.layout().piece_count(), host_source),
            windows: Windows::new(QUEUE_DURATION),
            offers: FuturesUnordered::new(),
            reads: Reads::default(),
            last_progress_at: now,
            delivery_interval: Duration::ZERO,
            last_busy_at: now,
            next_aging_at: now,
            disk_waits: 0,
        };
        download.request_offers(now);
        download
    }

    /// Whether it has nothing to read because the host, which answers, makes it no offer.
    fn is_queued(&self) -> bool {
        let is_answering = |host: &Source| {
            host.pending_request.is_some()
                && !host.has_failed()
                && matches!(host.reference.state(), ReferenceState::Healthy | ReferenceState::Draining)
        };
        self.reads.iter().next().is_none()
            && self.last_progress_at.elapsed() >= OFFER_TIMEOUT
            && self.sources.get(SourceKey::Host).is_some_and(is_answering)
    }

    fn handle_peers(&mut self, result: Result<Peers, BlobError>) {
        let Peers { introductions, is_top_level } = result.unwrap_or_else(|error| {
            tracing::debug!(%error, "the blob's host did not introduce any peers");
            Peers { introductions: Vec::new(), is_top_level: self.sources.picker.is_top_level.unwrap_or(true) }
        });
        self.sources.picker.is_top_level = Some(is_top_level);
        introductions.into_iter().for_each(|peer| self.add_peer(peer));
        self.request_offers(Instant::now());
    }

    fn handle_message(&mut self, message: PeerMessage) {
        match message {
            PeerMessage::Greeting(introduction) => self.add_peer(introduction),
            PeerMessage::Import { node_id, member_id, pieces } => {
                let overdue_at = Instant::now() + self.windows[Distance::Far].overdue_age();
                self.sources.picker.add_import(SourceKey::Member { node_id, member_id }, pieces, overdue_at);
            }
        }
    }

    fn add_peer(&mut self, mut introduction: Introduction) {
        let now = Instant::now();
        introduction.source = add_metadata(introduction.source, &self.registration.metadata);
        if let Some(key) = self.sources.add_peer(now, introduction) {
            self.uploader.set_import_depth(self.sources.picker.find_import_depth());
            self.request_offer(now, key, None);
        }
    }

    fn remove_peer(&mut self, key: SourceKey) {
        self.sources.remove(key);
        self.reads.abort_source(key);
    }

    fn plan_introductions(&mut self) -> Option<(Vec<u64>, usize)> {
        self.sources.plan_introductions(Instant::now(), self.last_progress_at.elapsed() >= STALL_TIMEOUT)
    }

    fn handle_tick(&mut self) -> Result<(), BlobError> {
        let (now, timeout) = (Instant::now(), self.blobs.node().config().stream_queue_timeout);
        if let Some(cause @ (ReferenceError::Revoked | ReferenceError::GiftExpired)) = self.find_break(SourceKey::Host)
        {
            return Err(cause.into());
        }
        if now - self.last_progress_at >= timeout {
            let message = format!("no piece arrived within stream_queue_timeout = {timeout:?}");
            return Err(BlobError::Stream(io::Error::new(ErrorKind::TimedOut, message)));
        }
        if now >= self.next_aging_at {
            self.next_aging_at = now + AGING_INTERVAL;
            self.sources.picker.age_pieces();
        }
        self.disk_waits = self.disk_waits << 1 | u32::from(self.content.is_waiting_for_disk());
        self.uploader.is_slowed_by_disk.store(self.disk_waits.count_ones() > u32::BITS / 2, Relaxed);
        self.sources.picker.remove_overdue_imports(now);
        self.reads.abort_stalled(now, |distance| PEER_TIMEOUT.max(self.windows[distance].overdue_age()));
        for read in self.reads.iter().filter(|read| self.windows[read.distance].is_overdue(now, &read.flight)) {
            self.sources.picker.set_punctual(read.key, false);
        }
        self.sources.check_silence(now, OFFER_TIMEOUT + PEER_TIMEOUT);
        self.uploader.set_import_depth(self.sources.picker.find_import_depth());
        self.read_without_offers(now);
        self.request_offers(now);
        Ok(())
    }

    /// Asks as many of the sources that have waited longest as the windows have room for.
    fn request_offers(&mut self, now: Instant) {
        let idle_sources = self.sources.iter().filter(|(key, _)| self.is_idle(now, *key));
        let mut keys = Vec::from_iter(idle_sources.map(|(key, source)| (source.requested_at, key)));
        keys.sort_unstable_by_key(|(requested_at, _)| *requested_at);
        let mut free_counts = [Distance::Near, Distance::Far].map(|distance| self.count_free_pieces(now, distance));
        for (_, key) in keys {
            let free_count = &mut free_counts[self.sources.picker.find_distance(key) as usize];
            if *free_count > 0 && self.needs_source(now, key) {
                *free_count -= 1;
                self.request_offer(now, key, None);
            }
        }
    }

    /// The host admits only a few callers, so a recipient whose gateways supply it does not compete with them.
    fn needs_source(&mut self, now: Instant, key: SourceKey) -> bool {
        key != SourceKey::Host
            || match self.sources.picker.is_top_level {
                None => !self.registration.has_location(),
                Some(is_top_level) => is_top_level || !self.find_candidates(now, key).is_clear(),
            }
    }

    /// Reads the pieces that a peer's pending request does not name, such as overdue ones. It would be answered only at its timeout.
    fn read_without_offers(&mut self, now: Instant) {
        let has_futile_request = |key, source: &Source| {
            let is_futile = |missing| !self.sources.picker.has_any_piece(key, missing);
            key != SourceKey::Host && source.pending_request.as_ref().is_some_and(is_futile) && self.can_read(now, key)
        };
        let keys = Vec::from_iter(
            self.sources.iter().filter_map(|(key, source)| has_futile_request(key, source).then_some(key)),
        );
        for key in keys {
            let max_count = self.windows[self.sources.picker.find_distance(key)].size().div_ceil(SHARED_READ_COUNT);
            let pieces = self.select_pieces(now, key, max_count, None);
            if !pieces.is_clear() {
                self.start_read(now, key, None, pieces);
            }
        }
    }

    fn can_read(&self, now: Instant, key: SourceKey) -> bool {
        let max_read_count = (SHARED_READ_COUNT / self.sources.iter().len()).clamp(1, MAX_READS_PER_SOURCE);
        self.sources.get(key).is_some_and(|source| source.is_usable(now))
            && self.reads.iter().filter(|read| read.key == key).count() < max_read_count
    }

    fn is_idle(&self, now: Instant, key: SourceKey) -> bool {
        let is_idle = |source: &Source| source.pending_request.is_none() && source.suspended_until <= Some(now);
        self.sources.get(key).is_some_and(is_idle) && self.can_read(now, key)
    }

    fn can_request_offer(&mut self, now: Instant, key: SourceKey) -> bool {
        self.is_idle(now, key)
            && self.count_free_pieces(now, self.sources.picker.find_distance(key)) > 0
            && self.needs_source(now, key)
    }

    fn is_starved(&self, now: Instant) -> bool {
        now - self.last_busy_at >= STARVATION_DELAY
    }

    fn request_offer(&mut self, now: Instant, key: SourceKey, ended_offer: Option<EndedOffer>) {
        let missing = self.find_candidates(now, key);
        let is_import = self.sources.picker.find_distance(key) == Distance::Far;
        let request = OfferRequest { missing: missing.encode(), is_import, ended_offer };
        let Some(source) = self.sources.get_mut(key) else { return };
        (source.requested_at, source.pending_request) = (Some(now), Some(missing));
        let timeout = self.blobs.node().config().call_timeout.saturating_add(ADMISSION_TIMEOUT);
        let call = source.reference.with_timeout(timeout).request_offer(request).cancel_on_drop();
        self.offers.push(call.map(move |result| (key, flatten_result(result))).boxed());
    }

    /// Tells the source, and asks it for the next offer if the window has room.
    fn end_offer(&mut self, now: Instant, key: SourceKey, ended_offer: EndedOffer) {
        if self.can_request_offer(now, key) {
            self.request_offer(now, key, Some(ended_offer));
        } else if let Some(source) = self.sources.get(key) {
            self.registration.notify_peer(source.reference.end_offer(ended_offer));
        }
    }

    /// Returns the pieces that the source `key` may be asked for. An overdue piece is requested again from another source.
    fn find_candidates(&mut self, now: Instant, key: SourceKey) -> PieceSet {
        let mut missing = self.content.pieces();
        missing.toggle_range(..);
        // The host also repeats what it would have delivered long ago, if the picker does not spare it.
        let is_overdue = |read: &Read| {
            self.windows[read.distance].is_overdue(now, &read.flight)
                || (key == SourceKey::Host && self.windows[Distance::Far].is_overdue(now, &read.flight))
        };
        for read in self.reads.iter().filter(|read| read.key == key || !is_overdue(read)) {
            missing.difference_with(&read.pieces);
        }
        if now - self.last_progress_at >= GATEWAY_TIMEOUT {
            return missing;
        }
        let is_starved = self.is_starved(now);
        self.sources.picker.filter_pieces(key, missing, self.registration.member_id().unwrap_or(0), is_starved)
    }

    fn count_free_pieces(&self, now: Instant, distance: Distance) -> usize {
        let flights = self.reads.iter().filter(|read| read.distance == distance).map(|read| &read.flight);
        self.windows[distance].size().saturating_sub(self.windows[distance].count_in_flight(now, flights))
    }

    fn handle_offer(&mut self, key: SourceKey, result: Result<Offer, BlobError>) -> Result<(), BlobError> {
        let now = Instant::now();
        let Some(source) = self.sources.get_mut(key) else { return Ok(()) };
        let requested = source.pending_request.take().unwrap_or_default();
        let called_at = source.requested_at.unwrap_or(now);
        // A draining peer waits for the release of its source.
        if key != SourceKey::Host && source.reference.state() == ReferenceState::Draining {
            self.remove_peer(key);
            return Ok(());
        }
        result
            .and_then(|offer| self.use_offer(now, key, &requested, offer))
            .or_else(|error| self.handle_failure(now, key, called_at, error))
    }

    fn use_offer(&mut self, now: Instant, key: SourceKey, requested: &PieceSet, offer: Offer) -> Result<(), BlobError> {
        let piece_count = self.content.layout().piece_count();
        let decode = |bytes: &[u8]| PieceSet::decode(bytes, piece_count).map_err(BlobError::InvalidData);
        let proposed = offer.proposed.as_deref().filter(|_| key == SourceKey::Host).map(decode).transpose()?;
        self.sources.picker.update_source(key, decode(&offer.available)?, offer.import_depth);
        self.sources.picker.set_delayed_pieces(key, offer.delayed.as_deref().map(decode).transpose()?);
        self.sources.record_answer(key);
        // The next tick asks again, so a source that answers at once cannot keep this loop busy.
        let Some(offer_id) = offer.id else {
            if self.is_starved(now) && self.sources.picker.has_any_piece(key, requested) {
                self.sources.picker.set_punctual(key, false);
            }
            return Ok(());
        };

        let pieces = self.select_pieces(now, key, offer.piece_count, proposed.as_ref());
        if pieces.is_clear() {
            self.suspend_redundant_source(now, key);
            self.end_offer(now, key, EndedOffer { id: offer_id, is_delivered: false });
            return Ok(());
        }
        self.start_read(now, key, Some(offer_id), pieces);
        if self.can_request_offer(now, key) {
            self.request_offer(now, key, None);
        }
        Ok(())
    }

    /// While a group's link is the limit, every peer would offer each piece that enters the group, and all but one in vain.
    fn suspend_redundant_source(&mut self, now: Instant, key: SourceKey) {
        let has_other_request = self.sources.iter().any(|(_, source)| source.pending_request.is_some());
        if self.is_starved(now)
            && !self.sources.picker.is_gateway()
            && has_other_request
            && let Some(source) = self.sources.get_mut(key)
        {
            let duration = MAX_SUSPENSION.min(self.delivery_interval * PIECES_PER_SUSPENSION);
            source.suspended_until = Some(now + duration.mul_f64(rand::rng().random_range(0.5..1.5)));
        }
    }

    /// Returns overdue pieces only if the source has no others.
    fn select_pieces(
        &mut self,
        now: Instant,
        key: SourceKey,
        max_count: usize,
        proposed: Option<&PieceSet>,
    ) -> PieceSet {
        let distance = self.sources.picker.find_distance(key);
        if self.count_free_pieces(now, distance) == 0 {
            return PieceSet::default();
        }
        let count = max_count.min(self.windows[distance].size().div_ceil(2));
        let candidates = self.find_candidates(now, key);
        let unrequested = self.reads.iter().fold(candidates.clone(), |pieces, read| pieces.without(&read.pieces));
        let pieces = self.sources.picker.select_pieces(key, unrequested, proposed, count);
        if pieces.is_clear() { self.sources.picker.select_pieces(key, candidates, None, count) } else { pieces }
    }

    fn start_read(&mut self, now: Instant, key: SourceKey, offer_id: Option<u64>, pieces: PieceSet) {
        let Some(source) = self.sources.get(key) else { return };
        let receiver = Receiver::new(self.content.clone(), self.blobs.traffic().clone(), source.shared_depth);
        let distance = self.sources.picker.find_distance(key);
        let flight = self.windows[distance].start_flight(now, pieces.count_ones(..));
        for importer in self.sources.picker.list_importers(key).filter_map(|key| self.sources.get(key)) {
            let member_id = self.registration.member_id().unwrap_or(0);
            self.registration.notify_peer(importer.reference.announce_import(member_id, pieces.encode()));
        }
        self.reads.start(Read { key, offer_id, pieces, distance, flight }, &source.reference, receiver);
        if 2 * self.count_free_pieces(now, Distance::Near) <= self.windows[Distance::Near].size() {
            self.last_busy_at = now;
        }
    }

    fn finish_read(&mut self, read: Read, result: Result<(), BlobError>) -> Result<(), BlobError> {
        let (now, Read { key, offer_id, distance, flight, .. }, is_delivered) = (Instant::now(), read, result.is_ok());
        result.or_else(|error| self.handle_failure(now, key, flight.started_at, error))?;
        if let Some(source) = self.sources.get_mut(key).filter(|_| is_delivered) {
            self.windows[distance].record_delivery(now, flight, &mut source.min_latency);
            self.sources.record_delivery(key);
            self.delivery_interval = (self.delivery_interval * 7 + (now - self.last_progress_at)) / 8;
            self.last_progress_at = now;
        }
        self.uploader.announce_pieces();
        offer_id.inspect(|&id| self.end_offer(now, key, EndedOffer { id, is_delivered }));
        self.request_offers(now);
        Ok(())
    }

    /// Returns an error if the fetch cannot continue.
    fn handle_failure(
        &mut self,
        now: Instant,
        key: SourceKey,
        called_at: Instant,
        error: BlobError,
    ) -> Result<(), BlobError> {
        tracing::debug!(source = ?key, %error, "a source of a blob failed");
        self.sources.record_failure(now, key, called_at);
        match (key, error) {
            (_, error @ BlobError::Io(_)) | (SourceKey::Host, error @ BlobError::InvalidData(_)) => return Err(error),
            (SourceKey::Host, error) => return self.check_host_failure(now, error),
            (SourceKey::Member { node_id, .. }, BlobError::InvalidData(cause)) if self.sources.get(key).is_some() => {
                tracing::warn!(peer = %node_id, cause, "a peer sent corrupt data, and is no longer used for this blob");
                self.blobs.traffic().statistics.lock().corrupt_source_count += 1;
                self.sources.ban_node(node_id).into_iter().for_each(|key| self.remove_peer(key));
            }
            _ if self.find_break(key).is_some() => self.remove_peer(key),
            _ => {}
        }
        Ok(())
    }

    /// A fetch outlives its host for as long as its peers deliver.
    fn check_host_failure(&self, now: Instant, error: BlobError) -> Result<(), BlobError> {
        use RejectReason::{Overloaded, Throttled};

        let has_peers = self.sources.picker.count_responsive_peers() > 0;
        let is_overloaded =
            matches!(error, BlobError::Call(CallError::NotExecuted(Overloaded { .. } | Throttled { .. })));
        if is_overloaded
            || (has_peers && now - self.last_progress_at.max(*self.content.last_arrival_at.lock()) < STALL_TIMEOUT)
        {
            return Ok(());
        }
        if let Some(cause) = self.find_break(SourceKey::Host) {
            return Err(cause.into());
        }
        Err(error.expose_host_error())
    }

    fn find_break(&self, key: SourceKey) -> Option<ReferenceError> {
        match self.sources.get(key)?.reference.state() {
            ReferenceState::Failed(cause) | ReferenceState::Broken(cause) => Some(cause),
            _ => None,
        }
    }
}
