//! An established session: its state and its timers.

mod deferral;
mod receive;
mod transmit;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::Context;
use super::clock::PeerClock;
use super::handshake::Agreement;
use super::keys::KeySchedule;
use super::lease::Lease;
use super::packet::{ChannelId, PathKind, Segment};
use super::path::{ConnectionPath, ConnectionState, DatagramPath};
use super::receiver::Receiver;
use super::recovery::Recovery;
use super::sender::Sender;
use crate::config::KIB;
use crate::crypto::{TAG_BYTES, Tag};
use crate::time::Timer;
use crate::wire::Wire;
use crate::{SessionError, SessionId, Time};

/// A backlog of this size asks for a connection.
pub(crate) const BULK_BYTES: usize = 64 * KIB;
/// Streams that wait for a connection send this much in datagrams in each interval, so that
/// waiting for a turn causes no timeout. Thousands of sessions can wait, so it is one datagram.
const STREAM_QUOTA_BYTES: u32 = 1024;
/// If both nodes have fewer than 255 sessions, each session instead gets its share of this, every `SHARED_QUOTA_INTERVAL`.
const SHARED_QUOTA_BYTES: u32 = 4096 * KIB as u32;
const SHARED_QUOTA_INTERVAL: Duration = Duration::from_millis(100);
const MIN_QUOTA_SHARE_COUNT: u8 = 16;
/// The datagram path counts as blocked after timeouts, or several unanswered pings, for this long.
const BLOCKED_AFTER: Duration = Duration::from_millis(400);
/// Added for each other session if this one must dial, so that the peers of an overloaded host do not all dial it.
const DIAL_DELAY_PER_SESSION: Duration = Duration::from_micros(4300);
const BLOCKED_AFTER_PINGS: u32 = 3;

pub(super) struct Session {
    id: SessionId,
    remote_id: SessionId,
    pub is_initiator: bool,
    /// The source of the latest fresh packet.
    pub remote_address: SocketAddr,
    pub remote_reset_token: Tag,
    /// A responder's second handshake message, which precedes its packets until one is answered.
    pub response: Option<Box<Bytes>>,
    /// Identifies copies of the first handshake message at a responder.
    pub initiation_fingerprint: Option<Tag>,

    pub send_keys: KeySchedule,
    pub receive_keys: KeySchedule,
    next_packet_number: u64,
    /// For each `PathKind`, the lowest packet number that is fresh.
    fresh_packet_numbers: [u64; 2],

    pub sender: Sender,
    pub receiver: Receiver,
    pub recovery: Recovery,
    pub clock: PeerClock,
    pub lease: Lease,
    pub datagram: DatagramPath,
    pub connection: ConnectionPath,
    /// The other sessions that the busier of the two nodes had at the handshake, or that this one had while a
    /// stream waited, up to 255.
    pub other_session_count: u8,
    /// This node holds references to the peer's objects, so its unacknowledged bytes count against a wormhole's limit.
    pub may_give: bool,
    control: PendingControl,
    /// A message backlog that moved to the connection stays there up to this offset.
    message_backlog_end: u64,
    stream_quota: u32,
    stream_quota_refill_at: Time,

    /// Why the session is closing, and when it stops waiting for acknowledgements.
    pub closing: Option<Box<(SessionError, Time)>>,
    pub timer: Timer,
    pub is_scheduled: bool,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// Frames other than data that the next packet carries.
#[derive(Default)]
struct PendingControl {
    /// When acknowledgements need a packet of their own.
    ack_at: Option<Time>,
    /// A ping, a gap or a duplicate needs an answer at once.
    is_reply_requested: bool,
    replies_on_connection: bool,
    /// The peer will soon retransmit message bytes unless the pending acknowledgement arrives.
    is_peer_timer_running: bool,
    /// How often to repeat the report of a gap, to a peer that may have no short timer.
    gap_repeat_count: u8,
    unacknowledged_bytes: u32,
    pong: Option<u64>,
    is_ping_due: bool,
    /// `DialRequest` at a responder, `DialFailed` at an initiator.
    is_dial_frame_due: bool,
    /// The next datagram repairs a loss, so it may exceed the window.
    is_repair_due: bool,
}

impl Session {
    pub fn new(context: &mut Context, agreement: &Agreement, sender: Sender, connection: ConnectionPath) -> Self {
        let remote = &agreement.remote;
        let lease_duration = remote.lease_duration.clamp(Duration::from_millis(100), context.config.lease_duration);
        Self {
            id: agreement.id,
            remote_id: remote.session,
            is_initiator: agreement.is_initiator,
            remote_address: agreement.source.address,
            remote_reset_token: remote.reset_token,
            response: None,
            initiation_fingerprint: None,
            send_keys: KeySchedule::new(agreement.send_secret),
            receive_keys: KeySchedule::new(agreement.receive_secret),
            next_packet_number: 0,
            fresh_packet_numbers: [0; 2],
            sender,
            receiver: Receiver::default(),
            recovery: Recovery::new(),
            clock: PeerClock::new(context.now, remote.clock),
            lease: Lease::new(context, lease_duration, agreement.is_initiator),
            datagram: DatagramPath::new(context, None, agreement.source.connection.is_some()),
            connection,
            other_session_count: remote.session_count.max(agreement.session_count),
            // An initiator retransmits its first message until the response arrives.
            control: PendingControl { is_peer_timer_running: !agreement.is_initiator, ..PendingControl::default() },
            may_give: false,
            message_backlog_end: 0,
            stream_quota: 0,
            stream_quota_refill_at: Time::MAX,
            closing: None,
            timer: Timer::default(),
            is_scheduled: false,
            bytes_sent: 0,
            bytes_received: 0,
        }
    }

    /// A blocked or unvalidated path is still tried until a connection replaces it.
    pub fn uses_datagrams(&self) -> bool {
        let is_unproven = self.datagram.is_blocked || self.datagram.allowance.is_some();
        self.datagram.address.is_some() && !(is_unproven && self.connection.is_validated())
    }

    pub fn needs_connection(&self) -> bool {
        let is_peer_silent = self.sender.backlog().unacknowledged > 0 || self.lease.unanswered_ping_count > 0;
        let is_needed = (is_peer_silent && !self.datagram.is_working())
            || self.sender.stream_backlog.unacknowledged >= BULK_BYTES
            || self.sender.messages.backlog().unsent >= BULK_BYTES
            || self.connection.is_dial_requested;
        // A replayed first message must not make the responder dial.
        is_needed && self.response.is_none()
    }

    /// Whether evicting the connection would interrupt nothing.
    pub fn is_idle(&self) -> bool {
        !(self.sender.has_streams() || self.receiver.has_streams() || self.sender.messages.has_data())
    }

    /// Returns whether to dial now. A responder that cannot dial asks the initiator to.
    pub fn poll_dial(&mut self, context: &mut Context) -> bool {
        let path = &self.connection;
        if path.state != ConnectionState::Absent || context.now < path.next_dial_at || !self.needs_connection() {
            return false;
        }
        let can_dial = !path.addresses.is_empty();
        if !can_dial {
            self.connection.record_dial_failure(context);
        }
        self.control.is_dial_frame_due |= !self.is_initiator && self.connection.dial_failure_count > 0;
        can_dial
    }

    pub fn detach_connection(&mut self, context: &mut Context) {
        if self.connection.is_validated() && !self.is_initiator {
            // The initiator redials first, so that the two dials do not cross.
            self.connection.next_dial_at =
                context.now + 3 * self.recovery.round_trip.get_smoothed() + Duration::from_millis(2);
        }
        let has_dial_failed = self.is_initiator && !self.connection.is_validated();
        self.connection.detach(context);
        self.connection.is_unavailable |= self.is_initiator && self.connection.has_failed_repeatedly();
        // The responder repeats its request only rarely, so the initiator continues by itself.
        if has_dial_failed && self.receiver.has_streams() {
            self.connection.is_dial_requested = !self.connection.is_unavailable;
            self.control.is_dial_frame_due = self.connection.is_unavailable;
        }
        self.sender.rewind(PathKind::Connection);
    }

    /// Makes the next poll send a packet, which repeats the response of an unconfirmed session.
    pub fn request_packet(&mut self, now: Time) {
        self.control.is_reply_requested = true;
        self.recovery.expire_deferral(now);
    }

    /// Lets a stream that was just written send one datagram without waiting for a connection.
    pub fn prioritize_stream(&mut self, context: &Context, channel: ChannelId) {
        if self.sender.move_to_front(channel) {
            self.stream_quota = self.stream_quota.saturating_add(self.datagram.size.get_bytes(&context.config) as u32);
        }
    }

    /// Starts to wait for the last acknowledgement.
    pub fn start_closing(&mut self, reason: SessionError, deadline: Time) {
        self.closing.get_or_insert(Box::new((reason, deadline)));
        self.control.is_ping_due |= self.recovery.is_ack_deferred() && self.sender.messages.backlog().in_datagrams > 0;
    }

    pub fn handle_timeout(&mut self, context: &mut Context, other_session_count: u8) {
        let dialer_count = if self.connection.is_validated() { 0 } else { self.other_session_count };
        let blocked_after = BLOCKED_AFTER + DIAL_DELAY_PER_SESSION * u32::from(dialer_count);
        let (now, blocked_after) = (context.now, blocked_after.min(self.lease.duration / 8));
        if self.recovery.retransmit_at.is_some_and(|deadline| deadline <= now) {
            context.counters.retransmissions += 1;
            self.datagram.is_blocked |= self.recovery.handle_timeout(now) >= blocked_after;
            self.datagram.size.handle_timeout();
            self.stream_quota = self.stream_quota.saturating_add(self.sender.stream_backlog.in_datagrams as u32);
            self.sender.rewind(PathKind::Datagram);
        }
        if self.compute_next_ping(context) <= now {
            self.datagram.is_blocked |=
                self.lease.unanswered_ping_count >= BLOCKED_AFTER_PINGS && now - self.lease.renewed_at >= blocked_after;
            if self.datagram.is_blocked {
                self.datagram.size.handle_timeout();
            }
            self.lease.record_ping(context);
            if self.uses_datagrams() {
                self.control.is_ping_due = true;
            } else {
                self.connection.is_ping_due = true;
            }
        }
        if self.stream_quota_refill_at <= now {
            self.other_session_count = self.other_session_count.max(other_session_count);
            let (quota, _) = self.compute_stream_quota();
            (self.stream_quota, self.stream_quota_refill_at) = (self.stream_quota.max(quota), Time::MAX);
        }
    }

    /// Returns how many bytes the streams that wait for a connection may send in datagrams, and how often.
    fn compute_stream_quota(&self) -> (u32, Duration) {
        match self.other_session_count {
            u8::MAX => (STREAM_QUOTA_BYTES, self.sender.get_progress_interval()),
            count => (SHARED_QUOTA_BYTES / u32::from(count.max(MIN_QUOTA_SHARE_COUNT)), SHARED_QUOTA_INTERVAL),
        }
    }

    /// The streams of thousands of sessions can wait for a busy node's pool, so those sessions probe less often.
    fn compute_next_ping(&self, context: &Context) -> Time {
        let may_await_pool = self.other_session_count == u8::MAX
            && (self.sender.has_streams() || self.receiver.has_streams())
            && !self.connection.is_validated()
            && self.datagram.is_working();
        self.lease.next_ping_at(if may_await_pool { context.config.handoff_timeout / 4 } else { Duration::ZERO })
    }

    /// Frees what an idle session can recreate.
    pub fn compact(&mut self) {
        self.sender.messages.free_empty_tail();
        // In a stampede, thousands of new sessions wait for a deferred acknowledgement.
        if (self.sender.backlog().unacknowledged == 0 || self.response.is_some())
            && self.control.ack_at.is_none()
            && self.connection.id().is_none()
            && self.is_idle()
        {
            (self.send_keys.current, self.receive_keys.current) = (None, None);
            self.sender.shrink_to_fit();
            self.receiver.shrink_to_fit();
        }
    }

    /// Starts and stops the timers for the current backlog, and returns the earliest deadline.
    pub fn update_timers(&mut self, context: &mut Context) -> Time {
        let (now, backlog) = (context.now, self.sender.backlog());
        if backlog.in_datagrams > 0 {
            self.recovery.start_timer(context, self.compute_ack_deferral());
        } else {
            self.recovery.retransmit_at = None;
        }
        if self.connection.is_validated() && (backlog.on_connection() > 0 || self.connection.is_ping_unanswered) {
            self.connection.start_stall_timer(context);
        } else {
            self.connection.stall_at = None;
        }
        if self.sender.messages.backlog().unacknowledged > 0 {
            self.lease.unacknowledged_since.get_or_insert(now);
        }
        if self.sender.has_stream_data() && !self.connection.is_validated() && !self.sends_streams_in_datagrams() {
            self.stream_quota_refill_at = self.stream_quota_refill_at.min(now + self.compute_stream_quota().1);
        } else if self.connection.is_validated() {
            (self.stream_quota, self.stream_quota_refill_at) = (0, Time::MAX);
        }

        // These take effect in a poll. One that is already due waits for a path, not for a timer.
        let is_dial_pending = self.connection.state == ConnectionState::Absent && self.needs_connection();
        let poll_deadlines = [
            self.control.ack_at,
            is_dial_pending.then_some(self.connection.next_dial_at),
            self.needs_challenge().then_some(self.datagram.next_challenge_at),
        ];
        let deadlines =
            [self.recovery.retransmit_at, self.connection.stall_at, self.closing.as_ref().map(|closing| closing.1)];
        let earliest = self.lease.expiry().min(self.compute_next_ping(context)).min(self.stream_quota_refill_at);
        let earliest = deadlines.into_iter().flatten().fold(earliest, Time::min);
        poll_deadlines.into_iter().flatten().filter(|&deadline| deadline > now).fold(earliest, Time::min)
    }

    /// Seals the unacknowledged message bytes before `end`, if there are between 1 and `max_length`.
    pub fn seal_wormhole(&mut self, serial: u64, end: u64, max_length: usize) -> Option<Vec<u8>> {
        let mut offset = self.sender.messages.acknowledged;
        if end <= offset || end - offset > max_length as u64 {
            return None;
        }
        let mut sealed = offset.encode_to_vec();
        while offset < end {
            let bytes = self.sender.messages.read(offset, (end - offset) as usize);
            sealed.extend_from_slice(bytes);
            offset += bytes.len() as u64;
        }
        let mut tag = [0; TAG_BYTES];
        self.send_keys.derive_wormhole_key(serial).seal(serial, &mut sealed, 0, &[], &mut tag);
        sealed.extend(tag);
        Some(sealed)
    }

    /// Returns only bytes that have not arrived yet, since a duplicate would cost an acknowledgement packet.
    pub fn open_wormhole(&self, serial: u64, mut sealed: Vec<u8>) -> Option<Segment> {
        let mut plaintext = self.receive_keys.derive_wormhole_key(serial).open(serial, &mut sealed, 0)?;
        let offset = u64::decode(&mut plaintext).ok()?;
        let duplicate_count = self.receiver.count_message_bytes().saturating_sub(offset);
        let new_bytes = plaintext.get(usize::try_from(duplicate_count).ok()?..).filter(|bytes| !bytes.is_empty())?;
        let bytes = Bytes::copy_from_slice(new_bytes);
        Some(Segment { channel: ChannelId::MESSAGES, offset: offset + duplicate_count, bytes })
    }
}
