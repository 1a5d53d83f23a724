//! A dependency of single calls on an earlier call of the same reference, whose error nobody reads.
//!
//! Detaching that call would break the reference for all of its users. Here the host refuses only the calls that name it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use crate::rpc::ids::Position;

/// A call without which the calls that name it are not executed. It stays valid after the end of that call.
#[derive(Clone, Debug)]
pub struct Prerequisite(Arc<State>);

#[derive(Debug)]
struct State {
    position: Position,
    /// Set when the call ends.
    is_dropped: OnceLock<bool>,
    /// The call has a dependency release, so the host no longer fails the gifts behind it.
    is_released: AtomicBool,
}

impl Prerequisite {
    /// Returns the prerequisite of a call that is known not to be executed.
    pub fn create_dropped() -> Self {
        Self(Arc::new(State { position: Position(0), is_dropped: true.into(), is_released: true.into() }))
    }

    /// Whether the call is known not to be executed.
    pub fn is_dropped(&self) -> bool {
        self.0.is_dropped.get() == Some(&true)
    }

    /// Whether the call has ended, and no later call is refused because of it.
    pub fn is_satisfied(&self) -> bool {
        self.0.is_dropped.get() == Some(&false)
    }

    pub(super) fn new(position: Position) -> Self {
        Self(Arc::new(State { position, is_dropped: OnceLock::new(), is_released: false.into() }))
    }

    pub(super) fn get_position(&self) -> Position {
        self.0.position
    }

    /// Whether a gift that is fenced now runs only if the call has. It needs the lock of the call's partition.
    pub(super) fn is_covered_by_fence(&self) -> bool {
        self.0.is_dropped.get().map_or(!self.0.is_released.load(Relaxed), |&is_dropped| !is_dropped)
    }

    pub(super) fn record_release(&self) {
        self.0.is_released.store(true, Relaxed);
    }

    pub(super) fn record_end(&self, is_dropped: bool) {
        _ = self.0.is_dropped.set(is_dropped);
    }

    /// Returns what the frame of the call at `dependent` names. The host forgets a drop once the holder knows of it, so the
    /// call then names itself.
    pub(super) fn select_position(&self, dependent: Position) -> Option<Position> {
        match self.0.is_dropped.get() {
            None => Some(self.0.position),
            Some(true) => Some(dependent),
            Some(false) => None,
        }
    }
}
