//! The persistent objects that are loaded or being loaded: at most one instance for each key.
//!
//! The table is locked last, after a partition, and nothing of the application is dropped meanwhile.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tercet_proto::WeakObject;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use super::LockedDirectory;
use crate::object::HostedObject;
use crate::shared::State;
use crate::{Node, ObjectKey, Reference, ReferenceError};

/// Holds the loaded object until all waiters have seen it. `None` means that they must look the key up again.
pub(super) type LoadResult = SetOnce<Result<Option<Reference>, ReferenceError>>;

/// Holders may influence the keys, so the hash function is keyed.
#[derive(Default)]
pub(super) struct Instances(Mutex<HashMap<ObjectKey, Entry>>);

struct Entry {
    /// That of the entry's [`Claim`].
    released: Arc<CancellationToken>,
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
    released: Arc<CancellationToken>,
    /// It was entered for a load, whose result is stale once another instance has replaced it.
    is_load: bool,
    _directory: Arc<LockedDirectory>,
}

pub(super) enum Lookup {
    Loaded(Reference),
    Loading(Arc<LoadResult>),
    /// The instance's destructor is running, which may still change what the loader reads.
    Unloading(Arc<CancellationToken>),
    Absent,
}

impl Instances {
    pub(super) fn create_claim(self: &Arc<Self>, key: ObjectKey, directory: Arc<LockedDirectory>) -> Claim {
        Claim { instances: self.clone(), key, released: Arc::default(), is_load: false, _directory: directory }
    }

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

    /// Returns whether the key was absent, and now waits for `result`.
    pub fn start_load(&self, claim: &mut Claim, result: &Arc<LoadResult>) -> bool {
        let entry = Entry { released: claim.released.clone(), stage: Stage::Loading(Arc::downgrade(result)) };
        let mut entries = self.0.lock();
        claim.is_load = claim.owns(entries.entry(claim.key.clone()).or_insert(entry));
        claim.is_load
    }

    /// Makes `hosted` the instance of the claim's key, unless the key has one. Returns a new reference to that instance.
    pub fn install(&self, node: &Node, claim: Claim, hosted: Arc<HostedObject>) -> Result<Reference, ReferenceError> {
        let reference = self.try_install(node, claim, hosted)?;
        Ok(reference.expect("only the claim of a load can be stale"))
    }

    /// Like [`Self::install`], but returns `None` for a load whose key has had another instance meanwhile.
    pub fn try_install(
        &self,
        node: &Node,
        claim: Claim,
        hosted: Arc<HostedObject>,
    ) -> Result<Option<Reference>, ReferenceError> {
        let (key, released, is_load) = (claim.key.clone(), claim.released.clone(), claim.is_load);
        let (mut claim, mut kept) = (Some(claim), None);
        let id = node.shared().update(|state| {
            let mut entries = self.0.lock();
            if let Some(id) = entries.get_mut(&key).and_then(|entry| entry.reopen_object(state, &key, &mut kept)) {
                return Some(id);
            }
            if is_load && entries.get(&key).is_none_or(|entry| !Arc::ptr_eq(&entry.released, &released)) {
                return None;
            }
            claim.take().into_iter().for_each(|claim| hosted.attach_claim(claim));
            let stage = Stage::Loaded { hosted: Arc::downgrade(&hosted), object: WeakObject::default() };
            let entry = entries.entry(key.clone()).insert_entry(Entry { released, stage }).into_mut();
            entry.reopen_object(state, &key, &mut kept)
        });
        Ok(id.transpose()?.map(|id| Reference::new(node, id)))
    }
}

impl Entry {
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

impl Claim {
    fn owns(&self, entry: &Entry) -> bool {
        Arc::ptr_eq(&self.released, &entry.released)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut entries = self.instances.0.lock();
        if entries.get(&self.key).is_some_and(|entry| self.owns(entry)) {
            entries.remove(&self.key);
        }
        drop(entries);
        self.released.cancel();
    }
}

pub(super) fn find_hosted_object(node: &Node, reference: &Reference) -> Result<Arc<HostedObject>, ReferenceError> {
    let mut state = reference.node().shared().lock();
    if let std::task::Poll::Ready(Err(error)) = state.endpoint.reference(reference.id()).poll_ready() {
        return Err(error);
    }
    let id = state.endpoint.find_local_object(reference.id()).filter(|_| reference.is_held_by(node));
    id.and_then(|id| state.objects.find(id)).ok_or(ReferenceError::NotLocal)
}
