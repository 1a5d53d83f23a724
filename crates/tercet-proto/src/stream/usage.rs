//! The channels of one direction, with the total of what they use.

use derive_more::{Add, Sub};

use super::STREAM_OVERHEAD_BYTES;
use crate::packet::ChannelId;
use crate::small_map::SmallMap;

#[derive(Add, Clone, Copy, Debug, Default, PartialEq, Sub)]
pub(super) struct Usage {
    pub stream_count: usize,
    /// The bytes that streams hold outside the link.
    pub buffered: usize,
    /// A payload is one allocation, so it counts in full until its channel ends.
    pub payloads: usize,
    /// The part of `payloads` that incoming results have.
    pub results: usize,
    /// The bytes of streams that no `Credit` frame covers, which use the initial credit.
    pub uncredited: usize,
    /// The same for payloads, each in full.
    pub uncredited_payloads: usize,
    /// The bytes that sources are about to write, or that the peer is about to deliver.
    pub expected: usize,
    /// What sources have produced and could not write yet.
    pub held: usize,
    /// Unused credit beyond each stream's minimum window.
    pub promised: usize,
}

impl Usage {
    pub fn count_bytes(self) -> usize {
        self.stream_count * STREAM_OVERHEAD_BYTES + self.buffered + self.payloads
    }
}

pub(super) trait Metered: 'static {
    fn compute_usage(&self) -> Usage;
}

#[derive(smart_default::SmartDefault)]
pub(super) struct ChannelMap<C> {
    channels: SmallMap<ChannelId, Box<C>>,
    usage: Usage,
}

impl<C: Metered> ChannelMap<C> {
    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn get(&self, id: ChannelId) -> Option<&C> {
        Some(self.channels.get(&id)?)
    }

    pub fn list_ids(&self) -> Vec<ChannelId> {
        self.channels.iter().map(|(&id, _)| id).collect()
    }

    pub fn insert(&mut self, id: ChannelId, channel: C) {
        self.usage = self.usage + channel.compute_usage();
        self.channels.insert(id, Box::new(channel));
    }

    pub fn remove(&mut self, id: ChannelId) -> Option<Box<C>> {
        self.channels.remove(&id).inspect(|channel| self.usage = self.usage - channel.compute_usage())
    }

    /// Passes an open channel and the usage of the others to `change`.
    pub fn update<T>(&mut self, id: ChannelId, change: impl FnOnce(&mut C, Usage) -> T) -> Option<T> {
        let channel = self.channels.get_mut(&id)?;
        let others = self.usage - channel.compute_usage();
        let output = change(channel, others);
        self.usage = others + channel.compute_usage();
        Some(output)
    }
}
