//! How sessions affect one another. The messages from one partition to another must arrive in order.

use crate::crypto::Tag;
use crate::rpc::holder::{DeferredGift, FencedGift, Offer};
use crate::rpc::ids::{CallName, ExportAddress, PlaceholderNumber, Position, ReferenceNumber, Serial, SessionAddress};
use crate::rpc::node::Rights;
use crate::rpc::session::{Confirmation, Fork, Redemption};
use crate::transport::SessionKey;
use crate::{NodeId, ReferenceError, RevokerId, Time};

/// A message from one partition of a node to another.
pub struct PartitionMessage(pub(super) Message);

pub(super) enum Message {
    Session(SessionKey, SessionMessage),
    Holder(Box<HolderMessage>),
}

pub(in crate::rpc) enum SessionMessage {
    Export(ReferenceNumber, ExportMessage),
    /// From a recipient's session to its giver's.
    Redeem(Redemption),
    Wormhole {
        fence: CallName,
        serial: Serial,
        bytes: Vec<u8>,
    },
    /// One export has acknowledged the peer's revocation.
    Revoked(RevokerId),
    Resolve(PlaceholderNumber, Box<Offer>),
    RemoveImport(ReferenceNumber),
    RemovePlaceholder(PlaceholderNumber),
    RequestResolve(PlaceholderNumber),
    ReleaseRevoker(RevokerId),
    SendRevocation {
        revoker: RevokerId,
        last_expiry: Time,
    },
    ReportHostFailure(NodeId),
}

pub(in crate::rpc) enum ExportMessage {
    /// From the parent: the fence has arrived.
    Confirm(Confirmation),
    /// From the parent: the calls before the fence have run.
    Open,
    /// `is_proof`: no other presentation of the same certificate can run the export's calls.
    Refuse {
        error: Box<ReferenceError>,
        is_proof: bool,
    },
    /// The call of this promise will not run.
    Discard,
    /// From a fork that has ended before it opened.
    RemoveFork {
        fence: Position,
        fork: ExportAddress,
    },
    Revoke {
        issuer: SessionAddress,
        revoker: RevokerId,
    },
}

impl ExportMessage {
    pub fn refuse(error: ReferenceError) -> Self {
        Self::Refuse { error: Box::new(error), is_proof: true }
    }
}

/// To the partition that holds a reference.
pub(in crate::rpc) enum HolderMessage {
    /// Gives a local object to `fork`, restricted by `rights`, and releases `gift`.
    Fork {
        gift: FencedGift,
        fork: Fork,
        rights: Rights,
    },
    Lookup {
        publication: Tag,
        fork: Fork,
    },
    /// Another partition has sent a placeholder for a gift that it has borrowed.
    DeferGift(DeferredGift),
    ReleaseGift(FencedGift),
    /// A recipient has found this host silent, stopped or restarted.
    ProbeHost(NodeId),
}
