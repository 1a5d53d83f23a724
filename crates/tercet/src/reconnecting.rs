//! A handle that keeps a reference to a published object current.

use std::collections::BTreeSet;
use std::future::pending;
use std::net::IpAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture};
use parking_lot::Mutex;
use tercet_proto::{ReferenceHandle, log_limited};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::reference::DrainDelay;
use crate::{Address, Node, PeerDescription, ReferenceError, ReferenceState, Remote, SessionError, Uri};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Leaves time for a handshake within a second of a host's restart.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(600);

/// Keeps a reference to the object behind a [`Uri`] current, across restarts and moves of its host.
///
/// While the reference is not [healthy](ReferenceState::Healthy), the handle connects again, at most 600 ms after an
/// attempt has failed or the host's addresses have changed. It never repeats a call. A new reference can name another
/// object, and its calls have no order with those on the old one, which stays usable for as long as it lasts.
///
/// Clones share one reference. The attempts end when the last clone is dropped.
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// # let uri = node.publish("counter", &counter)?;
/// let client = Node::builder().start().await?;
/// let counter = Reconnecting::<CounterRef>::new(&client, uri);
/// assert_eq!(counter.ready().await?.add(1).await?, 1);
/// # Ok(()) });
/// ```
#[derive(Clone, Debug)]
pub struct Reconnecting<R> {
    reference: watch::Receiver<Option<Clones<R>>>,
    last_error: Arc<Mutex<ReferenceError>>,
    first_attempt_ended: CancellationToken,
    node: Node,
}

/// Two clones of the current reference.
#[derive(Clone, Debug)]
struct Clones<R> {
    plain: R,
    /// Has a [`DrainDelay`], until the host drains.
    for_calls: R,
}

impl<R: Remote> Clones<R> {
    fn new(reference: &R) -> Self {
        Self { plain: reference.clone(), for_calls: DrainDelay::attach(reference) }
    }
}

impl<R: Remote> Reconnecting<R> {
    /// Starts to connect to `uri` in the background.
    pub fn new(node: &Node, uri: Uri) -> Self {
        Self::from_fn(node, move || uri.clone())
    }

    /// Like [`new`](Self::new), but asks `find_uri` before each attempt, for service discovery without DNS. If it
    /// panics after the first time, the previous URI is used.
    pub fn from_fn(node: &Node, find_uri: impl Fn() -> Uri + Send + Sync + 'static) -> Self {
        let ((sender, reference), uri) = (watch::channel(None), find_uri());
        let last_error = Arc::new(Mutex::new(describe_silence(node, &uri)));
        let first_attempt_ended = CancellationToken::new();
        let mut connector = Connector {
            node: node.clone(),
            find_uri: Box::new(find_uri),
            last_error: last_error.clone(),
            first_attempt_ended: first_attempt_ended.clone(),
            uri,
            ips: BTreeSet::new(),
            retry_delay: MIN_RETRY_DELAY,
            next_attempt: Instant::now(),
        };
        node.shared().runtime.spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                () = connector.node.shared().stopped.clone().cancelled_owned() => {}
                () = connector.maintain_reference(&sender) => {}
            }
        });
        Self { reference, last_error, first_attempt_ended, node: node.clone() }
    }

    /// Returns the reference if it is healthy. A host that then drains waits until it is dropped, for up to
    /// [`Config::handoff_timeout`](crate::Config::handoff_timeout).
    pub fn current(&self) -> Option<R> {
        let reference = self.reference.borrow().as_ref().map(|clones| clones.for_calls.clone());
        let state = reference.as_ref()?.state();
        if state == ReferenceState::Restoring {
            let reference = reference.as_ref()?.as_reference();
            reference.node().shared().update(|state| state.endpoint.reference(reference.id()).expedite_restoration());
        }
        reference.filter(|_| is_healthy(&state))
    }

    /// Waits until [`current`](Self::current) has a reference.
    ///
    /// # Errors
    ///
    /// Returns the latest failure after [`Config::handoff_timeout`](crate::Config::handoff_timeout), or when the node
    /// shuts down. The attempts continue after a timeout.
    pub async fn ready(&self) -> Result<R, ReferenceError> {
        if let Some(reference) = self.current() {
            return Ok(reference);
        }
        let mut receiver = self.reference.clone();
        let wait = async {
            loop {
                let reference = receiver.borrow_and_update().as_ref().map(|clones| clones.plain.clone());
                if let Some(reference) = self.current() {
                    return Some(reference);
                }
                tokio::select! {
                    biased;
                    () = wait_until_healthy(reference.as_ref()) => {}
                    result = receiver.changed() => result.ok()?,
                }
            }
        };
        apply_handoff_timeout(&self.node, wait).await.flatten().ok_or_else(|| {
            match self.node.shared().stopped.is_cancelled() {
                true => ReferenceError::Session(SessionError::LocalShutdown),
                false => self.last_error.lock().clone(),
            }
        })
    }

    /// Waits for a reference that this handle has not returned from this method: the first, or the latest replacement.
    /// A reference to a persistent object is returned again once it is restored. Use this to restore what a restarted
    /// host has lost. Returns `None` once the node has shut down.
    pub async fn next_reference(&mut self) -> Option<R> {
        self.reference.changed().await.ok()?;
        self.reference.borrow_and_update().as_ref().map(|clones| clones.plain.clone())
    }

    /// Whether the host has not failed, although the handle may have no healthy reference: its first attempt or a
    /// restoration is under way.
    pub(crate) fn is_connecting(&self) -> bool {
        self.wait_for_connection_attempt().now_or_never().is_none()
    }

    /// Waits until [`Self::is_connecting`] is false.
    pub(crate) async fn wait_for_connection_attempt(&self) {
        self.first_attempt_ended.cancelled().await;
        let reference = self.reference.borrow().as_ref().map(|clones| clones.plain.as_reference().clone());
        if let Some(reference) = reference {
            reference.wait_until(|mut handle| handle.poll_successor()).await;
        }
    }
}

/// The background task of a [`Reconnecting`].
struct Connector {
    node: Node,
    find_uri: Box<dyn Fn() -> Uri + Send + Sync>,
    last_error: Arc<Mutex<ReferenceError>>,
    first_attempt_ended: CancellationToken,
    /// The destination of the latest attempt, or of the reference that has just become unhealthy.
    uri: Uri,
    /// The result of the latest lookup of the names in `uri`.
    ips: BTreeSet<IpAddr>,
    /// Doubles with each attempt that ends.
    retry_delay: Duration,
    next_attempt: Instant,
}

impl Connector {
    /// Never returns.
    async fn maintain_reference<R: Remote>(&mut self, sender: &watch::Sender<Option<Clones<R>>>) {
        let (mut reference, mut uri): (R, _) = self.connect().await;
        let mut incarnation = announce_reference(&reference, sender);
        self.first_attempt_ended.cancel();
        loop {
            // A whole restoration can pass between two polls.
            let change = reference.as_reference().wait_until(|mut handle| match handle.watch_state() {
                state if is_healthy(&state) && handle.callee_incarnation() == incarnation => Poll::Pending,
                state => Poll::Ready(state),
            });
            let state = change.await;
            if is_healthy(&state) {
                incarnation = announce_reference(&reference, sender);
                continue;
            }
            self.uri = uri.clone();
            *self.last_error.lock() = match &state {
                ReferenceState::Broken(error) => error.clone(),
                ReferenceState::Draining => ReferenceError::Session(SessionError::Draining),
                _ => describe_silence(&self.node, &self.uri),
            };
            // A host whose references break at once keeps its long delay.
            if self.next_attempt.elapsed() > MAX_RETRY_DELAY {
                self.retry_delay = MIN_RETRY_DELAY;
            }
            let replacement = async {
                // The session already pings a host's only address, and a restarted host answers that with a reset.
                if let (ReferenceState::Suspect | ReferenceState::Restoring, [Address::Ip(_)]) =
                    (&state, self.uri.addresses())
                {
                    tokio::select! {
                        biased;
                        _ = reference.wait_for_state(|next| *next != state && !is_healthy(next) && *next != ReferenceState::Restoring) => {}
                        () = wait_for_refusal(&reference) => {}
                        () = self.wait_for_move() => {}
                    }
                }
                self.connect().await
            };
            (reference, uri) = tokio::select! {
                biased;
                () = wait_until_healthy(Some(&reference)) => continue,
                never = end_drain_delay(&reference, sender) => never,
                replacement = replacement => replacement,
            };
            incarnation = announce_reference(&reference, sender);
        }
    }

    /// A handshake repeats itself, so another attempt starts beside it only if the host may have moved. A slow host must
    /// have all of `handoff_timeout`, so the oldest attempt runs to its end, and each further one replaces the one before it.
    async fn connect<R: Remote>(&mut self) -> (R, Uri) {
        let (mut oldest, mut newest, mut logged_error, mut is_unanswered) =
            (Fuse::terminated(), Fuse::terminated(), None, false);
        loop {
            let next_attempt = async {
                if is_unanswered {
                    sleep_until(self.next_attempt).await;
                    self.wait_for_move().await;
                }
                sleep_until(self.next_attempt).await;
            };
            let (result, uri) = tokio::select! {
                biased;
                result = &mut oldest => result,
                result = &mut newest => result,
                () = next_attempt => {
                    is_unanswered = true;
                    (self.uri, self.next_attempt) = (self.discover_uri(), add_jitter(MAX_RETRY_DELAY));
                    let (node, uri) = (self.node.clone(), self.uri.clone());
                    let attempt = Box::pin(async move { (node.connect::<R>(&uri).await, uri) });
                    *(if oldest.is_terminated() { &mut oldest } else { &mut newest }) = attempt.fuse();
                    continue;
                }
            };
            is_unanswered = false;
            self.next_attempt = self.next_attempt.min(add_jitter(self.retry_delay));
            self.retry_delay = (2 * self.retry_delay).min(MAX_RETRY_DELAY);
            let (shared, peer) = (self.node.shared(), uri.node_id());
            let address = Vec::from_iter(uri.addresses().iter().map(ToString::to_string)).join(",");
            match result {
                Ok(reference) if logged_error.is_none() => return (reference, uri),
                Ok(reference) => {
                    shared.write_log(|| log_limited!(INFO, %peer, %address, "reconnected"));
                    return (reference, uri);
                }
                Err(error) if logged_error.as_ref() == Some(&error) => {}
                Err(error) => {
                    if error != ReferenceError::Session(SessionError::LocalShutdown) {
                        shared.write_log(|| log_limited!(INFO, %peer, %address, %error, "cannot reconnect"));
                    }
                    *self.last_error.lock() = logged_error.insert(error).clone();
                    self.first_attempt_ended.cancel();
                }
            }
        }
    }

    /// Waits until the URI differs from that of the latest attempt, or its names may have other addresses.
    async fn wait_for_move(&mut self) {
        while self.discover_uri() == self.uri
            && let Ok(ips) = timeout(MAX_RETRY_DELAY, self.resolve_names()).await
            && std::mem::replace(&mut self.ips, ips) == self.ips
        {
            sleep_until(add_jitter(MAX_RETRY_DELAY)).await;
        }
    }

    fn discover_uri(&self) -> Uri {
        catch_unwind(AssertUnwindSafe(&self.find_uri)).unwrap_or_else(|_| self.uri.clone())
    }

    async fn resolve_names(&self) -> BTreeSet<IpAddr> {
        let mut ips = BTreeSet::new();
        for address in self.uri.addresses() {
            if let Address::Name { host, .. } = address {
                ips.extend(self.node.shared().runtime.platform.resolve(host).await.unwrap_or_default());
            }
        }
        ips
    }
}

/// Notifies the handles, and returns the incarnation of the host for which it has done so.
fn announce_reference<R: Remote>(reference: &R, sender: &watch::Sender<Option<Clones<R>>>) -> Option<[u8; 8]> {
    let own = reference.as_reference();
    let incarnation = own.node().shared().lock().endpoint.reference(own.id()).callee_incarnation();
    sender.send_replace(Some(Clones::new(reference)));
    incarnation
}

/// Returns an instant in the second half of `delay` from now.
fn add_jitter(delay: Duration) -> Instant {
    Instant::now() + rand::random_range(delay / 2..delay)
}

/// Returns `None` after the `handoff_timeout` of `node`, or once its runtime has ended.
pub(crate) async fn apply_handoff_timeout<F: Future>(node: &Node, wait: F) -> Option<F::Output> {
    // The caller may be outside any runtime, and a timer panics if it is polled after the end of its own.
    let timer = async {
        let runtime = &node.shared().runtime;
        let deadline = runtime.to_instant(runtime.now() + node.config().handoff_timeout);
        let mut task =
            scopeguard::guard(runtime.spawn(async move { sleep_until(deadline).await }), |task| task.abort());
        _ = (&mut *task).await;
    };
    tokio::select! {
        biased;
        output = wait => Some(output),
        () = timer => None,
    }
}

/// Once the host of `reference` drains, leaves its delay to the clones that the program still has.
async fn end_drain_delay<R: Remote>(reference: &R, sender: &watch::Sender<Option<Clones<R>>>) -> ! {
    if reference.wait_for_state(|state| *state == ReferenceState::Draining).await == ReferenceState::Draining {
        let mut replaced = Some(Clones { plain: reference.clone(), for_calls: reference.clone() });
        // This is no new reference, so receivers are not notified.
        sender.send_if_modified(|clones| {
            std::mem::swap(clones, &mut replaced);
            false
        });
    }
    pending().await
}

/// A successor that cannot restore `reference` may publish another object.
async fn wait_for_refusal(reference: &impl Remote) {
    let poll = |handle: ReferenceHandle| if handle.has_refused_restoration() { Poll::Ready(()) } else { Poll::Pending };
    reference.as_reference().wait_until(poll).await;
}

async fn wait_until_healthy(reference: Option<&impl Remote>) {
    match reference {
        Some(reference) if is_healthy(&reference.wait_for_state(is_healthy).await) => {}
        _ => pending().await,
    }
}

fn is_healthy(state: &ReferenceState) -> bool {
    *state == ReferenceState::Healthy
}

fn describe_silence(node: &Node, uri: &Uri) -> ReferenceError {
    let host = PeerDescription::new(uri.node_id(), uri.addresses().iter().cloned());
    ReferenceError::handoff_timeout(node.config().handoff_timeout, host)
}
