//! Tests of links and handshakes on an in-memory network.

mod authentication;
mod batches;
mod fallback;
mod liveness;
mod mtu;
pub mod network;
mod overload;
mod paths;
mod raw_endpoint;
mod recovery;
mod secondary;
mod segmentation;
mod slots;

pub(in crate::rpc) use self::raw_endpoint::LinkRecorder;
