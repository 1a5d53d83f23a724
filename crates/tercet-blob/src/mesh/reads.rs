//! The reads that a fetch has in flight. Each runs in a task of its own, so that several cores verify them.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::Instant;

use super::picker::SourceKey;
use super::window::{Distance, Flight};
use crate::BlobError;
use crate::piece_set::PieceSet;
use crate::protocol::SourceRef;
use crate::transfer::Receiver;

/// Dropping it cancels the reads.
#[derive(Default)]
pub(super) struct Reads {
    tasks: JoinSet<Result<(), BlobError>>,
    entries: FxHashMap<task::Id, Entry>,
}

pub(super) struct Read {
    pub key: SourceKey,
    pub offer_id: Option<u64>,
    pub pieces: PieceSet,
    pub distance: Distance,
    pub flight: Flight,
}

struct Entry {
    read: Read,
    waiting_since: Arc<Mutex<Option<Instant>>>,
    task: AbortHandle,
}

impl Reads {
    pub fn start(&mut self, read: Read, source: &SourceRef, receiver: Receiver) {
        let waiting_since = receiver.waiting_since.clone();
        let task = self.tasks.spawn(receiver.receive_pieces(source, &read.pieces, read.offer_id));
        self.entries.insert(task.id(), Entry { read, waiting_since, task });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        self.entries.values().map(|entry| &entry.read)
    }

    /// Waits for the end of a read. Returns `None` if there is none. It is cancel safe.
    pub async fn join_next(&mut self) -> Option<(Read, Result<(), BlobError>)> {
        let (id, result) = self.tasks.join_next_with_id().await?.unwrap_or_else(|error| match error.is_panic() {
            true => (error.id(), Err(BlobError::Io(error.into()))),
            false => (error.id(), Err(BlobError::Stream(ErrorKind::TimedOut.into()))),
        });
        Some((self.entries.remove(&id)?.read, result))
    }

    pub fn abort_source(&self, key: SourceKey) {
        self.entries.values().filter(|entry| entry.read.key == key).for_each(|entry| entry.task.abort());
    }

    /// Fails the reads from peers that have sent no byte for the timeout of their distance. The host's have the timeout of any stream.
    pub fn abort_stalled(&self, now: Instant, compute_timeout: impl Fn(Distance) -> Duration) {
        for Entry { read, waiting_since, task } in
            self.entries.values().filter(|entry| entry.read.key != SourceKey::Host)
        {
            if waiting_since.lock().is_some_and(|since| now - since >= compute_timeout(read.distance)) {
                task.abort();
            }
        }
    }
}
