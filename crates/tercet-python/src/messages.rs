//! The encoding and decoding of message streams. `tercet._messages` has the public class.

use std::io;
use std::sync::OnceLock;
use std::task::{Poll, ready};

use futures_util::{StreamExt, stream};
use pyo3::exceptions::{PyStopAsyncIteration, PyStopIteration};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyType};
use tercet::__private::Upstream;
use tercet::{MessageError, MessageStream, Value};
use tokio::sync::mpsc;

use crate::error::{Error, allocate_instance, create_application_error};
use crate::fork::{LazyImport, ProcessLocal, Slot};
use crate::operation::{NONE, Operation};
use crate::poll_slot::PollSlot;
use crate::read_queue::ReadQueue;
use crate::received_value::ReceivedValue;
use crate::stream::{ByteStream, CONSUMED};
use crate::time_slice::yield_if_due;
use crate::timings::StreamTracker;
use crate::upstream::{Upstreams, find_latest_reads, record_read};
use crate::value::to_value;

/// The key under which a value holds the byte stream of a message stream.
pub const MESSAGES_KEY: &str = "$messages";
const AFTER_FINAL_ERROR: &str = "the stream has ended with an ApplicationError, which an earlier read has raised";
/// How far a source runs ahead of its stream.
const MAX_QUEUED_MESSAGES: usize = 32;

/// `None` is the end of a complete stream.
type Item = Option<Result<Value, MessageError<Value>>>;

/// The sending end. Only the first of `finish`, `fail` and `abort` counts, and dropping it without one fails the stream.
#[pyclass(module = "tercet._native", frozen)]
pub struct MessageWriter {
    /// Each item has the streams that its source has read last.
    sender: ProcessLocal<mpsc::Sender<(Item, Upstreams)>>,
    /// Lets the stream end without waiting for its receiver.
    last_permit: Slot<mpsc::OwnedPermit<(Item, Upstreams)>>,
}

impl MessageWriter {
    fn send_last(&self, item: Item) -> PyResult<()> {
        let permit = self.last_permit.lock()?.take();
        _ = permit.map(|permit| permit.send((item, Upstreams::default())));
        Ok(())
    }
}

#[pymethods]
impl MessageWriter {
    /// Returns a writer, and the frames of the messages that are sent to it.
    #[staticmethod]
    fn pipe() -> (Self, ByteStream) {
        let (sender, mut receiver) = mpsc::channel::<(Item, Upstreams)>(MAX_QUEUED_MESSAGES);
        let last_permit = Slot::new(sender.clone().try_reserve_owned().expect("a new channel has capacity"));
        let create_error = || Some(Err(io::Error::other("the source of the MessageStream was dropped").into()));
        let items = stream::poll_fn(move |context| {
            let (item, upstreams) =
                ready!(receiver.poll_recv(context)).unwrap_or_else(|| (create_error(), Upstreams::default()));
            upstreams.iter().for_each(|upstream| upstream.record_read(context));
            Poll::Ready(item)
        });
        let frames = ByteStream::from_local(MessageStream::<Value, Value>::create_frames(items));
        (Self { sender: ProcessLocal::new(sender), last_permit }, frames)
    }

    /// The operation's result is false if the stream is closed.
    fn send(&self, message: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let (sender, upstreams) = (self.sender.get()?.clone(), find_latest_reads(message.py())?);
        let (turn, message) = (yield_if_due(message.py())?, to_value(message)?);
        Ok(Operation::new(async move {
            let is_open = sender.send((Some(Ok(message)), upstreams)).await.is_ok();
            turn.await;
            Ok(is_open)
        }))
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

    #[getter]
    fn is_closed(&self) -> Result<bool, Error> {
        Ok(self.sender.get()?.is_closed())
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

/// The base class of `MessageStream`, and its receiving end.
///
/// A read takes one message and returns it without running bytecode, so neither a cancellation nor an exception from a
/// signal handler loses one.
#[pyclass(module = "tercet._native", frozen, subclass)]
pub struct MessageReader {
    /// `None` after `close`.
    source: PollSlot<Source>,
    reads: ReadQueue,
    /// Set in a received stream.
    upstream: OnceLock<Option<Upstream>>,
}

enum Source {
    /// Nothing has been read, so the stream can be sent.
    Frames(ByteStream),
    Messages(MessageStream<Value, Value>),
    /// The last message was read.
    Complete,
    /// A read has got the error, with this text. No later one may see a regular end.
    Failed(String),
}

impl MessageReader {
    /// Creates a `MessageStream` that reads `frames`.
    pub fn from_frames(py: Python<'_>, frames: tercet::ByteStream) -> PyResult<Bound<'_, PyAny>> {
        static CLASS: LazyImport = LazyImport::new();
        let stream =
            allocate_instance(CLASS.import(py, "tercet._messages", "MessageStream")?.cast::<PyType>()?.clone(), [])?;
        let reader = stream.cast::<Self>()?.get();
        _ = reader.upstream.set(frames.find_upstream());
        *reader.source.lock()? = Some(Source::Frames(ByteStream::from_received(frames)));
        Ok(stream)
    }

    /// Passes the frames to `use_frames`, unless the stream was read or closed.
    pub fn with_frames<T>(&self, use_frames: impl FnOnce(&ByteStream) -> Result<T, Error>) -> Result<T, Error> {
        match &*self.source.lock()? {
            Some(Source::Frames(frames)) => use_frames(frames),
            _ => Err(CONSUMED),
        }
    }

    /// The operation raises the exception of `create_end` after the last message.
    fn read_message(&self, py: Python<'_>, create_end: fn() -> PyErr) -> PyResult<Operation> {
        record_read(py, self.upstream.get().and_then(Option::as_ref))?;
        let slot = self.source.clone();
        self.reads.create_read(py, &self.source, yield_if_due(py)?, move |source, context| {
            if let Some(Source::Frames(frames)) = source {
                *source = Some(Source::Messages(MessageStream::from_frames(frames.take_inner()?)));
            }
            let item = match source {
                Some(Source::Messages(messages)) => ready!(messages.poll_next_unpin(context)),
                Some(Source::Failed(text)) => return Poll::Ready(Err(Error::Stream(text.clone()))),
                _ => None,
            };
            match &item {
                None if source.is_some() => *source = Some(Source::Complete),
                Some(Err(MessageError::Stream(error))) => *source = Some(Source::Failed(error.to_string())),
                Some(Err(MessageError::Application(_))) => *source = Some(Source::Failed(AFTER_FINAL_ERROR.into())),
                _ => {}
            }
            Poll::Ready(Ok(ReceivedItem { item, source: slot.clone(), create_end }))
        })
    }
}

#[pymethods]
impl MessageReader {
    /// The arguments are those of the subclass.
    #[new]
    #[pyo3(signature = (*_arguments, **_keywords))]
    fn new(_arguments: &Bound<'_, PyTuple>, _keywords: Option<&Bound<'_, PyDict>>) -> Self {
        Self { source: PollSlot::new(None), reads: ReadQueue::new(), upstream: OnceLock::new() }
    }

    fn _set_frames(&self, frames: &ByteStream) -> Result<(), Error> {
        *self.source.lock()? = Some(Source::Frames(ByteStream::from_local(frames.take_inner()?)));
        Ok(())
    }

    /// Whether the iteration has ended with the stream itself, and not by an error or `close`.
    #[getter]
    fn _is_complete(&self) -> Result<bool, Error> {
        Ok(matches!(*self.source.lock()?, Some(Source::Complete)))
    }

    #[getter]
    fn _has_ended(&self) -> Result<bool, Error> {
        Ok(!matches!(*self.source.lock()?, Some(Source::Frames(_) | Source::Messages(_))))
    }

    /// Returns a handle that tells where the stream's time went. Call it before the stream is sent or read.
    fn track_timings(&self) -> Result<StreamTracker, Error> {
        self.with_frames(ByteStream::track_timings)
    }

    /// Discards the rest of the stream, which stops its source. A read in progress ends the iteration.
    fn close(&self) {
        self.source.clear();
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        self.read_message(py, || PyStopIteration::new_err(()))?.wait(py)
    }

    fn __aiter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __anext__(&self, py: Python<'_>) -> PyResult<Operation> {
        self.read_message(py, || PyStopAsyncIteration::new_err(()))
    }
}

/// Converts to a message, or else raises the exception that ends the iteration. An invalid message fails `source`.
struct ReceivedItem {
    item: Item,
    source: PollSlot<Source>,
    create_end: fn() -> PyErr,
}

impl<'py> IntoPyObject<'py> for ReceivedItem {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let convert = |value| {
            ReceivedValue(value).into_pyobject(py).map_err(|error| {
                let text = format!("cannot decode a message: {error}");
                _ = self.source.lock().map(|mut source| source.replace(Source::Failed(text.clone())));
                self.source.wake_waiters();
                PyErr::from(Error::Stream(text))
            })
        };
        match self.item {
            Some(Ok(message)) => convert(message),
            Some(Err(MessageError::Application(error))) => {
                convert(error).and_then(create_application_error).and_then(Err)
            }
            Some(Err(MessageError::Stream(error))) => Err(Error::from_stream(error).into()),
            None => Err((self.create_end)()),
        }
    }
}
