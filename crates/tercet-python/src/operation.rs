//! A Rust future that Python can await or block on.

use std::future::Future;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use crate::error::Error;
use crate::fork::ProcessLocal;
use crate::runtime::ensure_runtime;

/// Longest delay before a blocked thread handles a signal such as SIGINT.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Work that completes later. Await it, pass it to `asyncio.create_task`, or call `wait` to block the thread.
///
/// Cancelling a task that awaits an operation ends only that wait: the operation can be awaited again.
#[pyclass(module = "tercet", frozen, generic, subclass)]
pub struct Operation {
    future: ProcessLocal<SharedFuture>,
}

type SharedFuture = Shared<BoxFuture<'static, Result<Arc<Output>, Error>>>;

impl Operation {
    /// Wraps a future that only observes work. The waiting Python thread polls it, outside the runtime.
    pub fn new<T>(future: impl Future<Output = Result<T, Error>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        Self { future: ProcessLocal::new(future.map(|result| result.map(Output::new)).boxed().shared()) }
    }

    /// Returns an operation whose result, None, is available without an event loop.
    pub fn completed() -> Self {
        let operation = Self::new(async { Ok(NONE) });
        _ = operation.future.get().map(|future| future.clone().now_or_never());
        operation
    }

    /// Runs a future on the runtime, whether or not Python waits for it.
    pub fn spawn<T>(future: impl Future<Output = Result<T, Error>> + Send + 'static) -> io::Result<Self>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let task = ensure_runtime()?.spawn(future);
        // The runtime is never shut down and the task is never aborted, so a `JoinError` is a panic.
        Ok(Self::new(task.map(|result| result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())))))
    }
}

#[pymethods]
impl Operation {
    /// Blocks the thread until the operation completes, and returns its result. Other threads run meanwhile.
    pub fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        if let Some(result) = self.future.get()?.peek() {
            return result.clone()?.to_python(py);
        }
        let mut future = ProcessLocal::new(self.future.get()?.clone());
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        loop {
            // A signal handler may have forked.
            if let Poll::Ready(result) = future.get_mut()?.poll_unpin(&mut Context::from_waker(&waker)) {
                return result?.to_python(py);
            }
            py.detach(|| thread::park_timeout(SIGNAL_CHECK_INTERVAL));
            py.check_signals()?;
        }
    }

    fn _has_result(&self) -> Result<bool, Error> {
        Ok(self.future.get()?.peek().is_some())
    }

    fn __await__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        static AWAIT_OPERATION: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        AWAIT_OPERATION.import(this.py(), "tercet._event_loop", "await_operation")?.call1((this,))
    }

    /// Part of the coroutine protocol, for asyncio tasks.
    #[pyo3(signature = (_value, /))]
    fn send<'py>(this: &Bound<'py, Self>, _value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        resume_task(this, &PyTuple::empty(this.py()))
    }

    /// Part of the coroutine protocol, for asyncio tasks.
    #[pyo3(signature = (*exception))]
    fn throw<'py>(this: &Bound<'py, Self>, exception: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
        resume_task(this, exception)
    }

    /// Part of the coroutine protocol. It does not affect the operation.
    fn close(&self) {}
}

fn resume_task<'py>(operation: &Bound<'py, Operation>, exception: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
    static RESUME_TASK: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    RESUME_TASK.import(operation.py(), "tercet._event_loop", "resume_task")?.call1((operation, exception))
}

/// The result of an operation that returns Python's `None`; PyO3 would convert `()` to an empty tuple.
pub const NONE: Option<bool> = None;

/// A successful result, converted to a Python object on first use.
struct Output {
    converter: Mutex<Option<Converter>>,
    object: PyOnceLock<PyResult<Py<PyAny>>>,
}

type Converter = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

impl Output {
    fn new<T: for<'py> IntoPyObject<'py> + Send + 'static>(value: T) -> Arc<Self> {
        let converter: Converter = Box::new(|py| value.into_py_any(py));
        Arc::new(Self { converter: Mutex::new(Some(converter)), object: PyOnceLock::new() })
    }

    fn to_python(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let object = self.object.get_or_init(py, || {
            let converter = self.converter.lock().take().expect("PyOnceLock runs its initializer once");
            converter(py)
        });
        object.as_ref().map(|object| object.clone_ref(py)).map_err(|error| error.clone_ref(py))
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Tells an event loop which waiters to poll. Its socket is readable while the list of tokens is not empty.
#[pyclass(module = "tercet._native", frozen)]
pub struct Notifier(ProcessLocal<Arc<TokenQueue>>);

struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        Ok(Self(ProcessLocal::new(Arc::new(TokenQueue { tokens: Mutex::default(), reader, writer }))))
    }

    fn fileno(&self) -> Result<RawFd, Error> {
        Ok(self.0.get()?.reader.as_raw_fd())
    }

    /// Call this once each time that the socket is readable.
    fn take_tokens(&self) -> io::Result<Vec<u64>> {
        // A forked child that runs its parent's event loop must leave the byte to the parent.
        let Ok(queue) = self.0.get() else { return Ok(Vec::new()) };
        (&queue.reader).read_exact(&mut [0])?;
        Ok(std::mem::take(&mut queue.tokens.lock()))
    }

    fn create_waiter(&self, operation: &Operation, token: u64) -> Result<Waiter, Error> {
        let waker = Waker::from(Arc::new(TokenWaker { queue: self.0.get()?.clone(), token }));
        Ok(Waiter { future: ProcessLocal::new(operation.future.get()?.clone()), waker })
    }
}

struct TokenWaker {
    queue: Arc<TokenQueue>,
    token: u64,
}

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.queue.tokens.lock();
        tokens.push(self.token);
        if tokens.len() == 1 {
            drop(tokens);
            // The queue owns both ends, and the socket holds at most one byte.
            (&self.queue.writer).write_all(&[0]).expect("the notifier's socket is open and has capacity");
        }
    }
}

/// One task's wait for an operation.
#[pyclass(module = "tercet._native")]
pub struct Waiter {
    future: ProcessLocal<SharedFuture>,
    waker: Waker,
}

#[pymethods]
impl Waiter {
    /// Returns whether the operation is complete. If not, the notifier later reports this waiter's token.
    fn poll(&mut self) -> Result<bool, Error> {
        Ok(self.future.get_mut()?.poll_unpin(&mut Context::from_waker(&self.waker)).is_ready())
    }
}
