//! What a session's streams borrow for one operation.

use std::time::Duration;

use bytes::Bytes;

use super::{StreamFrame, StreamTable};
use crate::config::KIB;
use crate::link::{Backlog, LinkEvent, MAX_SHORT_STREAM_BYTES, Sender};
use crate::memory::MemoryAccount;
use crate::transfer::{Direction, TransferScheduler, Transfers, Usage};
use crate::transport::{ChannelId, LinkHandle, SessionKey};
use crate::{Config, Limit, LimitError, Time};

/// Credit that stays unused for this long, plus two round trips, is taken back.
const CREDIT_LIFETIME: Duration = Duration::from_secs(2);

/// Smaller grants indicate a rate at which datagrams cost little CPU time, and their losses are a useful signal.
const MIN_BULK_WRITE_BYTES: usize = 32 * KIB;

pub(crate) struct StreamContext<'a, 'l> {
    pub link: &'a mut (dyn StreamLink + 'l),
    pub account: &'a mut MemoryAccount,
    pub table: &'a mut StreamTable,
    pub encode_frame: fn(StreamFrame, &mut Vec<u8>),
}

impl StreamContext<'_, '_> {
    pub(super) fn send_frame(&mut self, frame: StreamFrame) {
        self.link.write_frame(frame, self.encode_frame);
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

    /// Returns how many bytes a transfer may take, of which `remaining_bytes` are left. If none, the session advances
    /// again once it has an allowance.
    pub(super) fn poll_allowance(&mut self, direction: Direction, remaining_bytes: Option<u64>) -> usize {
        self.update_scheduler(direction, |scheduler, now, key| scheduler.poll_allowance(now, key, remaining_bytes))
            .unwrap_or(usize::MAX)
    }

    /// Takes up to `demand` bytes of the session's allowance, and returns their number.
    pub(super) fn take_allowance(
        &mut self,
        direction: Direction,
        demand: usize,
        remaining_bytes: Option<u64>,
    ) -> usize {
        let byte_count = if demand == 0 { 0 } else { demand.min(self.poll_allowance(direction, remaining_bytes)) };
        if byte_count > 0 {
            self.update_scheduler(direction, |scheduler, now, key| scheduler.consume_allowance(now, key, byte_count));
        }
        byte_count
    }

    pub(super) fn is_contended(&mut self, direction: Direction) -> bool {
        self.update_scheduler(direction, |scheduler, now, _| scheduler.is_contended(now)) == Some(true)
    }

    pub(super) fn is_congested(&mut self, direction: Direction) -> bool {
        self.update_scheduler(direction, |scheduler, now, _| scheduler.is_congested(now)) == Some(true)
    }

    pub(super) fn report_usage(&mut self, direction: Direction, expected_bytes: usize, held: Backlog) {
        let usage = Usage {
            expected_bytes,
            unacknowledged_bytes: held.unacknowledged,
            is_backlogged: held.unsent > 0,
            round_trip: self.link.min_round_trip(),
        };
        self.update_scheduler(direction, |scheduler, now, key| scheduler.report_usage(now, key, usage));
    }

    /// `min_length` is what the channel's length is known to reach.
    pub(super) fn write_channel(&mut self, channel: ChannelId, bytes: Bytes, min_length: u64) {
        // A scheduled transfer arrives in grants, whose backlog would never be worth a connection.
        if min_length > MAX_SHORT_STREAM_BYTES.into()
            && bytes.len() >= MIN_BULK_WRITE_BYTES
            && (self.link.is_peer_congested() || self.is_congested(Direction::Outgoing))
        {
            self.link.expect_bulk_data();
        }
        self.update_scheduler(Direction::Outgoing, |scheduler, now, key| {
            scheduler.record_transfer(now, key, bytes.len())
        });
        self.link.write_channel(channel, bytes);
        if self.is_contended(Direction::Outgoing) {
            self.link.request_ack();
        }
    }

    fn update_scheduler<T>(
        &mut self,
        direction: Direction,
        change: impl FnOnce(&mut TransferScheduler, Time, SessionKey) -> T,
    ) -> Option<T> {
        let (now, key) = (self.link.now(), self.link.key());
        Some(change(&mut self.link.transfers()?[direction], now, key))
    }

    pub(super) fn compute_credit_lifetime(&self) -> Duration {
        CREDIT_LIFETIME + 2 * self.link.round_trip()
    }
}

/// The part of a link that streams use.
pub(crate) trait StreamLink {
    fn key(&self) -> SessionKey;
    fn now(&self) -> Time;
    fn config(&self) -> &Config;
    fn round_trip(&self) -> Duration;
    fn min_round_trip(&self) -> Duration;
    fn is_suspect(&self) -> bool;
    fn channel_backlog(&self, channel: ChannelId) -> Backlog;
    fn stream_backlog(&self) -> Backlog;
    fn write_frame(&mut self, frame: StreamFrame, encode: fn(StreamFrame, &mut Vec<u8>));
    fn write_channel(&mut self, channel: ChannelId, bytes: Bytes);
    fn transfers(&mut self) -> Option<&mut Transfers>;
    fn is_peer_congested(&self) -> bool;
    fn expect_bulk_data(&mut self);
    fn request_ack(&mut self);
    fn mark_payload(&mut self, channel: ChannelId);
    fn open_channel(&mut self, key: ChannelKey);
    fn close_channel(&mut self, key: ChannelKey);
}

/// Each direction of a session numbers its own channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ChannelKey {
    Send(ChannelId),
    Recv(ChannelId),
}

impl StreamLink for LinkHandle<'_> {
    fn key(&self) -> SessionKey {
        self.key()
    }

    fn now(&self) -> Time {
        self.now()
    }

    fn config(&self) -> &Config {
        self.config()
    }

    fn round_trip(&self) -> Duration {
        self.round_trip()
    }

    fn min_round_trip(&self) -> Duration {
        self.min_round_trip()
    }

    fn is_suspect(&self) -> bool {
        (**self).is_suspect()
    }

    fn channel_backlog(&self, channel: ChannelId) -> Backlog {
        self.sender().map(|sender| sender.channel_backlog(channel)).unwrap_or_default()
    }

    fn stream_backlog(&self) -> Backlog {
        self.sender().map(Sender::stream_backlog).unwrap_or_default()
    }

    fn write_frame(&mut self, frame: StreamFrame, encode: fn(StreamFrame, &mut Vec<u8>)) {
        self.write_message(|output| encode(frame, output));
    }

    fn write_channel(&mut self, channel: ChannelId, bytes: Bytes) {
        self.write_channel(channel, bytes);
    }

    fn transfers(&mut self) -> Option<&mut Transfers> {
        self.transfers()
    }

    fn is_peer_congested(&self) -> bool {
        self.is_peer_congested()
    }

    fn expect_bulk_data(&mut self) {
        _ = self.get_mut().map(|(link, _)| link.expect_bulk_data());
    }

    fn mark_payload(&mut self, channel: ChannelId) {
        _ = self.update_sender().map(|sender| sender.mark_payload(channel));
    }

    fn request_ack(&mut self) {
        _ = self.schedule().map(|(link, _)| link.request_ack());
    }

    fn open_channel(&mut self, key: ChannelKey) {
        match key {
            ChannelKey::Send(channel) => _ = self.update_sender().map(|sender| sender.open(channel)),
            ChannelKey::Recv(channel) => _ = self.get_mut().map(|(link, _)| link.open_receive_channel(channel)),
        }
    }

    fn close_channel(&mut self, key: ChannelKey) {
        match key {
            ChannelKey::Send(channel) => {
                _ = self.update_sender().map(|sender| sender.close(channel));
                _ = self.get_mut().map(|(_, context)| context.emit(LinkEvent::BacklogReduced));
            }
            ChannelKey::Recv(channel) => {
                _ = self.schedule().map(|(link, context)| link.close_receive_channel(context, channel))
            }
        }
    }
}
