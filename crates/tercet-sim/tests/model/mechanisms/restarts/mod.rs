//! References that survive their host's crash or planned restart.

mod chains;
mod handover;
mod purging;
mod restoration;
mod revocation_log;
mod suspension;
