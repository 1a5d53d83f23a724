//! References, calls, handoffs and streams, over the transport's reliable channels.
//!
//! An operation changes a table entry and schedules it. The entry's `advance_` function later does
//! whatever its state then allows. Calls that are made together therefore share packets, and no
//! chain of gifts or promises causes recursion.
//!
//! A node is its own peer through the loopback session, so local references and the two-party cases
//! of a handoff follow the same rules as all others.

mod administration;
pub(crate) mod certificate;
mod dispatch;
pub(crate) mod event;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
pub(crate) mod grant;
mod holder;
mod host;
pub(crate) mod ids;
mod io;
mod message;
mod peer;
pub(crate) mod public;
mod quota;
mod session;
mod spare;
mod stream;
#[cfg(test)]
mod tests;
mod transition;
mod wait_queue;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use slotmap::SlotMap;

use self::holder::call::Call;
use self::holder::reference::{Evidence, Reference};
use self::holder::revoker::Revoker;
use self::host::publication::Publication;
use self::host::queue::{Object, Queue};
use self::host::request::{QueuedCall, RunningCall};
use self::host::rights::{RevocationIndex, RevokerName};
use self::ids::QueueId;
use self::peer::{Peer, Peers};
use self::quota::Quotas;
use self::spare::SpareBuffers;
use self::stream::Stream;
use crate::address::{self, MAX_ADDRESS_BYTES, MAX_ADDRESSES};
use crate::crypto::Tag;
use crate::time::TimerSet;
use crate::transport::Transport;
use crate::{
    Address, CallId, Config, ConfigError, Counters, Event, NodeId, NodeKey, ObjectKey, ReferenceError, ReferenceId,
    RevokerId, SessionId, StreamId, Time,
};

/// The state of one node.
///
/// The driver calls [`set_time`](Self::set_time) and then any other methods. Afterwards it drains, in
/// this order, [`poll_event`](Self::poll_event), [`poll_datagram`](Self::poll_datagram),
/// [`poll_io_event`](Self::poll_io_event) and [`poll_handshake`](Self::poll_handshake), and sleeps until
/// [`poll_timeout`](Self::poll_timeout).
/// Running handlers before `poll_datagram` lets replies carry the acknowledgements.
///
/// Methods may panic on an ID that the driver has already released.
pub struct Endpoint {
    transport: Transport,
    config: Arc<Config>,
    phase: Phase,
    peers: Peers,
    /// By the time at which they became idle.
    idle_sessions: BTreeSet<(Time, SessionId)>,
    quotas: Quotas,
    streams: SlotMap<StreamId, Box<Stream>>,

    references: SlotMap<ReferenceId, Reference>,
    calls: SlotMap<CallId, Call>,
    /// New calls. Their timers are armed after their packets are sent, and after any change of their timeouts.
    unarmed_calls: Vec<CallId>,
    spare_unsent_calls: SpareBuffers<CallId>,
    spare_sent_calls: SpareBuffers<(u64, CallId)>,
    unsent_call_bytes: usize,
    revokers: BTreeMap<RevokerId, Revoker>,
    revoker_count: u64,

    objects: SlotMap<ObjectKey, Object>,
    object_count: u64,
    queues: SlotMap<QueueId, Box<Queue>>,
    spare_calls: SpareBuffers<QueuedCall>,
    spare_running_calls: SpareBuffers<RunningCall>,
    publications: BTreeMap<Tag, Publication>,
    revocation_index: RevocationIndex,
    unconfirmed_revocations: Vec<RevokerName>,
    /// How many of `events` were queued before the last of `unconfirmed_revocations`.
    events_before_revocation: usize,

    timers: TimerSet<TimerKey>,
    tasks: VecDeque<Task>,
    scheduled_peers: VecDeque<SessionId>,
    events: VecDeque<Event>,
    /// Present once the driver has used `poll_request`.
    requests: Option<VecDeque<crate::Request>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Running,
    Draining,
    Closed,
}

enum Task {
    AdvanceReference(ReferenceId),
    AdvanceQueue(QueueId),
    /// Also releases the handle of the promise's call.
    BreakPromise(ReferenceId, Evidence),
    DiscardQueue(QueueId),
    /// The peer did not complete the payload of a call.
    CloseSession(SessionId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TimerKey {
    Call(CallId),
    Handoff(ReferenceId),
    Queue(QueueId),
    Stream(StreamId),
    Peer(SessionId),
}

impl Endpoint {
    /// Creates a node that advertises `addresses`; with none, it cannot be dialled.
    /// `seed` must be secret and random, and different for each endpoint.
    pub fn new(
        key: NodeKey,
        addresses: Vec<Address>,
        config: Config,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, ConfigError> {
        config.validate()?;
        if !address::is_within_limits(&addresses) {
            let expected = format!("a list of at most {MAX_ADDRESSES} addresses and {MAX_ADDRESS_BYTES} bytes");
            return Err(ConfigError::InvalidValue { key: "advertise", value: format!("{addresses:?}"), expected });
        }
        let config = Arc::new(config);
        let mut loopback = Peer::new(key.id(), None);
        let mut transport = Transport::new(key, addresses, config.clone(), seed, now);
        loopback.info = Some(Box::new(transport.create_loopback_info()));
        let mut peers = Peers::default();
        peers.insert(SessionId::LOOPBACK, loopback);
        Ok(Self {
            transport,
            quotas: Quotas::new(&config),
            config,
            phase: Phase::Running,
            peers,
            idle_sessions: BTreeSet::new(),
            streams: SlotMap::default(),
            references: SlotMap::default(),
            calls: SlotMap::default(),
            unarmed_calls: Vec::new(),
            spare_unsent_calls: SpareBuffers::new(),
            spare_sent_calls: SpareBuffers::new(),
            unsent_call_bytes: 0,
            revokers: BTreeMap::new(),
            revoker_count: 0,
            objects: SlotMap::default(),
            object_count: 0,
            queues: SlotMap::default(),
            spare_calls: SpareBuffers::new(),
            spare_running_calls: SpareBuffers::new(),
            publications: BTreeMap::new(),
            revocation_index: RevocationIndex::default(),
            unconfirmed_revocations: Vec::new(),
            events_before_revocation: 0,
            timers: TimerSet::new(),
            tasks: VecDeque::new(),
            scheduled_peers: VecDeque::new(),
            events: VecDeque::new(),
            requests: None,
        })
    }

    /// Advances the endpoint's clock. An earlier time is ignored.
    pub fn set_time(&mut self, now: Time) {
        self.transport.set_time(now);
    }

    /// Returns the next event for the application.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            self.confirm_revocations();
            if let Some(event) = self.poll_ready_event() {
                return Some(event);
            }
            if self.unconfirmed_revocations.is_empty() {
                let session = self.scheduled_peers.pop_front()?;
                self.advance_peer(session);
            }
        }
    }

    /// Like [`Endpoint::poll_event`], but leaves the bookkeeping of sessions to its next call. A driver
    /// uses this between the calls of a batch.
    #[inline]
    pub fn poll_ready_event(&mut self) -> Option<Event> {
        self.run_tasks();
        // These IDs are not reused before the driver has seen their last event.
        match *self.events.front()? {
            Event::CallEnded { call, .. } => self.release_call(call),
            Event::ObjectReleased(object) => drop(self.objects.remove(object)),
            _ => {}
        }
        self.events_before_revocation = self.events_before_revocation.saturating_sub(1);
        self.events.pop_front()
    }

    /// Returns when to call [`Endpoint::handle_timeout`] and poll again. It is the current time if a
    /// poll has left work for an earlier one.
    pub fn poll_timeout(&mut self) -> Option<Time> {
        self.arm_new_call_timers();
        let has_requests = self.requests.as_ref().is_some_and(|requests| !requests.is_empty());
        if has_requests
            || self.transport.has_work()
            || self.tasks.len() + self.scheduled_peers.len() + self.events.len() > 0
        {
            return Some(self.now());
        }
        self.transport.next_deadline().into_iter().chain(self.timers.next_deadline()).min()
    }

    /// Handles the timers that are due. After a stall, read the sockets first.
    pub fn handle_timeout(&mut self) {
        self.arm_new_call_timers();
        self.run_tasks();
        while let Some(key) = self.timers.pop_expired(self.now()) {
            match key {
                TimerKey::Call(id) => self.handle_call_timeout(id),
                TimerKey::Handoff(id) => self.handle_handoff_timeout(id),
                TimerKey::Queue(id) => self.handle_queue_timeout(id),
                TimerKey::Stream(id) => self.update_stream_timer(id),
                TimerKey::Peer(session) => self.handle_peer_timeout(session),
            }
        }
        self.transport.handle_timeout();
    }

    #[inline]
    fn run_tasks(&mut self) {
        while self.transport.has_inputs() || !self.tasks.is_empty() {
            self.handle_transport_events();
            self.drain_tasks();
        }
    }

    fn drain_tasks(&mut self) {
        while let Some(task) = self.tasks.pop_front() {
            match task {
                Task::AdvanceReference(id) => self.advance_reference(id),
                Task::AdvanceQueue(id) => self.advance_queue(id),
                Task::CloseSession(session) => self.close_session(session, stream::create_payload_violation()),
                Task::DiscardQueue(id) => self.discard_queue(id),
                Task::BreakPromise(id, evidence) => {
                    self.break_reference(id, ReferenceError::PipelineFailed, evidence);
                    self.release_reference(id);
                }
            }
        }
    }

    #[inline]
    fn handle_transport_events(&mut self) {
        while self.transport.has_inputs()
            && let Some(event) = self.transport.poll_event()
        {
            self.handle_transport_event(event);
        }
    }

    fn now(&self) -> Time {
        self.transport.context.now
    }

    fn node_id(&self) -> NodeId {
        self.transport.context.key.id()
    }

    fn counters(&mut self) -> &mut Counters {
        &mut self.transport.context.counters
    }
}
