//! The persistent objects that are loaded or being loaded: at most one instance for each key.
//!
//! The table is locked last, after a partition, and nothing of the application is dropped meanwhile.

use std::collections::{HashMap, hash_map};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tercet_proto::WeakObject;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use super::LockedDirectory;
use crate::object::HostedObject;
use crate::reference::ReferenceOptions;
use crate::shared::State;
use crate::{Grant, Node, ObjectKey, Reference, ReferenceError};

/// Holds the loaded object until all waiters have seen it. `None` means that they must look the key up again.
pub(super) type LoadResult = SetOnce<Result<Option<Reference>, ReferenceError>>;

/// Holders may influence the keys, so the hash function is keyed.
#[derive(Default)]
pub(super) struct Instances(Mutex<HashMap<ObjectKey, Entry>>);

/// It exists until every load and instance of its key has ended.
struct Entry {
    /// More than one if the application has hosted the key during a load or a destructor.
    claim_count: usize,
    /// Cancelled once the entry is removed.
    released: CancellationToken,
    stage: Stage,
}

enum Stage {
    Loading(Weak<LoadResult>),
    Loaded { hosted: Weak<HostedObject>, object: WeakObject },
}

/// A load's or an instance's right to its key. It also keeps the state directory locked, so that no successor starts a call
/// while a handler of this instance runs.
pub(crate) struct Claim {
    instances: Arc<Instances>,
    key: ObjectKey,
    _directory: Arc<LockedDirectory>,
}

pub(super) enum Lookup {
    Loaded(Reference),
    Loading(Arc<LoadResult>),
    /// A destructor or a stale load is running, which may still change what the loader reads.
    Unloading(CancellationToken),
    Absent,
}

impl Instances {
    pub fn find_instance(&self, node: &Node, key: &ObjectKey) -> Result<Lookup, ReferenceError> {
        let (mut kept, mut lookup) = (None, Lookup::Absent);
        let id = node.shared().update(|state| {
            let mut entries = self.0.lock();
            let entry = entries.get_mut(key)?;
            lookup = match &entry.stage {
                Stage::Loading(result) if let Some(result) = result.upgrade() => Lookup::Loading(result),
                _ => Lookup::Unloading(entry.released.clone()),
            };
            entry.reopen_object(state, key, &mut kept)
        });
        Ok(id.transpose()?.map_or(lookup, |id| Lookup::Loaded(Reference::new(node, id))))
    }

    /// Returns the claim of a load, if `key` was absent. The key then waits for `result`.
    pub fn start_load(
        self: &Arc<Self>,
        key: &ObjectKey,
        directory: &Arc<LockedDirectory>,
        result: &Arc<LoadResult>,
    ) -> Option<Claim> {
        let mut entries = self.0.lock();
        if entries.contains_key(key) {
            return None;
        }
        let entry = entries.entry(key.clone()).insert_entry(Entry::new(Arc::downgrade(result))).into_mut();
        Some(self.add_claim(entry, key, directory))
    }

    /// Makes `hosted` the instance of `key`, unless the key has one, and returns a new reference to that instance. Returns
    /// `None` for a load whose key has had another instance meanwhile.
    pub fn install(
        self: &Arc<Self>,
        node: &Node,
        key: &ObjectKey,
        directory: &Arc<LockedDirectory>,
        is_load: bool,
        hosted: Arc<HostedObject>,
    ) -> Result<Option<Reference>, ReferenceError> {
        let mut kept = None;
        let id = node.shared().update(|state| {
            let mut entries = self.0.lock();
            let entry = entries.entry(key.clone()).or_insert_with(|| Entry::new(Weak::new()));
            if let Some(id) = entry.reopen_object(state, key, &mut kept) {
                return Some(id);
            }
            if is_load && matches!(entry.stage, Stage::Loaded { .. }) {
                return None;
            }
            hosted.attach_claim(self.add_claim(entry, key, directory));
            entry.stage = Stage::Loaded { hosted: Arc::downgrade(&hosted), object: WeakObject::default() };
            entry.reopen_object(state, key, &mut kept)
        });
        Ok(id.transpose()?.map(|id| Reference::new(node, id)))
    }

    fn add_claim(self: &Arc<Self>, entry: &mut Entry, key: &ObjectKey, directory: &Arc<LockedDirectory>) -> Claim {
        entry.claim_count += 1;
        Claim { instances: self.clone(), key: key.clone(), _directory: directory.clone() }
    }
}

impl Entry {
    fn new(result: Weak<LoadResult>) -> Self {
        Self { claim_count: 0, released: CancellationToken::new(), stage: Stage::Loading(result) }
    }

    /// Returns a new reference if the instance is alive. The caller drops `kept` without a lock.
    fn reopen_object(
        &mut self,
        state: &mut State,
        key: &ObjectKey,
        kept: &mut Option<Arc<HostedObject>>,
    ) -> Option<Result<tercet_proto::ReferenceId, ReferenceError>> {
        let Stage::Loaded { hosted, object } = &mut self.stage else { return None };
        let hosted = kept.insert(hosted.upgrade()?);
        if let Some(id) = state.endpoint.reopen_object(object) {
            return Some(Ok(id));
        }
        // The instance is new, or is released and still awaits its destructor.
        let created = state.endpoint.create_persistent_object(hosted.create_options(), key.clone());
        Some(created.map(|(object_id, id, weak_object)| {
            state.objects.insert(object_id, hosted.clone());
            *object = weak_object;
            id
        }))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut entries = self.instances.0.lock();
        let hash_map::Entry::Occupied(mut entry) = entries.entry(self.key.clone()) else { return };
        entry.get_mut().claim_count -= 1;
        let removed = (entry.get().claim_count == 0).then(|| entry.remove());
        drop(entries);
        removed.inspect(|entry| entry.released.cancel());
    }
}

/// Returns the object of an unrestricted local reference. Every reference from its key is unrestricted, so a restriction would
/// be lost.
pub(crate) fn find_hosted_object(node: &Node, reference: &Reference) -> Result<Arc<HostedObject>, ReferenceError> {
    let mut state = reference.node().shared().lock();
    if let std::task::Poll::Ready(Err(error)) = state.endpoint.reference(reference.id()).poll_ready() {
        return Err(error);
    }
    if !reference.is_held_by(node) {
        return Err(ReferenceError::NotLocal);
    }
    let id = state.endpoint.find_unrestricted_object(reference.id())?;
    let ReferenceOptions { grant, revokers, classes, .. } = reference.options();
    if *grant != Grant::default() || !revokers.is_empty() || classes.is_some() {
        return Err(ReferenceError::Restricted);
    }
    state.objects.find(id).ok_or(ReferenceError::NotLocal)
}

impl Reference {
    pub(super) fn may_follow_calls(&self) -> bool {
        self.node().shared().lock().endpoint.may_follow_calls(self.id())
    }
}
