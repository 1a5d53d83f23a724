//! Tests of the public API on loopback sockets, by topic.

mod administration;
mod bad_input;
mod calls;
mod dynamic;
mod evolution;
mod grants;
mod handoff;
mod interface;
mod lifecycle;
mod network;
mod pipelining;
mod scheduling;
mod streams;
mod support;
mod telemetry;
