//! What the driver needs from the operating system. The simulator implements the same traits.
//!
//! This module is not part of the stable API. Each dynamic call on a socket stands for a system call.

mod directory_lock;
mod interfaces;
#[cfg(target_os = "linux")]
mod linux;
mod resolver;
mod state_directory;
mod state_marker;
mod system;
#[cfg(target_os = "linux")]
mod systemd;
mod udp;
mod wall_clock;

use std::fmt::Debug;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::Path;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, UNIX_EPOCH};

use bytes::BufMut;
use tercet_proto::{DatagramError, Entropy, FilePosition, StateFile, Transmit};
use tokio::time::Instant;

pub(crate) use self::interfaces::list_interface_ips;
pub(crate) use self::state_directory::read_state_file;
pub(crate) use self::system::{System, adopt_sockets, report_socket};
pub use self::system::{observe_sockets, observe_unlocks};
use crate::Config;

/// A future that can be spawned.
pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// The network, name service, randomness and clock of one node.
pub trait Platform: Debug + Send + Sync {
    /// Binds at most `socket_count` datagram sockets and a listener to `address`. Without an address, binds one
    /// datagram socket to an ephemeral port.
    fn bind(&self, address: Option<SocketAddr>, socket_count: usize, config: &Config) -> io::Result<Sockets>;

    /// Connects to `address`, from `source_ip` if that can reach it.
    fn dial(&self, address: SocketAddr, source_ip: Option<IpAddr>) -> BoxFuture<io::Result<Box<dyn StreamSocket>>>;

    /// Looks up the addresses of `host`.
    fn resolve(&self, host: &str) -> BoxFuture<io::Result<Vec<IpAddr>>>;

    /// Returns the source of the node's secrets and other random values.
    fn create_entropy(&self) -> Entropy;

    /// Returns how many descriptors the process may open.
    fn descriptor_limit(&self) -> usize;

    /// Locks the directory at `path`, after creating it. Fails with [`io::ErrorKind::WouldBlock`] while it is locked.
    fn open_state_directory(&self, path: &Path) -> io::Result<Box<dyn StateDirectory>> {
        Ok(Box::new(state_directory::LockedDirectory::open(path)?))
    }

    /// Returns the time since the Unix epoch. Only a node with a state directory reads it.
    fn read_wall_clock(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Returns a clock that all processes of the machine share, and that neither stops nor goes back.
    fn read_system_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).try_into().unwrap_or_default()
    }

    /// Returns what identifies this run of [`Self::read_system_time`] among those of all machines.
    fn read_boot_id(&self) -> Option<Vec<u8>> {
        None
    }

    /// Whether a supervisor can keep a handover with that many sockets until the node's next process starts.
    fn can_store_handover(&self, _socket_count: usize) -> bool {
        false
    }

    /// Whether the supervisor may discard a stored handover, as systemd does at a stop, which a process cannot tell from a restart.
    fn may_discard_handover(&self) -> bool {
        true
    }

    /// Leaves `bytes` and `sockets` to the next process with that state directory. The port stays open meanwhile.
    fn store_handover(&self, _directory: &Path, _bytes: &[u8], _sockets: &[OwnedFd]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns what [`store_handover`](Self::store_handover) has left for that directory or else at that address, at most once.
    /// The node has locked the directory.
    fn take_handover(&self, _directory: &Path, _address: Option<SocketAddr>) -> Option<(Vec<u8>, Vec<OwnedFd>)> {
        None
    }

    /// Returns the heap's free pages to the operating system, in the background.
    fn trim_heap(&self) {}

    /// Wraps each task of the node before it is spawned.
    fn wrap_task(&self, task: BoxFuture<()>) -> BoxFuture<()> {
        task
    }

    /// Reads the node's monotonic clock.
    fn now(&self) -> Instant {
        read_runtime_clock()
    }

    /// Returns the reading of the runtime's clock at which the node's clock reads `instant`.
    fn to_runtime_instant(&self, instant: Instant) -> Instant {
        instant
    }
}

/// A locked directory with one file and its marker. Dropping it releases the lock. The node has one operation under way at a time.
pub trait StateDirectory: Send + Sync {
    /// Reads the file, if it exists.
    fn read(&self) -> BoxFuture<io::Result<Option<StateFile>>>;

    /// Appends to the file, which [`replace`](Self::replace) has written. A crash or an error can leave any prefix. Then
    /// overwrites the start of the file with `header`, which is shorter than a sector, and then writes the marker of `position`.
    /// Each step is durable before the next.
    fn append(&self, bytes: Vec<u8>, header: Vec<u8>, position: FilePosition) -> BoxFuture<io::Result<()>>;

    /// Atomically and durably creates or replaces the file, after [`tercet_proto::set_file_identity`] with the new one's. Then
    /// durably writes the marker of `position`.
    fn replace(&self, bytes: Vec<u8>, position: FilePosition) -> BoxFuture<io::Result<()>>;

    /// Removes another entry of the directory, if it exists.
    fn remove_file(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
}

/// The sockets of a node, which share one port.
pub struct Sockets {
    /// One socket for each partition.
    pub datagram_sockets: Vec<Box<dyn DatagramSocket>>,
    /// Absent if the node does not listen.
    pub listener: Option<Box<dyn Listener>>,
    /// The address of `listener`.
    pub local_address: Option<SocketAddr>,
}

/// A UDP socket.
pub trait DatagramSocket: Send + Sync {
    /// Ready when `receive` may deliver a datagram. Only the most recent waker is woken.
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()>;

    /// Passes at most one batch to `deliver`, and returns whether the socket may have more. With `ignores_readiness`, also
    /// reads datagrams that the runtime has not noticed yet.
    fn receive(&self, ignores_readiness: bool, deliver: &mut dyn FnMut(Datagram<'_>)) -> bool;

    /// Sends or drops a prefix of `transmits`, whose bytes are consecutive in `contents`, and returns its length. The
    /// length is zero only if the send buffer is full.
    fn send(&self, transmits: &[Transmit], contents: &[u8]) -> usize;

    /// Whether at least half of the send buffer is in use.
    fn is_half_full(&self) -> bool {
        false
    }

    /// Returns the most datagrams in one [`Transmit`].
    fn max_segments(&self) -> usize {
        1
    }

    /// Waits until a sent datagram is reported as undeliverable, and returns its destination.
    fn wait_for_error(&self) -> Pin<Box<dyn Future<Output = (SocketAddr, DatagramError)> + Send + '_>> {
        Box::pin(std::future::pending())
    }

    /// Returns what a successor needs to use this socket.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// Consecutive datagrams from one source.
pub struct Datagram<'a> {
    /// The sender.
    pub source: SocketAddr,
    /// The destination address, if the socket is bound to all interfaces.
    pub local_ip: Option<IpAddr>,
    /// The time since the kernel received the first datagram.
    pub age: Duration,
    /// The size of each datagram; the last one may be shorter.
    pub segment_size: usize,
    /// The payloads.
    pub contents: &'a mut [u8],
}

/// A TCP listener.
pub trait Listener: Send + Sync {
    /// Returns the next connection and its source.
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Box<dyn StreamSocket>, SocketAddr)>>;

    /// Returns what a successor needs to use this listener.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// A TCP connection.
pub trait StreamSocket: Send + Sync {
    /// Ready when `try_read` may succeed.
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<io::Result<()>>;

    /// Appends to `buffer`. Returns 0 at the end of the stream, and [`io::ErrorKind::WouldBlock`] without data.
    fn try_read(&self, buffer: &mut dyn BufMut) -> io::Result<usize>;

    /// Writes a prefix of `bytes`, and returns its length.
    fn poll_write(&self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>>;

    /// Makes writes wait while the kernel holds `byte_count` unsent bytes.
    fn set_unsent_limit(&self, _byte_count: usize) {}

    /// Makes `poll_readable` wait until the kernel holds `byte_count` bytes, or the stream has ended.
    fn set_read_threshold(&self, _byte_count: usize) {}

    /// Limits the bytes per second at which the kernel sends, also for bytes that it already holds.
    fn set_pacing_rate(&self, _rate: Option<u64>) {}

    /// Returns the number of segments that the connection has retransmitted, and their maximum size.
    fn count_retransmissions(&self) -> Option<(u32, u32)> {
        None
    }

    /// Closes the write half.
    fn shutdown(&self) -> io::Result<()>;
}

/// Once any clock of the process has been paused, tokio panics in the destructor of a thread-local value.
#[inline]
fn read_runtime_clock() -> Instant {
    std::panic::catch_unwind(Instant::now).unwrap_or_else(|_| std::time::Instant::now().into())
}
