//! A reference that records its calls and gifts.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tercet::{Call, CallError, Certificate, Grant, ReferenceError, ReferenceState, Remote, Revoker, SessionError, Uri};
use tercet_check::{CallId, Event, GiftId, NodeName, ReferenceId};

use super::plan::{to_address, to_key};
use super::review::{Dependencies, MAX_SUSPICION_DELAY, Operation, OperationKind};
use super::service::{Header, ObjectKind, Reply, ServiceRef, Work, select_content};
use super::{Application, Observation, PUBLISHED_NAME};
use crate::content::{MAX_INLINE_BYTES, compute_digest, convert_outcome};

/// The bit indexes of the methods in the history.
const EXECUTE_METHOD: u8 = 0;
const CREATE_METHOD: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Gift {
    pub id: GiftId,
    carrier: Carrier,
    host: usize,
    dependencies: Dependencies,
}

impl Gift {
    pub fn is_certificate(&self) -> bool {
        matches!(self.carrier, Carrier::Certificate(_))
    }
}

#[derive(Serialize, Deserialize)]
enum Carrier {
    Reference(ServiceRef),
    Certificate(String),
}

pub enum GiftKind {
    Plain,
    Lazy,
    Revocable,
    /// Also excludes the method `create`.
    Restricted(Grant),
    /// An explicit certificate, which the giver also presents, and its recipient presents twice.
    Certificate,
}

pub struct Holder {
    pub application: Arc<Application>,
    service: ServiceRef,
    id: ReferenceId,
    host: usize,
    dependencies: Mutex<Dependencies>,
    /// Locked while a call is recorded and made.
    call_count: Mutex<u32>,
    has_result: AtomicBool,
    /// The program will never read the outcome of some call.
    has_unread_call: AtomicBool,
}

impl Holder {
    /// Takes over `gift`, and records the outcome of its handoff in the background.
    pub fn receive(application: &Arc<Application>, Gift { id, carrier, host, mut dependencies }: Gift) -> Arc<Self> {
        dependencies.nodes.push(application.index);
        let (service, certificate) = match carrier {
            Carrier::Reference(service) => (service, None),
            Carrier::Certificate(text) => {
                let certificate: Certificate = text.parse().expect("a certificate's text form parses");
                (application.node.redeem(certificate.clone()), Some(certificate))
            }
        };
        let holder = Self::new(application, service, host, dependencies);
        application.environment.record_event(Event::Receive { gift: id, reference: holder.id });
        application.spawn_task(holder.clone().observe_handoff(id, certificate));
        holder
    }

    /// Makes a call now, and returns a future that records its outcome.
    pub fn start_call(
        self: &Arc<Self>,
        request_length: usize,
        work: Work,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Option<Reply>> + Send + use<> {
        let reply_length = work.reply_length();
        let (call, operation, mut pending) = self.send_call(request_length, work, timeout);
        let (application, holder) = (self.application.clone(), Arc::downgrade(self));
        async move {
            let result = match tokio::time::timeout(MAX_SUSPICION_DELAY, &mut pending).await {
                Ok(result) => result,
                Err(_) => {
                    if let Some(state) = holder.upgrade().map(|holder| holder.service.state()) {
                        let result = if state == ReferenceState::Healthy { Ok(()) } else { Err(state) };
                        finish_operation(
                            &application,
                            Operation { kind: OperationKind::StateQuery, ..operation.clone() },
                            result,
                        );
                    }
                    pending.await
                }
            };
            let expected_payload = select_content(call, reply_length);
            let digest = result
                .as_ref()
                .map(|reply| compute_digest(reply.as_ref().map_or(&expected_payload, |reply| &reply.payload)));
            record_end(&application, call, digest);
            holder.upgrade().inspect(|holder| _ = holder.has_result.fetch_or(digest.is_ok(), Ordering::Relaxed));
            finish_operation(&application, operation, result.map_err(|error| format!("{error:?}")).flatten())
        }
    }

    pub fn detach_call(&self, request_length: usize, work: Work) {
        let (call, _, pending) = self.send_call(request_length, work, None);
        self.has_unread_call.store(true, Ordering::Relaxed);
        match pending.detach() {
            Ok(()) => self.application.environment.record_event(Event::Detach { call }),
            Err(error) => record_end(&self.application, call, Err(&error)),
        }
    }

    /// Makes a call now, and returns a future that drops it unread after `delay`.
    pub fn abandon_call(
        &self,
        request_length: usize,
        work: Work,
        timeout: Option<Duration>,
        delay: Duration,
    ) -> impl Future<Output = ()> + use<> {
        let ((call, _, pending), application) =
            (self.send_call(request_length, work, timeout), self.application.clone());
        self.has_unread_call.store(true, Ordering::Relaxed);
        async move {
            tokio::time::sleep(delay).await;
            drop(pending);
            application.environment.record_event(Event::Abandon { call });
        }
    }

    /// Makes a call now, and returns a future that cancels it after `delay`.
    pub fn cancel_call(&self, request_length: usize, delay: Duration) -> impl Future<Output = ()> + use<> {
        let (call, _, pending) = self.send_call(request_length, Work::Sleep(delay / 2), None);
        let application = self.application.clone();
        async move {
            tokio::time::sleep(delay).await;
            application.environment.record_event(Event::Shorten { call, remaining_us: 0 });
            pending.cancel();
            let result = pending.await;
            record_end(&application, call, result.as_ref().map(|_| compute_digest(&select_content(call, 8))));
        }
    }

    /// Asks the host for an object, and returns its pipelined reference.
    pub fn create_object(&self, kind: ObjectKind, is_revocable: bool) -> Arc<Self> {
        let (application, operation) = (self.application.clone(), self.start_operation(OperationKind::Call));
        let gift = GiftId(application.allocate_id());
        let mut call_count = self.call_count.lock();
        let call = self.record_send(&mut call_count, CREATE_METHOD, 0, None, false);
        let pending = self.service.create(call, gift, to_name(application.index), kind, is_revocable);
        let dependencies =
            Dependencies { is_persistent: kind != ObjectKind::Transient, ..operation.dependencies.clone() };
        let holder = Self::new(&application, pending.pipeline(), self.host, dependencies);
        application.environment.record_event(Event::Pipeline { gift, reference: holder.id, call });
        self.application.spawn_task(async move {
            let result = pending.await;
            record_end(&application, call, result.as_ref().map(|_| 0));
            finish_operation(&application, operation, result)
        });
        holder
    }

    /// Prepares a gift. Calls on this reference that are made before it is sent only raise its fence.
    pub fn create_gift(&self, recipient: usize, kind: GiftKind) -> (Gift, Option<Revoker>) {
        let (gift, _call_count) = (GiftId(self.application.allocate_id()), self.call_count.lock());
        let record_event = |event| self.application.environment.record_event(event);
        record_event(Event::Give { gift, reference: self.id, recipient: to_name(recipient) });
        let mut dependencies = self.start_operation(OperationKind::Handoff).dependencies;
        dependencies.is_restricted |= matches!(kind, GiftKind::Revocable | GiftKind::Restricted(_));
        dependencies.lacks_method |= matches!(kind, GiftKind::Restricted(_));
        let (revocable, revoker) = matches!(kind, GiftKind::Revocable).then(|| self.service.revocable()).unzip();
        let carrier = match kind {
            GiftKind::Restricted(grant) => {
                let lifetime_ms = grant.max_lifetime().map(|lifetime| lifetime.as_millis() as u32);
                let onward_gifts = grant.allows_onward_gifts();
                record_event(Event::Restrict { gift, methods: 1 << EXECUTE_METHOD, lifetime_ms, onward_gifts });
                Carrier::Reference(self.service.restrict(grant.methods(["execute"])))
            }
            GiftKind::Lazy => Carrier::Reference(self.service.lazy()),
            GiftKind::Certificate
                if let Some(Ok(certificate)) =
                    self.service.issue_certificate(to_key(recipient).id()).now_or_never() =>
            {
                self.application.spawn_task(present_certificate(self.application.clone(), gift, certificate.clone()));
                Carrier::Certificate(certificate.to_string())
            }
            _ => Carrier::Reference(revocable.unwrap_or_else(|| self.service.clone())),
        };
        (Gift { id: gift, carrier, host: self.host, dependencies }, revoker)
    }

    pub fn is_broken(&self) -> bool {
        matches!(self.service.state(), ReferenceState::Broken(_))
    }

    pub fn get_state(&self) -> ReferenceState {
        self.service.state()
    }

    /// Returns whether the reference has a token that no lost call can invalidate, if its host issues tokens.
    pub fn is_restorable(&self) -> bool {
        let is_open = self.has_result.load(Ordering::Relaxed);
        self.dependencies.lock().is_persistent && is_open && !self.has_unread_call.load(Ordering::Relaxed)
    }

    pub fn start_operation(&self, kind: OperationKind) -> Operation {
        let (start, mut dependencies) = (self.application.environment.elapsed(), self.dependencies.lock().clone());
        dependencies.since = dependencies.since.min(start);
        Operation { kind, reference: self.id, dependencies, period: start..start, error: None }
    }

    fn new(application: &Arc<Application>, service: ServiceRef, host: usize, dependencies: Dependencies) -> Arc<Self> {
        let (id, dependencies) = (ReferenceId(application.allocate_id()), Mutex::new(dependencies));
        let (application, (call_count, has_result, has_unread_call)) = (application.clone(), Default::default());
        Arc::new(Self { application, service, id, host, dependencies, call_count, has_result, has_unread_call })
    }

    fn send_call(
        &self,
        request_length: usize,
        work: Work,
        timeout: Option<Duration>,
    ) -> (CallId, Operation, Call<Result<Reply, String>>) {
        let (reply_length, is_upload) = (work.reply_length(), matches!(work, Work::Upload { .. }));
        let is_bulk = is_upload || request_length.max(reply_length) > MAX_INLINE_BYTES;
        let operation = self.start_operation(if is_bulk { OperationKind::Transfer } else { OperationKind::Call });
        let mut call_count = self.call_count.lock();
        let payload = select_content(CallId { reference: self.id, position: !*call_count }, request_length);
        let call = self.record_send(&mut call_count, EXECUTE_METHOD, compute_digest(&payload), timeout, is_bulk);
        let deadline = operation.period.start + timeout.unwrap_or(self.application.node.config().call_timeout);
        let header = Header { call, caller: self.application.node.id(), deadline };
        let mut pending = self.service.execute(header, payload, work);
        if let Some(timeout) = timeout {
            pending = pending.timeout(timeout);
        }
        (call, operation, pending)
    }

    async fn observe_handoff(self: Arc<Self>, gift: GiftId, certificate: Option<Certificate>) {
        let operation = self.start_operation(OperationKind::Handoff);
        let result = self.service.ready().await;
        let confirmed = !self.service.has_failed_handoff();
        // A shutdown ends the wait before the handoff is decided.
        if result != Err(ReferenceError::Session(SessionError::LocalShutdown)) {
            self.application.environment.record_event(Event::Settle { gift, confirmed });
        }
        if finish_operation(&self.application, operation, result).is_some() {
            // A confirmed reference does not depend on its givers.
            self.dependencies.lock().nodes = vec![self.application.index, self.host];
            if let Some(certificate) = certificate {
                present_certificate(self.application.clone(), gift, certificate).await;
            }
        }
    }

    fn record_send(
        &self,
        call_count: &mut u32,
        method: u8,
        digest: u32,
        timeout: Option<Duration>,
        streaming: bool,
    ) -> CallId {
        let call = CallId { reference: self.id, position: *call_count };
        *call_count += 1;
        let deadline_ms = timeout.unwrap_or(self.application.node.config().call_timeout).as_millis() as u32;
        self.application.environment.record_event(Event::Send { call, method, digest, deadline_ms, streaming });
        call
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(formatter)
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.application.environment.record_event(Event::Release { reference: self.id });
    }
}

/// The references to other nodes' published objects.
#[derive(Default)]
pub struct Roots(Mutex<FxHashMap<usize, Arc<Holder>>>);

impl Roots {
    pub fn find_holder(&self, host: usize) -> Option<Arc<Holder>> {
        let cached = self.0.lock().get(&host).cloned();
        cached.filter(|holder| !holder.is_broken())
    }

    /// Returns a working reference, and connects if there is none.
    pub async fn connect(&self, application: &Arc<Application>, host: usize) -> Option<Arc<Holder>> {
        if let Some(holder) = self.find_holder(host) {
            return Some(holder);
        }
        let start = application.environment.elapsed();
        let dependencies = Dependencies {
            nodes: vec![application.index, host],
            since: start,
            is_restricted: false,
            lacks_method: false,
            is_persistent: true,
        };
        let operation = Operation {
            kind: OperationKind::Connect,
            reference: ReferenceId(0),
            dependencies: dependencies.clone(),
            period: start..start,
            error: None,
        };
        let uri = Uri::new(&to_key(host), PUBLISHED_NAME, [to_address(host).into()]);
        let result = match application.node.connect::<ServiceRef>(&uri).await {
            Ok(service) => {
                service.identify().await.map(|object| (service, object)).map_err(|error| format!("{error:?}"))
            }
            Err(error) => Err(format!("{error:?}")),
        };
        let (service, object) = finish_operation(application, operation, result)?;
        let holder = Holder::new(application, service, host, Dependencies { since: Duration::MAX, ..dependencies });
        application.environment.record_event(Event::Acquire { reference: holder.id, object });
        self.0.lock().insert(host, holder.clone());
        Some(holder)
    }

    /// Each holder owns the application, which owns this table.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

/// Records that `operation` has ended with `result`.
pub fn finish_operation<T>(
    application: &Application,
    mut operation: Operation,
    result: Result<T, impl std::fmt::Debug>,
) -> Option<T> {
    operation.period.end = application.environment.elapsed();
    operation.error = result.as_ref().err().map(|error| format!("{error:?}"));
    application.environment.record_observation(Observation::Operation(operation));
    result.ok()
}

async fn present_certificate(application: Arc<Application>, gift: GiftId, certificate: Certificate) {
    let accepted = application.node.redeem::<ServiceRef>(certificate).ready().await.is_ok();
    application.environment.record_event(Event::Present { gift, accepted });
}

fn record_end(application: &Application, call: CallId, result: Result<u32, &CallError>) {
    application.environment.record_event(Event::End { call, outcome: convert_outcome(result) });
}

fn to_name(node: usize) -> NodeName {
    NodeName { identity: node as u32, incarnation: 0 }
}
