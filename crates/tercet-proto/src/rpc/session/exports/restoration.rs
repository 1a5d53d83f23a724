//! Gives the peer restore tokens, renews them, and accepts those of earlier incarnations.

use super::{Context, Exports};
use crate::memory::{Permit, Quota, Resource};
use crate::rpc::frame::{CredentialFrame, ImportFrame};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::node::Rights;
use crate::rpc::partition::{Revocation, Tables};
use crate::rpc::persistence::{CredentialClaims, RevokerName, TokenClaims, TokenClasses, TokenPeriod};
use crate::rpc::session::export::{Export, Fork, Source};
use crate::wire::Wire;
use crate::{Event, Features, LimitError, NodeId, ObjectKey, ReferenceError, RevokerId, Time};

/// A token has at least the other parts of its lifetime left when its host stops.
const RENEWALS_PER_LIFETIME: u32 = 4;

/// The tokens that a session issues.
pub(in crate::rpc) struct TokenIssuer {
    period: TokenPeriod,
    started_at: Time,
    /// The exports from this number on still have tokens of the previous period.
    next_renewal: Option<ReferenceNumber>,
}

/// A valid token or inherited certificate whose object the driver must provide, through
/// [`Endpoint::finish_restoration`](crate::Endpoint::finish_restoration).
#[derive(derive_more::Debug)]
#[debug("RestoreRequest {{ object_key: {object_key:?}, .. }}")]
pub struct RestoreRequest {
    /// The object to load.
    pub object_key: ObjectKey,
    pub(in crate::rpc) fork: Fork,
    pub(in crate::rpc) rights: Rights,
    /// The request can outlast its export, so it counts as a reference of its own.
    _permit: Permit,
}

impl RestoreRequest {
    pub(super) fn new(
        context: &Context,
        number: ReferenceNumber,
        object_key: ObjectKey,
        rights: Rights,
        giver: &Quota,
    ) -> Result<Box<Self>, LimitError> {
        let _permit = giver.open_child(context.peer.node_id).acquire(Resource::References)?;
        Ok(Box::new(Self { object_key, fork: Fork::new(context, number), rights, _permit }))
    }

    /// Returns the node that has presented it.
    pub fn get_holder(&self) -> NodeId {
        self.fork.holder
    }
}

impl Exports {
    /// The export opens once its object is loaded, unless its rights have ended by then.
    #[cold]
    pub(super) fn start_restoration(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        token: &[u8],
    ) -> Result<(), ReferenceError> {
        let (node, holder) = (context.tables.node.clone(), context.peer.node_id);
        let state = node.stored_state.get().ok_or(ReferenceError::RestoreRefused)?;
        let claims = state.keys.open_token(holder, token).ok_or(ReferenceError::RestoreRefused)?;
        let (mut rights, giver) =
            (state.admit_token(context.now(), holder, &claims)?, node.quota.open_path(&claims.quota));
        rights.restore_classes(&node.classes, &claims.classes.0);
        let request = RestoreRequest::new(context, number, claims.object_key, rights, &giver)?;
        self.insert(context, number, Source::Restoration, Some(&giver))?;
        context.tables.outbox.emit(Event::RestoreRequested(request));
        Ok(())
    }

    /// Returns when to call it again.
    #[inline]
    pub(super) fn renew_tokens(&mut self, context: &mut Context) -> Time {
        match &context.peer.extras.token_issuer {
            // A renewal would restart the linger of an idle session.
            Some(issuer) if !context.peer.is_ended() && !self.is_idle() => {
                let due_at = issuer.compute_renewal_time(context.tables);
                if context.now() < due_at { due_at } else { self.continue_renewal(context) }
            }
            _ => Time::MAX,
        }
    }

    #[cold]
    fn continue_renewal(&mut self, context: &mut Context) -> Time {
        let issuer = context.peer.extras.token_issuer.as_mut();
        let mut next = issuer.and_then(|issuer| issuer.next_renewal).or_else(|| {
            start_period(context);
            self.entries.find_key(..)
        });
        while let Some(number) = next.filter(|_| context.tables.take_teardown_unit()) {
            self.get(number).inspect(|export| send_token(context, export, number));
            next = self.entries.find_key(ReferenceNumber(number.0.saturating_add(1))..).filter(|&next| next > number);
        }
        let issuer = context.peer.extras.token_issuer.as_mut();
        let Some(issuer) = issuer else { return Time::MAX };
        issuer.next_renewal = next;
        issuer.compute_renewal_time(context.tables).max(context.tables.now)
    }
}

impl TokenIssuer {
    fn compute_renewal_time(&self, tables: &Tables) -> Time {
        match self.next_renewal {
            Some(_) => Time::ZERO,
            None => self.started_at + tables.config.restore_token_lifetime / RENEWALS_PER_LIFETIME,
        }
    }
}

/// Lets the peer reach later incarnations, for its references and its revokers, if this node has a state directory.
#[inline]
pub(in crate::rpc::session) fn offer_restoration(context: &mut Context) {
    if context.tables.node.stored_state.get().is_some() && context.peer.extras.token_issuer.is_none() {
        start_period(context);
    }
}

/// Sends the token of an open export of a persistent object, unless a later incarnation could not enforce its rights.
pub(in crate::rpc::session) fn send_token(context: &mut Context, export: &Export, reference: ReferenceNumber) {
    if let Some(token) = create_token(context, export) {
        context.send(&ImportFrame::RestoreToken { reference, token: &token });
    }
}

/// Returns the name under which the peer can revoke at later incarnations, if it can.
pub(super) fn name_revoker(context: &Context, id: RevokerId) -> Option<RevokerName> {
    let info = context.peer.info().filter(|_| can_restore(context))?;
    let partition = info.remote_session.get_partition();
    Some(RevokerName { giver: context.peer.node_id, incarnation: info.incarnation, partition, id })
}

/// Returns the restored exports that the revocation ends. Its confirmation waits until the log has it.
pub(super) fn log_revocation(
    context: &mut Context,
    revocation: &std::sync::Arc<Revocation>,
) -> Option<crate::rpc::node::GroupMembers> {
    let name = name_revoker(context, revocation.revoker)?;
    context.tables.outbox.emit(Event::StateChanged);
    Some(context.tables.node.stored_state.get()?.record_revocation(context.now(), name, revocation))
}

fn can_restore(context: &Context) -> bool {
    context.tables.node.stored_state.get().is_some()
        && !context.is_loopback()
        && context.link.get_features().contains(Features::RESTORATION)
}

fn start_period(context: &mut Context) {
    let Some(state) = context.tables.node.stored_state.get().filter(|_| can_restore(context)) else { return };
    let (started_at, period) = (context.now(), state.start_period(context.now()));
    let claims = CredentialClaims { period, giver: context.peer.extras.giver };
    let frame = CredentialFrame {
        identifier: claims.encode_to_vec(),
        key: state.keys.compute_credential_key(context.peer.node_id, claims),
        fingerprint: state.keys.fingerprint,
        generation: period.stamp.generation,
        lifetime: state.token_lifetime,
    };
    context.peer.extras.token_issuer = Some(Box::new(TokenIssuer { period, started_at, next_renewal: None }));
    context.send(&ImportFrame::RestoreCredential(Box::new(frame)));
}

fn create_token(context: &Context, export: &Export) -> Option<Vec<u8>> {
    let object_key = export.object.as_ref()?.get_object_key().filter(|_| export.is_open() && export.accepts_calls())?;
    let &TokenIssuer { period, started_at, .. } = context.peer.extras.token_issuer.as_deref()?;
    let (state, rights, holder) = (context.tables.node.stored_state.get()?, &export.rights, context.peer.node_id);
    let claims = TokenClaims {
        period,
        object_key: object_key.clone(),
        grant: rights.get_grant(),
        gift_expiry: (rights.expiry < Time::MAX).then(|| period.started_at + (rights.expiry - started_at)),
        has_certificate: rights.has_certificate,
        // A revocation after this check has a later stamp than `period`.
        revokers: rights.list_open_revokers()?,
        quota: export.quota()?.get_giver_path(holder),
        classes: TokenClasses(rights.save_classes(&context.tables.node.classes)),
    };
    Some(state.keys.seal_token(holder, context.link.id().0, &claims))
}
