//! Answers the processes that ask for a running node, one at a time.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tercet_proto::log_limited;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use super::channel::{Channel, Message, create_order_error};
use crate::shared::Shared;

/// A successor that takes longer for its checks or for a probe is disconnected, and can ask again.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait of a restart for one claim, however many connections precede it in the listener's queue.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(1100);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A request that is answered only if a successor shows that it runs.
enum Claim {
    Probe(oneshot::Sender<()>),
    Take(oneshot::Sender<Channel>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum SuccessorStatus {
    #[default]
    Absent,
    Ready,
    /// The application knows of it.
    Accepted,
}

/// A running node's access to its successors.
#[derive(Default)]
pub(crate) struct Successors {
    status: watch::Sender<SuccessorStatus>,
    /// Absent unless the node listens for successors.
    claims: Mutex<Option<mpsc::UnboundedSender<Claim>>>,
    /// Duplicates of the node's listener and UDP sockets, which keep the port open after its drivers have ended.
    pub descriptors: Mutex<Vec<OwnedFd>>,
}

impl Successors {
    /// Waits until a successor has passed its checks, and tells it to keep waiting.
    pub async fn accept_successor(&self) {
        let accept = |status: &mut SuccessorStatus| {
            *status = if *status == SuccessorStatus::Absent { return false } else { SuccessorStatus::Accepted };
            true
        };
        while !self.status.send_if_modified(accept) {
            _ = self.status.subscribe().wait_for(|&status| status != SuccessorStatus::Absent).await;
        }
    }

    /// Waits until the accepted successor has disconnected.
    pub async fn wait_for_disconnection(&self) {
        _ = self.status.subscribe().wait_for(|&status| status != SuccessorStatus::Accepted).await;
    }

    pub fn has_ready_successor(&self) -> bool {
        *self.status.borrow() != SuccessorStatus::Absent
    }

    /// Returns whether a successor has just shown that it runs.
    pub async fn probe_successor(&self) -> bool {
        self.send_claim(Claim::Probe).await.is_some()
    }

    /// Like [`Self::probe_successor`], and takes the connection.
    pub async fn take_successor(&self) -> Option<Channel> {
        self.send_claim(Claim::Take).await
    }

    async fn send_claim<T>(&self, create_claim: fn(oneshot::Sender<T>) -> Claim) -> Option<T> {
        let (sender, answer) = oneshot::channel();
        self.claims.lock().as_ref()?.send(create_claim(sender)).ok()?;
        timeout(CLAIM_TIMEOUT, answer).await.ok()?.ok()
    }

    pub fn serve_successors(
        self: Arc<Self>,
        shared: Arc<Shared>,
        listener: UnixListener,
    ) -> impl Future<Output = ()> + Send {
        let (sender, mut claims) = mpsc::unbounded_channel();
        *self.claims.lock() = Some(sender);
        async move {
            loop {
                let result = tokio::select! {
                    biased;
                    result = listener.accept() => result,
                    Some(_refused_claim) = claims.recv() => continue,
                };
                let Ok((stream, _)) = result else {
                    while claims.try_recv().is_ok() {}
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                if let Err(error) = self.serve_successor(&shared, stream, &mut claims).await {
                    shared.write_log(|| log_limited!(WARN, %error, "a successor has failed; this node keeps serving"));
                }
                self.status.send_replace(SuccessorStatus::Absent);
            }
        }
    }

    async fn serve_successor(
        &self,
        shared: &Shared,
        stream: UnixStream,
        claims: &mut mpsc::UnboundedReceiver<Claim>,
    ) -> io::Result<()> {
        let mut channel = Channel::new(stream)?;
        let (node_id, local_address) = (shared.settings.id, shared.settings.local_address);
        let offer = Message::Offer { node_id, local_address, descriptor_count: self.descriptors.lock().len() };
        request_ready(&mut channel, &offer, CHECK_TIMEOUT).await?;
        self.status.send_replace(SuccessorStatus::Ready);
        let (mut status, mut is_accepted) = (self.status.subscribe(), false);
        loop {
            tokio::select! {
                biased;
                result = channel.receive() => return result.and(Err(create_order_error())),
                () = status.wait_for(|&status| status == SuccessorStatus::Accepted).map(drop), if !is_accepted => {
                    is_accepted = true;
                    channel.send(&Message::Accepted).await?;
                }
                Some(claim) = claims.recv() => {
                    request_ready(&mut channel, &Message::Probe, PROBE_TIMEOUT).await?;
                    match claim {
                        Claim::Probe(answer) => _ = answer.send(()),
                        Claim::Take(answer) => match answer.send(channel) {
                            Ok(()) => return Ok(()),
                            Err(unclaimed) => channel = unclaimed,
                        },
                    }
                }
            }
        }
    }
}

async fn request_ready(channel: &mut Channel, request: &Message, duration: Duration) -> io::Result<()> {
    channel.send(request).await?;
    let result = timeout(duration, channel.expect(&Message::Ready)).await;
    result.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, format!("it has not answered within {duration:?}")))?
}
