//! A reference that records its calls and gifts.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tercet::{CallError, ReferenceState, Remote, Revoker, Uri};
use tercet_check::{CallId, Event, GiftId, NodeName, ReferenceId};

use super::plan::{to_address, to_key};
use super::review::{Dependencies, Operation, OperationKind};
use super::service::{Reply, ServiceRef, Work, select_content};
use super::{Application, Observation, PUBLISHED_NAME};
use crate::content::{MAX_INLINE_BYTES, compute_digest, convert_outcome};

#[derive(Serialize, Deserialize)]
pub struct Gift {
    pub id: GiftId,
    service: ServiceRef,
    host: usize,
    dependencies: Dependencies,
}

pub struct Holder {
    pub application: Arc<Application>,
    service: ServiceRef,
    id: ReferenceId,
    host: usize,
    dependencies: Mutex<Dependencies>,
    /// Locked while a call is recorded and made.
    call_count: Mutex<u32>,
}

impl Holder {
    /// Takes over `gift`, and records the outcome of its handoff in the background.
    pub fn receive(application: &Arc<Application>, Gift { id, service, host, mut dependencies }: Gift) -> Arc<Self> {
        dependencies.nodes.push(application.index);
        let holder = Self::new(application, service, host, dependencies);
        application.environment.record_event(Event::Receive { gift: id, reference: holder.id });
        application.spawn_task(holder.clone().observe_handoff(id));
        holder
    }

    /// Makes a call now, and returns a future that records its outcome.
    pub fn start_call(
        self: &Arc<Self>,
        request_length: usize,
        work: Work,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Option<Reply>> + Send + use<> {
        let (reply_length, is_upload) = (work.reply_length(), matches!(work, Work::Upload { .. }));
        let is_bulk = is_upload || request_length.max(reply_length) > MAX_INLINE_BYTES;
        let operation = self.start_operation(if is_bulk { OperationKind::Transfer } else { OperationKind::Call });
        let mut call_count = self.call_count.lock();
        let payload = select_content(CallId { reference: self.id, position: !*call_count }, request_length);
        let call = self.record_send(&mut call_count, compute_digest(&payload), timeout, is_bulk);
        let mut pending = self.service.execute(call, payload, work);
        if let Some(timeout) = timeout {
            pending = pending.timeout(timeout);
        }
        let application = self.application.clone();
        async move {
            let result = pending.await;
            let expected_payload = select_content(call, reply_length);
            let digest = result
                .as_ref()
                .map(|reply| compute_digest(reply.as_ref().map_or(&expected_payload, |reply| &reply.payload)));
            record_end(&application, call, digest);
            finish_operation(&application, operation, result.map_err(|error| format!("{error:?}")).flatten())
        }
    }

    /// Asks the host for a new object, and returns its pipelined reference.
    pub fn create_object(&self) -> Arc<Self> {
        let (application, operation) = (self.application.clone(), self.start_operation(OperationKind::Call));
        let gift = GiftId(application.allocate_id());
        let mut call_count = self.call_count.lock();
        let call = self.record_send(&mut call_count, 0, None, false);
        let pending = self.service.create(call, gift, to_name(application.index));
        let holder = Self::new(&application, pending.pipeline(), self.host, operation.dependencies.clone());
        application.environment.record_event(Event::Pipeline { gift, reference: holder.id, call });
        self.application.spawn_task(async move {
            let result = pending.await;
            record_end(&application, call, result.as_ref().map(|_| 0));
            finish_operation(&application, operation, result)
        });
        holder
    }

    /// Prepares a gift. Calls on this reference that are made before it is sent only raise its fence.
    pub fn create_gift(&self, recipient: usize, is_revocable: bool) -> (Gift, Option<Revoker>) {
        let (id, _call_count) = (GiftId(self.application.allocate_id()), self.call_count.lock());
        self.application.environment.record_event(Event::Give {
            gift: id,
            reference: self.id,
            recipient: to_name(recipient),
        });
        let (service, revoker) = is_revocable.then(|| self.service.revocable()).unzip();
        let mut dependencies = self.start_operation(OperationKind::Handoff).dependencies;
        dependencies.is_revocable |= is_revocable;
        (Gift { id, service: service.unwrap_or_else(|| self.service.clone()), host: self.host, dependencies }, revoker)
    }

    pub fn start_operation(&self, kind: OperationKind) -> Operation {
        let (start, mut dependencies) = (self.application.environment.elapsed(), self.dependencies.lock().clone());
        dependencies.since = dependencies.since.min(start);
        Operation { kind, reference: self.id, dependencies, period: start..start, error: None }
    }

    fn new(application: &Arc<Application>, service: ServiceRef, host: usize, dependencies: Dependencies) -> Arc<Self> {
        let (id, dependencies) = (ReferenceId(application.allocate_id()), Mutex::new(dependencies));
        Arc::new(Self { application: application.clone(), service, id, host, dependencies, call_count: Mutex::new(0) })
    }

    async fn observe_handoff(self: Arc<Self>, gift: GiftId) {
        let operation = self.start_operation(OperationKind::Handoff);
        let result = self.service.ready().await;
        let confirmed = !matches!(self.service.state(), ReferenceState::Failed(_));
        self.application.environment.record_event(Event::Settle { gift, confirmed });
        if finish_operation(&self.application, operation, result).is_some() {
            // A confirmed reference does not depend on its givers.
            self.dependencies.lock().nodes = vec![self.application.index, self.host];
        }
    }

    fn record_send(&self, call_count: &mut u32, digest: u32, timeout: Option<Duration>, streaming: bool) -> CallId {
        let call = CallId { reference: self.id, position: *call_count };
        *call_count += 1;
        let deadline_ms = timeout.unwrap_or(self.application.node.config().call_timeout).as_millis() as u32;
        self.application.environment.record_event(Event::Send { call, method: 0, digest, deadline_ms, streaming });
        call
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
    /// Returns a working reference, and connects if there is none.
    pub async fn connect(&self, application: &Arc<Application>, host: usize) -> Option<Arc<Holder>> {
        let cached = self.0.lock().get(&host).cloned();
        if let Some(holder) = cached
            && holder.service.ready().await.is_ok()
        {
            return Some(holder);
        }
        let start = application.environment.elapsed();
        let dependencies = Dependencies { nodes: vec![application.index, host], since: start, is_revocable: false };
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

fn record_end(application: &Application, call: CallId, result: Result<u32, &CallError>) {
    application.environment.record_event(Event::End { call, outcome: convert_outcome(result) });
}

fn to_name(node: usize) -> NodeName {
    NodeName { identity: node as u32, incarnation: 0 }
}
