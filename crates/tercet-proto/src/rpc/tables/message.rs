//! How sessions affect one another. The messages from one partition to another must arrive in order.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::crypto::Tag;
use crate::io::SessionKey;
use crate::rpc::fork::{BusyReport, Fork, Parent, Redemption};
use crate::rpc::frame::{CallUpdate, IssuedCertificates, RevokedSerials};
use crate::rpc::gift::FencedGift;
use crate::rpc::holder::{DeferredGift, ExecutionBound, HostGeneration, Import, Offer};
use crate::rpc::ids::{CallName, ExportAddress, PlaceholderNumber, Position, ReferenceNumber, Serial};
use crate::rpc::node::Object;
use crate::rpc::rights::{Revocation, Rights};
use crate::{CallId, ClassId, NodeId, ReferenceError, ReferenceId, RevokerId, SessionId, StreamError, StreamId, Time};

/// A message from one partition of a node to another.
pub struct PartitionMessage(pub(in crate::rpc) Task);

/// An effect that a partition applies once the current operation has ended.
pub(in crate::rpc) enum Task {
    Session(SessionKey, SessionMessage),
    Import(SessionKey, ImportMessage),
    Holder(Box<HolderMessage>),
    AdvanceReference(ReferenceId),
    /// Counts a session against the limits on confirmed ones.
    ConfirmSession(SessionKey),
    /// It is the turn of this session in the queue of a memory pool.
    WakeSession(SessionKey),
    ExpireHandoff(ReferenceId),
    AttemptRestoration(Box<HostGeneration>),
    /// Also releases the handle of the promise's call.
    BreakPromise(ReferenceId, ExecutionBound),
    /// Continues the gift of a promise with its giver's answer.
    ApplyFallback {
        id: ReferenceId,
        fallback: ReferenceId,
    },
    /// The deadline of an unsent call has come, unless the transfers before it have made progress.
    CheckQueuedTransfer(CallId),
    /// The call was made while its session was interrupted.
    InterruptCall(SessionKey, CallId),
    UpdateCall(ReferenceId, Position, CallUpdate),
    FailStream(StreamId, Box<StreamError>),
    CloseStream(StreamId),
    SetStreamTimeout(StreamId, Duration),
    SetSenderTimeout(StreamId, Duration),
}

pub(in crate::rpc) enum SessionMessage {
    Export(ReferenceNumber, ExportMessage),
    /// From a recipient's session to its giver's.
    Redeem(Redemption),
    /// The fence, the serial and the sealed bytes of a certificate.
    Wormhole(CallName, Serial, Vec<u8>),
    /// Every export has acknowledged the peer's revocation.
    Revoked(RevokerId),
    Resolve(PlaceholderNumber, Box<Offer>),
    SilentHost(PlaceholderNumber, NodeId),
}

/// From a reference or a revoker to a session of its own partition.
pub(in crate::rpc) enum ImportMessage {
    Remove(ReferenceNumber, Box<Import>),
    /// Releases a promise whose recall has ended.
    ReleasePromise(ReferenceNumber, IssuedCertificates),
    RemovePlaceholder(PlaceholderNumber),
    RequestResolve(PlaceholderNumber),
    ReleaseRevoker(RevokerId),
    SendRevocation {
        revoker: RevokerId,
        last_expiry: Time,
        serials: RevokedSerials,
    },
    ReportHostFailure(NodeId),
    ExpediteRestoration(ReferenceId),
    /// The peer's successor has answered in another session.
    EndObsoleteSession,
}

pub(in crate::rpc) enum ExportMessage {
    /// From the parent: the fence has arrived. Without a `Parent`, the fork is also open.
    Confirm(Arc<Object>, Rights, Option<Box<Parent>>),
    /// From the parent: the calls before the fence have run.
    Open,
    /// `is_proof`: no other presentation of the same certificate can run the export's calls.
    Refuse { error: Box<ReferenceError>, is_proof: bool },
    /// The call of this promise will not run.
    Discard,
    /// From a recalled promise: the calls from `position` on may run, unless its detached calls are lost.
    EndRecall { promise: ReferenceNumber, position: Position, is_lost: bool },
    /// From a fork that has ended before it opened.
    RemoveFork(Position, ExportAddress),
    /// From a fork whose detached call has waited long.
    QueryBusy(ExportAddress),
    /// The parent's answer.
    Busy(BusyReport),
    /// A gift of this traffic class waits for the calls before this position, or else for one that has arrived.
    LendClass(ClassId, Option<Position>),
    /// The export acknowledges it once it can start no further handler.
    Revoke(Arc<Revocation>),
}

/// To the partition that holds a reference.
pub(in crate::rpc) enum HolderMessage {
    /// Gives a local object to the fork, with these rights at most, and releases the gift.
    Fork(FencedGift, Fork, Rights),
    Lookup(Tag, Fork),
    /// Another partition has sent a placeholder for a gift that it has borrowed, and returns that gift.
    DeferGift(DeferredGift),
    ReleaseGift(FencedGift),
    /// A recipient or a giver has found this host silent, stopped or restarted.
    ProbeHost(NodeId),
    /// Until this time, a gift waits for a handler whose caller is this silent node.
    InterruptPeer(NodeId, Time),
    /// This session asks its peer to dial for a handshake.
    RequestDialBack(SessionKey, SessionId),
    /// To the partition that accepts the requester's sessions.
    DialBack {
        handshake: SessionId,
        address: SocketAddr,
        round_trip: Duration,
    },
    /// From a partition that has no idle session, while the node has more sessions than this.
    CloseIdleSession {
        max_live_count: usize,
    },
}
