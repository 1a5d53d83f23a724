//! The Unix socket in a state directory, over which its owner hands the node to a successor.

use std::fs::{File, Permissions};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use super::Inheritance;
use crate::NodeId;
use crate::platform::{StateDirectory, report_socket};

const SOCKET_FILE: &str = "handover";
/// A listener, and a UDP socket for each of at most 64 partitions.
const MAX_DESCRIPTORS: usize = 65;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS));
const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_READ_BYTES: usize = 256 * 1024;
/// The longest wait for a process to read more of a message, or to start once it can.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
#[cfg(target_os = "linux")]
const FLAGS: (SendFlags, RecvFlags) = (SendFlags::NOSIGNAL, RecvFlags::CMSG_CLOEXEC);
#[cfg(not(target_os = "linux"))]
const FLAGS: (SendFlags, RecvFlags) = (SendFlags::empty(), RecvFlags::empty());

/// In the order of their use. Each is a big-endian `u32` length and MessagePack with named fields, so that a release can add some.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// From the owner, once it has accepted the connection.
    Offer { node_id: NodeId, local_address: Option<SocketAddr>, descriptor_count: usize },
    /// From the successor: its checks have passed. It also answers a `Probe`.
    Ready,
    /// From the owner: its application knows of the successor, which now waits without a timeout.
    Accepted,
    /// From the owner, before it suspends its holders and again before it stops.
    Probe,
    /// From the owner, with its sockets.
    Handover(Inheritance),
    /// From the owner: the directory is unlocked.
    Released,
    /// From the successor: it serves.
    Started,
}

/// A connection whose other end belongs to the same user.
pub(crate) struct Channel {
    stream: UnixStream,
    input: Vec<u8>,
    /// Those that have arrived so far.
    pub descriptors: Vec<OwnedFd>,
}

/// Replaces the socket of an earlier process. The caller has locked `directory`.
pub(crate) fn bind_listener(directory: &Path) -> io::Result<UnixListener> {
    let (path, _directory) = shorten_socket_path(directory)?;
    _ = std::fs::remove_file(&path);
    let listener = UnixListener::bind(&path)?;
    report_socket(&listener);
    std::fs::set_permissions(path, Permissions::from_mode(0o600))?;
    Ok(listener)
}

/// Some programs that copy directories fail at a socket. The caller still has the lock.
pub(crate) fn remove_listener(directory: &dyn StateDirectory) {
    _ = directory.remove_file(SOCKET_FILE);
}

impl Channel {
    pub async fn connect(directory: &Path) -> io::Result<Self> {
        let (path, _directory) = shorten_socket_path(directory)?;
        Self::new(UnixStream::connect(path).await?)
    }

    pub fn new(stream: UnixStream) -> io::Result<Self> {
        report_socket(&stream);
        let (own_user, peer_user) = (rustix::process::geteuid().as_raw(), stream.peer_cred()?.uid());
        if own_user != peer_user {
            let message = format!("its user is {peer_user}, but that of this process is {own_user}");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(Self { stream, input: Vec::new(), descriptors: Vec::new() })
    }

    pub async fn send(&mut self, message: &Message) -> io::Result<()> {
        self.send_with_descriptors(message, &[]).await
    }

    pub async fn send_with_descriptors(&mut self, message: &Message, descriptors: &[OwnedFd]) -> io::Result<()> {
        let bytes = encode_message(message)?;
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?.to_be_bytes();
        let mut descriptors = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
        let mut unsent = &mut [IoSlice::new(&length), IoSlice::new(&bytes)][..];
        while !unsent.is_empty() {
            let write = || {
                let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
                let mut control = SendAncillaryBuffer::new(&mut space);
                if !descriptors.is_empty() && !control.push(SendAncillaryMessage::ScmRights(&descriptors)) {
                    return Err(io::ErrorKind::InvalidInput.into());
                }
                Ok(sendmsg(&self.stream, unsent, &mut control, FLAGS.0)?)
            };
            let sent_length = timeout(STALL_TIMEOUT, self.stream.async_io(Interest::WRITABLE, write)).await??;
            IoSlice::advance_slices(&mut unsent, sent_length);
            descriptors.clear();
        }
        Ok(())
    }

    /// This is cancel safe.
    pub async fn receive(&mut self) -> io::Result<Message> {
        loop {
            let length = self.input.first_chunk().map_or(0, |bytes| u32::from_be_bytes(*bytes) as usize);
            match (LENGTH_BYTES + length).checked_sub(self.input.len()) {
                Some(missing_bytes @ 1..) => self.read_input(missing_bytes.min(MAX_READ_BYTES)).await?,
                _ => return decode_message(&std::mem::take(&mut self.input)[LENGTH_BYTES..]),
            }
        }
    }

    /// Receives a message of the same kind as `expected`.
    pub async fn expect(&mut self, expected: &Message) -> io::Result<()> {
        match std::mem::discriminant(&self.receive().await?) == std::mem::discriminant(expected) {
            true => Ok(()),
            false => Err(create_order_error()),
        }
    }

    async fn read_input(&mut self, max_bytes: usize) -> io::Result<()> {
        let read = || {
            let (mut space, mut buffer) = ([MaybeUninit::uninit(); CONTROL_BYTES], vec![0; max_bytes]);
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let result = recvmsg(&self.stream, &mut [IoSliceMut::new(&mut buffer)], &mut control, FLAGS.1)?;
            self.input.extend(&buffer[..result.bytes]);
            for message in control.drain() {
                if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                    self.descriptors.extend(descriptors);
                }
            }
            Ok(result)
        };
        match self.stream.async_io(Interest::READABLE, read).await? {
            result if result.flags.contains(ReturnFlags::CTRUNC) => Err(rustix::io::Errno::MFILE.into()),
            result if result.bytes == 0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it has disconnected")),
            _ => Ok(()),
        }
    }
}

pub(crate) fn encode_message(message: &Message) -> io::Result<Vec<u8>> {
    rmp_serde::to_vec_named(message).map_err(io::Error::other)
}

pub(crate) fn decode_message(bytes: &[u8]) -> io::Result<Message> {
    rmp_serde::from_slice(bytes)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "it has sent a message that this release cannot read"))
}

pub(super) fn create_order_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it has sent a message out of order")
}

/// A socket's path has at most 107 bytes. The result is valid while its file is open.
fn shorten_socket_path(directory: &Path) -> io::Result<(PathBuf, Option<File>)> {
    let path = directory.join(SOCKET_FILE);
    if cfg!(not(target_os = "linux")) || std::os::unix::net::SocketAddr::from_pathname(&path).is_ok() {
        return Ok((path, None));
    }
    let directory = File::open(directory)?;
    Ok((format!("/proc/self/fd/{}/{SOCKET_FILE}", directory.as_raw_fd()).into(), Some(directory)))
}
