//! The events of a history. The application chooses every ID; none is read from the library under test.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident, $prefix:literal) => {
        $(#[$documentation])*
        ///
        /// Unique among IDs of this type in a run, restarts included. Smaller values take less space.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, concat!($prefix, "{}"), self.0)
            }
        }
    };
}

define_id!(
    /// A hosted object.
    ObjectId, "o"
);
define_id!(
    /// One holder's reference together with its clones: one call queue.
    ReferenceId, "r"
);
define_id!(
    /// One handoff of one reference to one recipient.
    GiftId, "g"
);

/// A 32-bit hash of a request or a reply.
pub type Digest = u32;

/// One start of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeName {
    /// Stands for the node's key, so a restart keeps it.
    pub identity: u32,
    /// Differs for each process start with that key. For a host of persistent objects, it is higher for a later start.
    pub incarnation: u32,
}

impl fmt::Display for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "n{}@{}", self.identity, self.incarnation)
    }
}

/// A call, named by its reference and its position among that reference's calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId {
    /// The reference on which the call was made.
    pub reference: ReferenceId,
    /// The number of earlier [`Event::Send`] events on that reference, refused calls included.
    pub position: u32,
}

impl fmt::Display for CallId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.reference, self.position)
    }
}

/// How a call ended for its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// A reply with this digest arrived. An application error is also a result.
    Result(Digest),
    /// The library reported that the call never runs.
    NotExecuted,
    /// The library reported that the call may have run, or may still run.
    Unknown,
    /// Like `NotExecuted`, because the call had not started at its deadline. It must not occur earlier.
    Expired,
    /// Like `NotExecuted`, because the host was overloaded. This accounts for one call of an [`Event::Refuse`].
    Overloaded,
}

/// Something that one node did or learned.
///
/// Record `Send`, `Give`, `Restrict`, `Run` and `Release` before the action, and `End`, `Detach`, `Abandon`, `Settle` and
/// `Revoke` as soon as the program knows them. The events of a reference and its calls must be in the program's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Event {
    /// This node began to host `object`.
    Create { object: ObjectId },
    /// This node dropped `object`.
    Drop { object: ObjectId },
    /// This node obtained a reference that is not a gift: local, from a URI, or returned by the host.
    Acquire { reference: ReferenceId, object: ObjectId },
    /// This node passes `reference` to `recipient`. Any incarnation of the recipient's identity may redeem it.
    Give { gift: GiftId, reference: ReferenceId, recipient: NodeName },
    /// This node began to redeem `gift` as `reference`. The handoff timeout starts here.
    Receive { gift: GiftId, reference: ReferenceId },
    /// The handoff of a gift that this node received was confirmed, or failed. A reference that broke after its
    /// confirmation counts as confirmed.
    Settle { gift: GiftId, confirmed: bool },
    /// This node presented the certificate of `gift` again or improperly. `accepted`: it got a new reference.
    Present { gift: GiftId, accepted: bool },
    /// This node releases `reference`.
    Release { reference: ReferenceId },
    /// This node makes `call`.
    ///
    /// `method` is a bit index, below 64, into the `methods` of [`Event::Restrict`]. The deadline of a `streaming`
    /// call is a progress timeout, so its duration is not checked.
    Send { call: CallId, method: u8, digest: Digest, deadline_ms: u32, streaming: bool },
    /// The handler of `call` starts on `object`. Only a streaming call may omit `reply_digest`.
    Run { call: CallId, object: ObjectId, digest: Digest, reply_digest: Option<Digest> },
    /// The program has received the outcome of its call, or has cancelled it.
    End { call: CallId, outcome: Outcome },
    /// Every call and handoff of this node has ended, and it is about to shut down.
    Exit,
    /// This node narrows a gift of its own to the bit set `methods`, and optionally to a lifetime.
    Restrict { gift: GiftId, methods: u64, lifetime_ms: Option<u32>, onward_gifts: bool },
    /// The host confirmed this node's revocation of `gift`.
    ///
    /// Without a shared clock, the giver's next call on the reference that it gave marks the revocation in the
    /// host's execution order.
    Revoke { gift: GiftId },
    /// `reference` is the result, possibly still pending, of this node's `call`.
    ///
    /// The handler records a `Give` of `gift` for the reference that it returns, and none if it fails. A `Settle`
    /// is optional.
    Pipeline { gift: GiftId, reference: ReferenceId, call: CallId },
    /// This node did not execute during the last `duration_us`. Time bounds are extended by it.
    Pause { duration_us: u64 },
    /// The pending `call` may be dropped if it has not started within `remaining_us`, although its `Send` has a later
    /// deadline.
    Shorten { call: CallId, remaining_us: u64 },
    /// `detach()` succeeded for `call`, which was never polled. No later call may run without it. An `End` is optional.
    Detach { call: CallId },
    /// The program dropped `call` unread, or detached it after a poll. No call that is made from now on may run without it.
    /// An `End` is optional.
    Abandon { call: CallId },
    /// This node has refused `call_count` calls so far. A host that can be overloaded records
    /// this regularly, since a caller that times out first never learns of a refusal.
    Refuse { call_count: u64 },
    /// This node began to host an instance of the persistent `object`, which is new or loaded. It replaces `Create`. After a
    /// `Drop`, and in a later start of the node, the object may be loaded again, and its references remain valid.
    Load { object: ObjectId },
}

/// An event and its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// The node's monotonic clock, in microseconds.
    pub time_us: u64,
    /// What happened.
    pub event: Event,
}

/// The events of one process, in its own order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    /// The process that recorded the events.
    pub node: NodeName,
    /// The events.
    pub records: Vec<Record>,
    /// Whether later events may have been lost, as in a power loss. A kill alone loses none.
    pub truncated: bool,
}

impl History {
    /// Creates an empty history for `node`.
    pub fn new(node: NodeName) -> Self {
        Self { node, records: Vec::new(), truncated: false }
    }

    /// Appends `event` at `time_us`.
    pub fn push(&mut self, time_us: u64, event: Event) {
        self.records.push(Record { time_us, event });
    }
}
