//! Obtains the lock of a state directory, and asks a running owner for the node.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use socket2::SockRef;
use tercet_proto::{StoredState, log_line};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Handover;
use super::channel::{Channel, Message, create_order_error, decode_message};
use super::reservation::Reservation;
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
}

/// Why a request for the node has ended without a handover.
enum RequestFailure {
    /// The owner may still release the lock, or accept another request.
    Interrupted(io::Error),
    /// The same, but another request would fail too.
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
    /// Also waits for a predecessor that is shutting down, which can take longer than its timeout.
    pub async fn lock_directory(&self) -> io::Result<(Box<dyn StateDirectory>, Option<Handover>)> {
        let lock_timeout = 2 * self.config.shutdown_timeout;
        let mut deadline = self.runtime.now() + lock_timeout;
        let (mut handover, mut cause, mut may_ask) = (None, String::new(), !self.runtime.is_simulated);
        let mut _reservation = None;
        loop {
            let must_yield = handover.is_none() && !self.runtime.is_simulated && self.runtime.now() < deadline;
            let error = match self.open_directory(must_yield) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => error,
                Err(error) => return Err(error),
                Ok(directory) => return Ok((directory, handover.or_else(|| self.take_stored_handover()))),
            };
            if !must_yield && self.runtime.now() >= deadline && !(may_ask && cause.is_empty()) {
                let message = format!("{error}, still after {lock_timeout:?}, which is twice shutdown_timeout{cause}");
                return Err(io::Error::new(error.kind(), message));
            }
            if let Some(Handover { channel, .. }) = &mut handover {
                let Some(open_channel) = channel else {
                    sleep(HANDOVER_POLL_INTERVAL).await;
                    continue;
                };
                if let Ok(Err(_)) = timeout(LOCK_POLL_INTERVAL, open_channel.receive()).await {
                    *channel = None;
                }
                continue;
            }
            if may_ask {
                let mut is_accepted = false;
                let result = self.request_node(self.runtime.to_instant(deadline), &mut is_accepted).await;
                if is_accepted {
                    deadline = self.runtime.now() + lock_timeout;
                }
                match result {
                    Ok((received, reservation)) => {
                        _reservation = reservation;
                        (handover, cause) =
                            (Some(received), "; its owner has stopped, but a handler still runs".into());
                        continue;
                    }
                    Err(RequestFailure::Interrupted(error)) => {
                        cause = format!("; its owner does not hand the node over: {error}")
                    }
                    Err(RequestFailure::Mismatch(text)) => (cause, may_ask) = (format!("; {text}"), false),
                    Err(RequestFailure::Fatal(error)) => return Err(error),
                }
            }
            sleep(LOCK_POLL_INTERVAL).await;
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

    fn take_stored_handover(&self) -> Option<Handover> {
        let (bytes, mut descriptors) = self.runtime.platform.take_handover(self.path)?;
        let Ok(Message::Handover(inheritance)) = decode_message(&bytes) else {
            log_line!(WARN, "this release cannot read the stored handover; unredeemed gifts fail");
            return None;
        };
        let local_address = descriptors.first().and_then(|own| SockRef::from(own).local_addr().ok()?.as_socket());
        if !self.accepts_address(local_address) {
            descriptors.clear();
        }
        Some(Handover::new(inheritance, descriptors, None))
    }

    /// `deadline` applies until the owner has accepted the request.
    async fn request_node(
        &self,
        deadline: Instant,
        is_accepted: &mut bool,
    ) -> Result<(Handover, Option<Reservation>), RequestFailure> {
        let create_timeout_error = |text| io::Error::new(io::ErrorKind::TimedOut, text);
        let mut channel = Channel::connect(self.path)
            .await
            .map_err(|error| io::Error::new(error.kind(), format!("cannot connect to its socket: {error}")))?;
        let offer = timeout_at(deadline, channel.receive()).await;
        let offer = offer.map_err(|_| create_timeout_error("it is paused, or has another successor"))??;
        let Message::Offer { node_id, local_address, descriptor_count } = offer else {
            return Err(create_order_error().into());
        };
        self.check_identity(node_id, local_address).map_err(RequestFailure::Mismatch)?;
        self.check_resources(descriptor_count).map_err(RequestFailure::Fatal)?;
        channel.send(&Message::Ready, &[]).await?;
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
                    channel.send(&Message::Ready, &[]).await?;
                }
                Message::Handover(inheritance) => {
                    let descriptors = std::mem::take(&mut channel.descriptors);
                    return Ok((Handover::new(inheritance, descriptors, Some(channel)), reservation));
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
        Ok(())
    }

    /// Port 0 accepts the predecessor's port.
    fn accepts_address(&self, local_address: Option<SocketAddr>) -> bool {
        match (self.listen_address, local_address) {
            (Some(own), Some(theirs)) => own.ip() == theirs.ip() && [0, theirs.port()].contains(&own.port()),
            (own, theirs) => own == theirs,
        }
    }

    /// Tries what the start needs later, while a failure still leaves the owner serving.
    fn check_resources(&self, descriptor_count: usize) -> io::Result<()> {
        let read_state = || {
            let Some(bytes) = read_state_file(self.path)? else { return Ok(Vec::new()) };
            let result = StoredState::check_file(&bytes);
            result.map(|()| bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
        };
        // The first read can overlap the owner's write of the header.
        let bytes = read_state().or_else(|_| read_state())?;
        let mut file = tempfile::tempfile_in(self.path)?;
        file.write_all(&bytes)?;
        // Each socket has a duplicate, and the directory has up to five open files and a reservation.
        let duplicates =
            (0..descriptor_count.saturating_mul(2).saturating_add(6)).map(|_| file.as_fd().try_clone_to_owned());
        duplicates.collect::<io::Result<Vec<_>>>().map(drop)
    }
}
