//! What a closed port, a suspect host or the end of the session means for its imports.

use super::Imports;

use crate::rpc::holder::{Capability, Evidence};
use crate::rpc::session::Context;
use crate::rpc::session::context::StreamOwner;
use crate::{PeerDescription, ReferenceError, SessionError, StreamError};

impl Imports {
    /// Ends the handoffs, calls and streams that wait for `peer`. Confirmed references stay, since it may be alive.
    pub(in crate::rpc::session) fn handle_closed_port(&mut self, context: &mut Context<'_>, peer: &PeerDescription) {
        let error = ReferenceError::Session(SessionError::PortClosed(Box::new(peer.clone())));
        self.repeat_presentations(context, |capability, _| matches!(capability, Capability::Uri(_)));
        let imports = self.entries.values().map(|import| (import.number, import.reference, !import.is_settled));
        for (number, id, is_unconfirmed) in imports.collect::<Vec<_>>() {
            if is_unconfirmed {
                context.tables.references.report_host_failure(&mut context.tables.outbox, id);
                self.fail(context, number, error.clone(), Evidence::None);
            } else {
                context.tables.calls.handle_closed_port(&mut context.tables.outbox, id, peer);
            }
        }
        for &id in std::mem::take(&mut self.placeholders).values() {
            context.tables.fail_placeholder(id, &error);
        }
        self.awaits_resolve = false;
        let streams = context.streams.iter().filter(|(_, owner)| match **owner {
            StreamOwner::Call(call) => !context.tables.calls.is_unanswered(call),
            StreamOwner::Result(..) => true,
            _ => false,
        });
        for stream in streams.map(|(stream, _)| stream).collect::<Vec<_>>() {
            context.fail_stream(stream, StreamError::Broken(error.clone()));
        }
    }

    pub(in crate::rpc::session) fn end(&mut self, context: &mut Context<'_>, error: &ReferenceError) {
        use SessionError::{
            Idle, LeaseExpired, NoUsableAddress, PeerNotAllowed, PortClosed, Reset, Shutdown, UnusableAddresses,
        };
        self.repeat_presentations(context, |capability, is_session_reused| match (error, capability) {
            (ReferenceError::Session(Idle), _)
            | (ReferenceError::Session(Reset | LeaseExpired { .. }), Capability::Uri(_)) => true,
            (ReferenceError::Session(Reset), _) => is_session_reused,
            (ReferenceError::Session(Shutdown | PortClosed(_)), Capability::Uri(_)) => is_session_reused,
            _ => false,
        });
        let evidence = match error {
            _ if context.peer.info().is_some() => Evidence::None,
            ReferenceError::Session(NoUsableAddress | UnusableAddresses(_) | PeerNotAllowed(_)) => {
                Evidence::NONE_STARTED
            }
            _ => Evidence::OnlyFirstMessage,
        };
        let has_host_failed =
            matches!(error, ReferenceError::HostRestarted | ReferenceError::Session(Reset | PortClosed(_)));
        for (number, id) in self.entries.iter().map(|(&number, import)| (number, import.reference)).collect::<Vec<_>>()
        {
            if has_host_failed {
                context.tables.references.report_host_failure(&mut context.tables.outbox, id);
            }
            self.fail(context, number, error.clone(), evidence);
        }
        for &id in std::mem::take(&mut self.placeholders).values() {
            context.tables.fail_placeholder(id, error);
        }
        self.issuer.fail_revokers(context, error);
    }

    /// Lets the selected capabilities choose another session. No call was sent on them.
    pub(super) fn repeat_presentations(
        &mut self,
        context: &mut Context<'_>,
        is_selected: impl Fn(&Capability, bool) -> bool,
    ) {
        let selected = self.entries.values().filter(|import| {
            let capability = context.tables.references[import.reference].handoff.capability.as_ref();
            capability.is_some_and(|capability| is_selected(capability, import.is_session_reused))
        });
        for (number, id) in selected.map(|import| (import.number, import.reference)).collect::<Vec<_>>() {
            self.remove(context, number);
            context.tables.references[id].route = None;
            context.tables.outbox.schedule_reference(id);
        }
    }
}
