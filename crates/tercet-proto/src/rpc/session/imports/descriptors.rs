//! The references that arrive in messages, and the resolution of promises and placeholders.

use std::sync::Arc;

use slotmap::Key;

use super::Context;
use super::routes::{clear_target, insert_import};
use crate::io::SessionKey;
use crate::rpc::frame::ExportFrame;
use crate::rpc::holder::operations::{delivery, references};
use crate::rpc::holder::{ExecutionBound, HeldGroup, Speculation, State};
use crate::rpc::ids::PlaceholderNumber;
use crate::rpc::message::{Descriptor, GroupDescriptor, Message};
use crate::rpc::tables::{ImportMessage, Task};
use crate::{ReferenceError, ReferenceId, SessionError, StreamError, Time};

/// Starts the handoffs of a message's references.
#[inline]
pub(in crate::rpc) fn receive_references(context: &mut Context, message: &mut Message) -> Vec<ReferenceId> {
    if message.references.is_empty() { Vec::new() } else { apply_descriptors(context, &mut message.references) }
}

#[inline(never)]
fn apply_descriptors(context: &mut Context, descriptors: &mut Vec<Descriptor>) -> Vec<ReferenceId> {
    // A group creates all its references, so that each record is written once, and those of one host are adjacent.
    let mut ids = vec![ReferenceId::null(); descriptors.len()];
    let mut descriptors = descriptors.drain(..);
    for index in 0..ids.len() {
        let descriptor = descriptors.next().expect("each ID has a descriptor");
        if !ids[index].is_null() {
            continue;
        }
        ids[index] = references::create_reference(context.tables, context.link.key(), State::Promised);
        match descriptor {
            Descriptor::Group(group) => apply_group(context, &mut ids[index..], descriptors.as_slice(), *group),
            descriptor => apply_descriptor(context, ids[index], descriptor),
        }
    }
    ids
}

/// Starts the handoffs of a group's members. `ids` starts with the group's own reference, and `later` follows it.
fn apply_group(context: &mut Context, ids: &mut [ReferenceId], later: &[Descriptor], descriptor: GroupDescriptor) {
    let (GroupDescriptor { group, lazy_since, offsets }, tables) = (descriptor, &mut *context.tables);
    let is_unclaimed = |&offset: &usize| {
        matches!(later.get(offset.wrapping_sub(1)), Some(Descriptor::Sibling)) && ids[offset].is_null()
    };
    if !offsets.iter().all(is_unclaimed) {
        return apply_descriptor(context, ids[0], Descriptor::Unknown);
    }
    offsets
        .iter()
        .for_each(|&offset| ids[offset] = references::create_reference(tables, context.link.key(), State::Promised));
    let references = std::iter::once(0).chain(offsets).map(|offset| ids[offset]).collect();
    let group = Arc::new(HeldGroup { group, references, giver_id: Some(context.peer.node_id) });
    let lazy_age = lazy_since.map(|since| context.link.estimate_peer_time() - since);
    for (index, &id) in (0..).zip(&group.references) {
        tables.references[id].clock.record_descriptor(tables.now, true);
        tables.references[id].giver = Some(context.link.key());
        references::set_member(tables, id, group.clone(), index, lazy_age);
    }
}

/// Releases what the sender set up for a message that is not delivered.
#[cold]
pub(in crate::rpc) fn refuse_message(context: &mut Context, message: &mut Message, error: StreamError) {
    if let count @ 1.. = message.count_channels() {
        context.with_streams(|streams, context| streams.refuse(context, count as u64, error));
    }
    message.references.drain(..).for_each(|descriptor| refuse_descriptor(context, descriptor));
}

pub(super) fn fail_placeholders(context: &mut Context, error: &ReferenceError) {
    context.imports.awaits_resolve = false;
    for &id in std::mem::take(&mut context.imports.placeholders).values() {
        references::fail_placeholder(context.tables, id, error);
    }
}

pub(super) fn resolve_promise(context: &mut Context, id: ReferenceId, descriptor: Descriptor) {
    let (is_hosted, reference) = (matches!(descriptor, Descriptor::Promise), &context.tables.references[id]);
    context.imports.expect_hosted_results(is_hosted);
    if !reference.is_promise() {
        refuse_descriptor(context, descriptor);
    } else if is_hosted && reference.route.is_some() {
        references::start_handoff(context.tables, id);
        context.tables.references[id].state = State::Unconfirmed { last_start: Time::MAX };
    } else {
        super::recall::start_recall(context, id);
        recall_calls(context, id);
        apply_descriptor(context, id, descriptor);
    }
}

#[inline(never)]
pub(super) fn handle_resolve(context: &mut Context, placeholder: PlaceholderNumber, descriptor: Descriptor) {
    let references = &mut context.tables.references;
    let id = context.imports.remove_placeholder(placeholder).filter(|&id| references.contains_key(id));
    let Some(id) = id.filter(|&id| references[id].handoff.placeholder.take().is_some()) else {
        return refuse_descriptor(context, descriptor);
    };
    let descriptor = match (references[id].handoff.speculation.take(), descriptor) {
        (None, descriptor) => return apply_descriptor(context, id, descriptor),
        (Some(Speculation::Refused(error)), Descriptor::Promise) => {
            return references::fail_unrouted(context.tables, id, *error);
        }
        (_, Descriptor::Certificate { certificate, .. }) => {
            Descriptor::Certificate { certificate, lazy_since: Some(context.link.estimate_peer_time()) }
        }
        // A giver resolves a placeholder only once its own reference is confirmed or broken.
        (_, Descriptor::Placeholder { .. }) => Descriptor::Promise,
        (_, descriptor) => descriptor,
    };
    let fallback = references::create_reference(context.tables, context.link.key(), State::Promised);
    context.tables.references[id].handoff.speculation = Some(Speculation::Fallback(fallback));
    apply_descriptor(context, fallback, descriptor);
    // Only the callee can prove that it has run no call and will run none.
    let references = &context.tables.references;
    let is_pending = references[id].route.is_some() && references[fallback].error().is_some();
    if !is_pending && !delivery::may_any_run(context.tables, id, ExecutionBound::None) {
        abandon_speculation(context, id, ReferenceError::PipelineFailed);
    }
}

/// Continues the gift of a promise after its callee has proven that it runs none of its calls.
pub(super) fn abandon_speculation(context: &mut Context, id: ReferenceId, error: ReferenceError) {
    recall_calls(context, id);
    let handoff = &mut context.tables.references[id].handoff;
    if let Some(Speculation::Fallback(fallback)) = handoff.speculation.take() {
        return context.tables.outbox.push(Task::ApplyFallback { id, fallback });
    }
    handoff.speculation = Some(Speculation::Refused(Box::new(error)));
    if let Some((giver, number)) = handoff.placeholder {
        context.tables.outbox.push(Task::Import(giver, ImportMessage::RequestResolve(number)));
    }
}

/// Starts the handoff of a reference that has no target.
fn apply_descriptor(context: &mut Context, id: ReferenceId, descriptor: Descriptor) {
    let (giver, Context { imports, tables, peer, link, .. }) = (context.link.key(), &mut *context);
    let is_resolved = !matches!(descriptor, Descriptor::Placeholder { certificate: None, .. });
    tables.references[id].clock.record_descriptor(tables.now, is_resolved);
    match descriptor {
        Descriptor::Certificate { certificate, lazy_since } => {
            tables.references[id].giver = Some(giver);
            let lazy_age = lazy_since.map(|since| link.estimate_peer_time() - since);
            references::set_certificate(tables, id, *certificate, Some(peer.node_id), lazy_age);
        }
        Descriptor::Hosted { reference, object_number }
            if reference.is_allocated_by_host() && imports.entries.get(&reference).is_none() =>
        {
            references::start_handoff(tables, id);
            tables.references[id].object = peer.create_object_id(object_number);
            insert_import(context, id, reference);
        }
        Descriptor::Placeholder { number, certificate } if !imports.placeholders.contains_key(&number) => {
            imports.placeholders.insert(number, id);
            imports.awaits_resolve |= certificate.is_none();
            references::start_handoff(tables, id);
            let reference = &mut tables.references[id];
            reference.handoff.placeholder = Some((giver, number));
            if let Some(certificate) = certificate {
                (reference.giver, reference.handoff.speculation) = (Some(giver), Some(Speculation::Undecided));
                references::set_certificate(tables, id, *certificate, Some(peer.node_id), None);
            }
        }
        Descriptor::Broken(ReferenceError::Session(SessionError::LocalShutdown)) if giver != SessionKey::LOOPBACK => {
            references::fail_unrouted(tables, id, ReferenceError::Session(SessionError::Shutdown))
        }
        Descriptor::Broken(error) => references::fail_unrouted(tables, id, error),
        _ => {
            let error = SessionError::ProtocolViolation("invalid reference descriptor".to_owned());
            references::fail_unrouted(tables, id, ReferenceError::Session(error));
        }
    }
}

/// Takes back the calls that went to a callee which does not host the promised object, and the calls that were
/// pipelined on those.
fn recall_calls(context: &mut Context, id: ReferenceId) {
    let mut references = vec![id];
    while let Some(id) = references.pop() {
        delivery::recall_calls(context.tables, id, &mut references);
        let has_certificates = context.tables.references[id].import.certificates.count > 0;
        clear_target(context, id);
        // The release makes the callee keep the session that refuses those.
        if has_certificates {
            context.peer.require_delivery(&context.link);
        }
    }
}

/// Releases a hosted reference that is not needed. A certificate is left to expire.
fn refuse_descriptor(context: &mut Context, descriptor: Descriptor) {
    if let Descriptor::Hosted { reference, .. } = descriptor {
        context.send(&ExportFrame::Release { reference, certificates: Default::default() });
    }
}
