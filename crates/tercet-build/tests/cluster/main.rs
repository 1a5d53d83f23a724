//! Uses clusters of real processes as a client does.

mod faults;
mod fixture;
#[cfg(feature = "gateway")]
mod gateway;
mod inputs;
mod jobs;
mod placement;
mod processes;
mod storage;
