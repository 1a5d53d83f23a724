//! The traffic class in which an export's calls run. A gift of a heavier class lends that to the calls that it awaits.

use super::{Context, Export, State};
use crate::rpc::classes::ClassNames;
use crate::rpc::frame::ImportFrame;
use crate::rpc::ids::{Position, ReferenceNumber};
use crate::rpc::tables::ExportMessage;
use crate::{ClassId, ClassSet, Features};

/// The calls before `end` run in `class`, unless their own is heavier.
pub(super) struct ClassLoan {
    class: ClassId,
    end: Position,
}

impl Export {
    #[inline]
    pub fn get_class(&self) -> ClassId {
        self.waits.borrowed_class.unwrap_or(self.rights.get_class())
    }

    /// Names the export whose call resolves this promise.
    pub fn set_caller(&mut self, caller: ReferenceNumber) {
        self.state = State::Promised { caller, lent_classes: ClassSet::EMPTY };
    }

    /// Records that a gift of `class` waits for the calls before `end`, or else for all that have arrived.
    #[cold]
    pub(super) fn lend_class(&mut self, context: &mut Context, class: ClassId, end: Option<Position>) {
        if let State::Promised { caller, ref mut lent_classes } = self.state {
            if lent_classes.insert(class) {
                let address = context.create_export_address(caller);
                context.tables.outbox.post_to_export(address, ExportMessage::LendClass(class, None));
            }
            return;
        }
        let table = &context.tables.node.classes;
        if table.get_weight(class) <= table.get_weight(self.rights.get_class())
            || !(context.is_loopback() || self.rights.selectable_classes.contains(class))
        {
            return;
        }
        let end = end.unwrap_or(self.queue.next_position);
        if let Some(loan) = self.waits.class_loans.iter_mut().find(|loan| loan.class == class) {
            return loan.end = loan.end.max(end);
        }
        self.waits.class_loans.push(ClassLoan { class, end });
        if let Some(parent) = &self.parent {
            context.tables.outbox.post_to_export(parent.address, ExportMessage::LendClass(class, Some(parent.fence)));
        }
    }

    /// Ends the loans whose calls have run, and applies the heaviest of the others.
    #[cold]
    pub(super) fn update_loans(&mut self, context: &mut Context) {
        let is_awaited = !self.forks.is_empty() || !self.queue.queued.is_empty() || !self.queue.running.is_empty();
        let first_unfinished = self.queue.first_unfinished();
        self.waits.class_loans.retain(|loan| is_awaited && first_unfinished < loan.end);
        let classes = self.waits.class_loans.iter().map(|loan| loan.class);
        let heaviest = classes.max_by_key(|&class| context.tables.node.classes.get_weight(class));
        if std::mem::replace(&mut self.waits.borrowed_class, heaviest) != heaviest {
            self.move_channels(context);
        }
    }

    /// Moves the incoming streams and payloads to the export's current class.
    #[cold]
    pub(super) fn move_channels(&self, context: &mut Context) {
        let calls = self.queue.queued.iter().take_while(|_| self.queue.missing_bytes > 0);
        for id in calls.filter_map(|queued| Some(queued.missing_payload?.0)).chain(self.streams.iter().copied()) {
            context.with_streams(|streams, context| streams.set_class(context, id, self.get_class()));
        }
    }

    /// Tells the holder the export's class, and those that it may select, unless it knows them.
    pub(super) fn announce_classes(&self, context: &mut Context) {
        if !context.link.get_features().contains(Features::TRAFFIC_CLASSES) {
            return;
        }
        if let index @ 1.. = self.rights.get_class().get_index() as u8 {
            context.send(&ImportFrame::Class { reference: self.number, index });
        }
        let classes = context.peer.extras.announced_classes | self.rights.selectable_classes;
        if classes != context.peer.extras.announced_classes {
            context.peer.extras.announced_classes = classes;
            context.send(&ImportFrame::SelectableClasses(ClassNames(context.tables.node.classes.list_names(classes))));
        }
    }
}
