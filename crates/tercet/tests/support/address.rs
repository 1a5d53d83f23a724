//! Addresses for tests that bind a port again, or expect it to be closed. Several test binaries include this file.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

/// Returns a new address that no other socket takes. Its IP address belongs to this process, and its port is below the
/// ephemeral range, from which the kernel can give any free port to a wildcard socket.
pub fn allocate_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(12_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    // Only Linux routes all of 127.0.0.0/8 without set-up.
    let ip = if cfg!(target_os = "linux") { [127, 128 + high, middle, low] } else { [127, 0, 0, 1] };
    (ip, NEXT_PORT.fetch_add(1, Relaxed)).into()
}
