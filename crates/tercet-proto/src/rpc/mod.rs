//! References, calls and handoffs, over the reliable channels of links.
//!
//! Each module imports only those below it, and the files that are not listed.
//!
//! | Module | Owns |
//! |---|---|
//! | `endpoint` | The public interface of one partition |
//! | `partition` | The sessions, and the order in which they are served |
//! | `session` | What this node and one peer hold of each other |
//! | `holder`, `tables` | The application's references, calls and revokers, which can outlive a session or move to another; a partition's other state, and the messages between sessions |
//! | `node` | What all partitions share |
//! | `event` | The values that a driver sees |
//! | `persistence` | Restore tokens, and the revocations that a state directory keeps |
//!
//! An operation changes one table and queues its effects on others. Calls that are made together therefore share
//! packets, and no chain of gifts or promises causes recursion.
//!
//! A partition is its own peer through the loopback session, so local references and the two-party cases of a handoff
//! follow the same rules as all others.

mod audit;
mod call_queue;
mod call_terms;
mod certificate;
mod certificate_group;
mod classes;
mod endpoint;
mod event;
mod failed_fences;
mod fork;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gift;
mod gift_source;
mod grant;
mod holder;
mod ids;
mod lifecycle;
mod lock;
mod message;
mod node;
mod number_set;
mod partition;
mod persistence;
mod prerequisite;
mod revocation_watch;
mod rights;
mod session;
mod signer;
mod spare;
mod tables;
#[cfg(test)]
pub(crate) mod tests;

pub use self::certificate::Certificate;
pub use self::classes::GiftClasses;
pub use self::endpoint::{
    ConnectionHandle, Deliveries, Endpoint, ReferenceHandle, RequestHandle, StreamHandle, WeakObject,
};
pub use self::event::*;
pub use self::gift::Gift;
pub use self::gift_source::{ForeignGift, GiftSource};
pub use self::grant::Grant;
pub use self::holder::CallHandle;
pub use self::ids::{CallId, LocalObjectId, MethodName, ReferenceId, Refusal, RequestId, RevokerId};
pub use self::lifecycle::Phase;
pub use self::partition::RestartProgress;
pub use self::persistence::{
    FilePosition, HandoverError, HandoverRecord, ObjectKey, ObjectKeyError, StateDecoder, StateFile, StateFileError,
    StateWrite, StoredState, has_file_identity, set_file_identity,
};
pub use self::prerequisite::Prerequisite;
pub use self::revocation_watch::{RevocationScope, RevocationWatch};
pub use self::tables::PartitionMessage;
pub use crate::stream::StreamId;
