//! Flow control of calls. Each reference has a credit within its session's, and waits its turn for the latter.

use super::reference::Status;
use crate::config::KIB;
use crate::rpc::Endpoint;
use crate::{CallId, ReferenceId, SessionId};

/// The credit of a reference whose queue is not open, and of a session in its handshake. It is
/// small, so that calls which wait for a fence cannot starve the calls of that fence.
const UNOPENED_CREDIT_BYTES: usize = 32 * KIB;
/// A reference has a backlog if it uses more than one part in this many of its session's credit.
const BACKLOG_DIVISOR: usize = 1024;

/// The order in which waiting references get their session's credit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) struct CreditRank {
    is_unopened: bool,
    /// References with a backlog yield to the others, so that they cannot keep all of the credit.
    has_backlog: bool,
    /// A small call does not wait behind a large one.
    size_class: u32,
    sequence: u64,
}

impl Endpoint {
    /// Returns whether call `id` can be sent now. A call that exceeds a credit by itself is sent alone.
    pub(super) fn request_credit(&mut self, session: SessionId, id: CallId) -> bool {
        let (call, peer) = (&self.calls[id], &mut self.peers[session]);
        let (target, table) = (call.reference, &mut peer.held);
        let reference = &mut self.references[target];
        let session_credit =
            peer.info.as_ref().map_or(2 * UNOPENED_CREDIT_BYTES, |info| info.limits.max_buffered_bytes_per_peer);
        let fits = |in_use: usize, credit: usize| in_use == 0 || in_use + call.charge <= credit;
        let is_unopened = reference.status != Status::Open;
        let has_own_credit = if is_unopened {
            // Gifts cannot be taken back from a callee that turns out not to be the host.
            let has_gifts = call.content.as_ref().is_some_and(|content| !content.message.gifts.is_empty());
            !(has_gifts && reference.status == Status::Promised)
                && reference.sent_bytes + call.charge <= UNOPENED_CREDIT_BYTES
        } else {
            fits(reference.sent_bytes, session_credit / 4)
        };
        let rank = CreditRank {
            is_unopened,
            has_backlog: reference.sent_bytes > session_credit / BACKLOG_DIVISOR,
            size_class: call.charge.ilog2(),
            sequence: reference.credit_rank.map_or(table.credit_wait_count, |rank| rank.sequence),
        };
        let has_session_credit = fits(table.call_bytes, if is_unopened { session_credit / 2 } else { session_credit })
            && table.credit_waiters.range(..rank).all(|(_, &waiter)| waiter == target);
        if has_session_credit || !has_own_credit {
            self.stop_awaiting_credit(target);
            return has_own_credit;
        }
        reference.credit_rank.replace(rank).map(|previous| table.credit_waiters.remove(&previous));
        table.credit_waiters.insert(rank, target);
        table.credit_wait_count += 1;
        false
    }

    pub(super) fn stop_awaiting_credit(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if let Some((rank, route)) = reference.credit_rank.take().zip(reference.route) {
            self.peers[route.session].held.credit_waiters.remove(&rank);
            self.schedule_peer(route.session);
        }
    }
}
