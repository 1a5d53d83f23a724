//! The operations on the holder's records that change several of a partition's `Tables`.
//!
//! Each module imports only those above it.
//!
//! | Module | Job |
//! |---|---|
//! | `new_timers` | Arms the timers of calls and handoffs that outlast a round trip |
//! | `references` | The states of a reference, from its creation through its handoff to its removal |
//! | `revocation` | Sends revocations, and reports their confirmation |
//! | `capacity` | Wakes the holders that wait for room in a peer's budget |
//! | `restorations` | The references and revokers that wait for their host's next incarnation |
//! | `gifts` | Fixes a gift's fence, and holds its reference until it is sent |
//! | `calls` | Creates calls, and reports their outcomes |
//! | `delivery` | Sends calls through a session, and ends them with it |
//! | `truncation` | Breaks a reference from a position on |
//! | `deadlines` | Applies a call's timeout |
//! | `timeouts` | Dispatches the expired timers |
//! | `call_handle` | The application's operations on one call |

mod call_handle;
pub(in crate::rpc) mod calls;
pub(in crate::rpc) mod capacity;
pub(in crate::rpc) mod deadlines;
pub(in crate::rpc) mod delivery;
pub(in crate::rpc) mod gifts;
pub(in crate::rpc) mod new_timers;
pub(in crate::rpc) mod references;
pub(in crate::rpc) mod restorations;
pub(in crate::rpc) mod revocation;
pub(in crate::rpc) mod timeouts;
pub(in crate::rpc) mod truncation;

pub use self::call_handle::CallHandle;
