//! Fault injection, and the log of what was injected.

mod log;
mod wall_clock;

pub use log::{Cause, FAULT_FILE, FaultRecord, read_fault_log};
pub use wall_clock::schedule_clock_steps;
