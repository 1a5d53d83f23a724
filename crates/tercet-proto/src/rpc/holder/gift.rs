//! The stages of a gift at its giver.

use crate::rpc::gift::FencedGift;
use crate::rpc::gift_source::ForeignGift;
use crate::rpc::ids::{PlaceholderNumber, Route, SessionAddress};
use crate::rpc::message::Descriptor;
use crate::{Certificate, NodeId};

/// A gift in a message that has not been sent.
#[derive(Clone)]
pub(in crate::rpc) enum OutgoingGift {
    Own(FencedGift),
    Lent(ForeignGift),
}

/// The session in which a gift is sent.
#[derive(Clone, Copy)]
pub(in crate::rpc) struct Recipient {
    pub session: SessionAddress,
    pub node_id: NodeId,
}

/// A gift that was sent as a placeholder.
pub(in crate::rpc) struct DeferredGift {
    pub gift: FencedGift,
    pub recipient: Recipient,
    pub placeholder: PlaceholderNumber,
    /// The promise that the placeholder's certificate names, if it has one.
    pub promise: Option<Route>,
}

/// What the recipient's session needs to describe a gift. It has the size of a descriptor, so a list is converted in place.
pub(in crate::rpc) enum Offer {
    /// It needs nothing of that session.
    Ready(Descriptor),
    /// This node hosts the object.
    Fork { gift: Box<ForeignGift>, object_number: u64 },
    /// The reference is unconfirmed, or belongs to another partition.
    Deferred { gift: Box<ForeignGift>, promise: Option<(Route, Box<Certificate>)> },
}
