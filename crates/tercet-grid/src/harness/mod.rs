//! What every system under test shares inside a process: the schedule, generated payloads, the history and the scoring.
//!
//! A system implements [`system::System`] and [`system::ObjectReference`]. Nothing here depends on one of them.

pub mod artifact;
pub mod driver;
pub mod history;
pub mod job;
mod known_pairs;
pub mod message;
pub mod object;
pub mod remainder;
pub mod runtime;
pub mod schedule;
pub mod store;
pub mod system;
mod timer;
pub mod traffic;
