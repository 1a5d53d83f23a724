//! The driver's operations on persistent objects and the state directory.

use std::sync::{Arc, Weak};

use super::Endpoint;
use crate::io::SessionKey;
use crate::rpc::holder::operations::gifts;
use crate::rpc::ids::Position;
use crate::rpc::node::Object;
use crate::rpc::tables::HolderMessage;
use crate::*;

/// A handle that does not keep its object alive.
#[derive(Clone, Default)]
pub struct WeakObject(Weak<Object>);

impl Endpoint {
    /// Lets all partitions issue and accept restore tokens. Call it before the first packet.
    pub fn set_stored_state(&mut self, state: Arc<StoredState>) {
        _ = self.0.tables.node.stored_state.set(state);
    }

    /// Like [`Endpoint::create_object`], for an object whose holders get restore tokens.
    pub fn create_persistent_object(
        &mut self,
        options: ObjectOptions,
        key: ObjectKey,
    ) -> Result<(LocalObjectId, ReferenceId, WeakObject), ReferenceError> {
        let node = &self.0.tables.node;
        let number = node.stored_state.get().ok_or(ReferenceError::NoStateDirectory)?.keys.compute_object_number(&key);
        let object = node.objects.insert(options, Some((number, key)));
        let (id, weak) = (object.key, WeakObject(Arc::downgrade(&object)));
        Ok((id, self.host_object(object), weak))
    }

    /// Returns a new reference to `object`, unless that is released.
    pub fn reopen_object(&mut self, object: &WeakObject) -> Option<ReferenceId> {
        Some(self.host_object(object.0.upgrade()?))
    }

    /// Returns the object behind a local reference, unless the gifts from which that descends have restricted it.
    pub fn find_unrestricted_object(&self, id: ReferenceId) -> Result<LocalObjectId, ReferenceError> {
        let route = self.0.tables.references[id].route.filter(|route| route.session == SessionKey::LOOPBACK);
        let export = route.and_then(|route| self.0.sessions.get(route.session)?.exports.get(route.number));
        match export.and_then(|export| Some((export.object.as_ref()?.key, &export.rights))) {
            Some((_, rights)) if rights.is_restricted() => Err(ReferenceError::Restricted),
            found => found.map(|(key, _)| key).ok_or(ReferenceError::NotLocal),
        }
    }

    /// Whether the local reference `id` has made a call, or may still wait for those of its giver.
    pub fn may_follow_calls(&self, id: ReferenceId) -> bool {
        let reference = &self.0.tables.references[id];
        let export = reference.route.and_then(|route| self.0.sessions.get(route.session)?.exports.get(route.number));
        reference.calls.next_position > Position(0) || export.is_some_and(|export| !export.is_open())
    }

    /// Makes the calls and gifts of the new local reference `id` wait for the earlier calls of `original`, as if it were a gift.
    pub fn order_behind(&mut self, id: ReferenceId, original: ReferenceId) -> Result<(), ReferenceError> {
        let gift = gifts::fence_gift(&mut self.0.tables, original.into());
        let result = self
            .0
            .update_exports(SessionKey::LOOPBACK, |exports, context| exports.order_behind_gift(context, id, &gift));
        gifts::release_gift(&mut self.0.tables, gift);
        result.expect("the loopback session never ends")
    }

    /// Answers [`Event::RestoreRequested`] with a local reference to the object. The caller keeps its handle.
    pub fn finish_restoration(&mut self, request: RestoreRequest, result: Result<ReferenceId, ReferenceError>) {
        let tables = &mut self.0.tables;
        match result {
            Ok(id) => {
                let message = HolderMessage::Fork(gifts::fence_gift(tables, id.into()), request.fork, request.rights);
                tables.outbox.post_to_holder(tables.outbox.partition, message);
            }
            Err(error) => tables.outbox.refuse_fork(request.fork.address, error),
        }
    }

    /// Confirms the revocations of `write` if it is durable. Otherwise the next write repeats it.
    pub fn finish_state_write(&mut self, write: StateWrite, is_durable: bool) {
        let tables = &mut self.0.tables;
        match tables.node.stored_state.get() {
            Some(state) if !is_durable => state.record_failed_write(write),
            _ => write.waiters.into_iter().for_each(|revocation| tables.outbox.acknowledge_revocation(revocation)),
        }
    }

    pub(super) fn host_object(&mut self, object: Arc<Object>) -> ReferenceId {
        let id = self.0.update_exports(SessionKey::LOOPBACK, |exports, context| exports.host_object(context, object));
        id.expect("the loopback session never ends")
    }
}
