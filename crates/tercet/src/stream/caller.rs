//! The incoming call whose handler runs on this thread. Its peer is charged for the handler's files.

use std::cell::Cell;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tercet_proto::RequestId;

use super::peer_semaphore::Demand;
use crate::NodeId;
use crate::shared::Shared;

thread_local! {
    static CURRENT: Cell<Option<Caller>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Caller {
    pub peer: NodeId,
    pub request: RequestId,
    /// The address of the partition in which `request` is valid.
    partition_address: usize,
}

impl Caller {
    #[inline]
    pub(crate) fn new(partition: &Shared, peer: NodeId, request: RequestId) -> Self {
        Self { peer, request, partition_address: std::ptr::from_ref(partition).addr() }
    }

    pub(crate) fn is_served_by(self, partition: &Shared) -> bool {
        self.partition_address == std::ptr::from_ref(partition).addr()
    }

    /// Makes this the current caller until the result is dropped.
    #[inline]
    pub(crate) fn enter(self) -> impl Drop {
        scopeguard::guard(CURRENT.replace(Some(self)), |outer| CURRENT.set(outer))
    }

    pub(crate) fn find_current() -> Option<Self> {
        CURRENT.get()
    }

    pub(super) fn create_demand(self, count: usize) -> Demand {
        Demand { peer: Some(self.peer), request: Some(FxBuildHasher.hash_one(self.request)), count }
    }
}
