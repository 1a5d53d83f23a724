//! Decides which calls an overloaded partition refuses (`journal/decisions/scheduling/overload.md`).
//!
//! The endpoint shares time equally between sessions, but with many of them every call waits for its turn. Only the
//! calls of those that ask for more than their share are refused.
//! A long queue alone is no overload: a batch or a deep pipeline has one, and completes.

use std::net::SocketAddr;
use std::time::Duration;

use tercet_proto::{ClassId, Endpoint, NodeId, Request, Time};

use super::intake::Intake;
use super::shares::Shares;

const INTERVAL: Duration = Duration::from_millis(250);
/// The number of consecutive intervals in which more calls must arrive than start, unless deadlines are being missed.
const OVERLOAD_INTERVAL_COUNT: u32 = 8;
/// An overload starts only once a call has waited this long, or for half of its timeout.
const ONSET_DELAY: Duration = Duration::from_secs(2);
/// Detached calls leave a queue at no deadline, so their callers are also slowed once a growing one needs this long.
const MAX_BACKLOG: Duration = Duration::from_secs(10);
/// The longest that a call waits during an overload, which bounds the time to recover from it.
const TARGET_DELAY: Duration = Duration::from_millis(400);
/// While the socket lags, one of this many calls of a session is refused.
const LAG_SIGNAL_INTERVAL: usize = 16;
/// While the socket lags, a caller that detaches a call within this time never has it refused.
const MAX_DETACH_DELAY: Duration = Duration::from_secs(1);
/// A call needs this fraction of the time that it has waited, and at most `INTERVAL`, to run and to be answered.
const SLACK_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct OverloadDetector {
    interval_end: Time,
    /// The queue's length at the start of the interval.
    initial_call_count: usize,
    refused_call_count: usize,
    /// The calls of the interval that were admitted or refused.
    judged_call_count: usize,
    /// The queue has grown for three intervals, and exceeds `MAX_BACKLOG` at the rate of the last.
    has_long_backlog: bool,
    /// The consecutive intervals in which the partition was never idle and more calls arrived than started.
    excess_interval_count: u32,
    /// True until the partition is idle, or an interval passes without a refusal or an excess.
    is_overloaded: bool,
    /// Since when the driver has not drained its socket. The queue is then in the socket, where its growth is hidden.
    lagging_since: Option<Time>,
    pub intake: Intake,
    /// Indexed by traffic class, since a caller competes only with those of its own.
    shares: Vec<Shares>,
}

impl OverloadDetector {
    /// Records that no call is ready to start.
    #[inline]
    pub fn record_idle(&mut self) {
        (self.excess_interval_count, self.is_overloaded, self.has_long_backlog) = (0, false, false);
        self.shares.clear();
    }

    #[inline]
    pub fn record_start(&mut self, class: ClassId, caller: NodeId, duration: Duration) {
        self.shares.get_mut(class.get_index()).into_iter().for_each(|shares| shares.record_start(caller, duration));
    }

    #[inline]
    pub fn refuses_request(&mut self, request: &Request, endpoint: &mut Endpoint, now: Time) -> bool {
        let (delay, later_count) = (now - request.arrived_at, request.later_call_count);
        let exceeds_share =
            delay > TARGET_DELAY && self.open_shares(request.class).record_call(request.caller, later_count);
        if request.is_detached && later_count > 0 {
            // Its deadline does not apply, and only its caller can shed load.
            let is_admitted = self.admit_call((delay, Duration::MAX), endpoint.queued_call_count(), now);
            if exceeds_share && (!is_admitted || self.has_long_backlog) {
                endpoint.request(request.id).report_overload(delay);
            }
            return false;
        }
        if !(request.is_refusable && later_count > 0 && request.message.streams.is_empty()) {
            return false;
        }
        // The update that detaches a call can be behind it in the socket, and a refusal would then break its reference.
        if self.has_standing_lag(delay, now) && !endpoint.request(request.id).is_kept_by_caller(MAX_DETACH_DELAY) {
            return false;
        }
        let slack = request.deadline.map_or(Duration::MAX, |deadline| deadline - now);
        self.signals_lag(delay, later_count, now)
            || (!self.admit_call((delay, slack), endpoint.queued_call_count(), now)
                && (exceeds_share || is_too_late(delay, slack)))
    }

    #[inline]
    pub fn record_read(&mut self, has_datagrams: bool, now: Time) {
        self.lagging_since = self.intake.finish_read(has_datagrams).then(|| self.lagging_since.unwrap_or(now));
    }

    fn open_shares(&mut self, class: ClassId) -> &mut Shares {
        self.shares.resize_with(self.shares.len().max(class.get_index() + 1), Shares::default);
        &mut self.shares[class.get_index()]
    }

    /// Returns whether to start a call that has waited for `delay`, and has `slack` until its deadline.
    #[inline]
    fn admit_call(&mut self, (delay, slack): (Duration, Duration), queued_call_count: usize, now: Time) -> bool {
        if now >= self.interval_end {
            let has_excess = queued_call_count + self.refused_call_count > self.initial_call_count;
            self.excess_interval_count = if has_excess { self.excess_interval_count.saturating_add(1) } else { 0 };
            self.is_overloaded &= has_excess || self.refused_call_count > 0;
            let max_call_count = self.judged_call_count * MAX_BACKLOG.div_duration_f64(INTERVAL) as usize;
            self.has_long_backlog = self.excess_interval_count >= 3 && queued_call_count > max_call_count;
            (self.interval_end, self.initial_call_count) = (now + INTERVAL, queued_call_count);
            (self.refused_call_count, self.judged_call_count) = (0, 0);
        }
        self.judged_call_count += 1;
        let is_too_late = is_too_late(delay, slack);
        self.is_overloaded |= match self.excess_interval_count {
            0 | 1 => false,
            2..OVERLOAD_INTERVAL_COUNT => is_too_late,
            OVERLOAD_INTERVAL_COUNT.. => delay >= slack.min(ONSET_DELAY),
        };
        let is_refused = is_too_late || (self.is_overloaded && delay > TARGET_DELAY);
        self.refused_call_count += usize::from(is_refused);
        !is_refused
    }

    /// Whether to refuse a call only so that its caller backs off. Its datagram has already cost more than it will, and
    /// the calls behind a refusal wait for another pass through the socket, so few are refused, counted from the end.
    #[inline]
    fn signals_lag(&self, delay: Duration, later_call_count: usize, now: Time) -> bool {
        later_call_count % LAG_SIGNAL_INTERVAL == 1 && self.has_standing_lag(delay, now)
    }

    #[inline]
    fn has_standing_lag(&self, delay: Duration, now: Time) -> bool {
        self.lagging_since.is_some_and(|since| now - since >= ONSET_DELAY && delay > TARGET_DELAY)
    }

    /// One iteration reads the backlog of a pause, which is not discarded.
    #[inline]
    pub fn admit_datagram(&mut self, source: SocketAddr, contents: &[u8], age: Duration, now: Time) -> bool {
        self.lagging_since.is_none_or(|since| self.intake.admit_datagram(source, contents, (age, now - since), now))
    }
}

fn is_too_late(delay: Duration, slack: Duration) -> bool {
    slack < INTERVAL && slack * SLACK_DIVISOR < delay
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Serves one call a millisecond for 10 s. `count_arrivals` gets the millisecond and the queue's length. Returns the
    /// numbers of started, refused and remaining calls.
    fn simulate_queue(timeout_s: u64, count_arrivals: impl Fn(u64, usize) -> usize) -> (usize, usize, usize) {
        let (mut detector, mut queue) = (OverloadDetector::default(), VecDeque::new());
        let (mut started_count, mut refused_count) = (0, 0);
        for millisecond in 0..10_000 {
            let now = Time::ZERO + Duration::from_millis(millisecond);
            queue.extend(std::iter::repeat_n(now, count_arrivals(millisecond, queue.len())));
            while let Some(arrived_at) = queue.pop_front() {
                let deadline = arrived_at + Duration::from_secs(timeout_s);
                if detector.admit_call((now - arrived_at, deadline - now), queue.len(), now) {
                    assert!(deadline - now > Duration::from_millis(100), "a call started just before its deadline");
                    started_count += 1;
                    break;
                }
                refused_count += 1;
            }
        }
        (started_count, refused_count, queue.len())
    }

    #[test]
    fn batches_deep_pipelines_and_short_peaks_are_not_refused() {
        assert_eq!(simulate_queue(30, |millisecond, _| if millisecond < 1000 { 10 } else { 0 }), (10_000, 0, 0));
        assert_eq!(simulate_queue(30, |_, length| 5000 - length), (10_000, 0, 4999));
        // Twice the capacity for three seconds.
        assert_eq!(simulate_queue(15, |millisecond, _| if millisecond < 3000 { 2 } else { 0 }), (6000, 0, 0));
    }

    #[test]
    fn socket_that_stays_undrained_causes_a_few_refusals() {
        for (has_drained, delay_ms, is_admitted) in [(false, 500, false), (false, 300, true), (true, 500, true)] {
            let (mut detector, now) = (OverloadDetector::default(), Time::ZERO + ONSET_DELAY);
            detector.record_read(!has_drained, Time::ZERO);
            detector.record_idle();
            detector.record_read(true, now);
            let delay = Duration::from_millis(delay_ms);
            let is_refused = |&later_count: &usize| {
                detector.signals_lag(delay, later_count, now) || !detector.admit_call((delay, Duration::MAX), 0, now)
            };
            let refusals: Vec<_> = (1..20).rev().filter(is_refused).collect();
            assert_eq!(refusals, if is_admitted { vec![] } else { vec![17, 1] });
        }
    }

    #[test]
    fn overload_keeps_the_goodput_and_leaves_a_short_queue() {
        for (timeout_s, factor) in [(1, 2), (1, 10), (30, 2), (30, 10)] {
            let outcome = simulate_queue(timeout_s, |millisecond, _| if millisecond < 9000 { factor } else { 0 });
            assert!(matches!(outcome, (9000.., 1.., 0)), "{outcome:?} for timeout_s={timeout_s}, factor={factor}");
        }
    }
}
