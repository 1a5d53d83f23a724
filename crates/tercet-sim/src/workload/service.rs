//! The one interface of the workload, and its handlers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet::{ByteStream, Context, NodeId};
use tercet_check::{CallId, Event, GiftId, NodeName, ObjectId, ReferenceId};

use super::holder::Gift;
use super::plan::Role;
use super::{Application, program};
use crate::content::{compute_digest, slice_content};

/// The CPU time of a [`Work::Compute`] call.
pub const COMPUTE_DURATION: Duration = Duration::from_micros(500);
const CLOCK_RESOLUTION: Duration = Duration::from_micros(10);

#[tercet::interface]
pub trait Service {
    async fn identify(&self) -> ObjectId;
    async fn execute(&self, context: Context, header: Header, payload: Bytes, work: Work) -> Result<Reply, String>;
    /// Returns a new object as the gift `gift`.
    async fn create(&self, call: CallId, gift: GiftId, recipient: NodeName) -> ServiceRef;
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
}

pub fn create_object(application: &Arc<Application>) -> (ServiceRef, ObjectId) {
    let id = ObjectId(application.allocate_id());
    application.environment.record_event(Event::Create { object: id });
    (ServiceRef::new(&application.node, Object { application: application.clone(), id }), id)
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
        Ok(reply)
    }

    async fn create(&self, call: CallId, gift: GiftId, recipient: NodeName) -> ServiceRef {
        let record_event = |event| self.application.environment.record_event(event);
        record_event(Event::Run { call, object: self.id, digest: 0, reply_digest: Some(0) });
        let ((service, object), reference) =
            (create_object(&self.application), ReferenceId(self.application.allocate_id()));
        record_event(Event::Acquire { reference, object });
        record_event(Event::Give { gift, reference, recipient });
        record_event(Event::Release { reference });
        service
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
