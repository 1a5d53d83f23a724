//! Whether enough sessions move bulk data to need a schedule. A few are left to the congestion control of their own paths,
//! which costs less CPU time than grants, and cannot collapse the link.

use std::time::Duration;

use crate::io::SessionKey;
use crate::{ClassId, Time};

/// The sessions with an open transfer, and those with any recent bulk data, that need no schedule.
pub(super) const MAX_UNSCHEDULED_TRANSFERS: usize = 4;
pub(super) const MAX_UNSCHEDULED_SESSIONS: usize = 24;
/// More new sessions announce a stampede, whose first transfers would fill the link's queue before the schedule starts.
const MAX_UNSCHEDULED_NEW_SESSIONS: usize = 2;
/// A session counts for this long after its start, after a message, or after the end of its transfers.
pub(super) const MESSAGE_PERIOD: Duration = Duration::from_millis(20);
/// An open transfer counts for this long after its latest bytes.
pub(super) const TRANSFER_PERIOD: Duration = Duration::from_millis(500);
/// All transfers need grants for this long after unscheduled ones have delayed calls.
const DELAYED_CALLS_PERIOD: Duration = Duration::from_secs(60);

/// A partition's index, and its key for a session.
pub(super) type SessionName = (u8, SessionKey);

#[derive(Default)]
pub(super) struct Contention {
    /// Until then even one transfer needs grants, so that TCP does not fill the link's queue in front of calls. That costs CPU time and
    /// needs a rate to start from, so it takes `link_mbit_per_s` or delayed calls (`journal/decisions/streams/few-transfers.md`).
    pub schedules_all_until: Time,
    /// The sessions that count longest, in ascending order of the time until which they do.
    sessions: [(Time, SessionName); MAX_UNSCHEDULED_SESSIONS + 1],
    /// When the latest sessions that peers have opened stop being new, in ascending order.
    new_sessions: [Time; MAX_UNSCHEDULED_NEW_SESSIONS + 1],
    /// The two traffic classes that have last had transfers, in ascending order of the time until which they count. Only a
    /// schedule applies their weights.
    classes: [(Time, ClassId); 2],
}

impl Contention {
    pub fn record_new_session(&mut self, now: Time) {
        self.new_sessions[0] = now + MESSAGE_PERIOD;
        self.new_sessions.sort();
    }

    pub fn record_session(&mut self, name: SessionName, expiry: Time) {
        let index = self.sessions.iter().rposition(|session| session.1 == name);
        if let Some(index) = index.or((expiry >= self.sessions[0].0).then_some(0)) {
            self.sessions[index] = (expiry, name);
            self.sessions.sort_by_key(|session| session.0);
        }
    }

    pub fn record_class(&mut self, now: Time, class: ClassId) {
        self.classes[usize::from(self.classes[1].1 == class)] = (now + TRANSFER_PERIOD, class);
        self.classes.sort();
    }

    pub fn record_delayed_calls(&mut self, now: Time) {
        self.schedules_all_until = self.schedules_all_until.max(now + DELAYED_CALLS_PERIOD);
    }

    /// Returns until when transfers need grants.
    pub fn find_end(&self) -> Time {
        let single_expiry = self.sessions[MAX_UNSCHEDULED_SESSIONS].0.min(self.schedules_all_until);
        let transfer_expiry = self.sessions[MAX_UNSCHEDULED_SESSIONS - MAX_UNSCHEDULED_TRANSFERS].0.max(single_expiry);
        let end = self.sessions[0].0.max(self.new_sessions[0]).max(transfer_expiry.saturating_sub(MESSAGE_PERIOD));
        end.max(self.classes[0].0)
    }
}
