//! Handshakes.

#![allow(dead_code)]

mod peer_filter;

pub use self::peer_filter::PeerFilter;
