//! Records histories of calls and handoffs, and checks them against Tercet's guarantees.

mod event;

pub use event::{CallId, Digest, Event, GiftId, History, NodeName, ObjectId, Outcome, Record, ReferenceId};
