//! Decides which sessions a partition uses, starts and accepts.

use std::time::Duration;

use super::Partition;
use crate::handshake::{Agreement, Credential};
use crate::identity::Incarnation;
use crate::io::SessionKey;
use crate::link::Link;
use crate::memory::Quota;
use crate::rpc::holder::operations::references;
use crate::rpc::holder::{Dial, Origin};
use crate::rpc::lifecycle::Phase;
use crate::rpc::session::{Context, Peer, Session, SessionState, imports};
use crate::rpc::tables::HolderMessage;
use crate::timers::{PROBE_INTERVAL, scale};
use crate::{Address, Config, Limit, LimitError, NodeId, ReferenceId, ReferenceState, SessionError, log_limited};

/// The name of an older handshake may lead to another address by now. A lookup starts its own, or has it resolved again.
const MAX_JOINABLE_AGE: Duration = scale(PROBE_INTERVAL, 1, 4);

/// The handshakes that a partition has under way with one address of a host. Each can become a session, which lives as
/// long as its references. With fewer, one invalid credential would delay all others.
const MAX_PARALLEL_HANDSHAKES: usize = 4;

enum Selection {
    Use(SessionKey),
    /// The handshakes of other credentials are under way. Their failure must not fail this capability.
    WaitFor(Vec<SessionKey>),
}

/// Presents the capability of reference `id` in a session with its host.
#[inline(never)]
pub(super) fn present_capability(partition: &mut Partition, id: ReferenceId) {
    // One handshake serves the restoration and the capability, and has the only ticket.
    if !partition.tables.restorations.entries.is_empty()
        && let Some(host) = partition.tables.references[id].capability().map(|capability| capability.host())
        && let Some(generation) = partition.tables.restorations.take_postponed(host)
    {
        super::restoration::attempt_restoration(partition, generation);
    }
    let key = match select_session(partition, id) {
        Some(Selection::Use(key)) => key,
        Some(Selection::WaitFor(keys)) => {
            for key in keys {
                partition.update_context(key, |context| wait_for_handshake(context, id));
            }
            return;
        }
        None => match start_session(partition, id) {
            Ok(key) => key,
            Err(error) => return references::fail_unrouted(&mut partition.tables, id, error.into()),
        },
    };
    partition.update_context(key, |context| imports::present_capability(context, id));
}

fn wait_for_handshake(context: &mut Context, id: ReferenceId) {
    context.imports.add_waiter(id);
    // A handshake of its own would start now, and the host may be reachable again.
    context.link.update_initiator(|initiator, _| initiator.expire_backoff());
    if context.peer.dial.as_ref().is_some_and(|dial| dial.started_at + MAX_JOINABLE_AGE < context.tables.now) {
        context.link.update_initiator(|initiator, context| initiator.candidates.resolve_names_again(context));
    }
}

/// Adds a session that a peer has started. Its first message may be a replay, so it closes no other session of that peer.
/// If the peer has `max_sessions_per_peer` unconfirmed ones, it stays half-open until the initiator answers.
pub(super) fn accept_session(partition: &mut Partition, agreement: Agreement) {
    // Without a response, the initiator repeats its message to the successor.
    if partition.tables.restart.is_stopped() {
        return;
    }
    let unconfirmed_count = find_accepted_sessions(partition, agreement.node_id, false).len();
    if unconfirmed_count >= partition.tables.config.max_sessions_per_peer {
        let (mut context, responder) = partition.transport.borrow_handshakes();
        return responder.insert_half_open(&mut context, agreement);
    }
    insert_accepted_session(partition, agreement);
}

/// A session that is not admitted is closed before its first message is read.
pub(super) fn insert_accepted_session(partition: &mut Partition, agreement: Agreement) -> SessionKey {
    let admission = admit_session(partition, agreement.node_id, agreement.remote.incarnation);
    let mut peer = Peer::new(agreement.node_id, &partition.tables.node.quota);
    peer.record_giver(&partition.tables.node, agreement.giver);
    let key = partition.sessions.insert(&mut partition.tables, Session::new(agreement.id, peer));
    partition.update_session(key, |session| {
        session.context.link.establish(agreement);
        admission.unwrap_or_else(|reason| session.close(reason));
    });
    key
}

/// Applies the limits to a session that a peer has started.
fn admit_session(partition: &mut Partition, node_id: NodeId, incarnation: Incarnation) -> Result<(), SessionError> {
    if partition.tables.phase == Phase::Closed {
        let is_restart = partition.tables.restart.is_stopped();
        return Err(if is_restart { SessionError::Restarted } else { SessionError::Shutdown });
    }
    let Config { max_sessions, max_sessions_per_peer, .. } = *partition.tables.config;
    let confirmed = find_accepted_sessions(partition, node_id, true);
    let active_count = confirmed.into_iter().filter(|&key| !is_obsolete(partition, key, incarnation)).count();
    Limit::SessionsPerPeer.check(active_count + 1, max_sessions_per_peer)?;
    free_session_capacity(partition, max_sessions - 1);
    Ok(Limit::Sessions.check(partition.tables.node.count_sessions() + 1, max_sessions)?)
}

/// Applies `max_sessions_per_peer` to the confirmed sessions of a peer, which now include `key`, and keeps an eighth of
/// `max_sessions` free for unconfirmed sessions.
#[inline(never)]
pub(super) fn handle_confirmed_session(partition: &mut Partition, key: SessionKey) {
    let Some(Session { peer, .. }) = partition.sessions.get(key) else { return };
    let (node_id, Some(incarnation)) = (peer.node_id, peer.info().map(|info| info.incarnation)) else { return };
    let Config { max_sessions, max_sessions_per_peer, .. } = *partition.tables.config;
    let confirmed = find_accepted_sessions(partition, node_id, true);
    if let Err(error) = Limit::SessionsPerPeer.check(confirmed.len(), max_sessions_per_peer) {
        let oldest = confirmed.into_iter().find(|&other| other != key && is_obsolete(partition, other, incarnation));
        log_limited!(INFO, peer = %node_id, %error, "closed a session");
        partition.update_session(oldest.unwrap_or(key), |session| session.close(error.into()));
    }
    free_session_capacity(partition, max_sessions - max_sessions / 8);
}

/// Returns the confirmed or the unconfirmed live sessions that `node_id` has started, ordered by last arrival.
fn find_accepted_sessions(partition: &Partition, node_id: NodeId, is_confirmed: bool) -> Vec<SessionKey> {
    let accepted = partition.sessions.find_live(node_id).filter(|(_, session)| session.peer.dial.is_none());
    let links = accepted.filter_map(|(key, session)| Some((key, session.link.get()?)));
    let mut links: Vec<_> = links.filter(|(_, link)| link.is_confirmed() == is_confirmed).collect();
    links.sort_by_key(|(_, link)| link.last_arrival());
    links.into_iter().map(|(key, _)| key).collect()
}

/// A node that restarts often must not be locked out by the sessions of its earlier incarnations.
fn is_obsolete(partition: &Partition, key: SessionKey, incarnation: Incarnation) -> bool {
    partition.sessions.get(key).is_some_and(|session| {
        matches!(session.peer.state, SessionState::Idle { .. })
            || session.peer.info().is_some_and(|info| info.incarnation != incarnation)
    })
}

/// Closes an idle session of this partition, or else of the others, if the node has more than `max_live_count`.
fn free_session_capacity(partition: &mut Partition, max_live_count: usize) {
    if !close_idle_session(partition, max_live_count) {
        partition.tables.outbox.broadcast(|| HolderMessage::CloseIdleSession { max_live_count });
    }
}

/// Closes the session that has been idle longest, if the node has more than `max_live_count`. Returns false if that
/// failed because the partition has no idle one.
pub(super) fn close_idle_session(partition: &mut Partition, max_live_count: usize) -> bool {
    if partition.tables.node.count_sessions() > max_live_count {
        let Some(&(_, key)) = partition.sessions.idle.first() else { return false };
        log_limited!(INFO, "closed an idle session to stay within max_sessions");
        partition.update_session(key, |session| session.close(SessionError::Idle));
    }
    true
}

/// Returns `None` if the capability needs a new session.
fn select_session(partition: &Partition, id: ReferenceId) -> Option<Selection> {
    let Partition { sessions, tables, .. } = partition;
    let capability = tables.references[id].capability()?;
    if capability.host() == tables.node.id {
        return Some(Selection::Use(SessionKey::LOOPBACK));
    }
    let (origin, mut selection) = (capability.describe_origin(tables.node.id, tables.references[id].giver), None);
    let (mut handshakes, mut must_wait) = (Vec::new(), false);
    for (key, session @ Session { link, .. }) in sessions.find_live(capability.host()) {
        let dial = session.peer.dial.as_ref().filter(|dial| dial.addresses == capability.addresses());
        if awaits_successor(partition, (key, session), origin, capability.addresses()) {
            return Some(Selection::WaitFor(vec![key]));
        }
        match (session.peer.info(), dial, origin) {
            (Some(_), Some(_), Origin::Publication(_))
                if !link.is_suspect() && session.imports.host_state() == ReferenceState::Healthy =>
            {
                return Some(Selection::Use(key));
            }
            (Some(info), _, Origin::Certificate { incarnation, .. })
                if info.incarnation == incarnation || is_successor(&session.peer, incarnation) =>
            {
                if session.peer.dial.is_some() {
                    return Some(Selection::Use(key));
                }
                // The host has started this session, which may be the only way to reach it.
                if (link.get().is_some_and(Link::is_confirmed) && !link.is_suspect())
                    || capability.addresses().is_empty()
                {
                    selection = Some(Selection::Use(key));
                }
            }
            // A handshake that never ended would buffer every handoff's frames, and never resolve its host names again.
            (None, Some(dial), _) if tables.now < dial.started_at + tables.config.handoff_timeout => {
                match origin {
                    Origin::Publication(_) if tables.now - dial.started_at > MAX_JOINABLE_AGE => {}
                    Origin::Certificate { giver: None, .. } => must_wait = true,
                    _ if dial.origin == origin && dial.expires_before(capability) => must_wait = true,
                    _ if dial.origin == origin => selection = selection.or(Some(Selection::Use(key))),
                    Origin::Certificate { .. } | Origin::Restoration(_) => {}
                    Origin::Publication(_) => must_wait = true,
                }
                handshakes.push(key);
            }
            _ => {}
        }
    }
    // All partitions together stay within half of the host's limit, if that equals this node's.
    let share = tables.config.max_sessions_per_peer / 2 / usize::from(tables.outbox.partition_count);
    must_wait |= handshakes.len() >= share.clamp(1, MAX_PARALLEL_HANDSHAKES);
    selection.or(must_wait.then_some(Selection::WaitFor(handshakes)))
}

/// Whether a capability of `origin` waits for the end of a restarting host's session, or for the handshake that replaces it.
/// That handshake may never end if the capability has other `addresses`.
fn awaits_successor(
    partition: &Partition,
    (key, Session { peer, .. }): (SessionKey, &Session),
    origin: Origin,
    addresses: &[Address],
) -> bool {
    match (peer.info(), peer.dial.as_ref().map(|dial| dial.origin), origin) {
        (Some(info), _, Origin::Certificate { incarnation, .. }) => {
            peer.withholds_certificates() && (info.incarnation == incarnation || is_successor(peer, incarnation))
        }
        (Some(_), ..) => peer.is_restarting(),
        (None, Some(Origin::Restoration(generation)), _) => {
            let restoration = partition.tables.restorations.entries.get(&generation);
            let has_addresses = |dial: &Dial| addresses.iter().all(|address| dial.addresses.contains(address));
            restoration.is_some_and(|own| own.is_planned() && own.handshake == Some(key))
                && peer.dial.as_deref().is_some_and(has_addresses)
        }
        (None, ..) => false,
    }
}

/// Whether the peer of an established session has accepted a credential of `incarnation`, and so judges its certificates.
fn is_successor(peer: &Peer, incarnation: Incarnation) -> bool {
    let has_dialed =
        |dial: &Dial| matches!(dial.origin, Origin::Certificate { incarnation: own, .. } if own == incarnation);
    peer.extras.predecessor == Some(incarnation) || peer.dial.as_deref().is_some_and(has_dialed)
}

/// The session counts against the giver that made this node dial.
fn start_session(partition: &mut Partition, id: ReferenceId) -> Result<SessionKey, LimitError> {
    let Partition { sessions, tables, .. } = partition;
    let (node, giver) = (&tables.node, tables.references[id].giver);
    let capability = tables.references[id].capability().expect("`select_session` has found a capability");
    let giver_quota = giver.and_then(|giver| sessions.get(giver)?.peer.quota()).unwrap_or(&node.quota).clone();
    let (host, (dial, mut credential)) = (capability.host(), capability.prepare_dial(node.id, giver, tables.now));
    credential.giver = credential.giver.map(|giver| node.givers.find_introducer(host, giver, node.id));
    dial_host(partition, host, &giver_quota, (dial, credential))
}

/// Creates a session, whose handshake starts with its link's `advance_handshake`.
pub(super) fn dial_host(
    partition: &mut Partition,
    host: NodeId,
    giver_quota: &Quota,
    (dial, credential): (Dial, Credential),
) -> Result<SessionKey, LimitError> {
    let Partition { transport, sessions, tables, .. } = partition;
    let mut peer = Peer::new(host, &tables.node.quota);
    Limit::Sessions.check(tables.node.count_sessions() + 1, tables.config.max_sessions)?;
    peer.record_giver(&tables.node, credential.giver);
    peer.assign_quota(&giver_quota.open_child(host))?;
    let key = sessions.insert(tables, Session::new(transport.borrow_handshakes().0.generate_session_id(), peer));
    partition.update_context(key, |Context { link, peer, .. }| {
        link.connect(peer.node_id, &peer.dial.insert(Box::new(dial)).addresses, credential)
    });
    Ok(key)
}
