//! References, calls and handoffs, over the reliable channels of links.
//!
//! | Module | Owns |
//! |---|---|
//! | `endpoint` | The public interface of one partition |
//! | `partition` | The sessions, the order in which they are served, and the messages between them |
//! | `session` | What this node and one peer hold of each other |
//! | `holder` | The application's references, calls and revokers, which can outlive a session or move to another |
//! | `call_terms` | The state of a call on which its holder and its host agree |
//! | `node` | What all partitions share |
//! | `persistence` | Restore tokens, and the revocations that a state directory keeps |
//!
//! An operation changes one table and queues its effects on others. Calls that are made together therefore share
//! packets, and no chain of gifts or promises causes recursion.
//!
//! A partition is its own peer through the loopback session, so local references and the two-party cases of a handoff
//! follow the same rules as all others.

mod call_terms;
mod certificate;
mod certificate_group;
mod classes;
mod endpoint;
mod event;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod grant;
mod holder;
mod ids;
mod message;
mod node;
mod partition;
mod persistence;
mod session;
mod signer;
mod spare;
#[cfg(test)]
pub(crate) mod tests;

pub use self::certificate::Certificate;
pub use self::classes::GiftClasses;
pub use self::endpoint::{
    ConnectionHandle, Deliveries, Endpoint, ReferenceHandle, RequestHandle, StreamHandle, WeakObject,
};
pub use self::event::*;
pub use self::grant::Grant;
pub use self::holder::{CallHandle, ForeignGift, GiftSource, Prerequisite};
pub use self::ids::{CallId, LocalObjectId, ReferenceId, Refusal, RequestId, RevokerId};
pub use self::partition::{PartitionMessage, Phase, RestartProgress};
pub use self::persistence::{
    HandoverError, HandoverRecord, ObjectKey, ObjectKeyError, StateFileError, StateWrite, StoredState,
    set_file_identity,
};
pub use self::session::RestoreRequest;
pub use crate::stream::StreamId;

/// Compares a counter with what a walk of its table has found.
fn compare_counts<T: PartialEq + std::fmt::Debug>(name: &str, counted: T, actual: T) -> Result<(), String> {
    if counted == actual { Ok(()) } else { Err(format!("{name}: counted {counted:?}, but found {actual:?}")) }
}
