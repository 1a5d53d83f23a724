//! The `Execution` service: the operations that are running, and their streams.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bazel_remote_apis::google::longrunning::{Operation, operation};
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, WeakShared},
    stream,
};
use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::{Request, Response, Status};

use super::{
    Reply, ReplyStream,
    api::{self, execution_server::Execution, execution_stage::Value as Stage},
    convert::{format_resource_name, pack_message, parse_digest, parse_function, parse_resource_name},
    execution::respond_to_action,
};
use crate::Client;

/// Starts the name of an operation with `skip_cache_lookup`.
const UNCACHED_PREFIX: &str = "operations/uncached/";
/// An operation continues for this long after a stream has reached its deadline, so that the client can reattach.
const REATTACH_PERIOD: Duration = Duration::from_secs(10);
/// A client's deadline precedes the gateway's by the latency of its request.
const DEADLINE_TOLERANCE: Duration = Duration::from_secs(1);

type ResponseFuture = BoxFuture<'static, api::ExecuteResponse>;

/// Runs actions. An operation is cancelled and forgotten when its last stream is dropped, unless that timed out.
pub struct Executor {
    client: Arc<Client>,
    operations: Mutex<HashMap<String, WeakShared<ResponseFuture>>>,
}

impl Executor {
    pub fn new(client: Arc<Client>) -> Self {
        Self { client, operations: Mutex::default() }
    }

    /// Starts the operation `name` unless it is running. The name holds the request, so a restarted gateway can too.
    fn open_operation(&self, name: String, deadline: Option<Instant>) -> Reply<ReplyStream<Operation>> {
        let mut operations = self.operations.lock();
        if let Some(response) = operations.get(&name).and_then(WeakShared::upgrade) {
            return Ok(stream_operation(name, Attachment { response, deadline }));
        }
        let action = parse_resource_name(&name).map_err(|_| Status::not_found("name is not that of an operation"))?;
        let response =
            respond_to_action(self.client.clone(), action, name.starts_with(UNCACHED_PREFIX)).boxed().shared();
        if operations.len() == operations.capacity() {
            operations.retain(|_, response| response.upgrade().is_some());
        }
        operations.extend(response.downgrade().map(|response| (name.clone(), response)));
        Ok(stream_operation(name, Attachment { response, deadline }))
    }
}

#[tonic::async_trait]
impl Execution for Executor {
    type ExecuteStream = ReplyStream<Operation>;
    type WaitExecutionStream = ReplyStream<Operation>;

    async fn execute(&self, request: Request<api::ExecuteRequest>) -> Reply<Self::ExecuteStream> {
        let deadline = read_deadline(&request);
        let api::ExecuteRequest { action_digest, skip_cache_lookup, digest_function, .. } = request.into_inner();
        let action = parse_digest(parse_function(digest_function)?, action_digest.as_ref())?;
        let prefix = if skip_cache_lookup { UNCACHED_PREFIX } else { "operations/" };
        self.open_operation(
            format!("{prefix}{:032x}/{}", rand::random::<u128>(), format_resource_name(action)),
            deadline,
        )
    }

    async fn wait_execution(&self, request: Request<api::WaitExecutionRequest>) -> Reply<Self::WaitExecutionStream> {
        self.open_operation(request.get_ref().name.clone(), read_deadline(&request))
    }
}

/// One stream's hold on an operation.
struct Attachment {
    response: Shared<ResponseFuture>,
    deadline: Option<Instant>,
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if self.deadline.is_some_and(|deadline| deadline <= Instant::now() + DEADLINE_TOLERANCE) {
            let response = self.response.clone();
            // The second clone keeps the response if the operation ends meanwhile.
            let hold_response = async move { response.clone().then(|_| std::future::pending::<()>()).await };
            tokio::spawn(tokio::time::timeout(REATTACH_PERIOD, hold_response));
        }
    }
}

/// Returns the time at which the client abandons `request`.
fn read_deadline<T>(request: &Request<T>) -> Option<Instant> {
    let timeout = request.metadata().get("grpc-timeout")?.to_str().ok()?;
    let (count, unit) = timeout.split_at(timeout.len().checked_sub(1)?);
    let unit = match unit {
        "H" => Duration::from_hours(1),
        "M" => Duration::from_mins(1),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Instant::now().checked_add(unit * count.parse().ok()?)
}

fn stream_operation(name: String, attachment: Attachment) -> Response<ReplyStream<Operation>> {
    let describe_operation = move |response: Option<api::ExecuteResponse>| {
        let stage = if response.is_some() { Stage::Completed } else { Stage::Executing };
        let metadata = api::ExecuteOperationMetadata { stage: stage.into(), ..Default::default() };
        let response =
            response.map(|response| pack_message("build.bazel.remote.execution.v2.ExecuteResponse", &response));
        Ok(Operation {
            name: name.clone(),
            metadata: Some(pack_message("build.bazel.remote.execution.v2.ExecuteOperationMetadata", &metadata)),
            done: response.is_some(),
            result: response.map(operation::Result::Response),
        })
    };
    let response = attachment.response.clone().map(move |response| (Some(response), attachment).0);
    Response::new(stream::iter([None]).chain(stream::once(response)).map(describe_operation).boxed())
}
