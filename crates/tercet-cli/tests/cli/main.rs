//! Runs the `tercet` executable against nodes on the loopback interface.

#[path = "../../../tercet/tests/support/address.rs"]
mod address;
mod blob;
mod call;
mod exit_status;
mod fixture;
mod fleet;
#[path = "../../../tercet/tests/support/memory_directory.rs"]
mod memory_directory;
mod messages;
mod monitor;
mod offline;
mod restart;
mod stream;
