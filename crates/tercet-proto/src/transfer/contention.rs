//! Whether enough sessions move bulk data to need a schedule. A few are left to the congestion control of their own paths,
//! which costs less CPU time than grants, and cannot collapse the link.

use std::time::Duration;

use crate::Time;
use crate::io::SessionKey;

/// The sessions with an open transfer, and those with any recent bulk data, that need no schedule.
pub(super) const MAX_UNSCHEDULED_TRANSFERS: usize = 4;
pub(super) const MAX_UNSCHEDULED_SESSIONS: usize = 24;
/// A session counts for this long after a message, or after the end of its transfers.
pub(super) const MESSAGE_PERIOD: Duration = Duration::from_millis(20);
/// An open transfer counts for this long after its latest bytes.
pub(super) const TRANSFER_PERIOD: Duration = Duration::from_millis(500);

/// A partition's index, and its key for a session.
pub(super) type SessionName = (u8, SessionKey);

/// The sessions that count longest, in ascending order of the time until which they do.
#[derive(Default)]
pub(super) struct Contention([(Time, SessionName); MAX_UNSCHEDULED_SESSIONS + 1]);

impl Contention {
    pub fn record_session(&mut self, name: SessionName, expiry: Time) {
        let index = self.0.iter().rposition(|session| session.1 == name);
        if let Some(index) = index.or((expiry >= self.0[0].0).then_some(0)) {
            self.0[index] = (expiry, name);
            self.0.sort_by_key(|session| session.0);
        }
    }

    /// Returns until when transfers need grants.
    pub fn find_end(&self) -> Time {
        let transfer_expiry = self.0[MAX_UNSCHEDULED_SESSIONS - MAX_UNSCHEDULED_TRANSFERS].0;
        self.0[0].0.max(transfer_expiry.saturating_sub(MESSAGE_PERIOD))
    }
}
