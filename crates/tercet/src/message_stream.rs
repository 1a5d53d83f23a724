//! Streams of typed messages, framed on a byte stream (`journal/message-streams.md`).
//!
//! A frame is a kind byte, a 32-bit big-endian length, and a payload of that length.

use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{fmt, io};

use bytes::{Buf, Bytes};
use futures_core::Stream;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncBufRead;

use crate::ByteStream;
use crate::payload::{Encoded, decode_payload};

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
/// # tercet::__doctest!(|node, counter| {
/// let mut messages = LogRef::new(&node, Server).tail().await?;
/// assert_eq!(messages.next_message().await?, Some(7));
/// assert!(matches!(messages.next_message().await, Err(tercet::MessageError::Application(_))));
/// # });
/// ```
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "", deserialize = "T: Deserialize<'de>, E: Deserialize<'de>"), from = "Fields<T, E>")]
pub struct MessageStream<T, E = String> {
    #[serde(rename = "$messages")]
    bytes: ByteStream,
    /// The part of the next frame that has arrived, if it spans chunks.
    #[serde(skip_serializing_if = "Vec::is_empty", serialize_with = "refuse_partial_frame")]
    partial_frame: Vec<u8>,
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

impl<T, E> MessageStream<T, E> {
    /// Creates a stream of the items of `source`, up to its first error. It is polled only as fast as the receiver reads.
    pub fn from_stream(source: impl Stream<Item = Result<T, E>> + Send + 'static) -> Self
    where
        T: Serialize,
        E: Serialize,
    {
        Self::from_frames(ByteStream::from_stream(FrameEncoder { source: Some(Box::pin(source)), failure: None }))
    }

    /// Interprets the byte stream under the key `$messages`, which is how a [`Value`](crate::Value) holds a message stream.
    pub fn from_frames(bytes: ByteStream) -> Self {
        Self { bytes, partial_frame: Vec::new(), types: PhantomData }
    }
}

impl<T: DeserializeOwned, E: DeserializeOwned> MessageStream<T, E> {
    /// Returns the next message, or `None` after the last message or an error. It is cancel safe.
    pub async fn next_message(&mut self) -> Result<Option<T>, MessageError<E>> {
        std::future::poll_fn(|context| Pin::new(&mut *self).poll_next(context)).await.transpose()
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<T>, MessageError<E>>> {
        let Some(mut frame) = ready!(self.poll_frame(context))? else { return Poll::Ready(Ok(None)) };
        let kind = frame[0];
        frame.drain(..HEADER_BYTES);
        let describe_error = |cause| create_data_error(format!("cannot decode a message: {cause}"));
        Poll::Ready(match kind {
            ITEM_KIND => Ok(Some(decode_payload(frame).map_err(describe_error)?)),
            ERROR_KIND => Err(MessageError::Application(decode_payload(frame).map_err(describe_error)?)),
            _ => Err(create_data_error(format!("a message has the unknown kind {kind}")).into()),
        })
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Vec<u8>>>> {
        let Self { bytes, partial_frame, .. } = self;
        while partial_frame.len() < compute_frame_length(partial_frame)? {
            let available = ready!(Pin::new(&mut *bytes).poll_fill_buf(context))?;
            let prefix = match (available, &partial_frame[..]) {
                ([], []) => return Poll::Ready(Ok(None)),
                ([], _) => return Poll::Ready(Err(create_data_error("the stream ended inside a message".into()))),
                (prefix, []) | (_, prefix) => prefix,
            };
            let length = available.len().min(compute_frame_length(prefix)? - partial_frame.len());
            partial_frame.extend_from_slice(&available[..length]);
            Pin::new(&mut *bytes).consume(length);
        }
        Poll::Ready(Ok(Some(std::mem::take(partial_frame))))
    }
}

impl<T: DeserializeOwned, E: DeserializeOwned> Stream for MessageStream<T, E> {
    type Item = Result<T, MessageError<E>>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let result = ready!(self.poll_message(context));
        if result.is_err() {
            // Dropping the byte stream stops its sender.
            *self = Self::from_frames(Bytes::new().into());
        }
        Poll::Ready(result.transpose())
    }
}

impl<T, E> From<Fields<T, E>> for MessageStream<T, E> {
    fn from(fields: Fields<T, E>) -> Self {
        Self::from_frames(fields.bytes)
    }
}

impl<T, E> fmt::Debug for MessageStream<T, E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MessageStream").finish_non_exhaustive()
    }
}

/// Converts messages to chunks of frames.
struct FrameEncoder<S> {
    /// `None` after its last item.
    source: Option<Pin<Box<S>>>,
    /// Reported after the messages that preceded it.
    failure: Option<io::Error>,
}

impl<T: Serialize, E: Serialize, S: Stream<Item = Result<T, E>>> Stream for FrameEncoder<S> {
    type Item = io::Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut chunk = Vec::new();
        while chunk.len() < BATCH_BYTES
            && let Some(source) = &mut self.source
            && let Poll::Ready(item) = source.as_mut().poll_next(context)
        {
            self.failure = match &item {
                Some(Ok(message)) => append_frame(&mut chunk, ITEM_KIND, message).err(),
                Some(Err(error)) => append_frame(&mut chunk, ERROR_KIND, error).err(),
                None => None,
            };
            if self.failure.is_some() || !matches!(item, Some(Ok(_))) {
                self.source = None;
            }
        }
        match (chunk.is_empty(), &self.source) {
            (false, _) => Poll::Ready(Some(Ok(chunk.into_boxed_slice().into()))),
            (true, Some(_)) => Poll::Pending,
            (true, None) => Poll::Ready(self.failure.take().map(Err)),
        }
    }
}

fn append_frame(chunk: &mut Vec<u8>, kind: u8, message: &impl Serialize) -> io::Result<()> {
    let Encoded { payload, attachments: None } = Encoded::new(message).map_err(create_data_error)? else {
        return Err(create_data_error("a message cannot contain a reference or a stream; pass it in a call".into()));
    };
    check_message_length(payload.len())?;
    chunk.push(kind);
    chunk.extend_from_slice(&(payload.len() as u32).to_be_bytes());
    chunk.extend_from_slice(&payload);
    Ok(())
}

/// Returns the length of the frame that starts with `prefix`, or that of a header if `prefix` is shorter.
#[inline]
fn compute_frame_length(prefix: &[u8]) -> io::Result<usize> {
    let length = prefix.get(1..HEADER_BYTES).map_or(0, |mut length| length.get_u32() as usize);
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

fn create_data_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
