//! The last call of this thread, while the endpoint holds it back.
//!
//! In `reference.method().timeout(duration)`, a driver on another thread could send the call between the two steps,
//! and its handler would then see no deadline. The endpoint therefore holds the call until its `Call` is used. If the
//! thread starts or awaits something else first, no timeout is about to follow, and the call is flushed.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use tercet_proto::CallId;

use crate::shared::Shared;

type HeldCall = (Weak<Shared>, CallId);

thread_local! {
    static HELD_CALL: RefCell<Option<HeldCall>> = const { RefCell::new(None) };
}

pub(crate) fn register(shared: &Arc<Shared>, id: CallId) {
    _ = HELD_CALL.try_with(|held| held.replace(Some((Arc::downgrade(shared), id))));
}

/// Forgets call `id`, whose hold has ended.
pub(crate) fn unregister(shared: &Arc<Shared>, id: CallId) {
    take_if(|(held_shared, held_id)| *held_id == id && held_shared.as_ptr() == Arc::as_ptr(shared));
}

/// Lets the endpoint send the held call, if there is one.
#[inline]
pub(crate) fn flush() {
    if let Some((shared, id)) = take_if(|_| true)
        && let Some(shared) = shared.upgrade()
    {
        shared.update(|state| state.endpoint.flush_call(id));
    }
}

/// A call can be dropped by another thread-local value, after `HELD_CALL` was destroyed.
#[inline]
fn take_if(condition: impl FnOnce(&mut HeldCall) -> bool) -> Option<HeldCall> {
    HELD_CALL.try_with(|held| held.borrow_mut().take_if(condition)).ok()?
}
