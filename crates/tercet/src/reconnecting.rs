//! A handle that keeps a reference to a published object current.

use std::collections::BTreeSet;
use std::future::pending;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture};
use tercet_proto::log_limited;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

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
/// # tercet::__doctest!(|node, counter| {
/// # let uri = node.publish("counter", &counter)?;
/// let client = Node::builder().start().await?;
/// let counter = Reconnecting::<CounterRef>::new(&client, uri);
/// assert_eq!(counter.ready().await?.add(1).await?, 1);
/// # });
/// ```
#[derive(Clone, Debug)]
pub struct Reconnecting<R> {
    reference: watch::Receiver<Option<R>>,
    last_error: Arc<parking_lot::Mutex<ReferenceError>>,
    node: Node,
}

impl<R: Remote> Reconnecting<R> {
    /// Starts to connect to `uri` in the background.
    pub fn new(node: &Node, uri: Uri) -> Self {
        Self::from_fn(node, move || uri.clone())
    }

    /// Like [`new`](Self::new), but asks `find_uri` before each attempt, for service discovery without DNS.
    pub fn from_fn(node: &Node, find_uri: impl Fn() -> Uri + Send + Sync + 'static) -> Self {
        let (sender, reference) = watch::channel(None);
        let last_error = Arc::new(parking_lot::Mutex::new(describe_silence(node, &find_uri())));
        let connector = Connector { node: node.clone(), find_uri: Box::new(find_uri), last_error: last_error.clone() };
        node.shared().spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                () = connector.node.shared().stopped.cancelled() => {
                    *connector.last_error.lock() = ReferenceError::Session(SessionError::LocalShutdown);
                }
                () = connector.maintain_reference(&sender) => {}
            }
        });
        Self { reference, last_error, node: node.clone() }
    }

    /// Returns the reference if it is healthy.
    pub fn current(&self) -> Option<R> {
        let reference = self.reference.borrow().clone();
        reference.filter(|reference| is_healthy(&reference.state()))
    }

    /// Waits for a healthy reference.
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
                let reference = receiver.borrow_and_update().clone();
                tokio::select! {
                    biased;
                    () = wait_until_healthy(reference.as_ref()) => return reference,
                    result = receiver.changed() => result.ok()?,
                }
            }
        };
        apply_handoff_timeout(&self.node, wait).await.ok_or_else(|| self.last_error.lock().clone())
    }

    /// Waits for a reference that this handle has not returned from this method: the first, or the latest replacement.
    /// Use it to restore what a restarted host has lost. Returns `None` once the node has shut down.
    pub async fn next_reference(&mut self) -> Option<R> {
        self.reference.changed().await.ok()?;
        self.reference.borrow_and_update().clone()
    }
}

/// The background task of a [`Reconnecting`].
struct Connector {
    node: Node,
    find_uri: Box<dyn Fn() -> Uri + Send + Sync>,
    last_error: Arc<parking_lot::Mutex<ReferenceError>>,
}

impl Connector {
    /// Never returns.
    async fn maintain_reference<R: Remote>(&self, sender: &watch::Sender<Option<R>>) {
        let mut schedule = Schedule::new((self.find_uri)());
        let mut reference: R = self.connect(&mut schedule).await;
        sender.send_replace(Some(reference.clone()));
        loop {
            let state = reference.wait_for_state(|state| !is_healthy(state)).await;
            *self.last_error.lock() = match &state {
                ReferenceState::Broken(error) => error.clone(),
                ReferenceState::Draining => ReferenceError::Session(SessionError::Draining),
                _ => describe_silence(&self.node, &schedule.uri),
            };
            schedule.reset_if_idle();
            let replacement = async {
                // The session already pings a host's only address, and a restarted host answers that with a reset.
                if let (ReferenceState::Suspect, [Address::Ip(_)]) = (&state, schedule.uri.addresses()) {
                    tokio::select! {
                        biased;
                        _ = reference.wait_for_state(|next| *next != state && !is_healthy(next)) => {}
                        () = self.wait_for_move(&mut schedule) => {}
                    }
                }
                self.connect(&mut schedule).await
            };
            reference = tokio::select! {
                biased;
                () = wait_until_healthy(Some(&reference)) => continue,
                replacement = replacement => replacement,
            };
            sender.send_replace(Some(reference.clone()));
        }
    }

    /// A handshake repeats itself, so another attempt starts beside it only if the host may have moved. A slow host must
    /// have all of `handoff_timeout`, so the oldest attempt runs to its end, and each further one replaces the one before it.
    async fn connect<R: Remote>(&self, schedule: &mut Schedule) -> R {
        let (mut oldest, mut newest, mut logged_error, mut is_unanswered) =
            (Fuse::terminated(), Fuse::terminated(), None, false);
        loop {
            let next_attempt = async {
                if is_unanswered {
                    sleep_until(schedule.next_attempt).await;
                    self.wait_for_move(schedule).await;
                }
                schedule.wait_for_attempt().await;
            };
            let (uri, result) = tokio::select! {
                biased;
                result = &mut oldest => result,
                result = &mut newest => result,
                () = next_attempt => {
                    (schedule.uri, is_unanswered) = ((self.find_uri)(), true);
                    let attempt = Box::pin(self.make_attempt::<R>(schedule.uri.clone()));
                    *(if oldest.is_terminated() { &mut oldest } else { &mut newest }) = attempt.fuse();
                    continue;
                }
            };
            is_unanswered = false;
            schedule.record_answer();
            let (node, peer) = (self.node.name(), uri.node_id());
            let address = Vec::from_iter(uri.addresses().iter().map(ToString::to_string)).join(",");
            match result {
                Ok(reference) => {
                    if logged_error.is_some() {
                        log_limited!(INFO, node, %peer, %address, "reconnected");
                    }
                    return reference;
                }
                Err(error) if logged_error.as_ref() == Some(&error) => {}
                Err(error) => {
                    log_limited!(INFO, node, %peer, %address, %error, "cannot reconnect");
                    *self.last_error.lock() = logged_error.insert(error).clone();
                }
            }
        }
    }

    /// Waits until the URI differs from that of the latest attempt, or its names may have other addresses.
    async fn wait_for_move(&self, schedule: &mut Schedule) {
        while (self.find_uri)() == schedule.uri
            && let Ok(ips) = timeout(MAX_RETRY_DELAY, self.resolve_names(&schedule.uri)).await
            && std::mem::replace(&mut schedule.ips, ips) == schedule.ips
        {
            sleep_until(add_jitter(MAX_RETRY_DELAY)).await;
        }
    }

    async fn resolve_names(&self, uri: &Uri) -> BTreeSet<IpAddr> {
        let mut ips = BTreeSet::new();
        for address in uri.addresses() {
            if let Address::Name { host, .. } = address {
                ips.extend(self.node.shared().runtime.platform().resolve(host).await.unwrap_or_default());
            }
        }
        ips
    }

    async fn make_attempt<R: Remote>(&self, uri: Uri) -> (Uri, Result<R, ReferenceError>) {
        let result = self.node.connect(&uri).await;
        (uri, result)
    }
}

/// The destination of the latest attempt, and the time of the next: exponential backoff with jitter.
struct Schedule {
    uri: Uri,
    /// The result of the latest lookup of the names in `uri`.
    ips: BTreeSet<IpAddr>,
    delay: Duration,
    next_attempt: Instant,
}

impl Schedule {
    fn new(uri: Uri) -> Self {
        Self { uri, ips: BTreeSet::new(), delay: MIN_RETRY_DELAY, next_attempt: Instant::now() }
    }

    /// A host whose references break at once keeps its long delay.
    fn reset_if_idle(&mut self) {
        if self.next_attempt.elapsed() > MAX_RETRY_DELAY {
            self.delay = MIN_RETRY_DELAY;
        }
    }

    async fn wait_for_attempt(&mut self) {
        sleep_until(self.next_attempt).await;
        self.next_attempt = add_jitter(MAX_RETRY_DELAY);
    }

    fn record_answer(&mut self) {
        self.next_attempt = self.next_attempt.min(add_jitter(self.delay));
        self.delay = (2 * self.delay).min(MAX_RETRY_DELAY);
    }
}

/// Returns an instant in the second half of `delay` from now.
fn add_jitter(delay: Duration) -> Instant {
    Instant::now() + rand::random_range(delay / 2..delay)
}

/// Returns the output of `wait`, or `None` after the `handoff_timeout` of `node`.
pub(crate) fn apply_handoff_timeout<T>(
    node: &Node,
    wait: impl Future<Output = Option<T>>,
) -> impl Future<Output = Option<T>> {
    // The caller may be outside any runtime.
    let _entered = node.shared().runtime.handle().enter();
    timeout(node.config().handoff_timeout, wait).map(Result::unwrap_or_default)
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
