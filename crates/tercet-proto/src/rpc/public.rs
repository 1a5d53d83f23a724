//! The names that the crate exports from the RPC layer.

pub use super::Endpoint;
pub use super::certificate::Certificate;
pub use super::event::*;
pub use super::grant::Grant;
pub use super::ids::{CallId, ObjectKey, ReferenceId, RequestId, RevokerId, StreamId};
