//! The round trip without queueing, by subnet. A session that starts behind a standing queue cannot measure its own.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use ipnet::IpNet;

use crate::Time;

const MAX_SUBNETS: usize = 1024;
/// A minimum is used for one to two of these periods, since a route can change.
const PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct BaseDelays {
    subnets: BTreeMap<IpNet, Minimum>,
    /// The base and the queueing delay of the latest sample.
    latest: (Duration, Duration),
}

struct Minimum {
    previous: Duration,
    current: Duration,
    period_end: Time,
}

impl BaseDelays {
    /// Returns the lowest recent sample of the subnet of `peer`.
    pub fn add_sample(&mut self, now: Time, peer: IpAddr, sample: Duration) -> Duration {
        let subnet = IpNet::new_assert(peer, if peer.is_ipv4() { 24 } else { 64 }).trunc();
        if self.subnets.len() == MAX_SUBNETS && !self.subnets.contains_key(&subnet) {
            self.subnets.pop_first();
        }
        let start_period = |previous| Minimum { previous, current: sample, period_end: now + PERIOD };
        // The first sample of a subnet has passed the same queue as the latest one.
        let first_base = sample.saturating_sub(self.latest.1).max(self.latest.0);
        let minimum = self.subnets.entry(subnet).or_insert_with(|| start_period(first_base));
        if now >= minimum.period_end {
            *minimum = start_period(if now < minimum.period_end + PERIOD { minimum.current } else { sample });
        }
        minimum.current = minimum.current.min(sample);
        let base = minimum.current.min(minimum.previous);
        self.latest = (base, sample - base);
        base
    }
}
