//! The imports of one session, with what they share.

use super::credit::SessionCredit;
use super::import::Import;
use super::{CertificateIssuer, Context};
use crate::lazy_box::LazyBox;
use crate::rpc::compare_counts;
use crate::rpc::ids::{CallName, ReferenceNumber};
use crate::small_map::SmallMap;
use crate::{CallId, ReferenceId};

#[derive(Default)]
pub(super) struct ImportTable {
    pub entries: SmallMap<ReferenceNumber, Box<Import>>,
    last_number: ReferenceNumber,
    pub unconfirmed_count: usize,
    pub credit: SessionCredit,
    pub issuer: LazyBox<CertificateIssuer>,
}

impl ImportTable {
    pub fn next_number(&self) -> ReferenceNumber {
        ReferenceNumber(self.last_number.0 + 2)
    }

    pub fn insert(&mut self, context: &mut Context<'_>, id: ReferenceId, number: ReferenceNumber) -> &mut Import {
        if !number.is_allocated_by_host() {
            self.last_number = number;
        }
        context.link.set_may_give(true);
        if !context.is_loopback() {
            context.tables.node.record_import();
        }
        let import = Import::new(context, id, number);
        self.unconfirmed_count += usize::from(!import.is_settled);
        self.entries.insert(number, Box::new(import))
    }

    pub fn list_references(&self) -> impl Iterator<Item = ReferenceId> {
        self.entries.values().map(|import| import.reference)
    }

    #[inline]
    pub fn take_answered_call(
        &mut self,
        context: &mut Context<'_>,
        call: CallName,
        is_dropped: bool,
    ) -> Option<CallId> {
        self.entries.get_mut(&call.reference)?.take_answered_call(context, &mut self.credit, call.position, is_dropped)
    }

    /// Releases an import that no reference is routed through any more.
    pub fn remove(&mut self, context: &mut Context<'_>, number: ReferenceNumber) {
        if let Some(import) = self.entries.remove(&number) {
            self.unconfirmed_count -= usize::from(!import.is_settled);
            if self.issuer.has_revokers() {
                self.issuer.announce_revokers(context);
            }
            import.release(context, &mut self.credit);
        }
    }

    pub fn audit(&self, context: &Context<'_>) -> Result<(), String> {
        let imports = || self.entries.values();
        let credit = imports().map(|import| context.tables.calls.count_credit(import.reference)).sum();
        compare_counts("credit in use", self.credit.used_bytes(), credit)?;
        let unconfirmed_count = imports().filter(|import| !import.is_settled).count();
        compare_counts("unconfirmed imports", self.unconfirmed_count, unconfirmed_count)
    }
}
