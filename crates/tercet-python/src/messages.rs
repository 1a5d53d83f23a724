//! The encoding and decoding of message streams. `tercet._messages` has the public class.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use futures_util::{StreamExt, stream};
use pyo3::prelude::*;
use tercet::{MessageError, MessageStream, Value};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::error::Error;
use crate::fork::{ProcessLocal, Slot};
use crate::operation::{NONE, Operation};
use crate::stream::ByteStream;
use crate::value::{ReceivedValue, to_value};

/// The key under which a value holds the byte stream of a message stream.
pub const MESSAGES_KEY: &str = "$messages";
/// How far a source runs ahead of its stream.
const MAX_QUEUED_MESSAGES: usize = 32;
/// Bounds the time for which one read blocks an event loop.
const MAX_MESSAGES_PER_READ: usize = 256;

/// `None` is the end of a complete stream.
type Item = Option<Result<Value, MessageError<Value>>>;

/// The sending end. Only the first of `finish`, `fail` and `abort` counts, and dropping it without one fails the stream.
#[pyclass(module = "tercet._native", frozen)]
pub struct MessageWriter {
    sender: ProcessLocal<mpsc::Sender<Item>>,
    /// Lets the stream end without waiting for its receiver.
    last_permit: Slot<mpsc::OwnedPermit<Item>>,
}

impl MessageWriter {
    fn send_last(&self, item: Item) -> PyResult<()> {
        let permit = self.last_permit.lock()?.take();
        _ = permit.map(|permit| permit.send(item));
        Ok(())
    }
}

#[pymethods]
impl MessageWriter {
    /// Returns a writer, and the frames of the messages that are sent to it.
    #[staticmethod]
    fn pipe() -> (Self, ByteStream) {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_MESSAGES);
        let last_permit = Slot::new(sender.clone().try_reserve_owned().expect("a new channel has capacity"));
        let create_error = || Some(Err(io::Error::other("the source of the MessageStream was dropped").into()));
        let items =
            stream::poll_fn(move |context| receiver.poll_recv(context).map(|item| item.unwrap_or_else(create_error)));
        let frames = ByteStream::from_local(MessageStream::<Value, Value>::create_frames(items));
        (Self { sender: ProcessLocal::new(sender), last_permit }, frames)
    }

    /// The operation's result is false if the stream is closed.
    fn send(&self, message: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let (sender, message) = (self.sender.get()?.clone(), to_value(message)?);
        Ok(Operation::new(async move { Ok(sender.send(Some(Ok(message))).await.is_ok()) }))
    }

    fn finish(&self) -> PyResult<()> {
        self.send_last(None)
    }

    fn fail(&self, error: &Bound<'_, PyAny>) -> PyResult<()> {
        self.send_last(Some(Err(MessageError::Application(to_value(error)?))))
    }

    fn abort(&self, message: String) -> PyResult<()> {
        self.send_last(Some(Err(io::Error::other(message).into())))
    }

    /// Waits until the stream has ended, failed or was dropped.
    fn closed(&self) -> PyResult<Operation> {
        let sender = self.sender.get()?.clone();
        Ok(Operation::new(async move {
            sender.closed().await;
            Ok(NONE)
        }))
    }
}

/// The receiving end.
#[pyclass(module = "tercet._native", frozen)]
pub struct MessageReader {
    stream: Slot<MessageStream<Value, Value>>,
    closed: ProcessLocal<CancellationToken>,
}

#[pymethods]
impl MessageReader {
    #[new]
    fn new(frames: &ByteStream) -> Result<Self, Error> {
        let stream = Slot::new(MessageStream::from_frames(frames.take_inner()?));
        Ok(Self { stream, closed: ProcessLocal::new(CancellationToken::new()) })
    }

    /// Waits for a batch of pairs of a kind and a value. Any kind but "message" is the stream's last.
    fn read_items(&self) -> Result<Operation, Error> {
        let (slot, closed) = (self.stream.clone(), self.closed.get()?.clone());
        let read = poll_fn(move |context| {
            let (mut slot, mut items) = (slot.lock()?, Vec::new());
            let Some(stream) = slot.as_mut() else { return Poll::Ready(Ok(items)) };
            while items.len() < MAX_MESSAGES_PER_READ
                && items.last().is_none_or(|(kind, _)| *kind == "message")
                && let Poll::Ready(item) = stream.poll_next_unpin(context)
            {
                let (kind, value) = match item {
                    Some(Ok(message)) => ("message", message),
                    Some(Err(MessageError::Application(error))) => ("error", error),
                    Some(Err(MessageError::Stream(error))) => ("failure", error.to_string().into()),
                    None => ("end", Value::Null),
                };
                items.push((kind, ReceivedValue(value)));
            }
            if items.is_empty() { Poll::Pending } else { Poll::Ready(Ok(items)) }
        });
        Ok(Operation::new(async move { closed.run_until_cancelled(read).await.unwrap_or(Ok(Vec::new())) }))
    }

    /// Also ends a read in progress, with an empty batch.
    fn close(&self) {
        _ = self.closed.get().map(CancellationToken::cancel);
        self.stream.clear();
    }
}
