//! Ends a revoked recipient's access to the other recipients' copies, whose references are not derived from its gift.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tercet::__private::RevocationScope;
use tercet::{NodeId, ReferenceState, Remote};
use tokio::time::{Instant, sleep, timeout};

use crate::BlobError;
use crate::protocol::SourceRef;

/// A source that is silent for this long does not delay a revocation further.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A reference's lifetime starts when its result is sent.
const LIFETIME_MARGIN: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// With more, a source refuses every reader.
const MAX_EXCLUSIONS: usize = 1024;

/// For the `lifetime` of the reference that `reader` is about to get, makes a revocation of `scope` exclude it from `source`.
///
/// Returns false if the reader is already revoked.
pub(crate) fn guard_link(scope: &RevocationScope, reader: NodeId, source: SourceRef, lifetime: Duration) -> bool {
    let Some(watch) = scope.start_watch() else { return false };
    let duration = lifetime.saturating_add(LIFETIME_MARGIN);
    let guard = async move {
        tokio::select! {
            () = watch.wait_for_revocation() => {}
            // A drain waits for this reference, and a broken one cannot report a later revocation.
            _ = source.wait_for_state(|state| {
                matches!(state, ReferenceState::Draining | ReferenceState::Failed(_) | ReferenceState::Broken(_))
            }) => {}
        }
        let mut exclusion = std::pin::pin!(request_exclusion(&source, reader, duration));
        if timeout(CONFIRMATION_TIMEOUT, &mut exclusion).await.is_err() {
            drop(watch);
            exclusion.await;
        }
    };
    tokio::spawn(timeout(duration, guard));
    true
}

/// A source of release 0.4.0 refuses the method.
async fn request_exclusion(source: &SourceRef, reader: NodeId, duration: Duration) {
    while let Err(error) = source.exclude_reader(reader, duration).await
        && BlobError::from(error).is_transient()
        && !matches!(source.state(), ReferenceState::Failed(_) | ReferenceState::Broken(_))
    {
        sleep(RETRY_DELAY).await;
    }
}

/// The nodes that a source refuses, with the start and duration of each exclusion. `None` stands for every node.
#[derive(Default)]
pub(crate) struct Exclusions(Mutex<FxHashMap<Option<NodeId>, (Instant, Duration)>>);

impl Exclusions {
    pub fn insert(&self, reader: NodeId, duration: Duration) {
        let mut entries = self.0.lock();
        entries.retain(|_, (start, duration)| start.elapsed() < *duration);
        let key = Some(reader).filter(|_| entries.len() < MAX_EXCLUSIONS);
        entries.insert(key, (Instant::now(), duration));
    }

    pub fn check_reader(&self, reader: NodeId) -> std::io::Result<()> {
        let entries = self.0.lock();
        match [Some(reader), None]
            .iter()
            .filter_map(|key| entries.get(key))
            .any(|(start, duration)| start.elapsed() < *duration)
        {
            true => Err(std::io::Error::other("the blob's host has revoked a gift of this node")),
            false => Ok(()),
        }
    }
}
