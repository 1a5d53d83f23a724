//! Passes a node to its next process through systemd's descriptor store.
//!
//! The store gets the sockets and a file in memory, under a hash of the state directory's path. The file has the number of sockets
//! in one byte, their inodes in 8 big-endian bytes each, since the store does not keep their order, and then the node's bytes.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, fstat, memfd_create};
use sd_notify::NotifyState;
use socket2::SockRef;
use tercet_proto::log_line;

const NAME_PREFIX: &str = "tercet-";

/// The descriptors that systemd has passed to this process, and no node has taken.
#[expect(unsafe_code)]
static INHERITED: LazyLock<Mutex<Vec<(OwnedFd, String)>>> = LazyLock::new(|| {
    // `sd_notify` sets close-on-exec on the application's descriptors too.
    let has_own = std::env::var("LISTEN_FDNAMES").is_ok_and(|names| names.contains(NAME_PREFIX));
    let descriptors = has_own.then(sd_notify::listen_fds_with_names).and_then(Result::ok).into_iter().flatten();
    let own_descriptors = descriptors.filter(|(_, name)| name.starts_with(NAME_PREFIX));
    // SAFETY: `sd_notify` has checked that each is open. Its name reserves it for this code, which runs once.
    Mutex::new(own_descriptors.map(|(number, name)| (unsafe { OwnedFd::from_raw_fd(number) }, name)).collect())
});

/// Returns how many descriptors this process can store. Its children inherit the variables, but cannot use the store.
pub(super) fn read_store_capacity() -> usize {
    let read_number = |name| std::env::var(name).ok()?.parse::<usize>().ok();
    let is_main_process = read_number("SYSTEMD_EXEC_PID").is_none_or(|id| id == std::process::id() as usize);
    let has_socket = std::env::var_os("NOTIFY_SOCKET").is_some_and(|path| Path::new(&path).is_absolute());
    read_number("FDSTORE").filter(|_| is_main_process && has_socket).unwrap_or(0)
}

pub(super) fn store_handover(directory: &Path, bytes: &[u8], sockets: &[OwnedFd]) -> io::Result<()> {
    // What no node of this process has claimed would take the store's capacity for ever.
    while let Some(name) = find_name(|_| true) {
        take_descriptors(&name);
    }
    let mut header = vec![u8::try_from(sockets.len()).map_err(io::Error::other)?];
    for socket in sockets {
        header.extend(fstat(socket)?.st_ino.to_be_bytes());
    }
    let mut file = File::from(memfd_create("tercet-handover", MemfdFlags::CLOEXEC)?);
    [&header, bytes].into_iter().try_for_each(|part| file.write_all(part))?;
    let descriptors = Vec::from_iter(sockets.iter().map(AsFd::as_fd).chain([file.as_fd()]));
    let name = format_name(directory);
    // Without `FDPOLL=0`, systemd closes a UDP socket at its first ICMP error.
    let state = [NotifyState::FdStore, NotifyState::FdName(&name), NotifyState::Custom("FDPOLL=0")];
    sd_notify::notify_with_fds(&state, &descriptors)
}

/// Empties the store, so that a crash of this process closes the port. A path can have several spellings, so `address` also
/// identifies a handover; the record itself tells whether it is that of this directory.
pub(super) fn take_handover(directory: &Path, address: Option<SocketAddr>) -> Option<(Vec<u8>, Vec<OwnedFd>)> {
    let mut descriptors = take_descriptors(&format_name(directory));
    if descriptors.is_empty() {
        descriptors = take_descriptors(&find_name_at(address?)?);
    }
    let descriptors = descriptors.into_iter();
    let (sockets, mut files): (_, Vec<_>) = descriptors.partition(|own| SockRef::from(own).r#type().is_ok());
    let result = read_handover(files.pop()?.into(), sockets);
    result.inspect_err(|error| log_line!(WARN, %error, "cannot use the contents of systemd's descriptor store")).ok()
}

/// Closes the stored sockets that would keep a node from binding `address`. Systemd closes its own copies shortly afterwards.
pub(super) fn release_address(address: SocketAddr) {
    while let Some(name) = find_name_at(address) {
        take_descriptors(&name);
    }
}

fn find_name_at(address: SocketAddr) -> Option<String> {
    let overlaps = |own: SocketAddr| {
        let ips = [own, address].map(|address| address.ip().to_canonical());
        own.port() == address.port() && (ips[0] == ips[1] || ips.iter().any(|ip| ip.is_unspecified()))
    };
    find_name(|own| SockRef::from(own).local_addr().ok().and_then(|own| own.as_socket()).is_some_and(overlaps))
}

fn find_name(condition: impl Fn(&OwnedFd) -> bool) -> Option<String> {
    INHERITED.lock().iter().find(|(descriptor, _)| condition(descriptor)).map(|(_, name)| name.clone())
}

fn take_descriptors(name: &str) -> Vec<OwnedFd> {
    if read_store_capacity() > 0 {
        _ = sd_notify::notify(&[NotifyState::FdStoreRemove, NotifyState::FdName(name)]);
    }
    INHERITED.lock().extract_if(.., |(_, own)| own == name).map(|(descriptor, _)| descriptor).collect()
}

fn read_handover(mut file: File, mut sockets: Vec<OwnedFd>) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    let mut contents = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut contents)?;
    // If this process ends before systemd has emptied the store, the next one must not use the record again.
    file.set_len(0)?;
    let split_contents = |(&count, rest): (&u8, _)| <[u8]>::split_at_checked(rest, usize::from(count) * 8);
    let parts = contents.split_first().and_then(split_contents);
    let (inodes, bytes) = parts.ok_or_else(|| io::Error::other("an earlier process has taken the record"))?;
    let take_socket = |inode: &[u8]| {
        let has_inode = |socket| fstat(socket).is_ok_and(|status| status.st_ino.to_be_bytes() == inode);
        sockets.iter().position(has_inode).map(|index| sockets.swap_remove(index))
    };
    let ordered_sockets: Option<_> = inodes.chunks(8).map(take_socket).collect();
    Ok((bytes.into(), ordered_sockets.ok_or_else(|| io::Error::other("a socket is missing"))?))
}

fn format_name(directory: &Path) -> String {
    format!("{NAME_PREFIX}{:016x}", twox_hash::XxHash3_64::oneshot(directory.as_os_str().as_encoded_bytes()))
}
