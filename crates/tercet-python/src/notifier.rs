//! Wakes the asyncio tasks that wait for operations; see also `tercet._event_loop`.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Wake, Waker};

use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::error::Error;
use crate::fork::ProcessLocal;

/// Tells an event loop which tasks to resume. Its socket is readable while the list of tokens is not empty.
#[pyclass(module = "tercet._native", frozen)]
pub struct Notifier(ProcessLocal<Arc<TokenQueue>>);

struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl Notifier {
    /// Returns a new token, and a waker that reports it.
    pub fn create_waker(&self) -> Result<(u64, Waker), Error> {
        static NEXT_TOKEN: AtomicU64 = AtomicU64::new(0);
        let token = NEXT_TOKEN.fetch_add(1, Ordering::Relaxed);
        Ok((token, Arc::new(TokenWaker { queue: self.0.get()?.clone(), token }).into()))
    }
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
