//! Streams of typed messages, framed on a byte stream (`journal/decisions/applications/message-streams.md`).
//!
//! A frame is a kind byte, a 32-bit big-endian length, and a payload of that length.

use std::borrow::Cow;
use std::io;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncBufRead;

use crate::ByteStream;
use crate::payload::{Encoder, decode_buffer};

const ITEM_KIND: u8 = 0;
const ERROR_KIND: u8 = 1;
const HEADER_BYTES: usize = 5;
/// Bounds what a sender can make a reader hold outside the node's memory limits.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Messages that are ready together share a chunk of about this size.
const BATCH_BYTES: usize = 64 << 10;

/// A sequence of messages of type `T`, as an argument or result of a call. Its sender can end it with an error `E`.
///
/// It has the back-pressure and the timeout of a [`ByteStream`]: for a stream that may stay quiet, make the call with
/// `.timeout(Duration::MAX)`. An error is its last item, so a stream that ends without one is complete. A message has at
/// most 4 MiB, and contains no references or streams.
///
/// ```
/// use tercet::MessageStream;
///
/// #[tercet::interface]
/// trait Log {
///     async fn tail(&self) -> MessageStream<u32>;
/// }
///
/// struct Server;
///
/// impl Log for Server {
///     async fn tail(&self) -> MessageStream<u32> {
///         MessageStream::from_stream(futures_util::stream::iter([Ok(7), Err("disk full".to_owned())]))
///     }
/// }
///
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// let mut messages = LogRef::new(&node, Server).tail().await?;
/// assert_eq!(messages.next_message().await?, Some(7));
/// assert!(matches!(messages.next_message().await, Err(tercet::MessageError::Application(_))));
/// # Ok(()) });
/// ```
#[derive(Serialize, Deserialize, derive_more::Debug)]
#[debug("MessageStream {{ .. }}")]
#[serde(bound(serialize = "", deserialize = "T: Deserialize<'de>, E: Deserialize<'de>"), from = "Fields<T, E>")]
pub struct MessageStream<T, E = String> {
    #[serde(rename = "$messages")]
    bytes: ByteStream,
    /// The part of the next frame that has arrived.
    #[serde(skip_serializing_if = "Vec::is_empty", serialize_with = "refuse_partial_frame")]
    partial_frame: Vec<u8>,
    #[serde(skip)]
    has_failed: bool,
    #[serde(skip)]
    types: PhantomData<fn() -> (T, E)>,
}

/// Only `$messages` is sent. The other fields lead reflection to the types of the messages.
#[derive(Deserialize)]
struct Fields<T, E> {
    #[serde(rename = "$messages")]
    bytes: ByteStream,
    _item: Option<T>,
    _error: Option<E>,
}

/// Why a [`MessageStream`] ended before it was complete.
#[derive(Debug, thiserror::Error)]
pub enum MessageError<E = String> {
    /// The sender ended the stream with this error.
    #[error("the sender ended the stream with an error: {0:?}")]
    Application(E),
    /// The byte stream failed, or a message could not be encoded or decoded.
    #[error(transparent)]
    Stream(#[from] io::Error),
}

impl<T: Serialize + 'static, E: Serialize + 'static> MessageStream<T, E> {
    /// Creates a stream of the items of `source`, up to its first error. It is polled only as fast as the receiver reads.
    pub fn from_stream(source: impl Stream<Item = Result<T, E>> + Send + 'static) -> Self {
        Self::from_frames(Self::create_frames(source.map_err(MessageError::Application)))
    }

    /// Returns the byte stream for the key `$messages` of a [`Value`](crate::Value). `source` can also fail the stream.
    pub fn create_frames(source: impl Stream<Item = Result<T, MessageError<E>>> + Send + 'static) -> ByteStream {
        // A failure is reported after the messages that preceded it.
        let (mut source, mut failure, mut capacity) = (Some(Box::pin(source)), None, 0);
        ByteStream::from_stream(stream::poll_fn(move |context| {
            let mut encoder = Encoder::new(Vec::with_capacity(capacity));
            while encoder.output.len() < BATCH_BYTES
                && let Some(items) = &mut source
                && let Poll::Ready(item) = items.poll_next_unpin(context)
            {
                let result = match item {
                    Some(Ok(message)) => match append_frame(&mut encoder, ITEM_KIND, &message) {
                        Ok(()) => continue,
                        error => error,
                    },
                    Some(Err(MessageError::Application(error))) => append_frame(&mut encoder, ERROR_KIND, &error),
                    Some(Err(MessageError::Stream(error))) => Err(error),
                    None => Ok(()),
                };
                (source, failure) = (None, result.err());
            }
            // The next chunk is usually about as long.
            capacity = encoder.output.len().min(BATCH_BYTES) / 8 * 9;
            match (encoder.output.is_empty(), &source) {
                (false, _) => Poll::Ready(Some(Ok(encoder.output.into_boxed_slice().into()))),
                (true, Some(_)) => Poll::Pending,
                (true, None) => Poll::Ready(failure.take().map(Err)),
            }
        }))
    }
}

impl<T, E> MessageStream<T, E> {
    /// Like [`ByteStream::track_timings`].
    pub fn track_timings(&self) -> crate::StreamTracker {
        self.bytes.track_timings()
    }

    /// Interprets the byte stream under the key `$messages`, which is how a [`Value`](crate::Value) holds a message stream.
    pub fn from_frames(bytes: ByteStream) -> Self {
        Self { bytes, partial_frame: Vec::new(), has_failed: false, types: PhantomData }
    }
}

impl<T: DeserializeOwned, E: DeserializeOwned> MessageStream<T, E> {
    /// Returns the next message, or `None` at the end of a complete stream. After an error, every call fails. It is cancel safe.
    pub async fn next_message(&mut self) -> Result<Option<T>, MessageError<E>> {
        if self.has_failed {
            return Err(
                io::Error::other("the stream has ended with an error, which an earlier read has returned").into()
            );
        }
        std::future::poll_fn(|context| Pin::new(&mut *self).poll_next(context)).await.transpose()
    }

    /// Decodes a frame inside a chunk in place, and collects any other in `partial_frame`.
    #[inline]
    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<T, MessageError<E>>>> {
        let Self { bytes, partial_frame, .. } = self;
        while partial_frame.len() < compute_frame_length(partial_frame)? {
            let available = ready!(Pin::new(&mut *bytes).poll_fill_buf(context))?;
            let frame_length = match (available, &partial_frame[..]) {
                ([], []) => return Poll::Ready(None),
                ([], _) => Err(create_data_error("the stream ended inside a message"))?,
                (prefix, []) | (_, prefix) => compute_frame_length(prefix)?,
            };
            let length = available.len().min(frame_length - partial_frame.len());
            if length == frame_length {
                let message = decode_message(available[..length].into());
                Pin::new(bytes).consume(length);
                return Poll::Ready(Some(message));
            }
            partial_frame.extend_from_slice(&available[..length]);
            Pin::new(&mut *bytes).consume(length);
        }
        Poll::Ready(Some(decode_message(std::mem::take(partial_frame).into())))
    }
}

impl<T: DeserializeOwned, E: DeserializeOwned> Stream for MessageStream<T, E> {
    type Item = Result<T, MessageError<E>>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let result = ready!(self.poll_message(context));
        if let Some(Err(_)) = result {
            // Dropping the byte stream stops its sender.
            *self = Self { has_failed: true, ..Self::from_frames(ByteStream::new_consumed()) };
        }
        Poll::Ready(result)
    }
}

impl<T, E> From<Fields<T, E>> for MessageStream<T, E> {
    fn from(fields: Fields<T, E>) -> Self {
        Self::from_frames(fields.bytes)
    }
}

#[inline]
fn append_frame(encoder: &mut Encoder, kind: u8, message: &impl Serialize) -> io::Result<()> {
    let start = encoder.output.len();
    encoder.output.extend_from_slice(&[kind; HEADER_BYTES]);
    let result = encoder.append_payload(message).map_err(create_data_error);
    let chunk = &mut encoder.output;
    let length = chunk.len() - start - HEADER_BYTES;
    chunk[start + 1..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
    result.and_then(|()| check_message_length(length)).inspect_err(|_| chunk.truncate(start))
}

#[inline(always)]
fn decode_message<T: DeserializeOwned, E: DeserializeOwned>(frame: Cow<'_, [u8]>) -> Result<T, MessageError<E>> {
    let explain = |cause| create_data_error(format_args!("cannot decode a message: {cause}"));
    match frame[0] {
        ITEM_KIND => Ok(decode_buffer(frame, HEADER_BYTES).map_err(explain)?),
        ERROR_KIND => Err(MessageError::Application(decode_buffer(frame, HEADER_BYTES).map_err(explain)?)),
        kind => Err(create_data_error(format_args!("a message has the unknown kind {kind}")).into()),
    }
}

/// Returns the length of the frame that starts with `prefix`, or that of a header if `prefix` is shorter.
#[inline]
fn compute_frame_length(prefix: &[u8]) -> io::Result<usize> {
    let length =
        prefix.first_chunk::<HEADER_BYTES>().map_or(0, |&[_, length @ ..]| u32::from_be_bytes(length) as usize);
    check_message_length(length).map(|()| HEADER_BYTES + length)
}

#[inline]
fn check_message_length(length: usize) -> io::Result<()> {
    if length > MAX_MESSAGE_BYTES {
        return Err(create_data_error(format!("a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES}")));
    }
    Ok(())
}

fn refuse_partial_frame<S: serde::Serializer>(_: &[u8], _: S) -> Result<S::Ok, S::Error> {
    Err(serde::ser::Error::custom("a partially read `MessageStream` cannot be passed on"))
}

#[cold]
fn create_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}
