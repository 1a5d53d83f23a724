//! Keeps the peer's restore tokens, and moves references and revokers from a session to one with the host's successor.

use std::sync::Arc;
use std::time::Duration;

use super::routes::{clear_target, find_number, insert_import, list_imports};
use super::{Context, issuer};
use crate::rpc::frame::{CredentialFrame, CredentialIdentifier, ExportFrame};
use crate::rpc::holder::operations::{delivery, references, restorations, revocation};
use crate::rpc::holder::{HostCredential, HostGeneration, Origin, RETRY_INTERVAL, Restoration, RestoreToken};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::lifecycle::Phase;
use crate::rpc::persistence::MAX_TOKEN_BYTES;
use crate::rpc::tables::{ImportMessage, Task};
use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL, scale};
use crate::wire::Wire;
use crate::{Address, ReferenceError, ReferenceId, SessionError, Time};

/// After this silence, a call first waits for a round trip, since its host may have restarted
/// (`journal/decisions/handoffs/persistence.md`). A host that has calls is never silent for as long.
const MAX_TRUSTED_SILENCE: Duration = scale(PROBE_INTERVAL, 2, 1);
/// After a planned stop, holders that need nothing of the successor return within this time, so that they do not delay the others
/// (`journal/decisions/handoffs/planned-restart-runtime.md`).
const IDLE_RESTORATION_SPREAD: Duration = PROBE_INTERVAL;
/// The longest wait between two copies of a restoration's first message.
const MAX_HANDSHAKE_BACKOFF: Duration = scale(PROBE_INTERVAL, 5, 4);
/// The wait after a failed load doubles up to this.
const MAX_LOAD_INTERVAL: Duration = scale(PROBE_INTERVAL, 5, 1);

pub(super) fn store_credential(context: &mut Context, frame: CredentialFrame) -> Option<()> {
    context.peer.extras.credential = Some(create_credential(context, frame)?);
    Some(())
}

pub(super) fn store_giver_credential(context: &mut Context, frame: CredentialFrame) -> Option<()> {
    let credential = create_credential(context, frame)?;
    context.peer.extras.introductions.get_or_insert_default().add_credential(credential);
    Some(())
}

/// Without an address, the host cannot be dialled again.
fn create_credential(context: &Context, frame: CredentialFrame) -> Option<Arc<HostCredential>> {
    let CredentialFrame { identifier, key, fingerprint, generation, lifetime } = frame;
    let info = context.peer.info()?;
    // A restoration's handshake has further addresses, which would accumulate with each move of the host.
    let addresses = match context.peer.get_credential() {
        Some(previous) => &previous.addresses,
        None => context.peer.dial.as_ref().map_or(&info.addresses, |dial| &dial.addresses),
    };
    let credential = HostCredential {
        generation: HostGeneration { host: context.peer.node_id, fingerprint, number: generation },
        incarnation: info.incarnation,
        addresses: Some(addresses.clone()).filter(|addresses| !addresses.is_empty())?,
        identifier: CredentialIdentifier::Restoration(identifier).encode_to_vec(),
        key,
        giver: context.peer.extras.giver,
        lifetime: lifetime.min(context.config().restore_token_lifetime),
        expiry: context.now() + lifetime,
    };
    Some(Arc::new(credential))
}

pub(super) fn store_token(context: &mut Context, number: ReferenceNumber, token: &[u8]) -> Option<()> {
    let credential = context.peer.get_credential().filter(|_| token.len() <= MAX_TOKEN_BYTES)?.clone();
    let reference = &mut context.tables.references[*context.imports.entries.get(&number)?];
    reference.token = Some(RestoreToken::new(credential, token));
    Some(())
}

/// Handles the `Confirm` of a restored reference. Its old token would let a later session overtake this one's calls.
pub(super) fn finish_restoration(context: &mut Context, id: ReferenceId) {
    let incarnation = context.peer.info().map(|info| info.incarnation);
    context.tables.references[id].token.take_if(|token| Some(token.credential.incarnation) != incarnation);
    restorations::set_restoring(context.tables, id, false);
}

/// Presents a token again later, because the host has refused it with `error`, which may be transient. Returns `None`
/// if the token expires first.
#[cold]
pub(super) fn repeat_restoration(context: &mut Context, id: ReferenceId, error: &ReferenceError) -> Option<()> {
    let (now, reference) = (context.now(), &mut context.tables.references[id]);
    let is_loading = reference.is_restorable() && reference.import.is_unconfirmed;
    let RestoreToken { deadline, first_failure, .. } = reference.token.as_mut().filter(|_| is_loading)?;
    let delay =
        context.link.add_jitter((now - *first_failure.get_or_insert(now)).clamp(INITIAL_TIMEOUT, MAX_LOAD_INTERVAL));
    (now + delay < *deadline).then(|| suspend_import(context, id, error, delay))?
}

/// Moves a restorable reference without sent calls to the restoration of its token, which starts after `delay`.
fn suspend_import(context: &mut Context, id: ReferenceId, cause: &ReferenceError, delay: Duration) -> Option<()> {
    clear_target(context, id);
    restorations::suspend_reference(context.tables, id);
    let mut token = context.tables.references[id].token.take()?;
    open_restoration(context, &token.credential, cause, delay).add_reference(id, &mut token);
    context.tables.references[id].token = Some(token);
    Some(())
}

fn open_restoration<'a>(
    Context { link, tables, peer, .. }: &'a mut Context,
    credential: &Arc<HostCredential>,
    cause: &ReferenceError,
    delay: Duration,
) -> &'a mut Restoration {
    let restoration =
        tables.restorations.open(tables.now, &mut tables.holder_timers, credential, cause, peer.quota(), delay);
    if restoration.is_speculative() {
        restoration.introductions = peer.extras.introductions.clone();
    }
    if let Some(info) = peer.info().filter(|_| restoration.is_speculative()) {
        let last_address = link.get_last_address().or(peer.extras.last_address.as_deref().copied());
        restoration.set_addresses(last_address.unwrap_or_default(), &info.addresses);
    }
    restoration
}

/// Keeps the address and NAT mapping of a persistent host beyond the end of its link.
pub(in crate::rpc::session) fn record_mapping(context: &mut Context) {
    if context.peer.get_credential().is_some() {
        context.peer.extras.last_address = context.link.get_last_address().map(Box::new);
    }
}

/// Returns whether the calls of a reference with a token wait for a sign of its host, and asks for one. A call that is not
/// transmitted can continue at the host's successor.
pub(super) fn withhold_calls(context: &mut Context, id: ReferenceId) -> bool {
    let reference = &context.tables.references[id];
    // A gift must not depend on the giver's link, so its wormhole needs the calls before it.
    if reference.is_restoring || !may_have_stopped(context) || reference.calls.has_unsent_before_gift() {
        return reference.is_restoring;
    }
    if context.imports.waiters.is_empty() && !context.link.is_acknowledgement_missing() {
        let keeps_open = context.imports.issuer.as_ref().is_some_and(|issuer| issuer.keeps_open);
        context.send(&ExportFrame::KeepOpen(keeps_open));
        context.link.request_ping();
    }
    context.imports.add_waiter(id);
    true
}

/// Sends the calls that [`withhold_calls`] has stopped, once the host has answered.
#[inline]
pub(super) fn release_withheld_calls(context: &mut Context) {
    let is_acknowledged = |context: &Context| !context.link.is_suspect() && context.link.count_message_bytes() == 0;
    if !context.imports.waiters.is_empty()
        && context.peer.info().is_some()
        && (!may_have_stopped(context) || is_acknowledged(context))
    {
        std::mem::take(&mut context.imports.waiters)
            .iter()
            .for_each(|&id| context.tables.outbox.schedule_reference(id));
    }
}

fn may_have_stopped(context: &Context) -> bool {
    let link = &context.link;
    link.last_arrival() + MAX_TRUSTED_SILENCE <= context.now() || link.is_acknowledgement_missing() || link.is_suspect()
}

/// Pings a persistent host that may have restarted. Call it for a certificate that travels in no message, whose recipient
/// cannot report its refusal.
pub(in crate::rpc) fn probe_silent_host(context: &mut Context) {
    if context.peer.get_credential().is_some() && may_have_stopped(context) {
        context.link.probe();
    }
}

/// Lets the references continue whose host has answered after its port was reported closed.
pub(super) fn resume_references(context: &mut Context) {
    for &id in context.imports.entries.values().filter(|_| context.peer.get_credential().is_some()) {
        if !context.tables.references[id].import.is_unconfirmed {
            restorations::set_restoring(context.tables, id, false);
        }
    }
}

/// Looks for the successor of a suspect host at the addresses that no ping would reach. A host that listens where this node
/// has dialled it, and has no name, gets no handshake at its other interfaces, since it may only be overloaded.
#[cold]
pub(super) fn watch_host_name(context: &mut Context) -> Option<()> {
    let (credential, address) = (context.peer.get_credential()?.clone(), context.link.get_pinged_address());
    let may_move = context.peer.dial.is_none() || context.link.get_last_address()?.mapping.is_some();
    let is_unpinged = |own: &Address| match own {
        Address::Name { .. } => true,
        own => may_move && address.is_none_or(|address| *own != address.into()),
    };
    if !credential.addresses.iter().chain(&context.peer.info()?.addresses).any(is_unpinged) {
        return None;
    }
    let has_revokers = context.imports.issuer.as_ref().is_some_and(|issuer| !issuer.revokers.is_empty());
    if has_revokers || context.imports.entries.values().any(|&id| context.tables.references[id].is_restorable()) {
        let (key, cause) = (context.link.key(), ReferenceError::Session(SessionError::Reset));
        let sessions = &mut open_restoration(context, &credential, &cause, Duration::ZERO).suspect_sessions;
        sessions.retain(|&(own, _)| own != key);
        sessions.push((key, address));
    }
    Some(())
}

/// Takes the restorable references and the revokers out of a session that has ended with `error`.
pub(super) fn suspend_imports(context: &mut Context, error: &ReferenceError) {
    use SessionError::{Reset, Restarted};
    let Some(credential) = context.peer.get_credential().cloned() else { return };
    let waiting = context.peer.extras.restoration_queue.take().into_iter().flat_map(|queue| queue.into_waiting());
    let queued = Vec::from_iter(waiting.filter(|&id| take_queued_token(context, id).is_some()));
    let cause = match error {
        ReferenceError::Session(cause) if cause.allows_restoration() && context.tables.phase != Phase::Closed => cause,
        _ => return queued.into_iter().for_each(|id| references::fail_unrouted(context.tables, id, error.clone())),
    };
    // A successor that has ended a session before it gave a credential is at a limit.
    let was_rejected = find_dialed_generation(context) == Some(credential.generation);
    let delay = match cause {
        _ if was_rejected => context.link.add_jitter(RETRY_INTERVAL),
        Restarted => context.link.draw_delay(IDLE_RESTORATION_SPREAD),
        _ => Duration::ZERO,
    };
    for id in list_imports(context) {
        if !context.tables.references[id].is_restorable() || !delivery::end_lost_calls(context.tables, id, cause) {
            continue;
        }
        if *cause == Reset {
            references::report_host_failure(context.tables, id);
        }
        suspend_import(context, id, error, delay);
    }
    queued.into_iter().for_each(|id| _ = suspend_import(context, id, error, delay));
    let Some(issuer) = context.imports.issuer.as_mut() else { return };
    let revokers = std::mem::take(&mut issuer.revokers);
    for (id, is_pending) in Vec::from_iter(revokers.iter().map(|&id| (id, issuer.pending_revocations.contains(&id)))) {
        if context.tables.revokers.retain_for_restoration(id, is_pending) {
            let key = context.link.key();
            open_restoration(context, &credential, error, delay).add_revoker(id, key);
            if is_pending {
                context.tables.restorations.expedite_revocation(&mut context.tables.outbox, id);
            }
        }
    }
}

/// Takes over the references and revokers of `generation` and the earlier ones. The session must be established with a
/// successor.
pub(in crate::rpc) fn restore_imports(context: &mut Context, generation: HostGeneration) {
    let generations = context.tables.restorations.list_generations_until(generation);
    let entries = &mut context.tables.restorations.entries;
    let restorations = Vec::from_iter(generations.iter().filter_map(|generation| entries.remove(generation)));
    if let Some(Restoration { credential, .. }) = restorations.last() {
        context.peer.extras.predecessor = Some(credential.incarnation);
        context.peer.extras.credential.get_or_insert_with(|| credential.clone());
    }
    restorations.into_iter().for_each(|restoration| adopt_restoration(context, restoration));
    present_tokens(context);
}

/// Presents the queued tokens for which the window has room.
#[cold]
pub(super) fn present_tokens(context: &mut Context) {
    let Some(mut queue) = context.peer.extras.restoration_queue.take() else { return };
    queue.presented.retain(|&id| is_presented(context, id));
    while !context.peer.is_restarting()
        && let Some(id) = queue.pop()
    {
        let Some(token) = take_queued_token(context, id) else { continue };
        let (token, is_urgent) = (token.bytes.clone(), token.is_urgent);
        let reference = context.imports.allocate_number();
        context.send_data(&ExportFrame::Restore { reference, token: &token });
        insert_import(context, id, reference);
        if is_urgent && !queue.presented.is_empty() {
            context.send_data(&ExportFrame::Expedite { reference, token: &token });
        }
        queue.presented.push(id);
    }
    context.peer.extras.restoration_queue = Some(queue).filter(|queue| !queue.is_empty());
}

/// Lets reference `id` overtake the idle ones, in this node's queue or at the host's loader.
#[cold]
pub(in crate::rpc) fn expedite_import(context: &mut Context, id: ReferenceId) -> Option<()> {
    let token = context.tables.references.get(id)?.token.as_ref()?;
    let queue = context.peer.extras.restoration_queue.as_mut()?;
    if token.is_queued {
        queue.push(id, true);
    } else if queue.presented.len() > 1 && is_presented(context, id) {
        let (reference, token) = (find_number(context, id)?, token.bytes.clone());
        context.send_data(&ExportFrame::Expedite { reference, token: &token });
    }
    Some(())
}

/// Whether the host has yet to answer the token of reference `id`.
fn is_presented(context: &Context, id: ReferenceId) -> bool {
    context.tables.references.get(id).is_some_and(|held| held.is_restoring && held.import.is_unconfirmed)
        && find_number(context, id).is_some()
}

/// Returns `None` for an outdated entry of the session's queue.
fn take_queued_token<'a>(context: &'a mut Context, id: ReferenceId) -> Option<&'a RestoreToken> {
    let key = context.link.key();
    let reference = context.tables.references.get_mut(id).filter(|held| held.is_restoring && held.peer == key)?;
    let token = reference.token.as_mut()?;
    std::mem::take(&mut token.is_queued).then_some(token)
}

fn adopt_restoration(context: &mut Context, restoration: Restoration) {
    if let Some(introductions) = restoration.introductions {
        context.peer.extras.introductions.get_or_insert_default().extend(*introductions);
    }
    for (session, _) in restoration.suspect_sessions {
        context.tables.outbox.push(Task::Import(session, ImportMessage::EndObsoleteSession));
    }
    for id in restoration.references {
        let held = context.tables.references.get_mut(id).filter(|held| held.is_restoring);
        let Some(token) = held.and_then(|held| held.token.as_mut()) else { continue };
        token.is_queued = true;
        context.peer.extras.restoration_queue.get_or_insert_default().push(id, token.is_urgent);
        restorations::move_reference(context.tables, id, context.link.key());
    }
    for (revoker, ended_session) in restoration.revokers {
        issuer::bind_revokers(context, &[revoker], None);
        revocation::unbind_revoker(context.tables, revoker, ended_session, None);
        if context.tables.revokers.is_revoked(revoker) == Some(true) {
            // The successor's log ends the certificates of the ended session.
            let message =
                ImportMessage::SendRevocation { revoker, last_expiry: Time::ZERO, serials: Default::default() };
            context.tables.outbox.push(Task::Import(context.link.key(), message));
        }
        revocation::release_revoker(context.tables, revoker);
    }
    issuer::announce_revokers(context);
}

/// Returns the process whose successor this session is dialling.
pub(in crate::rpc::session) fn find_dialed_generation(context: &Context) -> Option<HostGeneration> {
    if let Origin::Restoration(generation) = context.peer.dial.as_ref()?.origin { Some(generation) } else { None }
}

/// Repeats a restoration's handshake, unless `error` is the host's answer.
pub(super) fn handle_failed_handshake(context: &mut Context, error: &ReferenceError) {
    let Some(generation) = find_dialed_generation(context).filter(|_| context.peer.info().is_none()) else { return };
    if !restorations::end_handshake(context.tables, generation, context.link.key()) {
        return;
    }
    match error {
        ReferenceError::Session(cause) if cause.allows_another_handshake() => {
            let is_port_closed = matches!(cause, SessionError::PortClosed(_));
            // The wait counts from the last copy of the first message.
            let is_timeout = matches!(cause, SessionError::HandshakeTimeout { .. });
            let silence = if is_timeout { MAX_HANDSHAKE_BACKOFF } else { Duration::ZERO };
            restorations::retry_restoration(context.tables, generation, is_port_closed, |delay| {
                context.link.add_jitter(delay).saturating_sub(silence)
            })
        }
        ReferenceError::Session(cause)
            if restorations::retry_introduction(context.tables, generation, cause).is_some() => {}
        _ => restorations::fail_restoration(context.tables, generation, error),
    }
}
