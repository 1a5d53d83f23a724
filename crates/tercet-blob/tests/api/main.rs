//! The public API, on real sockets.

#[path = "../../../tercet/tests/support/address.rs"]
mod address;
mod authority;
mod bad_input;
mod mesh;
mod partial_files;
mod persistence;
mod resumption;
mod single_recipient;
mod support;
mod timeouts;
