//! The steps of handshakes that a driver runs without the endpoint: public-key work, and the peer filter.

use super::Handshakes;
use crate::crypto;

/// One step of a handshake. It needs no access to the endpoint, and can run on any thread.
pub struct HandshakeJob {
    is_incoming: bool,
    work: Box<dyn FnOnce() -> HandshakeOutput + Send + Sync>,
}

/// The result of a [`HandshakeJob`].
pub struct HandshakeOutput(pub(super) Box<dyn FnOnce(&mut Handshakes) + Send + Sync>);

impl HandshakeJob {
    /// `finish` applies the result of `work` to the partition that created the job.
    pub(super) fn new<T: Send + Sync + 'static>(
        is_incoming: bool,
        work: impl FnOnce() -> T + Send + Sync + 'static,
        finish: impl FnOnce(&mut Handshakes, T) + Send + Sync + 'static,
    ) -> Self {
        let work = Box::new(|| {
            let result = work();
            HandshakeOutput(Box::new(|handshakes| finish(handshakes, result)))
        });
        Self { is_incoming, work }
    }

    /// Whether the job answers another node's first message.
    pub fn is_incoming(&self) -> bool {
        self.is_incoming
    }

    /// Performs the step. It may call the [`PeerFilter`](crate::PeerFilter), so hold no lock.
    pub fn run(self) -> HandshakeOutput {
        crypto::run_and_erase_stack(self.work)
    }
}
