//! Ends a time slice early if it serves the pipelined calls of one caller (`journal/decisions/scheduling/lone-caller.md`).
//!
//! Replies leave at the end of a slice. If one slice ran all of a caller's calls, the two nodes would never work at the same time.

use std::time::Duration;

use tercet_proto::{NodeId, Time};

/// More than a session's quantum, so any other caller with a waiting call has been served.
const MIN_DURATION: Duration = Duration::from_micros(125);
/// Fewer replies would not pay for their packet, and leave the caller too little work to overlap.
const MIN_CALL_COUNT: u32 = 16;

/// The callers of one time slice.
#[derive(Default)]
pub(super) enum Callers {
    #[default]
    None,
    One {
        id: NodeId,
        first_start: Time,
        call_count: u32,
    },
    Several,
}

impl Callers {
    #[inline]
    pub fn record_start(&mut self, caller: NodeId, now: Time) {
        match self {
            Self::None => *self = Self::One { id: caller, first_start: now, call_count: 1 },
            Self::One { id, call_count, .. } if *id == caller => *call_count += 1,
            _ => *self = Self::Several,
        }
    }

    /// Whether the replies so far should leave before further calls run.
    #[inline]
    pub fn are_replies_due(&self, now: Time) -> bool {
        matches!(*self, Self::One { first_start, call_count: MIN_CALL_COUNT.., .. } if now >= first_start + MIN_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 100 calls start before the replies are due.
    fn count_started_calls(call_duration_us: u64, select_caller: impl Fn(u64) -> u8) -> u64 {
        let (mut callers, to_time) =
            (Callers::default(), |index| Time::ZERO + Duration::from_micros(1000 + index * call_duration_us));
        let starts_call = |&index: &u64| {
            let is_due = callers.are_replies_due(to_time(index));
            callers.record_start(NodeId::from_bytes([select_caller(index); 32]), to_time(index));
            !is_due
        };
        (0..100).take_while(starts_call).count() as u64
    }

    #[test]
    fn end_a_slice_only_after_many_calls_of_one_caller() {
        assert_eq!(count_started_calls(5, |_| 1), 25);
        assert_eq!(count_started_calls(50, |_| 1), 16);
        assert_eq!(count_started_calls(1, |_| 1), 100);
        assert_eq!(count_started_calls(5, |index| u8::from(index == 20)), 100);
    }
}
