//! Obtains the lock of a state directory, and asks a running owner for the node.

use std::io::{self, Write};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use tercet_proto::{StateDecoder, log_line};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::channel::{Channel, Message, create_order_error, decode_message};
use super::reservation::Reservation;
use super::{Handover, read_local_address};
use crate::driver::Executor;
use crate::platform::{StateDirectory, read_state_file};
use crate::{Config, NodeId, NodeKey};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The lock of a predecessor that exits outlasts its end of the channel only briefly.
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The options of a node that is starting.
pub(crate) struct Successor<'a> {
    pub runtime: &'a mut Executor,
    pub path: &'a Path,
    pub key: &'a NodeKey,
    pub listen_address: Option<SocketAddr>,
    pub config: &'a Config,
    pub partition_count: usize,
    /// It reads most of the log while the predecessor serves.
    pub decoder: StateDecoder,
    pub handover: Option<Handover>,
}

/// Why a request for the node has ended without a handover.
enum RequestFailure {
    /// The owner may still release the lock, or accept another request.
    Interrupted(io::Error),
    /// The owner does not listen, as after its stop.
    Unreachable(io::Error),
    /// The owner may still release the lock, but another request would fail too.
    Mismatch(String),
    /// This process could not start.
    Fatal(io::Error),
}

impl From<io::Error> for RequestFailure {
    fn from(error: io::Error) -> Self {
        Self::Interrupted(error)
    }
}

impl Successor<'_> {
    /// Also waits for a predecessor that is shutting down, which can take longer than its timeout. Once an owner has stopped
    /// for this process, no timeout applies.
    pub async fn lock_directory(&mut self) -> io::Result<Box<dyn StateDirectory>> {
        let lock_timeout = 2 * self.config.shutdown_timeout;
        let mut deadline = self.runtime.now() + lock_timeout;
        let (mut cause, mut may_ask) = (String::new(), !self.runtime.is_simulated);
        let (mut was_accepted, mut has_owner_stopped) = (false, false);
        while self.handover.is_none() {
            let is_overdue = self.runtime.now() >= deadline;
            let error = match self.open_directory(!self.runtime.is_simulated && !is_overdue) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => error,
                result => return result,
            };
            if may_ask && cause.is_empty() {
                // This can take longer than the owner waits for the checks, which report any error.
                _ = self.decode_state_file();
                deadline = self.runtime.now() + lock_timeout;
            } else if is_overdue && !has_owner_stopped {
                let message = format!("{error}, still after {lock_timeout:?}, which is twice shutdown_timeout{cause}");
                return Err(io::Error::new(error.kind(), message));
            }
            if may_ask {
                let mut is_accepted = false;
                let result = self.request_node(self.runtime.to_instant(deadline), &mut is_accepted).await;
                if is_accepted {
                    (deadline, was_accepted) = (self.runtime.now() + lock_timeout, true);
                }
                has_owner_stopped = was_accepted && matches!(result, Err(RequestFailure::Unreachable(_)));
                match result {
                    Ok(handover) => {
                        self.handover = Some(handover);
                        break;
                    }
                    Err(RequestFailure::Interrupted(error) | RequestFailure::Unreachable(error)) => {
                        cause = format!("; its owner does not hand the node over: {error}")
                    }
                    Err(RequestFailure::Mismatch(text)) => (cause, may_ask) = (format!("; {text}"), false),
                    Err(RequestFailure::Fatal(error)) => return Err(error),
                }
            }
            sleep(LOCK_POLL_INTERVAL).await;
        }
        self.wait_for_release(lock_timeout).await
    }

    /// Waits for the lock of a predecessor that has handed the node over.
    async fn wait_for_release(&mut self, warning_delay: Duration) -> io::Result<Box<dyn StateDirectory>> {
        let mut warning_time = Some(Instant::now() + warning_delay);
        loop {
            match self.open_directory(false) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
            if warning_time.take_if(|time| *time <= Instant::now()).is_some() {
                log_line!(WARN, path = ?self.path, "the predecessor has stopped, but still has the lock; no process serves until it exits");
            }
            let channel = &mut self.handover.as_mut().expect("the caller has received it").channel;
            let Some(open_channel) = channel else {
                sleep(if warning_time.is_some() { HANDOVER_POLL_INTERVAL } else { LOCK_POLL_INTERVAL }).await;
                continue;
            };
            if let Ok(Err(_)) = timeout(LOCK_POLL_INTERVAL, open_channel.receive()).await {
                *channel = None;
            }
        }
    }

    /// With `must_yield`, a directory that another successor has reserved counts as locked.
    fn open_directory(&self, must_yield: bool) -> io::Result<Box<dyn StateDirectory>> {
        let directory = self.runtime.platform.open_state_directory(self.path)?;
        match must_yield && Reservation::is_held(self.path) {
            true => Err(io::Error::new(io::ErrorKind::WouldBlock, "another process is taking it over")),
            false => Ok(directory),
        }
    }

    /// Call it with the directory locked.
    pub fn take_stored_handover(&self) -> Option<Handover> {
        let (bytes, mut descriptors) = self.runtime.platform.take_handover(self.path, self.listen_address)?;
        let Ok(Message::Handover(inheritance)) = decode_message(&bytes) else {
            log_line!(WARN, "this release cannot read the stored handover; unredeemed gifts fail");
            return None;
        };
        if !self.accepts_address(read_local_address(&descriptors)) {
            descriptors.clear();
        }
        Some(Handover::new(inheritance, descriptors))
    }

    /// `deadline` applies until the owner has accepted the request.
    async fn request_node(&mut self, deadline: Instant, is_accepted: &mut bool) -> Result<Handover, RequestFailure> {
        let create_timeout_error = |text| io::Error::new(io::ErrorKind::TimedOut, text);
        let mut channel = Channel::connect(self.path).await.map_err(|error| {
            RequestFailure::Unreachable(io::Error::new(error.kind(), format!("cannot connect to its socket: {error}")))
        })?;
        let offer = timeout_at(deadline, channel.receive()).await;
        let offer = offer.map_err(|_| create_timeout_error("it is paused, or has another successor"))??;
        let Message::Offer { node_id, local_address, descriptor_count } = offer else {
            return Err(create_order_error().into());
        };
        self.check_identity(node_id, local_address).map_err(RequestFailure::Mismatch)?;
        self.check_resources(descriptor_count).map_err(RequestFailure::Fatal)?;
        channel.send(&Message::Ready).await?;
        let mut reservation = None;
        loop {
            let message = match *is_accepted {
                true => channel.receive().await?,
                false => timeout_at(deadline, channel.receive()).await.map_err(|_| {
                    create_timeout_error("it awaits neither `shutdown_for_successor` nor `wait_for_successor`")
                })??,
            };
            *is_accepted = true;
            match message {
                Message::Accepted => {}
                Message::Probe => {
                    reservation = reservation.or_else(|| Reservation::acquire(self.path));
                    channel.send(&Message::Ready).await?;
                }
                Message::Handover(inheritance) => {
                    let handover = Handover::new(inheritance, std::mem::take(&mut channel.descriptors));
                    return Ok(Handover { is_takeover: true, channel: Some(channel), reservation, ..handover });
                }
                _ => return Err(create_order_error().into()),
            }
        }
    }

    fn check_identity(&self, node_id: NodeId, local_address: Option<SocketAddr>) -> Result<(), String> {
        let describe = |address: Option<SocketAddr>| address.map_or("no address".into(), |address| address.to_string());
        if node_id != self.key.id() {
            return Err(format!("its owner has the key of {node_id}, but this node has that of {}", self.key.id()));
        } else if !self.accepts_address(local_address) {
            let (theirs, own) = (describe(local_address), describe(self.listen_address));
            return Err(format!("its owner listens on {theirs}, but this node would listen on {own}"));
        }
        // A socket stays in the network namespace in which it was created.
        let is_free = |address: &SocketAddr| {
            UdpSocket::bind(address).err().is_none_or(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
        };
        match local_address.filter(is_free) {
            Some(address) => Err(format!("its owner does not listen on {address} in this process's network namespace")),
            None => Ok(()),
        }
    }

    /// Port 0 accepts the predecessor's port.
    fn accepts_address(&self, local_address: Option<SocketAddr>) -> bool {
        match (self.listen_address, local_address) {
            (Some(own), Some(theirs)) => own.ip() == theirs.ip() && [0, theirs.port()].contains(&own.port()),
            (own, theirs) => own == theirs,
        }
    }

    /// Returns the file's bytes.
    fn decode_state_file(&mut self) -> io::Result<Vec<u8>> {
        let Some(bytes) = read_state_file(self.path)? else { return Ok(Vec::new()) };
        self.decoder.update(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(bytes)
    }

    /// Tries what the start needs later, while a failure still leaves the owner serving.
    fn check_resources(&mut self, inherited_socket_count: usize) -> io::Result<()> {
        // The first read can overlap the owner's write of the header.
        let bytes = self.decode_state_file().or_else(|_| self.decode_state_file())?;
        let mut file = tempfile::tempfile_in(self.path)?;
        file.write_all(&bytes)?;
        // The listener and each partition's socket have a duplicate. The directory has up to five open files and a reservation.
        let descriptor_count = inherited_socket_count.max(2 * (1 + self.partition_count)).saturating_add(6);
        let duplicates = (0..descriptor_count).map(|_| file.as_fd().try_clone_to_owned());
        duplicates.collect::<io::Result<Vec<_>>>().map(drop)
    }
}
