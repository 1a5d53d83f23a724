//! The one interface of the workload, and its handlers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet::{ByteStream, Context, NodeId, Remote};
use tercet_check::{CallId, Event, GiftId, NodeName, ObjectId, ReferenceId};

use super::holder::Gift;
use super::plan::Role;
use super::{Application, IDS_PER_NODE, program, restarts};
use crate::content::{compute_digest, slice_content};

/// The CPU time of a [`Work::Compute`] call.
pub const COMPUTE_DURATION: Duration = Duration::from_micros(500);
const CLOCK_RESOLUTION: Duration = Duration::from_micros(10);

#[tercet::interface]
pub trait Service {
    async fn identify(&self) -> ObjectId;
    async fn execute(&self, context: Context, header: Header, payload: Bytes, work: Work) -> Result<Reply, String>;
    /// Returns an object as the gift `gift`. With `is_revocable`, the host revokes it later.
    async fn create(
        &self,
        call: CallId,
        gift: GiftId,
        recipient: NodeName,
        kind: ObjectKind,
        is_revocable: bool,
    ) -> ServiceRef;
}

/// Without a state directory, every object is transient.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ObjectKind {
    Transient,
    /// A new persistent object.
    Persistent,
    /// The published one.
    Root,
    /// The same one for all callers, which is unloaded whenever none holds it.
    Shared,
}

/// The ID of a call, and what its `Context` must report.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub call: CallId,
    pub caller: NodeId,
    /// Since the start of the run.
    pub deadline: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum Work {
    Reply { length: usize },
    Sleep(Duration),
    Compute,
    Upload { stream: ByteStream, length: usize },
    Download { length: usize },
    Assign(Vec<Gift>),
}

impl Work {
    pub fn reply_length(&self) -> usize {
        if let Self::Reply { length } = *self { length } else { 8 }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub payload: Bytes,
    pub stream: Option<ByteStream>,
}

struct Object {
    application: Arc<Application>,
    id: ObjectId,
    is_persistent: bool,
}

/// Returns `None` if the loader fails.
pub async fn create_object(application: &Arc<Application>, kind: ObjectKind) -> Option<(ServiceRef, ObjectId)> {
    let end_id = (application.index as u64 + 1) * IDS_PER_NODE;
    let id = ObjectId(match kind {
        _ if kind == ObjectKind::Transient || !application.has_state_directory => {
            let id = ObjectId(application.allocate_id());
            application.environment.record_event(Event::Create { object: id });
            let object = Object { application: application.clone(), id, is_persistent: false };
            return Some((ServiceRef::new(&application.node, object), id));
        }
        ObjectKind::Root => end_id - 1,
        ObjectKind::Shared => end_id - 2,
        _ => application.allocate_id(),
    });
    let service = match kind {
        ObjectKind::Persistent => {
            application.node.host_persistent(restarts::to_object_key(id), create_instance(application, id))
        }
        _ => application.node.load_persistent(restarts::to_object_key(id)).await,
    };
    Some((service.ok()?, id))
}

/// Creates an instance of the persistent object `id`.
pub fn create_instance(application: &Arc<Application>, id: ObjectId) -> ServiceRef {
    application.environment.record_event(Event::Load { object: id });
    ServiceRef::new(&application.node, Object { application: application.clone(), id, is_persistent: true })
}

impl Service for Object {
    async fn identify(&self) -> ObjectId {
        self.id
    }

    async fn execute(
        &self,
        context: Context,
        Header { call, caller, deadline }: Header,
        payload: Bytes,
        work: Work,
    ) -> Result<Reply, String> {
        let Application { environment, plan, index, .. } = &*self.application;
        let mut reply = Reply { payload: select_content(call, work.reply_length()), stream: None };
        let (digest, reply_digest) = (compute_digest(&payload), Some(compute_digest(&reply.payload)));
        environment.record_event(Event::Run { call, object: self.id, digest, reply_digest });
        let seen_deadline =
            context.deadline().map(|time| time - tokio::time::Instant::now().into_std() + environment.elapsed());
        if context.caller() != caller || seen_deadline.is_some_and(|seen| seen + CLOCK_RESOLUTION < deadline) {
            self.application.record_violation(format!(
                "{call} has the deadline {deadline:?}, but its handler sees {seen_deadline:?} and the caller {}",
                context.caller()
            ));
        }
        match work {
            Work::Reply { .. } => {}
            Work::Sleep(duration) => tokio::time::sleep(duration).await,
            Work::Compute => environment.occupy_cpu(COMPUTE_DURATION),
            Work::Upload { stream, length } => {
                verify_stream(&self.application, stream, slice_content(length, length), Duration::ZERO).await?;
            }
            Work::Download { length } => reply.stream = Some(slice_content(length, length).into()),
            Work::Assign(gifts) if plan.nodes[*index].role == Role::HungWorker => {
                drop(gifts);
                std::future::pending().await
            }
            Work::Assign(gifts) => gifts.into_iter().for_each(|gift| program::start_job(&self.application, gift)),
        }
        if self.is_persistent && !environment.may_hold_lock() {
            self.application
                .record_violation(format!("UnlockedHandler: {call} ran without the state directory's lock"));
        }
        Ok(reply)
    }

    async fn create(
        &self,
        call: CallId,
        gift: GiftId,
        recipient: NodeName,
        kind: ObjectKind,
        is_revocable: bool,
    ) -> ServiceRef {
        let record_event = |event| self.application.environment.record_event(event);
        record_event(Event::Run { call, object: self.id, digest: 0, reply_digest: Some(0) });
        let (service, object) = match create_object(&self.application, kind).await {
            Some(created) => created,
            None => create_object(&self.application, ObjectKind::Transient).await.expect("it needs no loader"),
        };
        let reference = ReferenceId(self.application.allocate_id());
        record_event(Event::Acquire { reference, object });
        record_event(Event::Give { gift, reference, recipient });
        record_event(Event::Release { reference });
        if !is_revocable {
            return service;
        }
        let (revocable, revoker) = service.revocable();
        self.application.spawn_task(restarts::revoke_gift(self.application.clone(), gift, revoker));
        revocable
    }
}

impl Drop for Object {
    fn drop(&mut self) {
        self.application.environment.record_event(Event::Drop { object: self.id });
    }
}

/// Returns bytes that differ between calls.
pub fn select_content(call: CallId, length: usize) -> Bytes {
    slice_content((call.reference.0 as usize).wrapping_mul(8191).wrapping_add(call.position as usize), length)
}

/// Reads `stream`, one chunk a second for `delay`. Records a violation unless it delivers `expected` or an error.
pub async fn verify_stream(
    application: &Application,
    mut stream: ByteStream,
    mut expected: Bytes,
    mut delay: Duration,
) -> Result<(), String> {
    loop {
        match stream.chunk().await.map_err(|error| error.to_string())? {
            Some(chunk) if expected.starts_with(&chunk) => expected = expected.slice(chunk.len()..),
            None if expected.is_empty() => return Ok(()),
            _ => break,
        }
        if !delay.is_zero() {
            let step = delay.min(Duration::from_secs(1));
            delay -= step;
            tokio::time::sleep(step).await;
        }
    }
    let message = format!("a stream differs from its source, {} bytes before the end", expected.len());
    application.record_violation(message.clone());
    Err(message)
}
