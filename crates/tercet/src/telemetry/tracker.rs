//! Access to the timings of a stream that was moved into a call or a `save`.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tercet_proto::StreamId;

use crate::Timings;
use crate::shared::Shared;

/// Reads the [`Timings`] of one stream, also after the stream was sent, saved or dropped. It does not keep the stream open.
///
/// See [`ByteStream::track_timings`](crate::ByteStream::track_timings).
#[derive(Clone, derive_more::Debug)]
#[debug("StreamTracker {{ .. }}")]
pub struct StreamTracker(Arc<Mutex<Stage>>);

/// It changes only under the lock of the stream's partition.
#[derive(Clone)]
enum Stage {
    Unsent,
    Open(Weak<Shared>, StreamId),
    Ended(Timings),
}

impl StreamTracker {
    /// Returns where the stream's time went, from the message that carried it until its end, or until now.
    ///
    /// The other end reports its waits when the stream ends. Until then they and the network's time are
    /// [`Unknown`](crate::TimingPhase::Unknown). A stream that was never sent has no time.
    pub fn timings(&self) -> Timings {
        let (shared, id) = match self.read_stage() {
            Stage::Open(shared, id) if let Some(shared) = shared.upgrade() => (shared, id),
            Stage::Ended(timings) => return timings,
            _ => return Timings::default(),
        };
        shared.update(|state| match self.read_stage() {
            Stage::Ended(timings) => timings,
            _ => state.endpoint.stream(id).compute_timings(),
        })
    }

    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Stage::Unsent)))
    }

    pub(super) fn record_start(&self, shared: &Arc<Shared>, id: StreamId) {
        *self.0.lock() = Stage::Open(Arc::downgrade(shared), id);
    }

    pub(super) fn record_end(&self, timings: Timings) {
        *self.0.lock() = Stage::Ended(timings);
    }

    fn read_stage(&self) -> Stage {
        self.0.lock().clone()
    }
}
