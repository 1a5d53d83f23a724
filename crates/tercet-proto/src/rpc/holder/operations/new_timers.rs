//! The timers of new calls and handoffs. Almost all of those end within a round trip, so a timer first waits in a FIFO
//! queue, and enters the sorted set only if its operation outlasts that wait.

use std::time::Duration;

use slotmap::SlotMap;

use crate::rpc::holder::call::Delivery;
use crate::rpc::holder::calls::Calls;
use crate::rpc::holder::reference::{Reference, State};
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::tables::Tables;
use crate::time::Timer;
use crate::timers::PROBE_INTERVAL;
use crate::{Config, ReferenceId, Time};

/// Also bounds the entries of ended operations behind one that is under way.
const ARMING_DELAY: Duration = Duration::from_millis(100);

/// Has the timer of `owner` armed before `deadline`, unless its operation ends first.
#[inline]
pub(super) fn start_timer(tables: &mut Tables, owner: HolderTimer, deadline: Time) {
    match tables.now + ARMING_DELAY {
        arm_at if arm_at <= deadline => tables.new_timers.push_back((arm_at, owner)),
        _ => arm_timer(tables, owner),
    }
}

/// Arms the new timers that are due for it. Returns when to call it again.
pub fn arm_new_timers(tables: &mut Tables) -> Option<Time> {
    tables.calls.arm_timers(&mut tables.holder_timers);
    while let Some(&(arm_at, owner)) = tables.new_timers.front() {
        if arm_at <= tables.now {
            arm_timer(tables, owner);
        } else if find_timer(&mut tables.calls, &mut tables.references, &tables.config, owner).is_some() {
            return Some(arm_at);
        }
        tables.new_timers.pop_front();
    }
    None
}

fn arm_timer(tables: &mut Tables, owner: HolderTimer) {
    if let Some((timer, deadline)) = find_timer(&mut tables.calls, &mut tables.references, &tables.config, owner) {
        tables.holder_timers.arm(timer, owner, deadline);
    }
}

/// Returns the timer of a call or a handoff that is under way, and its first deadline.
#[inline]
fn find_timer<'a>(
    calls: &'a mut Calls,
    references: &'a mut SlotMap<ReferenceId, Reference>,
    config: &Config,
    owner: HolderTimer,
) -> Option<(&'a mut Timer, Time)> {
    match owner {
        HolderTimer::Call(id) => {
            let call = calls.entries.get_mut(id).filter(|call| call.delivery != Delivery::Ended)?;
            let deadline = call.deadline();
            Some((&mut call.timer, deadline))
        }
        HolderTimer::Reference(id) => {
            let is_running = |state: &State| matches!(state, State::Waiting | State::Unconfirmed { .. });
            let reference = references.get_mut(id).filter(|reference| is_running(&reference.state))?;
            Some((&mut reference.timer, compute_first_check(config, reference.handoff.deadline)))
        }
        HolderTimer::Revoker(_)
        | HolderTimer::Restoration(_)
        | HolderTimer::Inheritance
        | HolderTimer::Publications => None,
    }
}

/// Returns when a handoff with `deadline` tells its giver of a silent host. The giver then probes that host.
pub(in crate::rpc::holder) fn compute_first_check(config: &Config, deadline: Time) -> Time {
    deadline.saturating_sub(config.handoff_timeout.saturating_sub(PROBE_INTERVAL))
}
