//! The state that all parts of a session share: the other node, what it is charged, and the timer.

use std::ops::Range;
use std::sync::Arc;

use super::restoration_queue::RestorationQueue;
use crate::handshake::SessionInfo;
use crate::identity::Incarnation;
use crate::lazy_box::{Empty, LazyBox};
use crate::link::SessionLink;
use crate::memory::{MemoryAccount, Permit, Quota, Resource};
use crate::rpc::classes::AnnouncedClasses;
use crate::rpc::holder::{Dial, HostCredential, Introductions};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::node::NodeState;
use crate::rpc::persistence::{MachineClocks, TokenPeriod};
use crate::rpc::tables::Tables;
use crate::statistics::MeanLatency;
use crate::time::Timer;
use crate::timings::ThrottleClock;
use crate::{ClassSet, LimitError, NodeId, ObjectId, ReferenceId, Time};

/// A token has at least the other parts of its lifetime left when its host stops.
const RENEWALS_PER_LIFETIME: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::rpc) enum SessionState {
    Active,
    /// It has no references, calls or streams, and will be closed.
    Idle {
        since: Time,
    },
    /// It is kept while its calls run, its certificates can be presented, its link sends its last packets, or its
    /// references wait for their host's successor.
    Ended {
        at: Time,
    },
    Finished,
}

pub(in crate::rpc) struct Peer {
    pub node_id: NodeId,
    /// Present if this node initiated the session.
    pub dial: Option<Box<Dial>>,
    /// Present once the session is established.
    pub(super) info: Option<Box<SessionInfo>>,
    /// Present once the session has a place in the tree of gifts.
    permit: Option<Permit>,
    pub account: MemoryAccount,
    /// An upper bound on the unacknowledged bytes of replies and presentations.
    pub(super) data_bytes: usize,
    /// The end offset of the last frame that a drain waits for the peer to acknowledge, modulo 2^32.
    required_offset: u32,
    /// Frames that need no packet of their own. They leave with the next frame, or after a timer.
    pub(super) deferred_frames: LazyBox<Vec<u8>>,
    /// The start of an incomplete frame.
    pub(super) partial_frame: LazyBox<Vec<u8>>,
    pub state: SessionState,
    /// When the bookkeeping is next due. It only moves earlier until then.
    pub(super) advance_at: Time,
    /// Fires at `advance_at` or at the link's deadline, whichever is earlier.
    pub(super) timer: Timer,
    pub(super) is_issuer: bool,
    pub(in crate::rpc) extras: LazyBox<PeerExtras>,
    /// The latest time of issue among the certificates of an unconfirmed session. Its first message is no older.
    pub(super) first_message_bound: Option<Time>,
    /// Until when the peer backs off, because this node has refused one of its calls as overloaded.
    pub backoff_end: Time,
    /// Until when the waits for the peer end at once if it is silent, because a gift waits for one of its handlers.
    pub interrupted_until: Time,
    /// These two are only reported in [`PeerStatistics`](crate::PeerStatistics).
    pub outgoing_latency: MeanLatency,
    pub incoming_latency: MeanLatency,
}

/// What only the sessions of a node with a name, a peer filter, a state directory or traffic classes have.
#[derive(Default)]
pub(in crate::rpc) struct PeerExtras {
    /// It is only reported.
    pub name: String,
    /// The node whose gift has led to the session, if `NodeState::needs_givers`.
    pub giver: Option<NodeId>,
    /// The other givers of the peer's objects, if the session has a `giver`.
    pub(super) introductions: Option<Box<Introductions>>,
    /// For this node's objects.
    pub(super) token_issuer: Option<Box<TokenIssuer>>,
    /// For the peer's objects: its latest one.
    pub credential: Option<Arc<HostCredential>>,
    /// Where the link had reached that peer when it ended.
    pub(super) last_address: Option<Box<crate::handshake::LastAddress>>,
    /// The incarnation whose references were restored in this session. The peer judges its certificates too.
    pub predecessor: Option<Incarnation>,
    /// Present until the peer has answered the tokens of all those references.
    pub(super) restoration_queue: Option<Box<RestorationQueue>>,
    /// Present while the peer is restarting.
    pub(super) host_restart: Option<Box<HostRestart>>,
    /// For this node's restart.
    pub(super) suspension_answer: Option<SuspensionAnswer>,
    /// The traffic classes that the peer lets this node select.
    pub selectable_classes: AnnouncedClasses,
    /// Those that this node has announced to the peer.
    pub(super) announced_classes: ClassSet,
    pub(super) throttle_clock: ThrottleClock,
}

impl Empty for PeerExtras {
    const EMPTY: &'static Self = &Self {
        name: String::new(),
        throttle_clock: ThrottleClock::ZERO,
        giver: None,
        introductions: None,
        token_issuer: None,
        credential: None,
        last_address: None,
        predecessor: None,
        restoration_queue: None,
        host_restart: None,
        suspension_answer: None,
        selectable_classes: None,
        announced_classes: ClassSet::EMPTY,
    };
}

impl Peer {
    pub fn new(node_id: NodeId, root: &Quota) -> Self {
        Self {
            node_id,
            dial: None,
            info: None,
            permit: None,
            account: MemoryAccount::new(root),
            data_bytes: 0,
            required_offset: 0,
            deferred_frames: LazyBox::default(),
            partial_frame: LazyBox::default(),
            state: SessionState::Active,
            advance_at: Time::MAX,
            timer: Timer::default(),
            is_issuer: false,
            extras: LazyBox::default(),
            first_message_bound: None,
            backoff_end: Time::ZERO,
            interrupted_until: Time::ZERO,
            outgoing_latency: MeanLatency::default(),
            incoming_latency: MeanLatency::default(),
        }
    }

    pub fn info(&self) -> Option<&SessionInfo> {
        self.info.as_deref()
    }

    pub fn quota(&self) -> Option<&Quota> {
        self.permit.as_ref().map(Permit::quota)
    }

    pub fn get_credential(&self) -> Option<&Arc<HostCredential>> {
        self.extras.credential.as_ref()
    }

    /// Keeps `giver` for the handshakes that restore this session's references.
    pub fn record_giver(&mut self, node: &NodeState, giver: Option<NodeId>) {
        if giver.is_some() && node.needs_givers() {
            self.extras.giver = giver;
        }
    }

    pub fn is_ended(&self) -> bool {
        matches!(self.state, SessionState::Ended { .. } | SessionState::Finished)
    }

    /// Makes a drain wait for the acknowledgement of the frames that have been written to `link`.
    #[inline]
    pub fn require_delivery(&mut self, link: &SessionLink) {
        self.required_offset = link.get_unacknowledged_messages().end as u32;
    }

    /// Whether a frame that precedes the last [`Self::require_delivery`] is unacknowledged.
    pub fn lacks_delivery(&self, link: &SessionLink) -> bool {
        self.find_required_offset(link).is_some()
    }

    /// Returns the end of those frames, if one is unacknowledged.
    pub fn find_required_offset(&self, link: &SessionLink) -> Option<u64> {
        let Range { start, end } = link.get_unacknowledged_messages();
        let byte_count = u64::from(self.required_offset.wrapping_sub(start as u32));
        (!self.is_ended() && (1..=end - start).contains(&byte_count)).then_some(start + byte_count)
    }

    /// Charges the session, and from now on its memory, to `quota` unless it already has one.
    pub fn assign_quota(&mut self, quota: &Quota) -> Result<(), LimitError> {
        if self.permit.is_none() {
            self.permit = Some(quota.acquire(Resource::Sessions)?);
            self.account.set_quota(quota);
        }
        Ok(())
    }

    /// Stops counting an ended session against `max_sessions`. Its account keeps its quota.
    pub(super) fn release_permit(&mut self) {
        self.permit = None;
    }

    /// Returns the identity of one of the peer's objects.
    pub(super) fn create_object_id(&self, number: u64) -> Option<ObjectId> {
        self.info().map(|info| ObjectId { host: self.node_id, incarnation: info.incarnation, number })
    }

    #[inline]
    pub fn is_restarting(&self) -> bool {
        self.extras.host_restart.is_some()
    }

    /// Whether a certificate for the peer must wait for its successor. Without a record, that would refuse it.
    pub fn withholds_certificates(&self) -> bool {
        self.extras.host_restart.as_ref().is_some_and(|restart| restart.has_record)
    }

    /// Returns the peer's answer to the `Restarting` frame of the suspension that is under way.
    pub fn find_answer(&self, tables: &Tables) -> Option<SuspensionAnswer> {
        let attempt = tables.restart.get_suspension()?.attempt;
        self.extras.suspension_answer.filter(|answer| answer.attempt == attempt)
    }
}

/// The peer's `Restarting` frame.
pub(in crate::rpc) struct HostRestart {
    pub(super) attempt: u64,
    pub(super) has_record: bool,
    /// The references that may have a call to send before the answer. Absent once that is sent.
    pub(super) flushing: Option<Vec<ReferenceId>>,
    /// The host or its successor accepts a certificate that is issued now.
    pub(super) may_give: bool,
}

/// The peer's latest `Suspended` frame.
#[derive(Clone, Copy)]
pub(in crate::rpc) struct SuspensionAnswer {
    pub attempt: u64,
    /// Otherwise the session has issued no certificate and issues none, so the record omits it.
    pub may_give: bool,
}

/// The tokens that a session issues.
pub(in crate::rpc) struct TokenIssuer {
    pub(super) period: TokenPeriod,
    pub(super) started_at: Time,
    pub(super) clocks: MachineClocks,
    /// The givers of this period's `GiverCredential` frames.
    pub(super) givers: Vec<NodeId>,
    /// The exports from this number on still have tokens of the previous period.
    pub(super) next_renewal: Option<ReferenceNumber>,
    /// The renewed tokens since the peer has last acknowledged all of them: their bytes, and their end offset.
    pub(super) batch_bytes: u64,
    pub(super) batch_end: u64,
}

impl TokenIssuer {
    pub(super) fn compute_renewal_time(&self, tables: &Tables) -> Time {
        match self.next_renewal {
            Some(_) => Time::ZERO,
            None => self.started_at + tables.config.restore_token_lifetime / RENEWALS_PER_LIFETIME,
        }
    }
}
