//! Keeps a node's state directory locked while Python code of its methods or its loader may run.

use parking_lot::Mutex;

use crate::fork::ProcessLocal;

pub struct DirectoryHold(ProcessLocal<Mutex<Option<Box<dyn Send + Sync>>>>);

impl DirectoryHold {
    pub fn new(node: &tercet::Node) -> Self {
        Self(ProcessLocal::new(node.hold_state_directory().map(|hold| Box::new(hold) as _).into()))
    }

    pub fn release(&self) {
        drop(self.take());
    }

    /// For work whose end is unknown.
    pub fn keep_until_exit(&self) {
        std::mem::forget(self.take());
    }

    fn take(&self) -> Option<Box<dyn Send + Sync>> {
        self.0.get().ok()?.lock().take()
    }
}
