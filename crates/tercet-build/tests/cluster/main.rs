//! Uses clusters of real processes as a client does.

mod faults;
mod fixture;
#[cfg(feature = "gateway")]
mod gateway;
mod inputs;
mod jobs;
mod large_files;
mod map_changes;
mod mounts;
mod outages;
mod placement;
mod processes;
mod random_faults;
mod records;
mod replicas;
mod resources;
mod retries;
mod shards;
mod storage;
mod takeovers;
mod upgrades;
