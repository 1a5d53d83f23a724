//! Uses clusters of real processes as a client does.

mod faults;
mod fixture;
#[cfg(feature = "gateway")]
mod gateway;
mod jobs;
mod placement;
mod storage;
