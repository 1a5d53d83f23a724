//! Links, faults of the network and of wall clocks, and the log of all faults. The launcher kills and pauses processes.

mod firewall;
mod forwarder;
mod log;
mod namespace;
mod network;
mod paths;
mod routes;
mod shaper;
mod wall_clock;

pub use log::{Cause, FaultRecord, read_fault_log};
pub use namespace::{check_injection, enter_namespace};
pub use network::NetworkFaults;
pub use shaper::{LinkCounters, Shaper};
pub use wall_clock::schedule_clock_steps;
