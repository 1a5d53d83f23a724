//! Building and receiving the arguments and results of calls.

use bytes::Bytes;
use tercet_check::{CallId, Event, ReferenceId};
use tercet_proto::{IncomingMessage, OutgoingMessage, RequestId};

use super::Application;
use super::stream::Direction;
use crate::content::{KIB, MAX_INLINE_BYTES, slice_content};
use crate::ledger::{Detail, MessageDescription};
use crate::random::Random;
use crate::simulation::World;

const MAX_ATTACHMENTS: usize = 4;
/// One message in this many has up to `MAX_WIDE_GIFTS` gifts if it has any, so that its certificates form groups.
const WIDE_MESSAGE_INTERVAL: usize = 16;
const MAX_WIDE_GIFTS: usize = 10;

#[derive(Clone, Copy)]
pub enum Role {
    /// The end of each stream resumes `handler`.
    Arguments {
        handler: Option<RequestId>,
    },
    Result,
}

impl Application {
    /// Adds random gifts and streams to `message`. The streams start with [`Application::start_streams`].
    pub(super) fn add_attachments(&mut self, world: &mut World, message: &mut OutgoingMessage, gift_probability: f64) {
        let message_index = parse_message_index(&message.payload);
        let is_wide = message_index % WIDE_MESSAGE_INTERVAL == WIDE_MESSAGE_INTERVAL - 1;
        while message.count_gifts() < if is_wide { MAX_WIDE_GIFTS } else { MAX_ATTACHMENTS }
            && !self.references.is_empty()
            && world.random.draw_bool(if is_wide && message.count_gifts() > 0 { 0.9 } else { gift_probability })
        {
            let name = self.add_gift(world, message);
            world.ledger.messages[message_index].references.push(name);
        }
        while message.streams.len() < MAX_ATTACHMENTS && world.random.draw_bool(world.scenario.program.stream) {
            let max_length = world.random.choose_item([0, 100, 8 * KIB, 8 * KIB, 100 * KIB, 700 * KIB]);
            let content = draw_content(&mut world.random, max_length.max(world.scenario.program.min_stream_limit));
            let description = &mut world.ledger.messages[message_index];
            description.streams.push(content.clone());
            let (id, call) = (self.endpoint.create_stream(None), description.call);
            self.insert_stream(world, id, call, content, Direction::Outgoing);
            message.streams.push(id);
        }
    }

    /// Takes ownership of the gifts and streams of `message`.
    pub(super) fn receive_attachments(&mut self, world: &mut World, message: IncomingMessage, role: Role) {
        let description = find_description(world, &message.payload);
        let call = description.call;
        assert_eq!(message.references.len(), description.references.len(), "reference count in a message of {call}");
        assert_eq!(message.streams.len(), description.streams.len(), "stream count in a message of {call}");
        let (handler, returning_call) = match role {
            Role::Arguments { handler } => (handler, None),
            Role::Result => (None, Some(call)),
        };
        for (id, name) in message.references.into_iter().zip(description.references) {
            self.receive_gift(world, id, name, returning_call);
        }
        for (&id, content) in message.streams.iter().zip(description.streams) {
            self.insert_stream(world, id, call, content, Direction::Incoming { handler });
        }
        self.start_streams(world, &message.streams);
    }
}

/// Creates the arguments or the result of `call`, without attachments.
pub fn create_message(
    world: &mut World,
    call: CallId,
    pipelined_reference: Option<ReferenceId>,
    is_reply: bool,
) -> OutgoingMessage {
    let max_length = match world.random.draw_bool(world.scenario.program.large_message) {
        _ if is_reply && world.random.draw_bool(world.scenario.program.large_reply) => 100 * KIB,
        true => {
            world.random.choose_item([3 * KIB, 3 * KIB, 20 * KIB, 70 * KIB, 160 * KIB])
                * world.scenario.program.large_message_factor
        }
        false => world.random.choose_item([0, 40, 40, 600]),
    };
    let payload =
        [&world.ledger.messages.len().to_le_bytes()[..], &draw_content(&mut world.random, max_length)].concat();
    world.ledger.messages.push(MessageDescription { call, references: vec![], streams: vec![], pipelined_reference });
    OutgoingMessage { payload, ..OutgoingMessage::default() }
}

/// Exempts `call` from its time bound if `payload` exceeds `MAX_INLINE_BYTES`.
pub fn record_large_payload(world: &mut World, call: CallId, payload: &[u8]) {
    if payload.len() > MAX_INLINE_BYTES
        && let Some(Event::Send { streaming, .. }) = world.ledger.complete_event(Detail::LargePayload(call))
    {
        *streaming = true;
        world.ledger.large_payload_references.insert(call.reference);
    }
}

pub fn find_description(world: &World, payload: &[u8]) -> MessageDescription {
    world.ledger.messages[parse_message_index(payload)].clone()
}

fn parse_message_index(payload: &[u8]) -> usize {
    usize::from_le_bytes(*payload.first_chunk().expect("a payload starts with its message index"))
}

fn draw_content(random: &mut Random, max_length: usize) -> Bytes {
    let length = random.draw_integer(max_length / 2..=max_length);
    slice_content(random.draw_integer(0..=1024 * KIB - length), length)
}
