//! Two ends of a session, over a link that delivers everything in one step.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use crate::config::KIB;
use crate::io::SessionKey;
use crate::link::{ChannelKey, LinkHandle};
use crate::memory::{Category, MemoryAccount, Pool, Quota};
use crate::packet::ChannelId;
use crate::rpc::tests::links::network::{CLIENT, HOST, Network};
use crate::stream::ChannelKind::{RecvPayload, RecvStream, SendPayload, SendStream};
use crate::stream::{
    PayloadKind, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTable, StreamTerms, Streams,
};
use crate::transfer::Transfers;
use crate::wire::Wire;
use crate::{Config, StreamError, Time};

pub const TIMEOUT: Duration = Duration::from_secs(30);
static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

/// An established link whose state the test sets. Its network never runs again.
pub struct TestLink {
    pub key: SessionKey,
    pub now: Time,
    pub is_suspect: bool,
    pub is_peer_congested: bool,
    pub transfers: Transfers,
    network: Network,
}

impl TestLink {
    fn new(config: &Config) -> Self {
        let network = Network::create_star(config, 1);
        let (now, is_suspect, is_peer_congested, transfers) = Default::default();
        Self { key: network.nodes[HOST].keys[&CLIENT], now, is_suspect, is_peer_congested, transfers, network }
    }

    /// Call it before the test uses the link.
    pub fn open_connection(&mut self) {
        let channel = self.network.start_stream(HOST, CLIENT, 300 * KIB);
        self.network.run_for(100);
        self.network.link(HOST, CLIENT).close_channel(ChannelKey::Send(channel));
    }

    fn apply<R>(&mut self, operation: impl FnOnce(&mut LinkHandle) -> R) -> R {
        let mut handle = self.network.link(HOST, CLIENT);
        let (link, context) = handle.get_mut().unwrap();
        link.set_peer_state(self.now, self.is_suspect, self.is_peer_congested);
        context.now = self.now;
        std::mem::swap(&mut context.transfers, &mut self.transfers);
        let output = operation(&mut handle);
        std::mem::swap(&mut handle.get_mut().unwrap().1.transfers, &mut self.transfers);
        output
    }
}

pub struct End {
    pub link: TestLink,
    pub quota: Quota,
    pub account: MemoryAccount,
    pub table: StreamTable,
    /// The owner of a channel tells whether it receives arguments.
    pub streams: Streams<bool>,
    pub payload_lengths: Vec<usize>,
    /// The errors of closed channels, other than a normal end.
    pub errors: Vec<StreamError>,
    /// How many more segments of streams and payloads its link delivers.
    pub segment_budget: usize,
}

impl End {
    fn new(config: &Config) -> Self {
        let (quota, link) = (Quota::new(config), TestLink::new(config));
        let (table, streams, payload_lengths, errors) = Default::default();
        let account = MemoryAccount::new(&quota);
        Self { link, account, quota, table, streams, payload_lengths, errors, segment_budget: usize::MAX }
    }

    pub fn apply<R>(&mut self, operation: impl FnOnce(&mut Streams<bool>, &mut StreamContext) -> R) -> R {
        let Self { link, account, table, streams, .. } = self;
        let encode_frame = |frame: StreamFrame, output: &mut Vec<u8>| frame.encode(output);
        link.apply(|link| operation(streams, &mut StreamContext { link, partition: 0, account, table, encode_frame }))
    }

    pub fn count_preemptions(&mut self) -> u64 {
        self.link.apply(|link| link.counters().payloads_preempted)
    }

    pub fn poll_capacity(&mut self, id: StreamId) -> Poll<usize> {
        self.apply(|streams, context| streams.poll_capacity(context, id)).map(Result::unwrap)
    }

    /// Returns how many of `length` bytes the stream accepted.
    pub fn write(&mut self, id: StreamId, length: usize) -> usize {
        let mut chunk = Bytes::from_static(&ZEROS[..length]);
        self.apply(|streams, context| streams.write(context, id, &mut chunk));
        length - chunk.len()
    }

    /// Returns the length of the next chunk, which is 0 at the end.
    pub fn read(&mut self, id: StreamId) -> Poll<Result<usize, StreamError>> {
        self.apply(|streams, context| streams.read(context, id)).map_ok(|chunk| chunk.unwrap_or_default().len())
    }

    /// `queue` is the receiver's [`StreamTerms::queue`].
    pub fn send_payload(&mut self, peer: &mut Self, kind: PayloadKind, queue: u64, length: usize) {
        let (payload, terms) =
            (Bytes::from_static(&ZEROS[..length]), StreamTerms { timeout: TIMEOUT, queue, class: Default::default() });
        self.apply(|streams, context| streams.open(context, SendPayload(payload, kind), terms, false));
        peer.apply(|streams, context| {
            streams.open(context, RecvPayload(length), terms, kind == PayloadKind::Arguments)
        });
    }

    /// Sends the bytes of streams and payloads, which are neither delivered nor acknowledged.
    pub fn lose_output(&mut self) {
        self.link.apply(|link| link.get_mut().unwrap().0.lose_stream_output());
    }

    fn advance(&mut self) {
        self.apply(|streams, context| {
            streams.advance(context);
            streams.audit(context).unwrap();
        });
        while let Some(event) = self.streams.poll_event() {
            match event {
                StreamEvent { payload: Some(payload), owner: is_arguments, .. } => {
                    if is_arguments {
                        self.account.subtract(Category::IncomingCalls, payload.len());
                    }
                    self.payload_lengths.push(payload.len());
                }
                StreamEvent { error: StreamError::Stopped, .. } => {}
                StreamEvent { error, .. } => self.errors.push(error),
            }
        }
    }

    /// Returns whether there was anything to deliver.
    pub fn deliver_to(&mut self, peer: &mut Self) -> bool {
        self.advance();
        let output = self.link.apply(|link| {
            Vec::from_iter(std::iter::from_fn(|| {
                (self.segment_budget > 0 || link.count_message_bytes() > 0).then_some(())?;
                let (channel, bytes) = link.get_mut()?.0.take_output()?;
                self.segment_budget -= usize::from(channel != ChannelId::MESSAGES);
                Some((channel, bytes))
            }))
        });
        let has_output = !output.is_empty();
        for (channel, bytes) in output {
            if channel != ChannelId::MESSAGES {
                peer.apply(|streams, context| streams.handle_data(context, channel, bytes)).unwrap();
                continue;
            }
            let mut frames = &bytes[..];
            while !frames.is_empty() {
                let frame = StreamFrame::decode(&mut frames).unwrap();
                peer.apply(|streams, context| streams.handle_frame(context, frame)).unwrap();
            }
        }
        peer.advance();
        has_output
    }
}

/// Returns an account that leaves `pool` room for 400 KiB on a node of 8 MiB.
pub fn fill_pool(end: &End, pool: Pool) -> MemoryAccount {
    let mut account = MemoryAccount::new(&end.quota);
    account.acquire(end.link.now, (pool, (7168 - 400) * KIB), (0, end.link.key), &mut None).unwrap();
    account
}

/// Lets another session pass the waiters of a pool that [`fill_pool`] has filled.
pub fn serve_other_waiter(end: &End, pool: Pool) {
    let mut account = MemoryAccount::new(&end.quota);
    account.acquire(end.link.now, (pool, 260 * KIB), (0, end.link.key), &mut None).unwrap();
    account.update_partial_bytes(pool, 260 * KIB, 0);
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
        self.open_sized_stream(timeout, None)
    }

    pub fn open_sized_stream(&mut self, timeout: Duration, expected_length: Option<u64>) -> (StreamId, StreamId) {
        let id = self.sender.table.create(expected_length);
        self.sender.apply(|streams, context| {
            streams.open(context, SendStream(id), StreamTerms { timeout, queue: 0, class: Default::default() }, false)
        });
        (
            id,
            self.receiver.apply(|streams, context| {
                streams.open(context, RecvStream, StreamTerms { timeout, queue: 1, class: Default::default() }, false)
            }),
        )
    }

    pub fn send_result(&mut self, length: usize) {
        self.sender.send_payload(&mut self.receiver, PayloadKind::Result, 0, length);
    }

    /// Lets `duration` pass while each end is told that the first channel waits at the other.
    pub fn report_wait(&mut self, duration: Duration) {
        for duration in (1..=duration.as_secs()).map(Duration::from_secs) {
            self.advance_time(Duration::from_secs(1));
            for (side, is_sender) in [(&mut self.sender, false), (&mut self.receiver, true)] {
                let frame = StreamFrame::Queued { first_channel: ChannelId(1), count: 1, is_sender, duration };
                side.apply(|streams, context| streams.handle_frame(context, frame)).unwrap();
            }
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
