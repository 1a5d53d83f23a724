//! The public API, on real sockets.

mod mesh;
mod single_recipient;
mod support;
