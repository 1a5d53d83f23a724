//! The frames that control streams and large payloads. They travel on the message channel.

use std::time::Duration;

use super::lengths::DeclaredLengths;
use crate::packet::ChannelId;
use crate::timings::StreamReport;
use crate::wire::define_wire_enum;
use crate::{LimitError, StreamError, Time};

define_wire_enum! {
    /// The sender of a channel writes the first three, and its receiver the others unless stated.
    pub(crate) enum StreamFrame {
        32 => End { channel: ChannelId, length: u64 },
        33 => Abort { channel: ChannelId, error: StreamError },
        /// The channel's initial credit has ended at `offset`. Sent at most once. `expected_length` only decides its priority.
        34 => Blocked { channel: ChannelId, offset: u64, expected_length: Option<u64> },
        /// Replaces the channel's limit, also with a lower one.
        35 => Credit { channel: ChannelId, limit: u64 },
        /// Reading has ended, after the last byte or before it. A message that is not delivered stops all of its channels.
        36 => Stop { first_channel: ChannelId, count: u64, error: StreamError },
        /// Replaces what the receiver has added to the initial credit, for a series of payloads. It promises no memory.
        38 => ExtraCredit(byte_count: usize),
        /// Blocked payloads wait because of this limit.
        39 => PayloadsQueued(error: LimitError),
        /// From a caller to the host, for a channel whose call may have ended.
        40 => SetTimeout { channel: ChannelId, is_upload: bool, timeout: Duration },
        /// From either end: these channels wait there for a transfer scheduler or the link, and have for up to `duration`.
        41 => Queued { first_channel: ChannelId, count: u64, is_sender: bool, duration: Duration },
        /// The channel's reader has made progress since the last such frame, and by this time on its own clock.
        42 => Progress { channel: ChannelId, time: Time },
        /// The stream waits for its reader to start. This restarts its own timeout, and no other.
        43 => Parked(channel: ChannelId),
        /// From the sender, just before the message that opens these channels. Needs `Features::STREAM_LENGTHS`.
        44 => Lengths(lengths: Box<DeclaredLengths>),
        /// The receiver has discarded this payload's bytes and credit. Needs `Features::PREEMPTION`.
        45 => Preempt(channel: ChannelId),
        /// The sender's answer. The payload is blocked at offset 0, and its bytes will use the sender's next channel ID.
        46 => Reopen(channel: ChannelId),
        /// Like `Credit`. The bytes should leave on a connection, at up to `rate` a second. Needs `Features::PACING`.
        47 => PacedCredit { channel: ChannelId, limit: u64, rate: u64 },
        /// From either end, before its `End`, `Abort` or `Stop`: what that end has measured.
        63 => Timings { channel: ChannelId, is_sender: bool, report: StreamReport },
    }
}
