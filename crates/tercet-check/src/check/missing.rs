//! The calls of one reference that neither ran nor were refused.

use std::cmp::max_by_key;
use std::rc::Rc;

use crate::summary::UnansweredCall;

/// One entry for each missing call, in order of position, so that a query takes logarithmic time.
#[derive(Clone, Debug, Default)]
pub(super) struct MissingCalls(Rc<[MissingPrefix]>);

/// The most restrictive of the missing calls up to one position.
#[derive(Clone, Copy, Debug)]
pub(super) struct MissingPrefix {
    position: u32,
    pub last_ended: UnansweredCall,
    pub last_expiring: UnansweredCall,
    /// The position of the first call that had not expired when a later one returned a result.
    pub first_overtaken: Option<u32>,
}

impl MissingCalls {
    /// `calls` must be sorted by position.
    pub fn new(calls: impl Iterator<Item = UnansweredCall>) -> Self {
        let extend_prefix = |prefix: &mut Option<MissingPrefix>, call: UnansweredCall| {
            let position = call.position;
            let previous = prefix.unwrap_or(MissingPrefix {
                position,
                last_ended: call,
                last_expiring: call,
                first_overtaken: None,
            });
            *prefix = Some(MissingPrefix {
                position,
                last_ended: max_by_key(call, previous.last_ended, |call| call.gift_count),
                last_expiring: max_by_key(call, previous.last_expiring, |call| call.expiry_us),
                first_overtaken: previous.first_overtaken.or(call.precedes_early_result.then_some(position)),
            });
            *prefix
        };
        Self(calls.scan(None, extend_prefix).collect())
    }

    /// Returns the summary of the missing calls below `position`, if there is any.
    pub fn find_before(&self, position: u32) -> Option<MissingPrefix> {
        self.0[..self.0.partition_point(|prefix| prefix.position < position)].last().copied()
    }
}
