//! Grants on a node whose CPU is the bottleneck, and whose link has room (`journal/decisions/streams/chunk-cost.md`).

use std::time::Duration;

use super::TransferScheduler;
use crate::Time;
use crate::io::SessionKey;
use crate::transfer::flow::Flow;
use crate::transfer::pacer::MAX_GRANT_BYTES;

impl TransferScheduler {
    /// Whether the CPU limits the transfers. They then take long grants and use connections, which cost less for each byte.
    #[inline]
    pub fn is_cpu_bound(&self) -> bool {
        self.concurrency.is_cpu_bound()
    }

    /// Whether the session's latest write needs a prompt acknowledgement, since its next grant may depend on that.
    pub fn needs_ack(&self, now: Time, key: SessionKey) -> bool {
        let has_allowance = |flow: &Flow| flow.allowance + flow.prepaid_bytes > 1;
        self.is_contended(now) && !(self.is_cpu_bound() && self.flows.get(&key).is_some_and(has_allowance))
    }

    /// Ends the grant of a stream that has finished. The session's next stream would otherwise pass the queue with it.
    pub fn end_grant(&mut self, now: Time, key: SessionKey) {
        if self.is_cpu_bound() && self.flows.contains_key(&key) {
            self.update_flow(now, key, |flow| flow.last_grant.expiry = now);
        }
    }

    /// Predicts the rest of a transfer of unknown length that has reached `offset`.
    pub fn predict_remainder(&self, offset: u64) -> u64 {
        self.lengths.compute_rank(offset)
    }

    /// Returns the bytes that a grant may take of the link's `idle_time`. A power of two usually ends with a chunk of the source.
    pub(super) fn count_idle_bytes(&self, idle_time: Duration) -> usize {
        if !self.is_cpu_bound() {
            return 0;
        }
        let byte_count = (self.status.rate * idle_time.min(self.status.queue_depth / 4).as_secs_f64()) as usize;
        byte_count.min(MAX_GRANT_BYTES).checked_ilog2().map_or(0, |exponent| 1 << exponent)
    }

    /// Returns the refunded rest of the session's grant to it, unless that has expired, and charges the link again.
    pub(super) fn resume_grant(&mut self, now: Time, key: SessionKey) -> Option<usize> {
        let flow = self.flows.get_mut(&key)?;
        let byte_count =
            Some(std::mem::take(&mut flow.kept_bytes)).filter(|&count| count > 0 && now < flow.last_grant.expiry)?;
        flow.allowance = byte_count;
        flow.last_grant.byte_count += byte_count;
        self.age_share.record_grant(byte_count, flow.last_grant.is_by_age);
        self.observations.admitted_bytes += byte_count as isize;
        if let Some(reservation) = &mut self.reservation {
            reservation.start = reservation.start + Duration::from_secs_f64(byte_count as f64 / self.status.rate);
        }
        Some(byte_count)
    }
}
