//! What a session's streams borrow for one operation.

use std::time::Duration;

use bytes::Bytes;

use super::{MIN_WINDOW_BYTES, StreamFrame, StreamTable, rank_payload, usage};
use crate::io::SessionKey;
use crate::link::{Backlog, LinkHandle, MAX_SHORT_STREAM_BYTES};
use crate::memory::MemoryAccount;
use crate::packet::ChannelId;
use crate::timers::PROBE_INTERVAL;
use crate::transfer::{Direction, PacingSupport, TransferScheduler, Usage};
use crate::{ClassId, ClassSet, Limit, LimitError, Time};

pub(crate) struct StreamContext<'a, 'l> {
    pub link: &'a mut LinkHandle<'l>,
    /// The index of the session's partition.
    pub partition: u8,
    pub account: &'a mut MemoryAccount,
    pub table: &'a mut StreamTable,
    pub encode_frame: fn(StreamFrame, &mut Vec<u8>),
}

impl StreamContext<'_, '_> {
    pub(super) fn send_frame(&mut self, frame: StreamFrame) {
        self.link.write_message(|output| (self.encode_frame)(frame, output));
    }

    /// Includes the rate of the session's latest grant, if that is a paced one.
    pub(super) fn send_credit(&mut self, channel: ChannelId, limit: u64) {
        let frame = match self.find_pacing_rate(Direction::Incoming) {
            Some(rate) => StreamFrame::PacedCredit { channel, limit, rate },
            None => StreamFrame::Credit { channel, limit },
        };
        self.send_frame(frame);
    }

    /// Returns how many bytes the session's streams of one direction may hold or be promised.
    pub(super) fn compute_stream_share(&self) -> usize {
        self.account.compute_stream_share().min(self.stream_limit())
    }

    /// Streams leave half of the peer's limit to messages.
    pub(super) fn stream_limit(&self) -> usize {
        self.link.config().max_buffered_bytes_per_peer / 2
    }

    /// Checks that the peer may have `total_bytes` buffered, and that the node has memory for `new_bytes` more.
    pub(super) fn check_memory(&self, total_bytes: usize, new_bytes: usize) -> Result<(), LimitError> {
        Limit::BufferedBytesPerPeer.check(total_bytes, self.link.config().max_buffered_bytes_per_peer)?;
        self.account.check(new_bytes)
    }

    /// Removes from `classes` the one whose transfers the session serves next.
    #[inline]
    pub(super) fn pop_class(&mut self, direction: Direction, classes: &mut ClassSet) -> Option<ClassId> {
        let select_class = |scheduler: &mut TransferScheduler, _, key| scheduler.select_class(key, *classes);
        let selected = classes.is_mixed().then(|| self.update_scheduler(direction, select_class)?).flatten();
        selected.or(classes.first()).inspect(|&class| *classes = classes.exclude(class))
    }

    /// Records a transfer of `class`. Returns whether the node has traffic classes, and schedules its transfers.
    pub(super) fn report_class(&mut self, direction: Direction, class: ClassId) -> bool {
        self.update_scheduler(direction, |scheduler, now, _| scheduler.report_class(now, class)) == Some(true)
    }

    /// Returns how many bytes a transfer may take, of which `remaining_bytes` are left. If none, the session advances
    /// again once it has an allowance.
    pub(super) fn poll_allowance(
        &mut self,
        direction: Direction,
        class: ClassId,
        remaining_bytes: Option<u64>,
    ) -> usize {
        if self.would_waste_allowance(direction) {
            return 0;
        }
        self.update_scheduler(direction, |scheduler, now, key| {
            scheduler.poll_class_allowance(now, key, class, remaining_bytes)
        })
        .unwrap_or(usize::MAX)
    }

    /// Takes up to `demand` bytes of the session's allowance, and returns their number.
    pub(super) fn take_allowance(
        &mut self,
        direction: Direction,
        class: ClassId,
        demand: usize,
        remaining_bytes: Option<u64>,
    ) -> usize {
        let byte_count =
            if demand == 0 { 0 } else { demand.min(self.poll_allowance(direction, class, remaining_bytes)) };
        if byte_count > 0 {
            self.update_scheduler(direction, |scheduler, now, key| scheduler.consume_allowance(now, key, byte_count));
        }
        byte_count
    }

    /// Like [`Self::take_allowance`], for a payload.
    pub(super) fn take_payload_allowance(
        &mut self,
        direction: Direction,
        class: ClassId,
        demand: usize,
        remaining_bytes: usize,
    ) -> usize {
        if self.would_waste_allowance(direction) {
            return 0;
        }
        let has_own_share =
            self.update_scheduler(direction, |scheduler, now, key| scheduler.admit_payload(now, key, class, demand));
        // Beyond that share, a higher rank would leave nothing to short streams.
        let rank =
            if has_own_share == Some(true) { Some(remaining_bytes as u64) } else { rank_payload(remaining_bytes) };
        self.take_allowance(direction, class, demand, rank)
    }

    /// A suspect peer would waste the share of others, and so would one that receives nothing. Its session advances once it
    /// answers.
    fn would_waste_allowance(&mut self, direction: Direction) -> bool {
        (self.link.is_suspect() || self.link.has_overdue_messages()) && self.is_contended(direction)
    }

    pub(super) fn is_contended(&mut self, direction: Direction) -> bool {
        self.update_scheduler(direction, |scheduler, now, _| scheduler.is_contended(now)) == Some(true)
    }

    pub(super) fn is_congested(&mut self, direction: Direction) -> bool {
        self.update_scheduler(direction, |scheduler, now, _| scheduler.is_congested(now)) == Some(true)
    }

    pub(super) fn is_cpu_bound(&mut self) -> bool {
        self.update_scheduler(Direction::Outgoing, |scheduler, _, _| scheduler.is_cpu_bound()) == Some(true)
    }

    pub(super) fn report_usage(&mut self, direction: Direction, totals: usage::Usage, held: Backlog) {
        let usage = Usage {
            expected_bytes: totals.expected,
            held_bytes: totals.held,
            unacknowledged_bytes: held.unacknowledged,
            is_backlogged: held.unsent > 0,
            round_trip: self.link.min_round_trip(),
            // Calls wait for payloads, which therefore keep the small grants that need not wait for a paced one.
            pacing: match totals.stream_count > 0 && totals.payloads == 0 {
                true => self.link.find_pacing_support(direction),
                false => PacingSupport::Unavailable,
            },
        };
        self.update_scheduler(direction, |scheduler, now, key| scheduler.report_usage(now, key, usage));
        if self.update_scheduler(direction, |scheduler, _, key| scheduler.poll_probe(key)) == Some(true) {
            _ = self.link.schedule().map(|(link, _)| link.request_ping());
        }
    }

    /// `min_length` is what the channel's length is known to reach, and `peer_rate` the rate of its latest credit.
    pub(super) fn write_channel(&mut self, channel: ChannelId, bytes: Bytes, min_length: u64, peer_rate: Option<u64>) {
        self.update_scheduler(Direction::Outgoing, |scheduler, now, key| {
            scheduler.record_transfer(now, key, bytes.len())
        });
        // Smaller grants indicate a rate at which datagrams cost little CPU time, and their losses are a useful signal.
        let is_bulk = min_length > MAX_SHORT_STREAM_BYTES.into() && bytes.len() >= 2 * MIN_WINDOW_BYTES;
        let rate = self.find_pacing_rate(Direction::Outgoing).into_iter().chain(peer_rate).min();
        if let Some((link, transport)) = self.link.schedule() {
            link.prepare_write(transport, is_bulk);
            link.pace_write(transport.now, bytes.len(), rate);
        }
        self.link.write_channel(channel, bytes);
        if self.is_contended(Direction::Outgoing) {
            _ = self.link.schedule().map(|(link, _)| link.request_ack());
        }
    }

    fn find_pacing_rate(&mut self, direction: Direction) -> Option<u64> {
        self.update_scheduler(direction, |scheduler, now, key| scheduler.find_pacing_rate(now, key))?
    }

    fn update_scheduler<T>(
        &mut self,
        direction: Direction,
        change: impl FnOnce(&mut TransferScheduler, Time, SessionKey) -> T,
    ) -> Option<T> {
        let (now, key) = (self.link.now(), self.link.key());
        Some(change(&mut self.link.transfers()?[direction], now, key))
    }

    /// Returns how long credit may stay unused before it is taken back.
    pub(super) fn compute_credit_lifetime(&self) -> Duration {
        2 * (PROBE_INTERVAL + self.link.round_trip())
    }
}
