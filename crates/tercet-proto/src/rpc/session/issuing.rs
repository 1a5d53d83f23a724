//! Lets the peer give references away, and reach later incarnations of this node.

use std::sync::Arc;

use super::context::Context;
use super::peer::TokenIssuer;
use crate::memory::Quota;
use crate::rpc::frame::{CredentialFrame, ImportFrame};
use crate::rpc::holder::MAX_INTRODUCTIONS;
use crate::rpc::node::Issuer;
use crate::rpc::persistence::{CredentialClaims, TokenPeriod};
use crate::rpc::rights::{GroupMembers, Revocation, RevokerName};
use crate::wire::Wire;
use crate::{Event, Features, NodeId, RevokerId, StoredState};

/// Lets every partition verify the peer's certificates, and tells the peer this node's name.
pub(super) fn register_issuer(context: &mut Context) {
    if !std::mem::replace(&mut context.peer.is_issuer, true)
        && let Some(info) = context.peer.info()
    {
        let node = &context.tables.node;
        let issuer = Issuer {
            node_id: context.peer.node_id,
            address: context.address(),
            quota: context.peer.quota().unwrap_or(&node.quota).clone(),
        };
        node.issuers.insert(context.link.id(), issuer, &info.verifying_key);
        if let Some(name) = node.name.get().cloned() {
            context.send(&ImportFrame::Name(name));
        }
        if context.tables.node.has_peer_filter() {
            context.send(&ImportFrame::HasPeerFilter);
        }
        offer_restoration(context);
    }
}

/// Lets the peer reach later incarnations, for its references and its revokers, if this node has a state directory.
#[inline]
pub(super) fn offer_restoration(context: &mut Context) {
    if context.tables.node.stored_state.get().is_some() && context.peer.extras.token_issuer.is_none() {
        start_period(context);
    }
}

/// Returns the name under which the peer can revoke at later incarnations, if it can.
pub(super) fn name_revoker(context: &Context, id: RevokerId) -> Option<RevokerName> {
    let info = context.peer.info().filter(|_| can_restore(context))?;
    let partition = info.remote_session.get_partition();
    Some(RevokerName { giver: context.peer.node_id, incarnation: info.incarnation, partition, id })
}

/// Returns the restored exports that the revocation ends. Its confirmation waits until the log has it.
pub(super) fn log_revocation(context: &mut Context, revocation: &Arc<Revocation>) -> Option<GroupMembers> {
    let name = name_revoker(context, revocation.revoker)?;
    context.tables.outbox.emit(Event::StateChanged);
    Some(context.tables.node.stored_state.get()?.record_revocation(context.now(), name, revocation))
}

fn can_restore(context: &Context) -> bool {
    context.tables.node.stored_state.get().is_some()
        && !context.is_loopback()
        && context.link.get_features().contains(Features::RESTORATION)
}

pub(super) fn start_period(context: &mut Context) {
    let Some(state) = context.tables.node.stored_state.get().filter(|_| can_restore(context)) else { return };
    let (started_at, period) = (context.now(), state.start_period(context.now()));
    let (frame, clocks) =
        (create_credential(state, context.peer.node_id, period, context.peer.extras.giver), state.get_clocks());
    let (givers, next_renewal, batch_bytes, batch_end) = Default::default();
    let issuer = TokenIssuer { period, started_at, clocks, givers, next_renewal, batch_bytes, batch_end };
    context.peer.extras.token_issuer = Some(Box::new(issuer));
    context.send(&ImportFrame::RestoreCredential(frame));
}

/// Lets the giver of a reference with `quota` introduce the peer to a successor, if another giver has introduced the session.
pub(super) fn announce_giver(context: &mut Context, quota: &Quota) -> Option<()> {
    let (holder, first_giver) = (context.peer.node_id, context.peer.extras.giver?);
    let giver = quota.get_giver_path(holder).find_node().filter(|&giver| giver != first_giver)?;
    let is_new =
        |issuer: &&mut Box<TokenIssuer>| issuer.givers.len() < MAX_INTRODUCTIONS && !issuer.givers.contains(&giver);
    let issuer = context.peer.extras.token_issuer.as_mut().filter(is_new)?;
    issuer.givers.push(giver);
    let frame = create_credential(context.tables.node.stored_state.get()?, holder, issuer.period, Some(giver));
    context.send(&ImportFrame::GiverCredential(frame));
    Some(())
}

fn create_credential(
    state: &StoredState,
    holder: NodeId,
    period: TokenPeriod,
    giver: Option<NodeId>,
) -> Box<CredentialFrame> {
    let claims = CredentialClaims { period, giver };
    Box::new(CredentialFrame {
        identifier: claims.encode_to_vec(),
        key: state.keys.compute_credential_key(holder, claims),
        fingerprint: state.keys.fingerprint,
        generation: period.stamp.generation,
        lifetime: state.token_lifetime,
    })
}
