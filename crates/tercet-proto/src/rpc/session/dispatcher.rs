//! Starts one session's calls, serving its exports round-robin.

use std::time::Duration;

use super::throttle::Throttle;
use super::{Context, Exports};
use crate::rpc::call_queue::Schedule;
use crate::rpc::ids::CallName;
use crate::rpc::tables::DeferralTicket;
use crate::transfer::Direction;
use crate::{ClassId, ClassSet, Request, Time};

/// A call is deferred for at most this long, and for at most half of its remaining time.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::rpc) struct Dispatcher {
    pub throttle: Throttle,
    deferral: Option<Box<Deferral>>,
}

/// A call that waits for the node's link. It starts at once if anything arrives that it would delay.
struct Deferral {
    call: CallName,
    /// Its ticket and its deadline. `None` once it may start, which can still take a round trip.
    wait: Option<(DeferralTicket, Time)>,
}

impl Dispatcher {
    #[inline]
    pub fn start_call(
        &mut self,
        context: &mut Context,
        table: &mut Exports,
        class: ClassId,
        output: &mut Option<Request>,
    ) {
        let has_room = self.throttle.update(context, table);
        if !context.tables.bulk_methods.is_empty() && self.defer_call(context, table) {
            return;
        }
        while let Some((number, schedule)) = match has_room {
            true => self.throttle.find_preferred(table).or_else(|| table.pop_ready(class)).zip(Some(Schedule::Normal)),
            false => self.throttle.pop_forced(context, table),
        } {
            table.update(context, number, |export, context| export.start_call(context, schedule, output));
            if let Some(request) = output {
                request.later_call_count = table.usage().queued_count as usize;
                self.deferral = None;
                return;
            }
        }
    }

    /// Every deferral ends here, so that the method's queue holds only calls that wait.
    pub fn resume_deferred_call(&mut self, context: &mut Context) {
        if let Some((ticket, _)) = self.deferral.as_mut().and_then(|deferral| deferral.wait.take()) {
            context.tables.bulk_methods.remove_ticket(ticket);
        }
    }

    /// Returns whether the session's next call must wait. A call is deferred at most once.
    fn defer_call(&mut self, context: &mut Context, table: &Exports) -> bool {
        self.resume_deferred_call(context);
        let (now, key) = (context.now(), context.link.key());
        if let Some(((name, call), transfers)) = table.find_lone_call().zip(context.link.transfers())
            && self.deferral.as_ref().is_none_or(|deferral| deferral.call != name)
            && let Some(class) = table.get(name.reference).map(|export| export.rights.get_class())
            && let Some(ticket) = context.tables.bulk_methods.defer_call(
                (now, &transfers[Direction::Outgoing]),
                (&call.method, class),
                key,
            )
        {
            let end = now + ((call.made_at + call.terms.timeout() - now) / 2).min(MAX_DEFERRAL);
            self.deferral = Some(Box::new(Deferral { call: name, wait: Some((ticket, end)) }));
            return true;
        }
        false
    }

    /// Returns until when the session's next call is deferred.
    #[inline]
    fn find_deferral_end(&self, table: &Exports) -> Option<Time> {
        let &Deferral { call, wait } = self.deferral.as_deref()?;
        let (_, end) = wait?;
        (table.find_lone_call()?.0 == call).then_some(end)
    }

    /// Returns the traffic classes in which the session may have a call to start.
    #[inline]
    pub fn list_runnable_classes(&self, table: &Exports) -> ClassSet {
        let classes = table.get_ready_classes();
        match self.throttle.stalled_since {
            Some(_) if self.throttle.has_forced(table) => classes.first().unwrap_or_default().into(),
            None if !classes.is_empty() && self.find_deferral_end(table).is_none() => classes,
            _ => ClassSet::EMPTY,
        }
    }

    /// Returns when to call it again.
    #[inline]
    pub fn advance(&mut self, context: &mut Context, table: &mut Exports) -> Time {
        let deferral_end = self.find_deferral_end(table).filter(|&end| end > context.now());
        if deferral_end.is_none() {
            self.resume_deferred_call(context);
        }
        self.throttle.advance(context, table).min(deferral_end.unwrap_or(Time::MAX))
    }
}
