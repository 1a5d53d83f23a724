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
pub(super) struct BaseDelays(BTreeMap<IpNet, Minimum>);

struct Minimum {
    previous: Duration,
    current: Duration,
    period_end: Time,
}

impl BaseDelays {
    /// Returns the lowest recent sample of the subnet of `peer`.
    pub fn add_sample(&mut self, now: Time, peer: IpAddr, sample: Duration) -> Duration {
        let subnet = IpNet::new_assert(peer, if peer.is_ipv4() { 24 } else { 64 }).trunc();
        if self.0.len() == MAX_SUBNETS && !self.0.contains_key(&subnet) {
            self.0.pop_first();
        }
        let start_period = |previous| Minimum { previous, current: sample, period_end: now + PERIOD };
        let minimum = self.0.entry(subnet).or_insert_with(|| start_period(sample));
        if now >= minimum.period_end {
            *minimum = start_period(if now < minimum.period_end + PERIOD { minimum.current } else { sample });
        }
        minimum.current = minimum.current.min(sample);
        minimum.current.min(minimum.previous)
    }
}
