//! Sends and receives the parts of a message: payload, references and streams. Calls and replies share this.

use std::time::Duration;

use super::Endpoint;
use super::dispatch::Violation;
use super::frame::{Descriptor, Frame, MAX_ATTACHMENTS, MAX_INLINE_BYTES, Message, Payload};
use super::holder::gift::FencedGift;
use super::host::rights::Rights;
use super::stream::INITIAL_WINDOW_BYTES;
use crate::{
    CallId, IncomingMessage, Limit, LimitError, OutgoingMessage, ReferenceId, SessionId, StreamError, StreamId,
};

/// Estimates of the table entries behind a call and behind a reference in it.
const CALL_OVERHEAD_BYTES: usize = 512;
const REFERENCE_OVERHEAD_BYTES: usize = 512;

/// An outgoing message that keeps its references and streams alive until it is sent or discarded.
#[derive(Clone, Default)]
pub(super) struct PreparedMessage {
    pub payload: Vec<u8>,
    pub gifts: Vec<FencedGift>,
    pub streams: Vec<StreamId>,
}

/// What the streams of a message inherit from its call.
#[derive(Clone, Default)]
pub(super) struct StreamTerms {
    pub timeout: Duration,
    /// At the caller: the call whose timeout their progress postpones.
    pub call: Option<CallId>,
    /// At the host: the rights of the called reference.
    pub rights: Option<Box<Rights>>,
}

/// The credit that a call uses. Caller and host compute the same value.
pub(super) fn compute_charge(payload_length: usize, reference_count: usize, stream_count: usize) -> usize {
    payload_length.saturating_add(
        CALL_OVERHEAD_BYTES + reference_count * REFERENCE_OVERHEAD_BYTES + stream_count * INITIAL_WINDOW_BYTES,
    )
}

impl Message<'_> {
    pub fn compute_charge(&self) -> Result<usize, Violation> {
        if self.references.len().saturating_add(self.stream_count) > MAX_ATTACHMENTS {
            return Err(Violation("too many references and streams in a message"));
        }
        if matches!(self.payload, Payload::Channel { length: ..=MAX_INLINE_BYTES }) {
            return Err(Violation("a small payload is not inline"));
        }
        Ok(compute_charge(self.payload.len(), self.references.len(), self.stream_count))
    }

    pub fn has_channels(&self) -> bool {
        self.stream_count > 0 || matches!(self.payload, Payload::Channel { .. })
    }
}

impl Endpoint {
    pub(super) fn check_message(&self, message: &OutgoingMessage) -> Result<(), LimitError> {
        Limit::MessageBytes.check(message.payload.len(), self.config.max_message_bytes)?;
        Limit::Attachments.check(message.references.len() + message.streams.len(), MAX_ATTACHMENTS)
    }

    /// Takes the fence of each gift.
    #[inline]
    pub(super) fn prepare_message(&mut self, message: OutgoingMessage) -> PreparedMessage {
        let OutgoingMessage { payload, references, streams } = message;
        streams.iter().for_each(|&stream| self.attach_stream(stream));
        let mut gifts = Vec::new();
        if !references.is_empty() {
            gifts.extend(references.into_iter().map(|gift| self.fence_gift(gift)));
        }
        PreparedMessage { payload, gifts, streams }
    }

    pub(super) fn discard_prepared_message(&mut self, message: PreparedMessage, error: &StreamError) {
        message.gifts.into_iter().for_each(|gift| self.release_gift(gift));
        message.streams.into_iter().for_each(|stream| self.fail_stream(stream, error.clone()));
    }

    /// Sends `message` in the frame that `create_frame` builds, and returns the frame's end offset.
    /// `references` holds descriptors that precede those of the message's gifts.
    pub(super) fn send_message<'a>(
        &mut self,
        session: SessionId,
        mut references: Vec<Descriptor>,
        message: &'a mut PreparedMessage,
        create_frame: impl FnOnce(Message<'a>) -> Frame<'a>,
    ) -> u64 {
        for gift in message.gifts.drain(..) {
            references.push(self.describe_gift(session, gift, references.len()));
        }
        let message =
            Message { references, stream_count: message.streams.len(), payload: Payload::new(&message.payload) };
        self.send_frame(session, &create_frame(message))
    }

    /// Opens the channels that `send_message` has just announced.
    pub(super) fn open_message_channels(
        &mut self,
        session: SessionId,
        message: PreparedMessage,
        create_terms: impl Fn(&Self) -> StreamTerms,
    ) {
        for stream in message.streams {
            self.open_outgoing_stream(session, stream, create_terms(self));
        }
        if matches!(Payload::new(&message.payload), Payload::Channel { .. }) {
            self.send_payload(session, message.payload, create_terms(self).call);
        }
    }

    /// Starts the handoffs and opens the streams of a message. Its first reference resolves `promise`.
    /// The caller must next receive a payload that has its own channel.
    pub(super) fn receive_message(
        &mut self,
        session: SessionId,
        message: Message<'_>,
        mut promise: Option<ReferenceId>,
        create_terms: impl Fn(&Self) -> StreamTerms,
    ) -> IncomingMessage {
        let mut received = IncomingMessage::default();
        for descriptor in message.references {
            let reference = promise.take().unwrap_or_else(|| self.create_reference());
            self.apply_descriptor(session, reference, descriptor);
            received.references.push(reference);
        }
        for _ in 0..message.stream_count {
            received.streams.push(self.open_incoming_stream(session, create_terms(self)));
        }
        if let Payload::Inline(bytes) = message.payload {
            received.payload = bytes.to_vec();
        }
        received
    }

    /// Releases what the sender set up for a message that is not delivered.
    pub(super) fn refuse_message(&mut self, session: SessionId, message: Message<'_>, error: &StreamError) {
        let channel_count = message.stream_count + usize::from(matches!(message.payload, Payload::Channel { .. }));
        if channel_count > 0 {
            self.refuse_incoming_streams(session, channel_count as u64, error.clone());
        }
        for descriptor in message.references {
            self.refuse_descriptor(session, descriptor);
        }
    }

    pub(super) fn discard_message(&mut self, message: IncomingMessage) {
        message.references.into_iter().for_each(|reference| self.release_reference(reference));
        message.streams.into_iter().for_each(|stream| self.close_stream(stream));
    }
}
