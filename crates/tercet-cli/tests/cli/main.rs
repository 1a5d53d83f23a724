//! Runs the `tercet` executable against nodes on the loopback interface.

mod blob;
mod call;
mod fixture;
mod fleet;
mod messages;
mod monitor;
mod offline;
mod restart;
mod stream;
