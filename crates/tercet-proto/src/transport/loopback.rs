//! The node's session with itself, which delivers each write as an event.

use bytes::Bytes;

use super::{ChannelId, SessionKey, TransportEvent};
use crate::link::Context;

#[derive(Default)]
pub(super) struct Loopback {
    messages: Vec<u8>,
}

impl Loopback {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn write_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.messages);
    }

    /// The bytes follow the messages that announce their channel.
    pub fn write_channel(&mut self, context: &mut Context, channel: ChannelId, bytes: Bytes) {
        self.take_messages().into_iter().for_each(|event| context.emit(event));
        context.emit(TransportEvent::Data { session: SessionKey::LOOPBACK, channel, bytes });
    }

    pub fn take_messages(&mut self) -> Option<TransportEvent> {
        let bytes = (!self.is_empty()).then(|| std::mem::take(&mut self.messages).into())?;
        Some(TransportEvent::Data { session: SessionKey::LOOPBACK, channel: ChannelId::MESSAGES, bytes })
    }
}
