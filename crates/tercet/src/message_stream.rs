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
use crate::payload::{append_data, decode_buffer};

const ITEM_KIND: u8 = 0;
const ERROR_KIND: u8 = 1;
const HEADER_BYTES: usize = 5;
/// Bounds what a sender can make a reader hold outside the node's memory limits.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The largest buffer that a reader keeps between messages.
const MAX_KEPT_BYTES: usize = 4 << 10;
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
    /// The part of the next frame that has arrived. Its buffer is reused.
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
        let mut source = Box::pin(source);
        Self::from_frames(encode_frames(move |context| {
            source.as_mut().poll_next(context).map_err(MessageError::Application)
        }))
    }

    /// Returns the byte stream for the key `$messages` of a [`Value`](crate::Value). `source` can also fail the stream.
    pub fn create_frames(source: impl Stream<Item = Result<T, MessageError<E>>> + Send + 'static) -> ByteStream
    where
        T: Serialize,
        E: Serialize,
    {
        let mut source = Box::pin(source);
        encode_frames(move |context| source.as_mut().poll_next(context))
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

    #[inline]
    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<T>, MessageError<E>>> {
        let Some(kind) = ready!(self.poll_frame(context))? else { return Poll::Ready(Ok(None)) };
        Poll::Ready(match kind {
            ITEM_KIND => Ok(Some(self.decode_frame()?)),
            ERROR_KIND => Err(MessageError::Application(self.decode_frame()?)),
            _ => Err(create_data_error(format!("a message has the unknown kind {kind}")).into()),
        })
    }

    #[inline]
    fn decode_frame<V: DeserializeOwned>(&mut self) -> io::Result<V> {
        let result = decode_buffer(&mut self.partial_frame, HEADER_BYTES);
        self.partial_frame.shrink_to(MAX_KEPT_BYTES);
        result.map_err(|cause| create_data_error(format!("cannot decode a message: {cause}")))
    }

    /// Completes `partial_frame`, and returns its kind.
    #[inline]
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<u8>>> {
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
        Poll::Ready(Ok(Some(partial_frame[0])))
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

fn encode_frames<T: Serialize, E: Serialize>(
    poll_source: impl FnMut(&mut Context<'_>) -> Poll<Option<Result<T, MessageError<E>>>> + Send + Unpin + 'static,
) -> ByteStream {
    ByteStream::from_stream(FrameEncoder { source: Some(poll_source), failure: None })
}

/// Converts messages to chunks of frames.
struct FrameEncoder<F> {
    /// `None` after its last item.
    source: Option<F>,
    /// Reported after the messages that preceded it.
    failure: Option<io::Error>,
}

impl<T: Serialize, E: Serialize, F> Stream for FrameEncoder<F>
where
    F: FnMut(&mut Context<'_>) -> Poll<Option<Result<T, MessageError<E>>>> + Unpin,
{
    type Item = io::Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut chunk = Vec::new();
        while chunk.len() < BATCH_BYTES
            && let Some(poll_source) = &mut self.source
            && let Poll::Ready(item) = poll_source(context)
        {
            let is_last = !matches!(item, Some(Ok(_)));
            self.failure = match item {
                Some(Ok(message)) => append_frame(&mut chunk, ITEM_KIND, &message).err(),
                Some(Err(MessageError::Application(error))) => append_frame(&mut chunk, ERROR_KIND, &error).err(),
                Some(Err(MessageError::Stream(error))) => Some(error),
                None => None,
            };
            if is_last || self.failure.is_some() {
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

#[inline]
fn append_frame(chunk: &mut Vec<u8>, kind: u8, message: &impl Serialize) -> io::Result<()> {
    let start = chunk.len();
    chunk.extend_from_slice(&[kind; HEADER_BYTES]);
    let result = append_data(chunk, message).map_err(create_data_error);
    let length = chunk.len() - start - HEADER_BYTES;
    chunk[start + 1..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
    result.and_then(|()| check_message_length(length)).inspect_err(|_| chunk.truncate(start))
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
