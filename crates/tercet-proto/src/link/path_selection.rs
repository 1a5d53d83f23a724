//! The choice between a link's two paths.
//!
//! Small messages use datagrams even beside a connection, so that they pass bulk transfers. Short and slow streams use
//! datagrams unless a connection is open. Bulk data waits for a connection, unless it gets no slot, dials fail,
//! or connections lose it.

use super::connection_path::Demand;
use super::recovery::INITIAL_WINDOW_BYTES;
use super::sender::BULK_BYTES;
use super::token_bucket::MAX_CHEAP_STREAM_BYTES;
use super::{Link, Transport};
use crate::Time;
use crate::packet::{ChannelId, PathKind, SegmentHeader};
use crate::transfer::Direction;

/// The round trips for which a backlog may stay in datagrams after a loss.
const MAX_LOSSY_ROUNDS: usize = 8;

impl Link {
    /// A blocked or unvalidated path is still tried until a connection replaces it.
    pub(super) fn uses_datagrams(&self) -> bool {
        self.datagram.is_proven() || (self.datagram.address().is_some() && !self.connection.is_validated())
    }

    /// Returns when the datagram path must next prove itself with a ping.
    pub(super) fn next_challenge_at(&self) -> Option<Time> {
        let is_unproven = self.datagram.allowance().is_some() || !self.uses_datagrams();
        (is_unproven && self.datagram.address().is_some()).then_some(self.datagram.next_challenge_at)
    }

    /// Acknowledgements return on the path of their data, which is known to work.
    pub(super) fn is_ack_due(&self, now: Time, path: PathKind) -> bool {
        let follows_data = || self.acks.path == PathKind::Connection && self.connection.is_validated();
        self.acks.is_due(now) && (follows_data() || !self.uses_datagrams()) == (path == PathKind::Connection)
    }

    pub(super) fn refill_tokens(&mut self, now: Time) {
        if self.sender.has_streams() || self.sender.has_message_backlog() || self.tokens.is_overdrawn() {
            self.tokens.refill(now);
            // Otherwise a link would leave the queue whenever its tokens covered its backlog, and never reach the front.
            if self.has_bulk_streams() && !self.sends_bulk_on_connection() {
                self.tokens.pause();
            }
        }
    }

    /// Whether the backlog is worth a connection.
    fn has_bulk_data(&self) -> bool {
        let message_bytes = self.sender.messages.backlog().unsent;
        self.has_bulk_streams()
            || (message_bytes >= BULK_BYTES && self.is_bulk(message_bytes))
            || (self.tokens.is_overdrawn() && self.receiver.has_streams())
    }

    /// Whether bytes may leave in a datagram now.
    #[inline]
    pub(super) fn has_datagram_data(&self) -> bool {
        let is_repair_due = self.recovery.is_repair_due;
        let has_data = if self.sender.messages.has_data() {
            !self.sends_messages_on_connection()
        } else {
            self.has_datagram_streams()
        };
        has_data && (self.sender.backlog().in_datagrams < self.recovery.window || is_repair_due)
    }

    /// Returns how many of a stream's first bytes cost no tokens. While a transfer scheduler paces them for a full link, none does,
    /// because a connection would hide their losses from it.
    pub(super) fn count_free_bytes(&self, transport: &Transport) -> u64 {
        match self.is_paced(transport) {
            false => 0,
            true if transport.transfers[Direction::Outgoing].is_cpu_bound() => MAX_CHEAP_STREAM_BYTES,
            true => u64::MAX,
        }
    }

    /// Call it only if `has_datagram_data`. `free_bytes` comes from [`Self::count_free_bytes`].
    pub(super) fn take_datagram_segment(&mut self, max_length: usize, free_bytes: u64) -> Option<SegmentHeader> {
        // A repair precedes new messages, because only one datagram may exceed a window that lost bytes fill.
        let is_stream_first = self.sender.is_stream_repair_next() && !self.sends_bulk_on_connection();
        let segment = match is_stream_first {
            true => None,
            false if self.has_datagram_streams() => self.sender.take_shared_segment(PathKind::Datagram, max_length),
            false => self.sender.take_message_segment(PathKind::Datagram, max_length),
        };
        let segment = segment.or_else(|| self.sender.take_stream_segment(PathKind::Datagram, max_length))?;
        if (segment.channel != ChannelId::MESSAGES && segment.offset >= free_bytes) || self.sender.has_message_backlog()
        {
            self.tokens.consume(segment.length);
        }
        Some(segment)
    }

    pub(super) fn take_connection_segment(&mut self, max_length: usize) -> Option<SegmentHeader> {
        match (self.has_connection_messages(), self.sends_bulk_on_connection()) {
            (true, true) => self.sender.take_shared_segment(PathKind::Connection, max_length),
            (true, false) => self.sender.take_message_segment(PathKind::Connection, max_length),
            (false, true) => self.sender.take_stream_segment(PathKind::Connection, max_length),
            (false, false) => None,
        }
    }

    #[inline]
    pub(super) fn compute_demand(&self) -> Demand {
        let awaits_answer = || self.sender.backlog().unacknowledged > 0 || self.liveness.is_probing();
        let needs_fallback = || !self.datagram.is_working() || self.is_probing_tcp();
        if !self.is_confirmed() {
            // A replayed first message must not obtain a slot.
            if needs_fallback() { Demand::PeerDial } else { Demand::None }
        } else if self.is_probing_tcp() || (needs_fallback() && awaits_answer()) {
            Demand::Fallback
        } else if self.silence.is_some() {
            Demand::None
        } else if self.has_bulk_data() && !self.connection.has_failed_bulk() {
            Demand::Bulk
        } else if self.is_idle() {
            Demand::None
        } else {
            Demand::Streams
        }
    }

    /// Whether evicting the connection would interrupt nothing.
    pub(super) fn is_idle(&self) -> bool {
        !(self.sender.has_streams() || self.receiver.has_streams() || self.sender.messages.has_data())
    }

    pub(super) fn has_record(&self, now: Time) -> bool {
        self.connection.is_connected()
            && (self.connection.has_control_frame()
                || self.has_connection_messages()
                || (self.sends_bulk_on_connection() && self.sender.has_stream_data())
                || self.is_ack_due(now, PathKind::Connection))
    }

    fn has_datagram_streams(&self) -> bool {
        self.sender.has_stream_data()
            && self.uses_datagrams()
            && !self.sends_bulk_on_connection()
            && (!self.has_bulk_streams() || self.connection.is_unavailable() || self.recovery.is_repair_due)
    }

    fn has_bulk_streams(&self) -> bool {
        self.is_bulk(self.sender.stream_backlog().unsent)
    }

    /// Datagrams repair one gap in each round trip, so a smaller backlog is worth a connection once losses have slowed them.
    fn is_bulk(&self, unsent_bytes: usize) -> bool {
        let window = self.recovery.window;
        !self.tokens.covers(unsent_bytes) || (window < INITIAL_WINDOW_BYTES && unsent_bytes > MAX_LOSSY_ROUNDS * window)
    }

    fn sends_messages_on_connection(&self) -> bool {
        !self.uses_datagrams()
            || (self.connection.is_validated()
                && self.sender.has_message_backlog()
                && !self.connection.has_failed_bulk())
    }

    pub(super) fn sends_bulk_on_connection(&self) -> bool {
        self.connection.carries_bulk() && !self.avoids_connection()
    }

    /// Whether bulk data stays in datagrams because a connection has lost some.
    pub(super) fn avoids_connection(&self) -> bool {
        self.connection.has_failed_bulk() && self.uses_datagrams()
    }

    /// A stream's announcement is repeated on the connection, so that its bytes cannot overtake it.
    fn has_connection_messages(&self) -> bool {
        let messages = &self.sender.messages;
        (self.sends_bulk_on_connection() && self.sender.has_unreliable_announcement())
            || (messages.reliable() < messages.end() && self.sends_messages_on_connection())
    }
}
