//! Remote-object RPC with three-party handoff.
//!
//! A [`Node`] hosts objects and holds references to the objects of other nodes. References are ordinary values: when a
//! *giver* passes one in a call, the *recipient* talks to the object's *host* directly, and no longer needs the giver.
//! Every session is encrypted and mutually authenticated.
//!
//! ```
#![doc = include_str!("../examples/three_party.rs")]
//! ```
//!
//! # Guarantees
//!
//! - **At most once.** A call ends in its result, in [`CallError::NotExecuted`] or in [`CallError::OutcomeUnknown`].
//!   The library repeats it only if the program calls through a [`ReplicaSet`].
//! - **Reference order.** Calls on one reference, and on its clones, run in the order in which they were made.
//! - **Gift order.** Calls that the giver made before it passed a reference run before any call through that gift.
//! - **Bounded handoff.** A handoff ends within [`Config::handoff_timeout`], in a working reference or a
//!   [`ReferenceError`].
//!
//! # Index
//!
//! | Task | Items |
//! |---|---|
//! | Define and implement an interface | [`interface`], [`Context`] |
//! | Start a node and get a first reference | [`Node`], [`NodeBuilder`], [`Config`], [`Uri`] |
//! | Set timeouts, cancel and pipeline | [`Call`], [`Remote::with_timeout`] |
//! | Make calls from a handler | [`Remote::with_context`], [`NestedCallError`] |
//! | Notice a failed host, and reconnect | [`Remote::state`], [`Reconnecting`] |
//! | Keep references across a restart of their host | [`Node::host_persistent`], [`NodeBuilder::state_directory`], [`NodeBuilder::object_loader`] |
//! | Balance and repeat calls over several hosts | [`ReplicaSet`] |
//! | Annotate or refuse calls | [`Interceptor`], [`Metadata`] |
//! | Narrow, revoke or store a gift | [`Remote`], [`Grant`], [`Revoker`], [`Certificate`] |
//! | Transfer large data, or a sequence of messages | [`ByteStream`], [`MessageStream`] |
//! | Call without generated code | [`Reference`], [`Value`], [`DynamicObject`] |
//! | Find out why a call, a handoff or a stream was slow | [`Timings`], [`Call::timed`], [`Remote::handoff_timings`], [`ByteStream::track_timings`] |
//! | Observe a node | [`TraceContext`], [`Node::record_metrics`], [`Node::check_health`], [`Administration`] |

// Generated code names this crate by its absolute path.
extern crate self as tercet;

#[doc(hidden)]
#[path = "private.rs"]
pub mod __private;
mod administration;
mod attempt;
mod builder;
mod builtin;
mod call;
mod context;
mod disk;
mod driver;
mod dynamic;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod interceptor;
mod log_writer;
mod message_stream;
mod metadata;
mod nested_error;
mod node;
mod object;
mod own_thread;
mod partition_lock;
mod payload;
mod persistence;
mod prerequisites;
mod process_local;
mod progress;
mod reconnecting;
mod reference;
mod reflection;
mod remote;
mod replica_set;
mod revocation_watch;
mod revoker;
mod shared;
mod stream;
mod summary;
mod telemetry;
mod value;
mod waiters;

pub use administration::{Administration, AdministrationRef, Health};
pub use builder::{NodeBuilder, StartError};
#[doc(no_inline)]
pub use bytes::Bytes;
pub use call::{Call, TimedCall};
pub use context::Context;
#[doc(hidden)]
pub use driver::platform;
pub use dynamic::{DynamicObject, InterfaceDescription, MethodDescription, ParameterDescription, TypeDescription};
pub use interceptor::{CallInfo, Interceptor};
pub use message_stream::{MessageError, MessageStream};
pub use metadata::Metadata;
/// The version of the `metrics` crate for which a recorder must be installed.
pub use metrics;
pub use nested_error::NestedCallError;
pub use node::{Node, ShutdownReport};
pub use persistence::RestartReport;
pub use progress::ProgressReporter;
pub use reconnecting::Reconnecting;
pub use reference::Reference;
pub use remote::{Pipeline, Remote};
pub use replica_set::{Replica, ReplicaError, ReplicaSet, choose_id_by_key};
pub use revoker::Revoker;
pub use stream::{ByteStream, ByteWriter, FileOptions, PreparedSave};
pub use telemetry::{ParseTraceContextError, StreamTracker, TraceContext};
/// Makes a trait callable from other nodes.
///
/// For a trait `Shard`, it generates the reference type `ShardRef`, which has the same methods and implements
/// [`Remote`] and serde's traits. Each method queues its call at once and returns a [`Call`].
/// `ShardRef::new(&node, object)` hosts an object; `Arc<T>` implements the trait if `T` does.
///
/// ```
/// use tercet::{ByteStream, Context};
///
/// #[tercet::interface]
/// pub trait Shard {
///     async fn reserve(&self, job_id: u64, #[serde(default)] priority: u8) -> Result<(), String>;
///     async fn put(&self, context: Context, data: ByteStream) -> Result<u64, String>;
///     #[concurrent]
///     async fn open_replica(&self, name: String) -> Option<ShardRef>;
/// }
/// ```
///
/// # Methods
///
/// Each method is an `async fn` that takes `&self`, optionally a [`Context`], and owned serde values. References and
/// [`ByteStream`]s can be anywhere inside arguments and results, which nest at most 64 levels. A value arrives equal,
/// or its call fails. [`Bytes`] is the fastest type for binary data. A panic fails only its own call.
///
/// # Order
///
/// A call starts when the previous call on its reference has finished, successfully or not. A `#[concurrent]` method
/// starts in order, but lets the next call start as soon as it first waits; `#[tercet::interface(concurrent)]` applies
/// that to every method. Calls on different references are independent. A handler that awaits a call behind its own in
/// the same order deadlocks until that call times out.
///
/// A handler should not block its thread; use `spawn_blocking`. One that does is logged, and stops the node only if the
/// runtime has no other thread. While 33 handlers of one partition block in their first poll, its other calls wait.
///
/// # Evolution
///
/// Methods, arguments and struct fields are identified by name; leading underscores of a parameter are ignored.
///
/// | Change | Old caller, new host | New caller, old host |
/// |---|---|---|
/// | Add an `Option` or `#[serde(default)]` argument or field | The default is used | The value is ignored |
/// | Add another argument | [`RejectReason::InvalidArguments`] | The value is ignored |
/// | Add a `#[must_understand]` argument | As above | [`RejectReason::InvalidArguments`], unless it is `None` |
/// | Add a method | No effect | [`RejectReason::UnknownMethod`] |
/// | Reorder methods, arguments or fields | No effect | No effect |
///
/// Mark an argument that changes what a call means, so that no host runs the call without it. A host of release 0.3.0
/// refuses such a call even if its interface has the parameter.
///
/// ```
/// #[tercet::interface]
/// pub trait Store {
///     async fn read_blob(&self, name: String, #[must_understand] offset: Option<u64>) -> Vec<u8>;
/// }
/// ```
///
pub use tercet_macros::interface;
pub use tercet_proto::{
    Address, CallError, Certificate, ClassStatistics, ClassStatisticsMap, Config, ConfigError, Counters, Grant,
    Introduction, Limit, LimitError, NodeId, NodeKey, ObjectId, ObjectKey, ObjectKeyError, Operation, PROTOCOL_VERSION,
    ParseError, Paths, PeerDescription, PeerStatistics, QueueTimeout, ReferenceError, ReferenceState, RejectReason,
    RequestError, SessionError, Statistics, StreamError, TimingPhase, TimingSum, TimingTotals, Timings, UnknownReason,
    Uri,
};
pub use value::Value;

/// Returns the release and its [`PROTOCOL_VERSION`] for a program's `--version`, such as `0.4.0 (protocol 5)`.
pub fn format_version() -> String {
    format!("{} (protocol {PROTOCOL_VERSION})", env!("CARGO_PKG_VERSION"))
}
