//! Renews the peer's restore tokens, and accepts those of earlier incarnations.

use super::{Context, Exports};
use crate::memory::{Quota, Resource};
use crate::rpc::event::RestoreRequest;
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::rights::Rights;
use crate::rpc::session::export::{Source, send_token};
use crate::rpc::session::issuing::start_period;
use crate::{Event, LimitError, ObjectKey, ReferenceError, Time};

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
        let request = create_restore_request(context, number, claims.object_key, rights, &giver)?;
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

pub(super) fn create_restore_request(
    context: &Context,
    number: ReferenceNumber,
    object_key: ObjectKey,
    rights: Rights,
    giver: &Quota,
) -> Result<Box<RestoreRequest>, LimitError> {
    let _permit = giver.open_child(context.peer.node_id).acquire(Resource::References)?;
    Ok(Box::new(RestoreRequest { object_key, fork: context.create_fork(number), rights, _permit }))
}
