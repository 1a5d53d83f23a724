//! Tests of whole transports on an in-memory network.

mod authentication;
mod fallback;
mod liveness;
mod mtu;
mod network;
mod paths;
mod recovery;
mod slots;
