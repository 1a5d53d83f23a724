//! The choice between a link's two paths.
//!
//! Small messages use datagrams even beside a connection, so that they pass bulk transfers. Short and slow streams use
//! datagrams unless a connection is open. Bulk data waits for a connection, unless it gets no slot or dials fail.

use super::Sender;
use super::acks::AckScheduler;
use super::connection_path::ConnectionPath;
use super::datagram_path::DatagramPath;
use super::fallback::Silence;
use super::sender::BULK_BYTES;
use super::token_bucket::TokenBucket;
use crate::Time;
use crate::packet::{ChannelId, PathKind, SegmentHeader};

pub(super) struct PathSet {
    pub datagram: DatagramPath,
    pub connection: ConnectionPath,
    pub silence: Option<Box<Silence>>,
    tokens: TokenBucket,
}

impl PathSet {
    pub fn new(datagram: DatagramPath, connection: ConnectionPath) -> Self {
        Self { datagram, connection, silence: None, tokens: TokenBucket::new() }
    }

    /// A blocked or unvalidated path is still tried until a connection replaces it.
    pub fn uses_datagrams(&self) -> bool {
        self.datagram.is_proven() || (self.datagram.address().is_some() && !self.connection.is_validated())
    }

    /// Returns when the datagram path must next prove itself with a ping.
    pub fn next_challenge_at(&self) -> Option<Time> {
        let is_unproven = self.datagram.allowance().is_some() || !self.uses_datagrams();
        (is_unproven && self.datagram.address().is_some()).then_some(self.datagram.next_challenge_at())
    }

    /// Acknowledgements return on the path of their data, which is known to work.
    pub fn is_ack_due(&self, acks: &AckScheduler, now: Time, path: PathKind) -> bool {
        let follows_data = || acks.path() == PathKind::Connection && self.connection.is_validated();
        acks.is_due(now) && (follows_data() || !self.uses_datagrams()) == (path == PathKind::Connection)
    }

    pub fn refill_tokens(&mut self, now: Time, sender: &Sender) {
        if sender.has_streams() || sender.has_message_backlog() {
            self.tokens.refill(now);
            // Otherwise a link would leave the queue whenever its tokens covered its backlog, and never reach the front.
            if self.has_bulk_streams(sender) && !self.connection.carries_bulk() {
                self.tokens.pause();
            }
        }
    }

    /// Makes the next stream bytes wait for a connection, however few they are.
    pub fn expect_bulk_data(&mut self) {
        self.tokens.clear();
    }

    /// Whether the backlog is worth a connection.
    pub fn has_bulk_data(&self, sender: &Sender) -> bool {
        let message_bytes = sender.messages().backlog().unsent;
        self.has_bulk_streams(sender) || (message_bytes >= BULK_BYTES && !self.tokens.covers(message_bytes))
    }

    #[inline]
    pub fn has_datagram_data(&self, sender: &Sender, is_repair_due: bool) -> bool {
        if sender.messages().has_data() {
            return !self.sends_messages_on_connection(sender);
        }
        sender.has_stream_data()
            && self.uses_datagrams()
            && !self.connection.carries_bulk()
            && (!self.has_bulk_streams(sender) || self.connection.is_unavailable() || is_repair_due)
    }

    pub fn has_connection_data(&self, sender: &Sender) -> bool {
        self.has_connection_messages(sender) || (self.connection.carries_bulk() && sender.has_stream_data())
    }

    /// Call it only if `has_datagram_data`. If a transfer scheduler paces the bytes (`is_paced`), they cost no tokens,
    /// because a connection would hide their losses from it.
    pub fn take_datagram_segment(
        &mut self,
        sender: &mut Sender,
        max_length: usize,
        is_paced: bool,
    ) -> Option<SegmentHeader> {
        // A repair precedes new messages, because only one datagram may exceed a window that lost bytes fill.
        let is_stream_first = sender.is_stream_repair_next() && !self.connection.carries_bulk();
        let segment = if is_stream_first { None } else { sender.take_message_segment(PathKind::Datagram, max_length) };
        let segment = segment.or_else(|| sender.take_stream_segment(PathKind::Datagram, max_length))?;
        if (segment.channel != ChannelId::MESSAGES && !is_paced) || sender.has_message_backlog() {
            self.tokens.consume(segment.length);
        }
        Some(segment)
    }

    pub fn take_connection_segment(&mut self, sender: &mut Sender, max_length: usize) -> Option<SegmentHeader> {
        if self.has_connection_messages(sender) {
            return sender.take_message_segment(PathKind::Connection, max_length);
        }
        let segment =
            self.connection.carries_bulk().then(|| sender.take_stream_segment(PathKind::Connection, max_length))?;
        segment.inspect(|_| self.connection.activity_mut().has_new_stream_bytes = true)
    }

    fn has_bulk_streams(&self, sender: &Sender) -> bool {
        !self.tokens.covers(sender.stream_backlog().unsent)
    }

    fn sends_messages_on_connection(&self, sender: &Sender) -> bool {
        !self.uses_datagrams() || (self.connection.is_validated() && sender.has_message_backlog())
    }

    /// A stream's announcement is repeated on the connection, so that its bytes cannot overtake it.
    fn has_connection_messages(&self, sender: &Sender) -> bool {
        let messages = sender.messages();
        (self.connection.carries_bulk() && sender.has_unreliable_announcement())
            || (messages.reliable() < messages.end() && self.sends_messages_on_connection(sender))
    }
}
