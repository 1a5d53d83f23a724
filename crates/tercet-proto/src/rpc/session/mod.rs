//! What this node and one peer hold of each other.
//!
//! A session changes only through an [`ActiveSession`], which reaches no other session. Its effects on others are
//! [`SessionMessage`](super::partition::SessionMessage)s, whether they are in the same partition or not.

mod active;
mod admission;
mod backoff;
mod call_expiry;
mod call_queue;
mod context;
mod credit;
mod dispatcher;
mod drain;
mod drop_log;
mod export;
mod export_table;
mod exports;
mod forks;
mod gift_receiver;
mod gift_sender;
mod import;
mod import_table;
mod imports;
mod issuer;
mod ledger;
mod peer;
mod redemption;
mod reply;
mod throttle;
mod wormholes;

pub(super) use self::active::ActiveSession;
pub(super) use self::call_queue::SpareQueues;
pub(super) use self::context::Context;
use self::context::StreamOwner;
use self::export_table::Usage;
pub(super) use self::exports::{Exports, Reply};
pub(super) use self::forks::{Confirmation, Fork};
use self::imports::Imports;
use self::issuer::CertificateIssuer;
pub(super) use self::peer::{Peer, SessionState};
pub(super) use self::redemption::Redemption;
use super::holder::Dial;
use super::partition::Tables;
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::link::{SessionLink, Transport};
use crate::stream::Streams;
use crate::time::Timer;
use crate::{ReferenceId, SessionId, Time};

pub(super) struct Session {
    pub link: SessionLink,
    pub peer: Peer,
    pub imports: Imports,
    pub exports: Exports,
    pub streams: Streams<StreamOwner>,
    control: Control,
}

/// The state of the session as a whole.
#[derive(Default)]
struct Control {
    /// Present if this node initiated the session.
    dial: Option<Box<Dial>>,
    /// References that wait for the end of the handshake before they choose a session.
    handshake_waiters: LazyBox<Vec<ReferenceId>>,
    /// The start of an incomplete frame.
    partial_frame: LazyBox<Vec<u8>>,
    failure_reports: crate::timers::RateLimiter,
    /// When the bookkeeping is next due. It only moves earlier until then.
    advance_at: Option<Time>,
    /// Fires at `advance_at` or at the link's deadline, whichever is earlier.
    timer: Timer,
}

/// What a partition adds up over its sessions.
#[derive(Clone, Copy, Default, derive_more::Add, derive_more::Sub)]
pub(super) struct Load {
    pub queued_call_count: u32,
    /// The gifts that other nodes hold, and the givers whose certificates are awaited.
    pub gift_count: u32,
    /// The sessions that have a call, a stream or a placeholder under way.
    pub busy_count: u32,
    pub congested_count: u32,
}

impl Session {
    pub fn new(id: SessionId, peer: Peer, dial: Option<Dial>) -> Self {
        let (imports, exports, streams) = Default::default();
        Self {
            link: SessionLink::new(id),
            peer,
            imports,
            exports,
            streams,
            control: Control { dial: dial.map(Box::new), ..Control::default() },
        }
    }

    #[inline]
    pub fn activate<'a>(
        &'a mut self,
        key: SessionKey,
        transport: &'a mut Transport,
        tables: &'a mut Tables,
    ) -> ActiveSession<'a> {
        let link = self.link.activate(key, transport);
        let context = Context { link, tables, peer: &mut self.peer, streams: &mut self.streams };
        ActiveSession { imports: &mut self.imports, exports: &mut self.exports, control: &mut self.control, context }
    }

    pub fn dial(&self) -> Option<&Dial> {
        self.control.dial.as_deref()
    }
}
