//! Two ends of a session, over a link that delivers everything in one step.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use crate::link::Backlog;
use crate::memory::{MemoryAccount, Quota};
use crate::stream::context::{ChannelKey, StreamLink};
use crate::stream::{
    PayloadKind, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTable, StreamTerms, Streams,
};
use crate::transfer::Transfers;
use crate::transport::{ChannelId, SessionKey};
use crate::wire::Wire;
use crate::{Config, StreamError, Time};

pub const TIMEOUT: Duration = Duration::from_secs(30);
static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

#[derive(Default)]
pub struct MockLink {
    pub now: Time,
    pub is_suspect: bool,
    pub transfers: Option<Transfers>,
    pub is_peer_congested: bool,
    config: Config,
    channels: BTreeSet<ChannelKey>,
    output: Vec<(ChannelId, Bytes)>,
}

impl MockLink {
    fn count_bytes(&self, is_selected: impl Fn(ChannelId) -> bool) -> Backlog {
        let unsent =
            self.output.iter().filter(|(channel, _)| is_selected(*channel)).map(|(_, bytes)| bytes.len()).sum();
        Backlog { unacknowledged: unsent, unsent, in_datagrams: 0 }
    }
}

impl StreamLink for MockLink {
    fn key(&self) -> SessionKey {
        SessionKey::LOOPBACK
    }

    fn now(&self) -> Time {
        self.now
    }

    fn config(&self) -> &Config {
        &self.config
    }

    fn round_trip(&self) -> Duration {
        Duration::from_millis(1)
    }

    fn min_round_trip(&self) -> Duration {
        self.round_trip()
    }

    fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    fn channel_backlog(&self, channel: ChannelId) -> Backlog {
        self.count_bytes(|other| other == channel)
    }

    fn stream_backlog(&self) -> Backlog {
        self.count_bytes(|channel| channel != ChannelId::MESSAGES)
    }

    fn write_frame(&mut self, frame: StreamFrame, encode: fn(StreamFrame, &mut Vec<u8>)) {
        let mut bytes = Vec::new();
        encode(frame, &mut bytes);
        self.output.push((ChannelId::MESSAGES, bytes.into()));
    }

    fn write_channel(&mut self, channel: ChannelId, bytes: Bytes) {
        assert!(self.channels.contains(&ChannelKey::Send(channel)));
        self.output.push((channel, bytes));
    }

    fn transfers(&mut self) -> Option<&mut Transfers> {
        self.transfers.as_mut()
    }

    fn is_peer_congested(&self) -> bool {
        self.is_peer_congested
    }

    fn expect_bulk_data(&mut self) {}

    fn mark_payload(&mut self, _: ChannelId) {}

    fn request_ack(&mut self) {}

    fn open_channel(&mut self, key: ChannelKey) {
        assert!(self.channels.insert(key));
    }

    fn close_channel(&mut self, key: ChannelKey) {
        assert!(self.channels.remove(&key));
        self.output.retain(|&(channel, _)| key != ChannelKey::Send(channel));
    }
}

pub struct End {
    pub link: MockLink,
    pub quota: Quota,
    pub account: MemoryAccount,
    pub table: StreamTable,
    pub streams: Streams<()>,
    pub payload_lengths: Vec<usize>,
    /// The errors of closed channels, other than a normal end.
    pub errors: Vec<StreamError>,
}

impl End {
    fn new(config: &Config) -> Self {
        let (quota, link) = (Quota::new(config), MockLink { config: config.clone(), ..MockLink::default() });
        let (table, streams, payload_lengths, errors) = Default::default();
        Self { link, account: MemoryAccount::new(&quota), quota, table, streams, payload_lengths, errors }
    }

    pub fn apply<R>(&mut self, operation: impl FnOnce(&mut Streams<()>, &mut StreamContext) -> R) -> R {
        let Self { link, account, table, streams, .. } = self;
        operation(
            streams,
            &mut StreamContext { link, account, table, encode_frame: |frame, output| frame.encode(output) },
        )
    }

    pub fn poll_capacity(&mut self, id: StreamId) -> Poll<usize> {
        self.apply(|streams, context| streams.poll_capacity(context, id)).map(Result::unwrap)
    }

    /// Returns how many of `length` bytes the stream accepted.
    pub fn write(&mut self, id: StreamId, length: usize) -> usize {
        let mut chunk = Bytes::from_static(&ZEROS[..length]);
        _ = self.apply(|streams, context| streams.write(context, id, &mut chunk));
        length - chunk.len()
    }

    /// Returns the length of the next chunk, which is 0 at the end.
    pub fn read(&mut self, id: StreamId) -> Poll<Result<usize, StreamError>> {
        self.apply(|streams, context| streams.read(context, id)).map_ok(|chunk| chunk.unwrap_or_default().len())
    }

    fn advance(&mut self) {
        self.apply(|streams, context| {
            streams.advance(context);
            streams.audit(context).unwrap();
        });
        while let Some(event) = self.streams.poll_event() {
            match event {
                StreamEvent::Payload { payload, .. } => self.payload_lengths.push(payload.len()),
                StreamEvent::Closed { error: StreamError::Stopped, .. } => {}
                StreamEvent::Closed { error, .. } => self.errors.push(error),
            }
        }
    }

    /// Returns whether there was anything to deliver.
    pub fn deliver_to(&mut self, peer: &mut Self) -> bool {
        self.advance();
        let has_output = !self.link.output.is_empty();
        for (channel, bytes) in self.link.output.drain(..) {
            let result = peer.apply(|streams, context| match channel {
                ChannelId::MESSAGES => streams.handle_frame(context, StreamFrame::decode_exact(&bytes).unwrap()),
                _ => streams.handle_data(context, channel, bytes),
            });
            result.unwrap();
        }
        peer.advance();
        has_output
    }
}

pub struct Pair {
    pub sender: End,
    pub receiver: End,
}

impl Pair {
    pub fn new(config: &Config) -> Self {
        Self { sender: End::new(config), receiver: End::new(config) }
    }

    /// Returns the sender's and the receiver's ID.
    pub fn open_stream(&mut self, timeout: Duration) -> (StreamId, StreamId) {
        let id = self.sender.table.create();
        self.sender.table.attach(id);
        self.sender.apply(|streams, context| streams.open_send(context, id, StreamTerms { timeout, queue: 0 }, ()));
        (id, self.receiver.apply(|streams, context| streams.open_recv(context, StreamTerms { timeout, queue: 1 }, ())))
    }

    pub fn send_result(&mut self, length: usize) {
        let (payload, terms) = (Bytes::from_static(&ZEROS[..length]), StreamTerms { timeout: TIMEOUT, queue: 0 });
        self.sender.apply(|streams, context| streams.send_payload(context, payload, PayloadKind::Result, terms, ()));
        self.receiver.apply(|streams, context| streams.receive_payload(context, length, terms, ()));
    }

    /// Tells each end whether the session waits at the other.
    pub fn report_wait(&mut self, is_queued: bool) {
        for side in [&mut self.sender, &mut self.receiver] {
            side.apply(|streams, context| streams.handle_frame(context, StreamFrame::TransfersQueued(is_queued)))
                .unwrap();
        }
    }

    pub fn exchange_frames(&mut self) {
        while self.sender.deliver_to(&mut self.receiver) | self.receiver.deliver_to(&mut self.sender) {}
    }

    /// Writes and reads as fast as the credit allows, `round_count` times, and returns the number of bytes.
    pub fn transfer_bytes(&mut self, (writer, reader): (StreamId, StreamId), round_count: usize) -> usize {
        let mut byte_count = 0;
        for _ in 0..round_count {
            self.sender.write(writer, ZEROS.len());
            self.exchange_frames();
            while let Poll::Ready(length) = self.receiver.read(reader) {
                byte_count += length.unwrap();
            }
            self.exchange_frames();
        }
        byte_count
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.sender.link.now + duration;
        while self.sender.link.now < end {
            self.exchange_frames();
            let deadlines = [&self.sender, &self.receiver].map(|side| side.streams.next_deadline());
            let now = deadlines.into_iter().flatten().fold(end, Time::min);
            assert!(now > self.sender.link.now, "a timer was armed for a time that has passed");
            for side in [&mut self.sender, &mut self.receiver] {
                side.link.now = now;
                side.apply(Streams::handle_timeout);
            }
        }
        self.exchange_frames();
    }
}
