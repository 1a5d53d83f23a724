//! What the sessions of a giver and a recipient tell one another about the export that a gift creates.

use super::certificate::Claims;
use super::ids::ExportAddress;
use crate::rpc::ids::Position;
use crate::{LimitError, MethodName, NodeId, Time};

/// The export that a gift creates.
#[derive(Clone, Copy)]
pub(super) struct Fork {
    pub address: ExportAddress,
    pub holder: NodeId,
}

/// The export that a fork waits for.
pub(super) struct Parent {
    pub address: ExportAddress,
    pub fence: Position,
    /// The method of the parent's current call.
    pub blocking_method: Option<MethodName>,
    /// The parent's answer to the latest query.
    pub(super) report: BusyReport,
    pub(super) next_query_at: Time,
}

impl Parent {
    pub fn new(address: ExportAddress, fence: Position, blocking_method: Option<MethodName>) -> Self {
        Self { address, fence, blocking_method, report: BusyReport::default(), next_query_at: Time::ZERO }
    }
}

/// What was known at one time about the call that holds up a queue.
#[derive(Clone, Copy, Default)]
pub(super) struct BusyReport {
    pub time: Time,
    /// The call's deadline, or `time` if that is earlier.
    pub busy_until: Time,
}

/// An authentic certificate, on its way to the session that issued it.
pub(super) struct Redemption {
    pub(super) claims: Box<Claims>,
    pub fork: Fork,
    /// The recipient's session has refused it. That is proof only once the serial is consumed.
    pub(super) refusal: Option<LimitError>,
}
