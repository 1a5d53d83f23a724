//! A second topology, for comparison: stripes down interior-disjoint trees, as in SplitStream.
//!
//! Piece `i` belongs to stripe `i % stripe_count`. The host's [`Forest`] gives each member one parent for each stripe, which
//! sends it in one stream, without a call for each piece. Children report a parent that lags, and it becomes a leaf.
//!
//! Setting `TERCET_BLOB_STRIPES` on every node selects it.

mod download;
mod forest;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tercet::{Grant, NodeId, Remote};
use tokio::sync::watch;

pub(crate) use self::download::download_stripes;
use self::forest::Forest;
use crate::Location;
use crate::protocol::{Introduction, Parents, SourceRef, TreeEntry};

/// Changes are collected for this long before the trees are computed again.
const REBUILD_DELAY: Duration = Duration::from_millis(150);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
const SOURCE_LIFETIME: Duration = Duration::from_secs(300);

pub(crate) static STRIPE_COUNT: LazyLock<Option<usize>> =
    LazyLock::new(|| std::env::var("TERCET_BLOB_STRIPES").ok()?.parse().ok());

#[derive(Default)]
pub(crate) struct SharedForest {
    forest: Mutex<Forest>,
    rebuilds: watch::Sender<()>,
    is_rebuild_scheduled: Mutex<bool>,
}

impl SharedForest {
    pub fn add_member(self: &Arc<Self>, node_id: NodeId, location: &Location, source: SourceRef) -> Entry {
        let member_id = self.forest.lock().add_member(node_id, location, source);
        self.schedule_rebuild();
        Entry { shared: self.clone(), member_id }
    }

    fn schedule_rebuild(self: &Arc<Self>) {
        if !std::mem::replace(&mut *self.is_rebuild_scheduled.lock(), true) {
            let shared = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(REBUILD_DELAY).await;
                *shared.is_rebuild_scheduled.lock() = false;
                shared.forest.lock().rebuild(STRIPE_COUNT.unwrap_or(1));
                shared.rebuilds.send_replace(());
            });
        }
    }
}

pub(crate) struct Entry {
    shared: Arc<SharedForest>,
    member_id: usize,
}

impl TreeEntry for Entry {
    async fn wait_for_parents(&self, current: Vec<Option<usize>>, known_ids: Vec<usize>) -> Parents {
        let mut rebuilds = self.shared.rebuilds.subscribe();
        let has_changed = |(): &()| self.shared.forest.lock().members[self.member_id].parent_ids != current;
        _ = tokio::time::timeout(POLL_TIMEOUT, rebuilds.wait_for(has_changed)).await;
        let forest = self.shared.forest.lock();
        let parent_ids = forest.members[self.member_id].parent_ids.clone();
        let new_ids =
            indexmap::IndexSet::<_>::from_iter(parent_ids.iter().flatten().filter(|id| !known_ids.contains(id)));
        let create_introduction = |&id: &usize| Introduction {
            member_id: id as u64,
            node_id: forest.members[id].node_id,
            shared_depth: u8::from(forest.members[id].group == forest.members[self.member_id].group),
            lifetime: SOURCE_LIFETIME,
            source: forest.members[id].source.restrict(Grant::new().lifetime(SOURCE_LIFETIME).no_onward_gifts()),
        };
        Parents { introductions: new_ids.into_iter().map(create_introduction).collect(), parent_ids }
    }

    async fn report_parent(&self, parent_id: usize) {
        if self.shared.forest.lock().record_report(self.member_id, parent_id) {
            self.shared.schedule_rebuild();
        }
    }
}
