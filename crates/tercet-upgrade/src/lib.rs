//! A node that can be giver, recipient and host, and the scenarios that it runs in those roles.
//!
//! `scripts/check-upgrade` also builds this crate against the previous release, so it uses only that release's API.

mod giver;
mod log;
mod peer;
mod recipient;

pub use giver::Scenario;
pub use log::{LogRef, LogServer};
pub use peer::{Peer, PeerRef, PeerServer};
pub use recipient::Action;
