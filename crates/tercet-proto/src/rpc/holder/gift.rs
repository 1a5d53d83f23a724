//! The stages of a gift at its giver.

use crate::rpc::ids::{Fence, PlaceholderNumber, Route, SessionAddress};
use crate::{Certificate, Gift, NodeId, ReferenceError, Time};

/// A gift whose place in the order is fixed. It holds a handle to its reference and to each of its revokers.
#[derive(Clone)]
pub(in crate::rpc) struct FencedGift {
    pub gift: Gift,
    pub fence: Fence,
}

/// A gift that another partition of the same node can pass on. Give it to
/// [`Endpoint::adopt_gift`](crate::Endpoint::adopt_gift) exactly once.
#[derive(Clone)]
#[must_use]
pub struct ForeignGift {
    pub(in crate::rpc) partition: u8,
    pub(in crate::rpc) gift: FencedGift,
    /// A certificate for the expected recipient, and until when it is new enough to be sent.
    pub(in crate::rpc) certificate: Option<(Box<Certificate>, Time)>,
}

impl ForeignGift {
    pub(in crate::rpc) fn new(partition: u8, gift: FencedGift) -> Self {
        Self { partition, gift, certificate: None }
    }

    /// Returns the prepared certificate, at most once, if it can be sent to `recipient` now.
    pub(super) fn take_offer(&mut self, recipient: NodeId, now: Time) -> Option<Offer> {
        let (certificate, deadline) = self.certificate.take()?;
        (certificate.recipient() == recipient && now < deadline)
            .then_some(Offer::Certificate { certificate, is_lazy: self.gift.gift.is_lazy })
    }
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

/// What the recipient's session needs to describe a gift.
pub(in crate::rpc) enum Offer {
    Certificate {
        certificate: Box<Certificate>,
        is_lazy: bool,
    },
    /// This node hosts the object.
    Fork {
        gift: ForeignGift,
        object_number: u64,
    },
    /// The reference is unconfirmed, or belongs to another partition.
    Deferred {
        gift: FencedGift,
        promise: Option<(Route, Box<Certificate>)>,
    },
    /// The certificate of the gift's placeholder names the object.
    Promise,
    Broken(ReferenceError),
}
