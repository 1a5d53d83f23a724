//! What the checker may assume about a run.

use std::ops::Range;
use std::time::Duration;

use crate::NodeName;

/// What the checker may assume about a run. The defaults assume the least.
#[derive(Clone, Debug)]
pub struct Options {
    /// The nodes' `handoff_timeout`. Default: 10 s.
    pub handoff_timeout: Duration,
    /// Added to every time bound, for scheduling delays too short to be recorded as a pause. Default: 3 s.
    pub slack: Duration,
    /// All histories use one clock, as on one machine. This tightens the checks of revocations, drops and expired
    /// calls, and enables the check that no call starts after a failed handoff.
    pub shared_clock: bool,
    /// No fault broke a reference, so an object must outlive every reference to it.
    pub fault_free: bool,
    /// Some histories are known to be absent, so the verdict is at best inconclusive.
    pub missing_histories: bool,
    /// The longest that a giver's earlier calls can occupy a host. If no call through a confirmed gift starts for that
    /// long while its holder and its host work, the gift depended on its giver. Needs `shared_clock`. Default: unchecked.
    pub max_gift_delay: Option<Duration>,
    /// The network faults and overloads, which the histories do not show. They explain only a gift's delay.
    pub outages: Vec<Outage>,
    /// The suspends that stopped a node's clock. Its start windows and grant lifetimes end later by their duration.
    pub clock_stops: Vec<Outage>,
}

/// A period in which a node that was running could not serve or reach some of its peers.
#[derive(Clone, Debug)]
pub struct Outage {
    /// The [`NodeName::identity`] of the node.
    pub identity: u32,
    /// The period, on the shared clock.
    pub interval_us: Range<u64>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            handoff_timeout: Duration::from_secs(10),
            slack: Duration::from_secs(3),
            shared_clock: false,
            fault_free: false,
            missing_histories: false,
            max_gift_delay: None,
            outages: Vec::new(),
            clock_stops: Vec::new(),
        }
    }
}

impl Options {
    pub(crate) fn list_outages(&self, node: NodeName) -> impl Iterator<Item = &Range<u64>> {
        self.outages.iter().filter(move |outage| outage.identity == node.identity).map(|outage| &outage.interval_us)
    }

    /// Returns for how long the clock of `node` had been stopped by `time_us`.
    pub(crate) fn compute_clock_lag_us(&self, node: NodeName, time_us: u64) -> u64 {
        let stops = self.clock_stops.iter().filter(|stop| stop.identity == node.identity);
        stops.map(|stop| stop.interval_us.end.min(time_us).saturating_sub(stop.interval_us.start)).sum()
    }

    /// Returns whether `elapsed_us` exceeds `bound` by more than the slack.
    pub(crate) fn exceeds_bound(&self, elapsed_us: u64, bound: Duration) -> bool {
        Duration::from_micros(elapsed_us) > bound.saturating_add(self.slack)
    }
}
