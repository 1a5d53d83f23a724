//! The public API, on real sockets.

mod authority;
mod bad_input;
mod known_issues;
mod mesh;
mod resumption;
mod single_recipient;
mod support;
