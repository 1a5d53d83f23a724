//! Starts one session's calls, serving its exports round-robin.

use std::time::Duration;

use super::throttle::Throttle;
use super::{Context, Exports};
use crate::rpc::call_queue::Schedule;
use crate::rpc::ids::CallName;
use crate::transfer::Direction;
use crate::{ClassId, ClassSet, Request, Time};

/// A call is deferred for at most this long, and for at most half of its remaining time.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::rpc) struct Dispatcher {
    pub throttle: Throttle,
    /// A call that waits for the node's link, and until when. It starts at once if anything arrives that it would delay.
    deferral: Option<Box<(CallName, Time)>>,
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
        if self.deferral.take().is_none() && !context.tables.bulk_methods.is_empty() && self.defer_call(context, table)
        {
            return;
        }
        while let Some((number, schedule)) = match has_room {
            true => self.throttle.find_preferred(table).or_else(|| table.pop_ready(class)).zip(Some(Schedule::Normal)),
            false => self.throttle.pop_forced(context, table),
        } {
            table.update(context, number, |export, context| export.start_call(context, schedule, output));
            if let Some(request) = output {
                request.later_call_count = table.usage().queued_count as usize;
                return;
            }
        }
    }

    pub fn resume_deferred_call(&mut self) {
        self.deferral.iter_mut().for_each(|deferral| deferral.1 = Time::ZERO);
    }

    fn defer_call(&mut self, context: &mut Context, table: &Exports) -> bool {
        let (now, key) = (context.now(), context.link.key());
        if let Some(((name, call), transfers)) = table.find_lone_call().zip(context.link.transfers())
            && let Some(class) = table.get(name.reference).map(|export| export.rights.get_class())
            && context.tables.bulk_methods.defer_call(&transfers[Direction::Outgoing], (&call.method, class), key)
        {
            let end = now + ((call.made_at + call.terms.timeout() - now) / 2).min(MAX_DEFERRAL);
            self.deferral = Some(Box::new((name, end)));
        }
        self.deferral.is_some()
    }

    /// Returns until when the session's next call is deferred.
    #[inline]
    fn find_deferral_end(&self, table: &Exports) -> Option<Time> {
        let &(call, end) = self.deferral.as_deref()?;
        (end > Time::ZERO && table.find_lone_call()?.0 == call).then_some(end)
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
            self.resume_deferred_call();
        }
        self.throttle.advance(context, table).min(deferral_end.unwrap_or(Time::MAX))
    }
}
