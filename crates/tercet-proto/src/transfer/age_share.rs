//! The share of the link that goes to flows by their age, so that short transfers cannot starve long ones.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use crate::Time;
use crate::io::SessionKey;

/// The oldest flow gets one byte for this many that are granted by priority.
const PRIORITY_BYTES_PER_OLDEST_BYTE: isize = 7;
/// Every this many grants of that share, one goes in turn to the flows that were passed over for this long, so that none starves.
const OLDEST_GRANTS_PER_TURN: u8 = 16;
const MIN_TURN_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AgeShare {
    /// The queued flows below `MAX_SATURATION`, by `Flow::passed_over_at`.
    pub queue: BTreeSet<(Time, SessionKey)>,
    /// The next grant belongs to this share if it is positive.
    deficit: isize,
    /// The grants since the latest turn, and the entry of `queue` that had the turn.
    grant_count: u8,
    last_turn: (Time, SessionKey),
}

impl AgeShare {
    /// Returns the flow for the next grant, if that belongs to this share.
    pub fn select_flow(&mut self, now: Time) -> Option<SessionKey> {
        let oldest = *self.queue.first().filter(|_| self.deficit > 0)?;
        self.grant_count = (self.grant_count + 1) % OLDEST_GRANTS_PER_TURN;
        if self.grant_count > 0 {
            return Some(oldest.1);
        }
        let next = self.queue.range((Excluded(self.last_turn), Unbounded)).next();
        self.last_turn = next.filter(|next| now - next.0 >= MIN_TURN_WAIT).map_or(oldest, |&next| next);
        Some(self.last_turn.1)
    }

    pub fn record_grant(&mut self, byte_count: usize, is_by_age: bool) {
        self.deficit = (self.deficit + compute_weight(is_by_age) * byte_count as isize).min(byte_count as isize);
    }

    pub fn record_refund(&mut self, byte_count: usize, is_by_age: bool) {
        self.deficit -= compute_weight(is_by_age) * byte_count as isize;
    }
}

/// Returns what each byte of a grant adds to the deficit.
fn compute_weight(is_by_age: bool) -> isize {
    if is_by_age { -PRIORITY_BYTES_PER_OLDEST_BYTE } else { 1 }
}
