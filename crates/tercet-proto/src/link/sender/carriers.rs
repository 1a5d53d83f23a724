//! The assignment of streams to a link's connections.
//!
//! A stream has unacknowledged bytes on at most one connection. What a connection carries therefore has no gap, and its loss
//! rewinds only its own streams.

use std::collections::BTreeMap;

use super::{Schedule, Sender, Stream};
use crate::ConnectionId;
use crate::packet::{ChannelId, PathKind, SegmentHeader};

/// A connection can have thousands of streams, so a move considers only the next few to be sent.
const MAX_MOVE_CANDIDATES: usize = 4;

/// A secondary connection, or `None` for the primary one.
pub(in crate::link) type Carrier = Option<ConnectionId>;

#[derive(Default)]
pub(super) struct SecondaryQueue {
    pub schedule: Schedule,
    load: Load,
}

/// The streams of one connection.
#[derive(Clone, Copy, Default, derive_more::Add, derive_more::Sub)]
pub(in crate::link) struct Load {
    stream_count: usize,
    /// See `Stream::is_active`.
    pub active_count: usize,
    unsent_bytes: usize,
    pub bytes_in_flight: usize,
}

impl Sender {
    /// Returns the number of connections that have streams, and the fewest unsent bytes of any of them. Returns `None` if no
    /// secondary connection has a stream.
    pub fn find_shortest_queue(&self) -> Option<(usize, usize)> {
        let loads = self.streams.secondaries.values().map(|queue| queue.load).filter(|load| load.stream_count > 0);
        loads.clone().next()?;
        let loads = loads.chain(Some(self.compute_load(None)).filter(|load| load.stream_count > 0));
        Some((loads.clone().count(), loads.map(|load| load.unsent_bytes).min()?))
    }

    pub(in crate::link) fn count_active_streams(&self) -> usize {
        self.streams.active_count
    }

    pub(in crate::link) fn compute_load(&self, carrier: Carrier) -> Load {
        let streams = &*self.streams;
        if let Some(id) = carrier {
            return streams.secondaries.get(&id).map(|queue| queue.load).unwrap_or_default();
        }
        let total = Load {
            stream_count: streams.channels.len(),
            active_count: streams.active_count,
            unsent_bytes: streams.backlog.unsent,
            bytes_in_flight: streams.backlog.on_connection(),
        };
        streams.secondaries.values().fold(total, |rest, queue| rest - queue.load)
    }

    /// Counts the unacknowledged bytes of all channels on the primary connection.
    pub(in crate::link) fn count_primary_bytes(&self) -> usize {
        self.messages.backlog().on_connection() + self.compute_load(None).bytes_in_flight
    }

    /// Returns the connection that has the channel's unacknowledged bytes.
    #[inline]
    pub(in crate::link) fn find_carrier(&self, channel: ChannelId) -> Carrier {
        (!self.streams.secondaries.is_empty()).then(|| self.streams.channels.get(&channel)?.carrier)?
    }

    pub(in crate::link) fn has_secondary_data(&self, id: ConnectionId) -> bool {
        self.streams.secondaries.get(&id).is_some_and(|queue| !queue.schedule.is_empty())
    }

    pub(in crate::link) fn take_secondary_segment(
        &mut self,
        id: ConnectionId,
        max_length: usize,
    ) -> Option<SegmentHeader> {
        let &(_, channel) = self.streams.secondaries.get(&id)?.schedule.first()?;
        self.streams.update(channel, true, |stream| stream.channel.take(channel, PathKind::Secondary, max_length))?
    }

    /// Assigns one stream of `source` to `destination`. Returns false if none with data to send may move. The bytes of a
    /// stream must not overtake its announcement.
    pub(in crate::link) fn move_stream(&mut self, source: Carrier, destination: Carrier) -> bool {
        let streams = &*self.streams;
        let schedule = source.map_or(Some(&streams.schedule), |id| Some(&streams.secondaries.get(&id)?.schedule));
        let candidates = schedule.into_iter().flatten().take(MAX_MOVE_CANDIDATES).filter_map(|&(_, channel)| {
            let stream = &streams.channels[&channel];
            (stream.is_active() && stream.announcement_end <= self.messages.acknowledged())
                .then(|| (stream.channel.backlog().on_connection(), channel))
        });
        let Some((_, channel)) = candidates.min() else { return false };
        self.update_stream(channel, |stream| stream.destination = destination).is_some()
    }

    /// Returns the streams of connection `id` to the primary one. Returns the number of bytes that they must repeat.
    pub(in crate::link) fn release_secondary(&mut self, id: ConnectionId) -> usize {
        let Some(lost_bytes) = self.streams.secondaries.get(&id).map(|queue| queue.load.bytes_in_flight) else {
            return 0;
        };
        for channel in Vec::from_iter(self.streams.channels.keys().copied()) {
            self.update_stream(channel, |stream| {
                if stream.carrier == Some(id) {
                    stream.channel.rewind(PathKind::Secondary);
                }
                stream.destination.take_if(|destination| *destination == id);
            });
        }
        self.streams.secondaries.remove(&id);
        lost_bytes
    }
}

/// Adds `stream` to the loads of its secondary connections, or subtracts it.
#[inline]
pub(super) fn update_loads(
    queues: &mut BTreeMap<ConnectionId, SecondaryQueue>,
    stream: &Stream,
    combine: fn(Load, Load) -> Load,
) {
    let (backlog, active_count) = (stream.channel.backlog(), stream.is_active().into());
    let assigned = Load { stream_count: 1, active_count, unsent_bytes: backlog.unsent, bytes_in_flight: 0 };
    let carried = Load { bytes_in_flight: backlog.on_connection(), ..Load::default() };
    for (carrier, load) in [(stream.destination, assigned), (stream.carrier, carried)] {
        if let Some(id) = carrier {
            let queue = queues.entry(id).or_default();
            queue.load = combine(queue.load, load);
        }
    }
}
