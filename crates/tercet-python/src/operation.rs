//! A Rust future that Python can await or block on.

use std::cell::Cell;
use std::future::Future;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyBaseException, PyStopIteration};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use crate::error::{Error, copy_exception};
use crate::exit::run_python_code;
use crate::fork::{LazyImport, ProcessLocal};
use crate::notifier::Notifier;
use crate::runtime::spawn_task;
use crate::stall::record_wait;

/// Longest delay before a blocked thread handles a signal such as SIGINT.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    pub static CHECKS_SIGNALS: Cell<bool> = const { Cell::new(true) };
    static IS_BLOCKED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the future that this thread polls is that of [`Operation::wait`].
pub fn is_thread_blocked() -> bool {
    IS_BLOCKED.get()
}

/// Lets this thread wait without taking the GIL in between. It must be neither the main thread nor a handler's.
#[pyfunction]
pub fn disable_signal_checks() {
    CHECKS_SIGNALS.set(false);
}

/// Work that completes later. Await it, pass it to `asyncio.create_task`, or call `wait` to block the thread.
///
/// Cancelling a task that awaits an operation ends only that wait: the operation can be awaited again. The
/// exceptions are `ByteStream.save` and the operations of a `BlobFetch`, which it stops.
#[pyclass(module = "tercet", frozen, generic, subclass)]
pub struct Operation {
    future: ProcessLocal<SharedFuture>,
    cancellation_hook: Option<Box<dyn Fn() + Send + Sync>>,
    completion_hook: Option<(AtomicBool, CompletionHook)>,
}

type CompletionHook = Box<dyn Fn(Python<'_>) -> PyResult<()> + Send + Sync>;
type SharedFuture = Shared<BoxFuture<'static, Result<Arc<Output>, Error>>>;

impl Operation {
    /// Wraps a future that only observes work. The waiting Python thread polls it, outside the runtime.
    pub fn new<T>(future: impl Future<Output = Result<T, Error>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let future = future.map(|result| result.map(Output::new)).boxed().shared();
        Self { future: ProcessLocal::new(future), cancellation_hook: None, completion_hook: None }
    }

    /// Sets what happens when a wait is cancelled or interrupted. The operation's drop cannot replace this: a
    /// cancelled task and the exception's traceback keep the operation alive.
    pub fn on_cancellation(self, hook: impl Fn() + Send + Sync + 'static) -> Self {
        Self { cancellation_hook: Some(Box::new(hook)), ..self }
    }

    /// Sets what the first wait that finds the outcome runs. An error ends that wait, and the operation keeps its outcome.
    pub fn on_completion(self, hook: impl Fn(Python<'_>) -> PyResult<()> + Send + Sync + 'static) -> Self {
        Self { completion_hook: Some((AtomicBool::new(false), Box::new(hook))), ..self }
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
        spawn_task(future).map(Self::new)
    }
}

#[pymethods]
impl Operation {
    /// Blocks the thread until the operation completes, and returns its result. Other threads run meanwhile.
    pub fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        if let Some(result) = self.future.get()?.peek() {
            return self.convert_outcome(py, result.clone());
        }
        let mut future = ProcessLocal::new(self.future.get()?.clone());
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        loop {
            // A signal handler may have forked.
            let future = future.get_mut()?;
            IS_BLOCKED.set(true);
            let poll = future.poll_unpin(&mut Context::from_waker(&waker));
            IS_BLOCKED.set(false);
            if let Poll::Ready(result) = poll {
                return self.convert_outcome(py, result);
            }
            let parked_at = Instant::now();
            py.detach(
                || if CHECKS_SIGNALS.get() { thread::park_timeout(SIGNAL_CHECK_INTERVAL) } else { thread::park() },
            );
            record_wait(py, parked_at.elapsed())?;
            py.check_signals().inspect_err(|_| self.cancel_wait())?;
        }
    }

    fn __await__(this: Py<Self>) -> Awaiter {
        Awaiter(this)
    }

    /// Part of the coroutine protocol, for asyncio tasks.
    #[pyo3(signature = (_value, /))]
    fn send<'py>(&self, _value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.resume_task(_value.py())
    }

    /// Part of the coroutine protocol, for asyncio tasks.
    #[pyo3(signature = (*exception))]
    fn throw(&self, exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.cancel_wait();
        Err(extract_thrown_exception(exception)?)
    }

    /// Part of the coroutine protocol. It does not affect the operation.
    fn close(&self) {}
}

impl Operation {
    /// Returns the asyncio future for which the task must wait, or raises `StopIteration` with the result.
    ///
    /// Without a completion hook, no bytecode runs between the completion and the return, so no signal handler can raise
    /// there and lose the result.
    pub fn resume_task<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        static GET_DRIVER: LazyImport = LazyImport::new();
        let finish = |result| Err(PyStopIteration::new_err((self.convert_outcome(py, result)?,)));
        if let Some(result) = self.future.get()?.clone().now_or_never() {
            return finish(result);
        }
        run_python_code(py, || {
            let driver = GET_DRIVER.import(py, "tercet._event_loop", "get_driver")?.call0()?;
            let (token, waker) = driver.getattr("notifier")?.cast::<Notifier>()?.get().create_waker()?;
            let mut future = self.future.get()?.clone();
            if let Poll::Ready(result) = future.poll_unpin(&mut Context::from_waker(&waker)) {
                return finish(result);
            }
            driver.call_method1("suspend_task", (token, Waiter { _future: ProcessLocal::new(future) }))
        })
    }

    pub fn cancel_wait(&self) {
        self.cancellation_hook.iter().for_each(|hook| hook());
    }

    fn convert_outcome(&self, py: Python<'_>, outcome: Result<Arc<Output>, Error>) -> PyResult<Py<PyAny>> {
        if let Some((has_run, hook)) = &self.completion_hook
            && !has_run.swap(true, Ordering::Relaxed)
        {
            hook(py)?;
        }
        outcome?.to_python(py)
    }
}

/// The `arguments` of `throw` are an instance, or a class with an optional instance and traceback.
pub fn extract_thrown_exception(arguments: &Bound<'_, PyTuple>) -> PyResult<PyErr> {
    let instance = arguments.iter().find(|argument| argument.is_instance_of::<PyBaseException>());
    Ok(PyErr::from_value(instance.map_or_else(|| arguments.get_item(0), Ok)?))
}

/// The iterator of an `await` expression. It has no state, because `anext` with a default creates one for each step.
#[pyclass(module = "tercet._native", frozen)]
pub struct Awaiter(pub Py<Operation>);

#[pymethods]
impl Awaiter {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.0.get().resume_task(py)
    }

    fn send<'py>(&self, value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.0.get().send(value)
    }

    #[pyo3(signature = (*exception))]
    fn throw(&self, exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.0.get().throw(exception)
    }

    fn close(&self) {
        self.0.get().cancel_wait();
    }
}

/// Keeps the waker of one task registered with an operation.
#[pyclass(module = "tercet._native", frozen)]
pub struct Waiter {
    _future: ProcessLocal<SharedFuture>,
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
        let convert = || self.converter.lock().take().expect("PyOnceLock runs its initializer once")(py);
        let object = run_python_code(py, || self.object.get_or_init(py, convert));
        object.as_ref().map(|object| object.clone_ref(py)).map_err(|error| copy_exception(py, error))
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
