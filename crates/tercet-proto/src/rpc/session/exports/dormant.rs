//! Honors the certificates that a giver may have issued late in the partition that ended its session.
//!
//! The host cannot tell that giver from a dead holder, whose objects must be dropped with its lease. So its exports keep
//! their rights for the rest of `certificate_ttl`, but no longer keep their objects alive.

use std::collections::BTreeMap;
use std::sync::Weak;

use super::Exports;
use crate::Time;
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::node::Object;
use crate::rpc::session::export::Export;

pub(super) struct DormantExports {
    expiry: Time,
    entries: BTreeMap<ReferenceNumber, (Box<Export>, Weak<Object>)>,
}

impl Exports {
    /// From now until `expiry`, an export that ends becomes dormant.
    pub(super) fn keep_dormant_exports(&mut self, expiry: Time) {
        self.dormant = Some(Box::new(DormantExports { expiry, entries: BTreeMap::new() }));
    }

    pub fn has_dormant_exports(&self) -> bool {
        self.dormant.as_ref().is_some_and(|dormant| !dormant.entries.is_empty())
    }

    /// Removes an export that has ended. `object` is the one that it had.
    pub(super) fn remove_export(&mut self, number: ReferenceNumber, object: Option<Weak<Object>>) {
        let export = self.entries.remove(&number).filter(|export| export.is_open());
        let object = object.filter(|object| object.strong_count() > 0);
        if let Some((dormant, entry)) = self.dormant.as_mut().zip(export.zip(object)) {
            dormant.entries.insert(number, entry);
        }
    }

    /// Restores a dormant export whose object is alive. It ends again after its next update.
    pub(super) fn restore_export(&mut self, number: ReferenceNumber) {
        if let Some((mut export, object)) = self.dormant.as_mut().and_then(|dormant| dormant.entries.remove(&number))
            && let Some(object) = object.upgrade()
        {
            export.set_object(object);
            self.usage = self.usage + export.usage();
            self.entries.insert(number, export);
        }
    }

    /// Returns when to call it again.
    pub(super) fn expire_dormant_exports(&mut self, now: Time) -> Time {
        self.dormant.take_if(|dormant| dormant.expiry <= now);
        self.dormant.as_ref().map_or(Time::MAX, |dormant| dormant.expiry)
    }
}
