//! Long grants, whose bytes the sender's kernel spreads over their duration (`journal/decisions/streams/kernel-pacing.md`).
//!
//! Each partition has one at a time, with a share of the node's rate. Its bytes are charged to the link as they leave, so the
//! small grants of short transfers need not wait for its end.

use std::time::Duration;

use crate::Time;
use crate::config::KIB;

/// A grant lasts up to this long, unless it has the minimum size.
const GRANT_DURATION: Duration = Duration::from_millis(8);
pub(super) const MIN_GRANT_BYTES: usize = 32 * KIB;
/// One record.
pub(super) const MAX_PACED_GRANT_BYTES: usize = 256 * KIB;
/// Small grants leave at least this share of the rate.
const MIN_PACED_SHARE: f64 = 0.25;
/// Whatever its weight, a grant has the rate of one of this many equal shares, since its partition and the rate controller
/// wait for its end. A light class then gets fewer grants.
const MAX_SHARE_COUNT: usize = 16;
/// A partition keeps its share for this long after the end of its grant.
const SHARE_LIFETIME: Duration = Duration::from_millis(4);
/// The time constant of the average rates, and the time in which paced grants repay the link's debt.
const AVERAGING_SECONDS: f64 = 0.016;

#[derive(Clone, Copy, Default)]
pub(super) struct PacedGrant {
    pub byte_count: usize,
    /// In bytes per second.
    pub rate: f64,
    pub end: Time,
}

#[derive(Clone, Copy, Default)]
struct Share {
    grant: PacedGrant,
    charged_until: Time,
    average_rate: f64,
    weight: f64,
}

#[derive(Default)]
pub(super) struct PacedGrants {
    /// By partition index. It is empty while no partition has a share.
    shares: Vec<Share>,
    advanced_at: Time,
    /// The average rate of all other admitted bytes.
    unpaced_rate: f64,
    /// Bytes are acknowledged in whole records, which would make the throughput swing. So they count gradually.
    uncounted_bytes: usize,
}

impl PacedGrant {
    pub fn compute_duration(self) -> Duration {
        Duration::from_secs_f64(self.byte_count as f64 / self.rate.max(1.0))
    }
}

impl PacedGrants {
    /// Starts a grant of the partition at `earliest_start`, or at the end of its previous one. `debt` is the link's time that
    /// was admitted in advance.
    pub fn start_grant(
        &mut self,
        (index, weight): (usize, f64),
        earliest_start: Time,
        link_rate: f64,
        debt: Duration,
        max_bytes: usize,
    ) -> PacedGrant {
        self.shares.resize(self.shares.len().max(index + 1), Share::default());
        let others = self.list_active().filter(|&(other, _)| other != index);
        let (total_weight, used_rate) =
            others.fold((weight, 0.0), |(total, rate), (_, share)| (total + share.weight, rate + share.average_rate));
        let reserved_rate = self.unpaced_rate.max(0.0) + link_rate * debt.as_secs_f64() / AVERAGING_SECONDS;
        let free_rate = (link_rate - reserved_rate).max(MIN_PACED_SHARE * link_rate);
        let min_rate = free_rate / self.shares.len().max(MAX_SHARE_COUNT) as f64;
        let rate = (free_rate * weight / total_weight).max(free_rate - used_rate).max(min_rate);
        // A power of two ends with a chunk of most sources.
        let byte_count = ((rate * GRANT_DURATION.as_secs_f64()) as usize)
            .min(max_bytes)
            .clamp(MIN_GRANT_BYTES, MAX_PACED_GRANT_BYTES);
        let (share, byte_count) = (&mut self.shares[index], 1 << byte_count.ilog2());
        share.weight = weight;
        share.charged_until = share.grant.end.max(earliest_start);
        let end = share.charged_until + Duration::from_secs_f64(byte_count as f64 / rate);
        share.grant = PacedGrant { byte_count, rate, end };
        share.grant
    }

    /// Takes back `byte_count` bytes of the partition's grant, and returns when that now ends.
    pub fn refund_bytes(&mut self, index: usize, byte_count: usize) -> Time {
        let Some(Share { grant, .. }) = self.shares.get_mut(index) else { return Time::ZERO };
        grant.end = grant.end.saturating_sub(PacedGrant { byte_count, ..*grant }.compute_duration());
        grant.end
    }

    pub fn record_unpaced_bytes(&mut self, byte_count: usize) {
        self.unpaced_rate += byte_count as f64 / AVERAGING_SECONDS;
    }

    /// Takes the bytes that were admitted without pacing, and the paced ones that were delivered. Returns the paced bytes
    /// that count as admitted since the last call, and as delivered.
    pub fn advance(&mut self, now: Time, unpaced_bytes: isize, delivered_bytes: usize) -> (isize, usize) {
        let now = now.max(self.advanced_at);
        let seconds = (now - self.advanced_at).as_secs_f64();
        let weight = (seconds / AVERAGING_SECONDS).min(1.0);
        let add_bytes = |rate: f64, byte_count: f64| rate * (1.0 - weight) + byte_count / AVERAGING_SECONDS;
        (self.advanced_at, self.unpaced_rate) = (now, add_bytes(self.unpaced_rate, unpaced_bytes as f64));
        let mut admitted_bytes = 0.0;
        for Share { grant, charged_until, average_rate, .. } in &mut self.shares {
            let end = grant.end.min(now);
            let start = std::mem::replace(charged_until, end);
            let byte_count = grant.rate * ((end - start).as_secs_f64() - (start - end).as_secs_f64());
            (*average_rate, admitted_bytes) = (add_bytes(*average_rate, byte_count), admitted_bytes + byte_count);
        }
        if self.list_active().next().is_none() {
            self.shares.clear();
        }
        self.uncounted_bytes += delivered_bytes;
        let counting_seconds = 2.0 * self.summarize().1.max(GRANT_DURATION * 2 / 3).as_secs_f64();
        let counted_bytes = (self.uncounted_bytes as f64 * (seconds / counting_seconds).min(1.0)) as usize;
        self.uncounted_bytes -= counted_bytes;
        (admitted_bytes as isize, counted_bytes)
    }

    /// Returns the sum of the current grants, the longest duration of one, and their number.
    pub fn summarize(&self) -> (usize, Duration, u32) {
        self.list_active().fold((0, Duration::ZERO, 0), |(byte_count, duration, count), (_, Share { grant, .. })| {
            (byte_count + grant.byte_count, duration.max(grant.compute_duration()), count + 1)
        })
    }

    fn list_active(&self) -> impl Iterator<Item = (usize, &Share)> {
        let is_active = |share: &Share| share.grant.rate > 0.0 && self.advanced_at < share.grant.end + SHARE_LIFETIME;
        self.shares.iter().enumerate().filter(move |(_, share)| is_active(share))
    }
}
