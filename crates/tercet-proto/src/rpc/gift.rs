//! A reference that its holder passes on.

use std::sync::Arc;

use super::ids::{Fence, ReferenceId, RevokerId};
use crate::{GiftClasses, Grant, Prerequisite, Time};

/// A reference to pass, with its restrictions. The sender keeps its own handle.
#[derive(Clone, Debug)]
pub struct Gift {
    /// The sender's reference.
    pub reference: ReferenceId,
    /// Restrictions beyond those of the sender's reference.
    pub grant: Grant,
    /// The revokers that can end the gift.
    pub revokers: Vec<RevokerId>,
    /// Whether the recipient redeems a certificate only at its first use, or after half of its TTL.
    pub is_lazy: bool,
    /// Absent if the gift inherits its traffic class.
    pub classes: Option<Arc<GiftClasses>>,
    /// The earlier calls on `reference` without which the gift fails, even if their errors count as read.
    pub prerequisites: Option<Box<Vec<Prerequisite>>>,
}

impl From<ReferenceId> for Gift {
    fn from(reference: ReferenceId) -> Self {
        Self {
            reference,
            grant: Grant::new(),
            revokers: Vec::new(),
            is_lazy: false,
            classes: None,
            prerequisites: None,
        }
    }
}

/// A gift whose position in the order is fixed. It holds a handle to its reference and to each of its revokers.
#[derive(Clone)]
pub(super) struct FencedGift {
    pub gift: Gift,
    pub fence: Fence,
    /// The start of its lifetime.
    pub made_at: Time,
}
