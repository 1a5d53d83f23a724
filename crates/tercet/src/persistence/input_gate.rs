//! Stops a restarting node from taking what its successor must find in the kernel's queues.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};

use tercet_proto::{DatagramError, Transmit};

use crate::platform::{Datagram, DatagramSocket, Listener, Sockets, StreamSocket};

#[derive(Clone, Default)]
pub(super) struct InputGate(Arc<AtomicBool>);

struct Gated<T: ?Sized> {
    gate: InputGate,
    inner: Box<T>,
}

impl InputGate {
    pub fn wrap_sockets(&self, Sockets { datagram_sockets, listener, local_address }: Sockets) -> Sockets {
        let wrap_socket = |inner| Box::new(Gated { gate: self.clone(), inner }) as _;
        let datagram_sockets = datagram_sockets.into_iter().map(wrap_socket).collect();
        let listener = listener.map(|inner| Box::new(Gated { gate: self.clone(), inner }) as _);
        Sockets { datagram_sockets, listener, local_address }
    }

    pub fn close(&self) {
        self.0.store(true, SeqCst);
    }

    fn is_closed(&self) -> bool {
        self.0.load(SeqCst)
    }
}

impl DatagramSocket for Gated<dyn DatagramSocket> {
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.gate.is_closed() { Poll::Pending } else { self.inner.poll_readable(context) }
    }

    fn receive(&self, ignores_readiness: bool, deliver: &mut dyn FnMut(Datagram<'_>)) -> bool {
        !self.gate.is_closed() && self.inner.receive(ignores_readiness, deliver)
    }

    fn send(&self, transmits: &[Transmit], contents: &[u8]) -> usize {
        self.inner.send(transmits, contents)
    }

    fn is_half_full(&self) -> bool {
        self.inner.is_half_full()
    }

    fn max_segments(&self) -> usize {
        self.inner.max_segments()
    }

    fn wait_for_error(&self) -> Pin<Box<dyn Future<Output = (SocketAddr, DatagramError)> + Send + '_>> {
        self.inner.wait_for_error()
    }
}

impl Listener for Gated<dyn Listener> {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Box<dyn StreamSocket>, SocketAddr)>> {
        if self.gate.is_closed() { Poll::Pending } else { self.inner.poll_accept(context) }
    }
}
