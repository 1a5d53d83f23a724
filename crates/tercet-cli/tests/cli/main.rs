//! Runs the `tercet` executable against nodes on the loopback interface.

#[path = "../../../tercet/tests/support/address.rs"]
mod address;
mod blob;
mod call;
mod fixture;
mod fleet;
mod messages;
mod monitor;
mod offline;
mod restart;
mod stream;
