//! What this node and one peer hold of each other.
//!
//! A session changes only through an [`ActiveSession`], which reaches no other session. Its effects on others are
//! [`SessionMessage`](super::tables::SessionMessage)s, whether they are in the same partition or not.

mod active;
mod admission;
mod backoff;
mod context;
mod dispatcher;
mod drop_log;
mod export;
mod exports;
mod import_table;
pub(super) mod imports;
mod issuing;
mod load;
mod peer;
mod reserved_results;
mod restoration_queue;
mod silent_caller;
mod silent_giver;
mod throttle;
mod usage;

pub(super) use self::active::ActiveSession;
pub(super) use self::context::{Context, StreamOwner};
pub(super) use self::export::Export;
pub(super) use self::exports::Exports;
use self::import_table::Imports;
pub(super) use self::load::Load;
pub(super) use self::peer::{Peer, SessionState};
pub(super) use self::silent_giver::{find_interruption, interrupt_call, interrupt_session, interrupt_stream};
use super::tables::Tables;
use crate::io::SessionKey;
use crate::link::{Link, SessionLink, Transport};
use crate::prefetch::prefetch_value;
use crate::stream::Streams;
use crate::{ClassSet, SessionId};

pub(super) struct Session {
    pub link: SessionLink,
    pub peer: Peer,
    pub imports: Imports,
    pub exports: Exports,
    dispatcher: dispatcher::Dispatcher,
    pub streams: Streams<StreamOwner>,
    /// Its part of the partition's totals.
    pub load: Load,
}

impl Session {
    pub fn new(id: SessionId, peer: Peer) -> Self {
        let (imports, exports, dispatcher, streams, load) = Default::default();
        Self { link: SessionLink::new(id), peer, imports, exports, dispatcher, streams, load }
    }

    pub fn activate<'a>(
        &'a mut self,
        key: SessionKey,
        transport: &'a mut Transport,
        tables: &'a mut Tables,
    ) -> ActiveSession<'a> {
        let link = self.link.activate(key, transport);
        let context =
            Context { link, tables, peer: &mut self.peer, imports: &mut self.imports, streams: &mut self.streams };
        ActiveSession { exports: &mut self.exports, dispatcher: &mut self.dispatcher, context }
    }

    /// Most of a partition's sessions are not in the CPU's cache. Their lines would otherwise be loaded one after another.
    #[inline(never)]
    pub fn prefetch_records(&self) {
        prefetch_value(self);
        self.peer.info().map(prefetch_value);
        self.peer.dial.as_deref().map(prefetch_value);
        self.link.get().map(Link::prefetch_records);
    }

    #[inline]
    pub fn list_runnable_classes(&self) -> ClassSet {
        self.dispatcher.list_runnable_classes(&self.exports)
    }
}
