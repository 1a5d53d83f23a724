//! Passes the library's log events to `tercet._logging` through a socket, because Rust threads never take the GIL.

use std::fmt::{Debug, Write};
use std::io;
use std::os::fd::{IntoRawFd, RawFd};
use std::os::unix::net::UnixDatagram;

use arc_swap::ArcSwapOption;
use pyo3::prelude::*;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Metadata, Subscriber, span};

const MAX_LEVEL: LevelFilter = LevelFilter::INFO;

static SENDER: ArcSwapOption<UnixDatagram> = ArcSwapOption::const_empty();

/// Returns a new socket, owned by the caller, that receives each later event as the datagram "LEVEL message fields".
#[pyfunction]
pub fn open_log_socket() -> io::Result<RawFd> {
    let (receiver, sender) = UnixDatagram::pair()?;
    sender.set_nonblocking(true)?;
    if SENDER.swap(Some(sender.into())).is_none() {
        tracing::subscriber::set_global_default(SocketSubscriber).map_err(io::Error::other)?;
    }
    Ok(receiver.into_raw_fd())
}

/// Unlike those of `tracing-subscriber`, it takes no lock, which a forked child could inherit while it is held.
struct SocketSubscriber;

impl Subscriber for SocketSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= MAX_LEVEL
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(MAX_LEVEL)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = event.metadata().level().to_string();
        event.record(&mut |field: &Field, value: &dyn Debug| match field.name() {
            "message" => _ = write!(line, " {value:?}"),
            name => _ = write!(line, " {name}={value:?}"),
        });
        if let Some(sender) = &*SENDER.load() {
            // A full socket drops the line, so that a blocked log handler cannot stall the node.
            _ = sender.send(line.as_bytes());
        }
    }

    // No span is enabled.
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
