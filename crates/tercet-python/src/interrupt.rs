//! Notices SIGINT and SIGTERM for the start of a node and the streams of pipes. A signal to the process group also ends a pipe's producer, and
//! the node would send the pipe's end as that of the data before Python has run its handler.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, ptr};

use futures_util::{StreamExt, stream};
use libc::{SA_SIGINFO, SIG_DFL, SIG_IGN, c_int, sighandler_t};
use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use nix::sys::socket::{AddressFamily, SockaddrLike, SockaddrStorage, getsockname};
use pyo3::prelude::*;
use pyo3::types::PyCFunction;

use crate::exit::call_python;

const SIGNALS: [Signal; 2] = [Signal::SIGINT, Signal::SIGTERM];
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MESSAGE: &str = "the pipe ended after SIGINT or SIGTERM, which may have stopped its producer";

static INTERRUPT_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The C function behind every Python handler.
static PYTHON_HANDLER: OnceLock<extern "C" fn(c_int)> = OnceLock::new();

extern "C" fn count_interrupt(signal: c_int) {
    INTERRUPT_COUNT.fetch_add(1, SeqCst);
    PYTHON_HANDLER.get().inspect(|handler| handler(signal));
}

/// Keeps `count_interrupt` installed from now on. Python has no hook for a change of handlers, but `signal.signal`, and so
/// asyncio, looks up the function that makes it at each call.
fn start_counting(py: Python<'_>) -> PyResult<()> {
    static IS_WRAPPED: AtomicBool = AtomicBool::new(false);
    if !IS_WRAPPED.load(SeqCst) {
        let module = py.import("_signal")?;
        let set_handler = module.getattr("signal")?.unbind();
        let wrapper = PyCFunction::new_closure(py, Some(c"signal"), None, move |arguments, _| {
            let result = call_python(set_handler.bind(arguments.py()), arguments.clone());
            install_handler(arguments.py());
            result.map(Bound::unbind)
        });
        module.setattr("signal", wrapper?)?;
        IS_WRAPPED.store(true, SeqCst);
    }
    install_handler(py);
    Ok(())
}

/// Puts `count_interrupt` in front of Python's handlers, until the next `signal.signal`. The GIL excludes that call.
#[expect(
    unsafe_code,
    reason = "no library can count a signal beside Python; see journal/bugs/python-streams/python-interrupted-upload.md"
)]
fn install_handler(_py: Python<'_>) {
    for signal in SIGNALS {
        // SAFETY: Zeros are a valid `sigaction`. Without `SA_SIGINFO`, a handler other than the two constants is a function
        // of this type. `count_interrupt` only uses atomics and calls that function, so it is async-signal-safe.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            libc::sigaction(signal as c_int, ptr::null(), &mut action);
            if [SIG_DFL, SIG_IGN].contains(&action.sa_sigaction) || action.sa_flags & SA_SIGINFO != 0 {
                continue;
            }
            let handler = PYTHON_HANDLER.get_or_init(|| mem::transmute::<sighandler_t, _>(action.sa_sigaction));
            if *handler as sighandler_t == action.sa_sigaction {
                action.sa_sigaction = count_interrupt as *const () as sighandler_t;
                libc::sigaction(signal as c_int, &action, ptr::null_mut());
            }
        }
    }
}

/// Whether `descriptor` is an IP socket, whose peer a signal to the process group does not reach.
#[pyfunction]
pub fn is_network_socket(descriptor: c_int) -> bool {
    let family = getsockname::<SockaddrStorage>(descriptor).map(|address| address.family());
    matches!(family, Ok(Some(AddressFamily::Inet | AddressFamily::Inet6)))
}

/// Tells whether one of `SIGNALS` has arrived since its creation.
#[pyclass(module = "tercet._native", frozen)]
pub struct InterruptWatch(usize);

#[pymethods]
impl InterruptWatch {
    #[new]
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        start_counting(py)?;
        Ok(Self(INTERRUPT_COUNT.load(SeqCst)))
    }

    /// Returns the message of the error that must replace a pipe's end.
    fn find_error(&self) -> io::Result<Option<&'static str>> {
        // The main thread may not have run since the signal was sent. Unblocking it delivers it to this one.
        SigSet::from_iter(SIGNALS).thread_swap_mask(SigmaskHow::SIG_BLOCK)?.thread_set_mask()?;
        Ok((INTERRUPT_COUNT.load(SeqCst) != self.0).then_some(MESSAGE))
    }
}

impl InterruptWatch {
    pub async fn wait_for_interrupt(&self) {
        while INTERRUPT_COUNT.load(SeqCst) == self.0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the bytes of `pipe`, and an error instead of its end after one of `SIGNALS`.
    pub fn guard_end(self, pipe: tercet::ByteStream) -> tercet::ByteStream {
        let errors =
            stream::once(async move { self.find_error().map_or_else(Some, |error| error.map(io::Error::other)) });
        tercet::ByteStream::from_stream(pipe.chain(errors.filter_map(|error| async { error.map(Err) })))
    }
}
