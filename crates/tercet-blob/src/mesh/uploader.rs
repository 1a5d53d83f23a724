//! The object through which a node serves its copy of a blob.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tercet::{ByteStream, Context, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::offers::{OfferQueue, Reservation};
use crate::layout::Layout;
use crate::piece_set::PieceSet;
use crate::protocol::{EndedOffer, Introduction, MAX_PEERS, Offer, OfferRequest, Source};
use crate::transfer::Sender;

/// A request returns without bandwidth after this time, so that its caller learns what the source has and that it is alive.
pub(super) const OFFER_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a caller that waits to be admitted, as most recipients of a popular blob do at its host.
pub(super) const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// The recipients that a host serves at a time.
const MAX_HOST_CALLERS: usize = 24;
/// The queued requests of one node. Those of its further fetches of the blob wait outside the queue.
const MAX_REQUESTS_PER_CALLER: usize = 8;
/// An admitted caller that has read nothing for this long makes room for another.
const CALLER_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon an offer that has become overdue frees its part of the window.
const TIMER_INTERVAL: Duration = Duration::from_millis(40);

pub(crate) struct Uploader {
    sender: Arc<Sender>,
    layout: Layout,
    admission: Arc<Semaphore>,
    /// See [`Offer::import_depth`].
    import_depth: AtomicU8,
    pub(super) is_slowed_by_disk: AtomicBool,
    state: Mutex<State>,
}

struct State {
    queue: OfferQueue,
    callers: FxHashMap<NodeId, AdmittedCaller>,
    last_read_at: Instant,
    is_timer_running: bool,
}

struct AdmittedCaller {
    last_active_at: Instant,
    request_permits: Arc<Semaphore>,
    _permit: OwnedSemaphorePermit,
}

impl Uploader {
    pub fn new(sender: Sender, layout: Layout, is_host: bool) -> Arc<Self> {
        let now = Instant::now();
        let queue = OfferQueue::new(layout, is_host);
        Arc::new(Self {
            sender: Arc::new(sender),
            layout,
            admission: Arc::new(Semaphore::new(if is_host { MAX_HOST_CALLERS } else { MAX_PEERS })),
            import_depth: AtomicU8::new(u8::MAX),
            is_slowed_by_disk: false.into(),
            state: Mutex::new(State {
                queue,
                callers: FxHashMap::default(),
                last_read_at: now,
                is_timer_running: false,
            }),
        })
    }

    /// Releases the content, although other nodes may still hold references to the source.
    pub fn close(&self) {
        self.sender.close();
        self.admission.close();
    }

    /// Waits until no caller has read for `duration`.
    pub async fn wait_until_idle(&self, duration: Duration) {
        let mut remaining = duration;
        while !remaining.is_zero() {
            sleep(remaining).await;
            remaining = duration.saturating_sub(self.state.lock().last_read_at.elapsed());
        }
    }

    /// Offers the pieces that the content has gained.
    pub(super) fn announce_pieces(self: &Arc<Self>) {
        self.update(|_, _| ());
    }

    pub(super) fn set_import_depth(&self, depth: u8) {
        self.import_depth.store(depth, Relaxed);
    }

    async fn wait_for_reservation(
        self: &Arc<Self>,
        context: &Context,
        request: OfferRequest,
    ) -> Result<Option<Reservation>, String> {
        let (caller, missing) = (context.caller(), PieceSet::decode(&request.missing, self.layout.piece_count())?);
        let Some(request_permits) = self.try_admit(caller) else {
            // After this wait, `missing` is outdated.
            return self.wait_for_admission(caller).await.map(|()| None);
        };
        request.ended_offer.inspect(|&ended| self.update(|state, now| state.end_offer(now, caller, ended)));
        let deadline = Instant::now() + OFFER_TIMEOUT;
        let Ok(_permit) = timeout_at(deadline, request_permits.acquire()).await else { return Ok(None) };
        let mut receiver = self.update(|state, now| state.queue.add_request(now, caller, missing, request.is_import));
        if let Ok(result) = timeout_at(deadline, &mut receiver).await {
            return Ok(result.ok());
        }
        receiver.close();
        Ok(receiver.try_recv().ok())
    }

    /// Returns the caller's permits for requests, unless it must wait for admission.
    fn try_admit(&self, caller: NodeId) -> Option<Arc<Semaphore>> {
        let mut state = self.state.lock();
        if !state.callers.contains_key(&caller) {
            state.admit_caller(Instant::now(), caller, self.admission.clone().try_acquire_owned().ok()?);
        }
        Some(state.callers[&caller].request_permits.clone())
    }

    async fn wait_for_admission(self: &Arc<Self>, caller: NodeId) -> Result<(), String> {
        if let Ok(result) = timeout(ADMISSION_TIMEOUT, self.admission.clone().acquire_owned()).await {
            let permit = result.map_err(|_| "this copy of the blob is no longer served")?;
            self.update(|state, now| state.admit_caller(now, caller, permit));
        }
        Ok(())
    }

    /// Applies `change`, and makes the offers that are then possible.
    fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        // It is dropped after the guard, since it can be the last owner of the application's `Storage`.
        let content = self.sender.content();
        let mut state = self.state.lock();
        let now = Instant::now();
        let output = change(&mut state, now);
        let Ok(content) = &content else { return output };
        state.queue.make_offers(now, &content.list_served_pieces());
        if !state.is_timer_running && (state.queue.awaits_offers() || self.admission.available_permits() == 0) {
            state.is_timer_running = true;
            tokio::spawn(self.clone().run_timer());
        }
        output
    }

    async fn run_timer(self: Arc<Self>) {
        sleep(TIMER_INTERVAL).await;
        self.update(|state, now| {
            state.is_timer_running = false;
            if self.admission.available_permits() == 0 {
                state.remove_idle_callers(now);
            }
        });
    }
}

impl State {
    fn admit_caller(&mut self, now: Instant, caller: NodeId, permit: OwnedSemaphorePermit) {
        let request_permits = Arc::new(Semaphore::new(MAX_REQUESTS_PER_CALLER));
        self.callers.entry(caller).or_insert(AdmittedCaller { last_active_at: now, request_permits, _permit: permit });
    }

    fn record_activity(&mut self, now: Instant, caller: NodeId) {
        self.last_read_at = now;
        self.callers.entry(caller).and_modify(|caller| caller.last_active_at = now);
    }

    fn end_offer(&mut self, now: Instant, caller: NodeId, ended: EndedOffer) {
        if ended.is_delivered {
            self.record_activity(now, caller);
        }
        self.queue.end_offer(now, caller, ended);
    }

    fn remove_idle_callers(&mut self, now: Instant) {
        for (caller, _) in self.callers.extract_if(|_, caller| now - caller.last_active_at >= CALLER_IDLE_TIMEOUT) {
            self.queue.remove_caller(caller);
        }
    }
}

pub(crate) struct SourceObject {
    pub uploader: Arc<Uploader>,
    pub role: Role,
}

pub(crate) enum Role {
    /// The blob's host has one source for each fetch.
    Host { recipient: NodeId, first_request: Once },
    /// The channel passes messages to the fetch, and tells it by closing that no node holds the source.
    Member { host_id: Option<NodeId>, messages: mpsc::Sender<PeerMessage> },
}

impl Role {
    pub fn for_host(recipient: NodeId) -> Self {
        Self::Host { recipient, first_request: Once::new() }
    }
}

/// What a peer tells a fetch.
pub(crate) enum PeerMessage {
    Greeting(Introduction),
    Import { node_id: NodeId, member_id: u64, pieces: PieceSet },
}

impl Drop for SourceObject {
    fn drop(&mut self) {
        if let Role::Host { recipient, .. } = self.role {
            let mut state = self.uploader.state.lock();
            if !state.queue.has_caller(recipient) {
                state.callers.remove(&recipient);
                state.queue.remove_caller(recipient);
            }
        }
    }
}

impl Source for SourceObject {
    async fn greet(&self, context: Context, introduction: Introduction) {
        if let (Role::Member { messages, .. }, true) = (&self.role, introduction.node_id == context.caller()) {
            _ = messages.try_send(PeerMessage::Greeting(introduction));
        }
    }

    async fn announce_import(&self, context: Context, member_id: u64, pieces: Bytes) {
        let pieces = PieceSet::decode(&pieces, self.uploader.layout.piece_count());
        if let (Role::Member { messages, .. }, Ok(pieces)) = (&self.role, pieces) {
            _ = messages.try_send(PeerMessage::Import { node_id: context.caller(), member_id, pieces });
        }
    }

    async fn request_offer(&self, context: Context, request: OfferRequest) -> Result<Offer, String> {
        if let Role::Host { first_request, .. } = &self.role {
            first_request.call_once(|| context.mark_as_transfer());
        }
        self.uploader.sender.exclusions.check_reader(context.caller()).map_err(|error| error.to_string())?;
        let reservation = tokio::select! {
            biased;
            result = self.uploader.wait_for_reservation(&context, request) => result?,
            () = context.cancelled() => None,
        };
        let content = self.uploader.sender.content().map_err(|error| error.to_string())?;
        Ok(Offer {
            id: reservation.as_ref().map(|reservation| reservation.id),
            piece_count: reservation.as_ref().map_or(0, |reservation| reservation.piece_count),
            available: content.list_served_pieces().encode(),
            proposed: reservation.and_then(|reservation| Some(reservation.proposed?.encode())),
            import_depth: self.uploader.import_depth.load(Relaxed),
            delayed: content
                .list_delayed_pieces(self.uploader.is_slowed_by_disk.load(Relaxed))
                .map(|pieces| pieces.encode()),
        })
    }

    async fn read(
        &self,
        context: Context,
        pieces: Bytes,
        start_offset: u64,
        offer_id: Option<u64>,
    ) -> Result<ByteStream, String> {
        let pieces = PieceSet::decode(&pieces, self.uploader.layout.piece_count())?;
        let stream = self
            .uploader
            .sender
            .clone()
            .create_stream(context.caller(), &pieces, start_offset)
            .map_err(|error| error.to_string())?;
        self.uploader.update(|state, now| {
            state.record_activity(now, context.caller());
            offer_id.inspect(|&id| state.queue.record_read(context.caller(), id, &pieces));
        });
        Ok(stream)
    }

    async fn end_offer(&self, context: Context, offer: EndedOffer) {
        self.uploader.update(|state, now| state.end_offer(now, context.caller(), offer));
    }

    async fn exclude_reader(&self, context: Context, reader: NodeId, duration: Duration) {
        if matches!(self.role, Role::Member { host_id, .. } if host_id == Some(context.caller())) {
            self.uploader.sender.exclusions.insert(reader, duration);
        }
    }
}
