//! The RPC layer's tables for one session.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;

use super::holder::credit::CreditRank;
use super::holder::invitation::Origin;
use super::host::ledger::Ledger;
use super::ids::{QueueId, ReferenceNumber};
use super::quota::AccountId;
use super::wait_queue::WaitQueue;
use crate::lazy_box::LazyBox;
use crate::time::Timer;
use crate::transport::{ChannelId, SessionInfo};
use crate::{Address, NodeId, ReferenceId, RevokerId, SessionId, StreamId, Time};

pub(super) struct Peer {
    pub node_id: NodeId,
    /// Present if this node initiated the session.
    pub dial: Option<Box<Dial>>,
    /// Present once the session is established.
    pub info: Option<Box<SessionInfo>>,
    /// An ended session's entry remains while its queues do.
    pub is_ended: bool,
    /// The start of an incomplete frame.
    pub partial_frame: Vec<u8>,

    pub held: HeldTable,
    pub hosted: HostedTable,
    pub streams: StreamTable,

    pub account: Option<AccountId>,
    /// The bytes that `account` is charged for this session.
    pub charged_bytes: usize,
    pub idle_since: Option<Time>,
    pub timer: Timer,
    pub is_scheduled: bool,
}

/// How this node reached a host.
#[derive(PartialEq, Eq)]
pub(super) struct Dial {
    pub addresses: Vec<Address>,
    pub origin: Origin,
}

/// This node as a holder of the peer's objects, and as a giver or recipient of gifts.
#[derive(Default)]
pub(super) struct HeldTable {
    pub references: BTreeMap<ReferenceNumber, ReferenceId>,
    /// Those of `references` that wait for the peer's `Confirm`.
    pub unconfirmed_count: usize,
    /// References that wait for the peer's `Resolve`.
    pub placeholders: LazyBox<BTreeMap<u64, ReferenceId>>,
    /// References that wait for the handshake.
    pub blocked: Vec<ReferenceId>,
    pub credit_waiters: LazyBox<BTreeMap<CreditRank, ReferenceId>>,
    pub credit_wait_count: u64,
    /// The charges of calls that were sent and have no reply.
    pub call_bytes: usize,
    /// Placeholders that this node must resolve.
    pub owed_gift_count: usize,
    /// Revokers of gifts of the peer's objects.
    pub revokers: LazyBox<BTreeSet<RevokerId>>,
    /// The value of the last `KeepOpen` frame that was sent.
    pub keeps_open: bool,
    pub next_serial: u64,
    /// When the peer should have served the recipients of this node's certificates.
    pub gift_backlog_end: Time,
    number_count: u64,
}

/// This node as the host of references that the peer holds.
#[derive(Default)]
pub(super) struct HostedTable {
    pub queues: BTreeMap<ReferenceNumber, QueueId>,
    pub unreleased_count: usize,
    /// Queues that wait for the peer to acknowledge replies, or for one of its handlers to finish.
    pub throttled: WaitQueue<QueueId>,
    /// The charges of calls that are queued or running.
    pub call_bytes: usize,
    pub call_count: usize,
    pub running_count: usize,
    pub ledger: Ledger,
    /// The peer can still revoke gifts, which it can do only in this session.
    pub is_kept_open: bool,
    pub highest_holder_number: u64,
    number_count: u64,
}

#[derive(Default)]
pub(super) struct StreamTable {
    pub outgoing: LazyBox<BTreeMap<ChannelId, StreamId>>,
    pub incoming: LazyBox<BTreeMap<ChannelId, StreamId>>,
    pub outgoing_channel_count: u64,
    pub incoming_channel_count: u64,
    /// Outgoing streams that wait for the transport's backlog to shrink.
    pub blocked: WaitQueue<StreamId>,
    /// The sum of the receive windows.
    pub window_bytes: usize,
    /// The largest receive window since memory was last short.
    pub largest_window: usize,
}

impl Peer {
    pub fn new(node_id: NodeId, dial: Option<Box<Dial>>) -> Self {
        Self {
            node_id,
            dial,
            info: None,
            is_ended: false,
            partial_frame: Vec::new(),
            held: HeldTable::default(),
            hosted: HostedTable::default(),
            streams: StreamTable::default(),
            account: None,
            charged_bytes: 0,
            idle_since: None,
            timer: Timer::default(),
            is_scheduled: false,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.held.references.is_empty()
            && self.held.placeholders.is_empty()
            && self.held.revokers.is_empty()
            && !self.hosted.is_kept_open
            && self.held.owed_gift_count + self.hosted.unreleased_count + self.hosted.call_count + self.streams.len()
                == 0
    }

    pub fn is_awaited(&self) -> bool {
        self.held.call_bytes + self.held.unconfirmed_count + self.held.placeholders.len() + self.streams.len() > 0
    }
}

impl HeldTable {
    /// Allocates the name of a reference or a placeholder.
    pub fn allocate_number(&mut self) -> ReferenceNumber {
        self.number_count += 1;
        ReferenceNumber(2 * self.number_count)
    }
}

impl HostedTable {
    pub fn allocate_number(&mut self) -> ReferenceNumber {
        self.number_count += 1;
        ReferenceNumber(2 * self.number_count - 1)
    }
}

impl StreamTable {
    pub fn len(&self) -> usize {
        self.outgoing.len() + self.incoming.len()
    }

    pub fn shrink_to_fit(&mut self) {
        self.outgoing.free_if_empty();
        self.incoming.free_if_empty();
        self.blocked.free_if_empty();
    }
}

/// All peers. Indexing panics for an absent peer: a route, queue or linked stream keeps its peer present.
#[derive(Default)]
pub(super) struct Peers {
    by_session: FxHashMap<SessionId, Box<Peer>>,
    /// The sessions that have not ended.
    by_node: BTreeSet<(NodeId, SessionId)>,
}

impl Peers {
    pub fn insert(&mut self, session: SessionId, peer: Peer) {
        self.by_node.insert((peer.node_id, session));
        self.by_session.insert(session, Box::new(peer));
    }

    pub fn mark_ended(&mut self, session: SessionId) {
        self[session].is_ended = true;
        self.by_node.remove(&(self[session].node_id, session));
    }

    pub fn remove(&mut self, session: SessionId) {
        self.by_session.remove(&session);
    }

    pub fn get(&self, session: SessionId) -> Option<&Peer> {
        self.by_session.get(&session).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, session: SessionId) -> Option<&mut Peer> {
        self.by_session.get_mut(&session).map(Box::as_mut)
    }

    /// Returns the peer unless its session has ended.
    pub fn get_live(&mut self, session: SessionId) -> Option<&mut Peer> {
        self.get_mut(session).filter(|peer| !peer.is_ended)
    }

    pub fn find_live_sessions(&self, node_id: NodeId) -> impl Iterator<Item = (SessionId, &Peer)> {
        let range = (node_id, SessionId(0))..=(node_id, SessionId(u64::MAX));
        self.by_node.range(range).map(|&(_, session)| (session, &self[session]))
    }

    /// Counts the live sessions other than the loopback.
    pub fn count_live(&self) -> usize {
        self.by_node.len() - 1
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &Peer)> {
        self.by_session.iter().map(|(&session, peer)| (session, &**peer))
    }
}

impl Index<SessionId> for Peers {
    type Output = Peer;

    fn index(&self, session: SessionId) -> &Peer {
        self.get(session).expect("a peer outlives its routes, queues and streams")
    }
}

impl IndexMut<SessionId> for Peers {
    fn index_mut(&mut self, session: SessionId) -> &mut Peer {
        self.get_mut(session).expect("a peer outlives its routes, queues and streams")
    }
}
