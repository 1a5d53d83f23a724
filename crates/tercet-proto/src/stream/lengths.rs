//! The declared lengths of a message's streams. They precede the message, so its receiver has them with the streams.

use super::{MAX_MESSAGE_STREAMS, StreamContext, StreamFrame, StreamId};
use crate::Features;
use crate::packet::ChannelId;
use crate::wire::wire_struct;

pub(crate) struct DeclaredLengths {
    first_channel: ChannelId,
    lengths: Vec<Option<u64>>,
}

wire_struct!(DeclaredLengths { first_channel, lengths <= MAX_MESSAGE_STREAMS });

impl DeclaredLengths {
    /// Sends the lengths of `streams`, which are about to take the channels from `first_channel` on.
    pub(super) fn send(context: &mut StreamContext, first_channel: ChannelId, streams: &[StreamId]) {
        let lengths = streams.iter().map(|&id| context.table.get_declared_length(id));
        if lengths.clone().any(|length| length.is_some())
            && context.link.get_features().contains(Features::STREAM_LENGTHS)
        {
            let lengths = lengths.collect();
            context.send_frame(StreamFrame::Lengths(Box::new(Self { first_channel, lengths })));
        }
    }

    pub(super) fn find_length(&self, channel: ChannelId) -> Option<u64> {
        *self.lengths.get(usize::try_from(channel.0.checked_sub(self.first_channel.0)?).ok()?)?
    }

    /// Whether it names no channel after the first `channel_count`.
    pub(super) fn is_used_up(&self, channel_count: u64) -> bool {
        self.first_channel.0.saturating_add(self.lengths.len() as u64) <= channel_count + 1
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::Config;
    use crate::stream::tests::support::{Pair, TIMEOUT};
    use crate::wire::Wire;

    #[test]
    fn sender_that_breaks_its_declared_length_violates_the_protocol() {
        for (data_length, is_data_valid, is_end_valid) in [(9, true, false), (10, true, true), (11, false, false)] {
            let (mut pair, channel) = (Pair::new(&Config::default()), ChannelId(1));
            let frame = StreamFrame::decode(&mut &[44, 1, 1, 1, 10][..]).unwrap();
            pair.receiver.apply(|streams, context| streams.handle_frame(context, frame)).unwrap();
            let (_, reader) = pair.open_stream(TIMEOUT);
            assert_eq!(pair.receiver.table.get_declared_length(reader), Some(10));
            assert!(pair.receiver.streams.declared_lengths.is_none());
            let results = pair.receiver.apply(|streams, context| {
                let data_result = streams.handle_data(context, channel, Bytes::from(vec![0; data_length]));
                [data_result, streams.handle_frame(context, StreamFrame::End { channel, length: data_length as u64 })]
            });
            assert_eq!(results.map(|result| result.is_ok()), [is_data_valid, is_end_valid], "{data_length} bytes");
        }
    }
}
