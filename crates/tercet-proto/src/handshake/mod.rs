//! Handshakes, whose first message carries a credential and the first calls.
//!
//! An outgoing session owns an [`Initiator`], and each partition has one [`Responder`] for all incoming handshakes. Both
//! run their public-key work as [`HandshakeJob`]s, and end with an [`Agreement`].

mod admission;
mod agreement;
mod attempt;
mod candidates;
mod context;
mod continuation;
mod dial_back;
mod ephemeral;
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod initiator;
mod job;
mod noise;
mod outage;
mod packet;
mod parameters;
mod peer_filter;
mod request;
mod responder;
mod retry;
#[cfg(test)]
mod tests;
mod tickets;
mod waitlist;

pub(crate) use self::agreement::{Agreement, Role, SessionInfo};
pub(crate) use self::attempt::Authorization;
pub(crate) use self::context::{Context, Handshakes, LocalNode};
pub(crate) use self::dial_back::encode_dial_back;
pub(crate) use self::initiator::{Initiator, Outcome};
pub(crate) use self::job::JobOutput;
pub use self::job::{HandshakeJob, HandshakeOutput};
pub(crate) use self::outage::{LastAddress, Outage};
pub use self::packet::is_first_message;
pub(crate) use self::packet::{Credential, parse_answer};
pub use self::peer_filter::{Introduction, PeerFilter};
pub(crate) use self::responder::{Responder, ResponderEvent};
pub(crate) use self::tickets::{Side, Ticket, TicketEntry};
