//! The calls of one reference that never ran.

use std::cmp::max_by_key;
use std::rc::Rc;

use crate::summary::UnansweredCall;

/// One entry for each missing call, in order of position, so that a query takes logarithmic time.
#[derive(Clone, Debug, Default)]
pub(super) struct MissingCalls(Rc<[MissingPrefix]>);

/// The most restrictive of the missing calls up to one position.
#[derive(Clone, Copy, Debug)]
pub(super) struct MissingPrefix {
    call: UnansweredCall,
    pub last_ended: UnansweredCall,
    pub last_expiring: UnansweredCall,
}

impl MissingCalls {
    /// `calls` must be sorted by position.
    pub fn new(calls: impl Iterator<Item = UnansweredCall>) -> Self {
        let extend_prefix = |prefix: &mut Option<MissingPrefix>, call: UnansweredCall| {
            let previous = prefix.unwrap_or(MissingPrefix { call, last_ended: call, last_expiring: call });
            *prefix = Some(MissingPrefix {
                call,
                last_ended: max_by_key(call, previous.last_ended, |call| call.gift_count),
                last_expiring: max_by_key(call, previous.last_expiring, |call| call.expiry_us),
            });
            *prefix
        };
        Self(calls.scan(None, extend_prefix).collect())
    }

    /// Returns the summary of the missing calls below `position`, if there is any.
    pub fn find_before(&self, position: u32) -> Option<MissingPrefix> {
        self.0[..self.0.partition_point(|prefix| prefix.call.position < position)].last().copied()
    }

    pub fn iter_calls(&self) -> impl Iterator<Item = &UnansweredCall> {
        self.0.iter().map(|prefix| &prefix.call)
    }
}
