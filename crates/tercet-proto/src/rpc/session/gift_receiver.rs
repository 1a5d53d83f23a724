//! The references that arrive in messages, and the resolution of promises and placeholders.

use std::collections::BTreeMap;

use super::Context;
use super::import_table::ImportTable;
use crate::lazy_box::LazyBox;
use crate::rpc::frame::ExportFrame;
use crate::rpc::holder::{Evidence, Speculation, State};
use crate::rpc::ids::PlaceholderNumber;
use crate::rpc::message::{Descriptor, Message};
use crate::rpc::partition::{SessionMessage, Tables, Task};
use crate::{ReferenceError, ReferenceId, SessionError, StreamError, Time};

#[derive(Default)]
pub(super) struct GiftReceiver {
    placeholders: LazyBox<BTreeMap<PlaceholderNumber, ReferenceId>>,
    /// Some placeholder depends on the peer's `Resolve`, and not on a callee. Cleared with the last placeholder.
    pub awaits_resolve: bool,
}

impl GiftReceiver {
    pub fn has_placeholders(&self) -> bool {
        !self.placeholders.is_empty()
    }

    pub fn remove_placeholder(&mut self, number: PlaceholderNumber) -> Option<ReferenceId> {
        let id = self.placeholders.take_value(&number);
        self.awaits_resolve &= !self.placeholders.is_empty();
        id
    }

    pub fn request_resolve(&mut self, context: &mut Context<'_>, number: PlaceholderNumber) {
        self.awaits_resolve = !self.placeholders.is_empty();
        context.send(&ExportFrame::RequestResolve(number));
    }

    pub fn fail_placeholders(&mut self, context: &mut Context<'_>, error: &ReferenceError) {
        std::mem::take(self).placeholders.values().for_each(|&id| context.tables.fail_placeholder(id, error));
    }

    /// Starts the handoffs of a message's references.
    #[inline]
    pub fn receive_references(
        &mut self,
        context: &mut Context<'_>,
        table: &mut ImportTable,
        mut descriptors: Vec<Descriptor>,
    ) -> Vec<ReferenceId> {
        let receive_reference = |descriptor| {
            let id = context.tables.references.create(context.link.key(), State::Promised);
            self.apply_descriptor(context, table, id, descriptor);
            id
        };
        if descriptors.is_empty() { Vec::new() } else { descriptors.drain(..).map(receive_reference).collect() }
    }

    pub fn resolve_promise(
        &mut self,
        context: &mut Context<'_>,
        table: &mut ImportTable,
        id: ReferenceId,
        descriptor: Descriptor,
    ) {
        let is_hosted = matches!(descriptor, Descriptor::Promise);
        let reference = &context.tables.references[id];
        if !reference.is_promise() {
            refuse_descriptor(context, descriptor);
        } else if is_hosted && reference.route.is_some() {
            context.tables.references.start_handoff(&mut context.tables.outbox, id);
            context.tables.references.start_sending(id, Time::MAX);
        } else {
            recall_calls(context, table, id);
            self.apply_descriptor(context, table, id, descriptor);
        }
    }

    #[inline(never)]
    pub fn handle_resolve(
        &mut self,
        context: &mut Context<'_>,
        table: &mut ImportTable,
        placeholder: PlaceholderNumber,
        descriptor: Descriptor,
    ) {
        let references = &mut context.tables.references;
        let id = self.remove_placeholder(placeholder).filter(|&id| references.get(id).is_some());
        let Some(id) = id.filter(|&id| references[id].handoff.placeholder.take().is_some()) else {
            return refuse_descriptor(context, descriptor);
        };
        match (references[id].handoff.speculation.take(), descriptor) {
            (None, descriptor) => self.apply_descriptor(context, table, id, descriptor),
            (Some(Speculation::Refused(error)), Descriptor::Promise) => context.tables.fail_unrouted(id, *error),
            (_, mut descriptor) => {
                match &mut descriptor {
                    Descriptor::Certificate { is_lazy, .. } => *is_lazy = true,
                    // A giver resolves a placeholder only once its own reference is confirmed or broken.
                    Descriptor::Placeholder { .. } => descriptor = Descriptor::Promise,
                    _ => {}
                }
                let fallback = references.create(context.link.key(), State::Promised);
                references[id].handoff.speculation = Some(Speculation::Fallback(fallback));
                self.apply_descriptor(context, table, fallback, descriptor);
                // Only the callee can prove that it has run no call and will run none.
                let Tables { references, calls, .. } = &context.tables;
                let is_pending = references[id].route.is_some() && references[fallback].error().is_some();
                if !is_pending && !calls.may_any_run(id, Evidence::None) {
                    abandon_speculation(context, table, id, ReferenceError::PipelineFailed);
                }
            }
        }
    }

    /// Starts the handoff of a reference that has no target.
    fn apply_descriptor(
        &mut self,
        context: &mut Context<'_>,
        table: &mut ImportTable,
        id: ReferenceId,
        descriptor: Descriptor,
    ) {
        let (giver, tables) = (context.link.key(), &mut *context.tables);
        let (references, outbox) = (&mut tables.references, &mut tables.outbox);
        match descriptor {
            Descriptor::Certificate { certificate, is_lazy } => {
                references.set_certificate(outbox, id, certificate, Some(giver), is_lazy);
            }
            Descriptor::Hosted { reference, object_number }
                if reference.is_allocated_by_host() && table.entries.get(&reference).is_none() =>
            {
                references.start_handoff(outbox, id);
                references[id].object = context.peer.create_object_id(object_number);
                table.insert(context, id, reference);
            }
            Descriptor::Placeholder { number, certificate } if !self.placeholders.contains_key(&number) => {
                self.placeholders.insert(number, id);
                self.awaits_resolve |= certificate.is_none();
                references.start_handoff(outbox, id);
                references[id].handoff.placeholder = Some((giver, number));
                if let Some(certificate) = certificate {
                    references[id].handoff.speculation = Some(Speculation::Undecided);
                    references.set_certificate(outbox, id, certificate, Some(giver), false);
                }
            }
            Descriptor::Broken(error) => tables.fail_unrouted(id, error),
            _ => {
                let error = SessionError::ProtocolViolation("invalid reference descriptor".to_owned());
                tables.fail_unrouted(id, ReferenceError::Session(error));
            }
        }
    }
}

/// Continues the gift of a promise after its callee has proven that it runs none of its calls.
pub(super) fn abandon_speculation(
    context: &mut Context<'_>,
    table: &mut ImportTable,
    id: ReferenceId,
    error: ReferenceError,
) {
    recall_calls(context, table, id);
    let tables = &mut *context.tables;
    match tables.references[id].handoff.speculation.take() {
        Some(Speculation::Fallback(fallback)) => tables.outbox.push(Task::ApplyFallback { id, fallback }),
        _ => {
            tables.references[id].handoff.speculation = Some(Speculation::Refused(Box::new(error)));
            if let Some((giver, number)) = tables.references[id].handoff.placeholder {
                tables.outbox.post_local(giver, SessionMessage::RequestResolve(number));
            }
        }
    }
}

/// Takes back the calls that went to a callee which does not host the promised object, and the calls that were
/// pipelined on those.
fn recall_calls(context: &mut Context<'_>, table: &mut ImportTable, id: ReferenceId) {
    let mut references = vec![id];
    while let Some(id) = references.pop() {
        let tables = &mut *context.tables;
        tables.calls.recall(&mut tables.outbox, id, &mut references);
        match tables.references.clear_target(id) {
            Some(route) if route.session == context.link.key() => table.remove(context, route.number),
            Some(route) => tables.outbox.post_local(route.session, SessionMessage::RemoveImport(route.number)),
            None => {}
        }
    }
}

/// Releases what the sender set up for a message that is not delivered.
#[cold]
pub(super) fn refuse_message(context: &mut Context<'_>, message: &mut Message<'_>, error: StreamError) {
    if let count @ 1.. = message.count_channels() {
        context.with_streams(|streams, context| streams.refuse(context, count as u64, error));
    }
    message.references.drain(..).for_each(|descriptor| refuse_descriptor(context, descriptor));
}

/// Releases a hosted reference that is not needed. A certificate is left to expire.
fn refuse_descriptor(context: &mut Context<'_>, descriptor: Descriptor) {
    if let Descriptor::Hosted { reference, .. } = descriptor {
        context.send(&ExportFrame::Release { reference, certificates: Default::default() });
    }
}
