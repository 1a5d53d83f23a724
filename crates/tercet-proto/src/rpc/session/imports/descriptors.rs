//! The references that arrive in messages, and the resolution of promises and placeholders.

use super::Imports;

use crate::rpc::frame::ExportFrame;
use crate::rpc::holder::{Evidence, Speculation, State};
use crate::rpc::ids::PlaceholderNumber;
use crate::rpc::message::Descriptor;
use crate::rpc::partition::{SessionMessage, Tables, Task};
use crate::rpc::session::Context;
use crate::{ReferenceError, ReferenceId, SessionError, Time};

impl Imports {
    /// Starts the handoffs of a message's references.
    #[inline]
    pub(in crate::rpc::session) fn receive_references(
        &mut self,
        context: &mut Context<'_>,
        descriptors: Vec<Descriptor>,
    ) -> Vec<ReferenceId> {
        if descriptors.is_empty() {
            return Vec::new();
        }
        let mut references = Vec::with_capacity(descriptors.len());
        for descriptor in descriptors {
            let id = context.tables.references.create(context.link.key(), State::Promised);
            self.apply_descriptor(context, id, descriptor);
            references.push(id);
        }
        references
    }

    pub(super) fn resolve_promise(&mut self, context: &mut Context<'_>, id: ReferenceId, descriptor: Descriptor) {
        let is_hosted = matches!(descriptor, Descriptor::Promise);
        self.expect_hosted_results(is_hosted);
        let reference = &context.tables.references[id];
        if !reference.is_promise() {
            refuse_descriptor(context, descriptor);
        } else if is_hosted && reference.route.is_some() {
            context.tables.references.start_handoff(&mut context.tables.outbox, id);
            context.tables.references.start_sending(id, Time::MAX);
        } else {
            self.recall_calls(context, id);
            self.apply_descriptor(context, id, descriptor);
        }
    }

    pub(super) fn handle_resolve(
        &mut self,
        context: &mut Context<'_>,
        placeholder: PlaceholderNumber,
        descriptor: Descriptor,
    ) {
        let references = &mut context.tables.references;
        let id = self.remove_placeholder(placeholder).filter(|&id| references.get(id).is_some());
        let Some(id) = id.filter(|&id| references[id].handoff.placeholder.take().is_some()) else {
            return refuse_descriptor(context, descriptor);
        };
        match (references[id].handoff.speculation.take(), descriptor) {
            (None, descriptor) => self.apply_descriptor(context, id, descriptor),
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
                self.apply_descriptor(context, fallback, descriptor);
                // Only the callee can prove that it has run no call and will run none.
                let Tables { references, calls, .. } = &context.tables;
                let is_pending = references[id].route.is_some() && references[fallback].error().is_some();
                if !is_pending && !calls.may_any_run(id, Evidence::None) {
                    self.abandon_speculation(context, id, ReferenceError::PipelineFailed);
                }
            }
        }
    }

    /// Starts the handoff of a reference that has no target.
    fn apply_descriptor(&mut self, context: &mut Context<'_>, id: ReferenceId, descriptor: Descriptor) {
        let (giver, tables) = (context.link.key(), &mut *context.tables);
        let (references, outbox) = (&mut tables.references, &mut tables.outbox);
        match descriptor {
            Descriptor::Certificate { certificate, is_lazy } => {
                references.set_certificate(outbox, id, certificate, Some(giver), is_lazy);
            }
            Descriptor::Hosted { reference, object_number }
                if reference.is_allocated_by_host() && self.entries.get(&reference).is_none() =>
            {
                references.start_handoff(outbox, id);
                references[id].object = context.peer.create_object_id(object_number);
                self.insert(context, id, reference);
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

    /// Continues the gift of a promise after its callee has proven that it runs none of its calls.
    pub(super) fn abandon_speculation(&mut self, context: &mut Context<'_>, id: ReferenceId, error: ReferenceError) {
        self.recall_calls(context, id);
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
    fn recall_calls(&mut self, context: &mut Context<'_>, id: ReferenceId) {
        let mut references = vec![id];
        while let Some(id) = references.pop() {
            let tables = &mut *context.tables;
            tables.calls.recall(&mut tables.outbox, id, &mut references);
            match tables.references.clear_target(id) {
                Some(route) if route.session == context.link.key() => self.remove(context, route.number),
                Some(route) => tables.outbox.post_local(route.session, SessionMessage::RemoveImport(route.number)),
                None => {}
            }
        }
    }
}

/// Releases a hosted reference that is not needed. A certificate is left to expire.
pub(super) fn refuse_descriptor(context: &mut Context<'_>, descriptor: Descriptor) {
    if let Descriptor::Hosted { reference, .. } = descriptor {
        context.send(&ExportFrame::Release { reference, certificates: Default::default() });
    }
}
