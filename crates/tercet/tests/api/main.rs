//! Tests of the public API on loopback sockets, by topic.

#[path = "../support/address.rs"]
mod address;
mod administration;
mod bad_input;
mod calls;
mod classes;
mod deadlines;
mod declarations;
mod dynamic;
mod evolution;
mod files;
mod foreign_code;
mod grants;
mod handoff;
mod interceptors;
mod interface;
mod lifecycle;
mod message_streams;
mod mistakes;
mod network;
mod pipelining;
mod reconnection;
mod relays;
mod replicas;
mod reservations;
mod scheduling;
mod streams;
mod support;
mod telemetry;
mod values;
