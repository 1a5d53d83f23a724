//! Hosted objects, and the interface between the driver and generated dispatchers.

use std::any::Any;
use std::borrow::Cow;
use std::pin::Pin;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{ObjectOptions, Request, RequestId, Time};

use crate::context::CallLifetime;
use crate::dynamic::DESCRIBE_METHOD;
use crate::payload::{Encoded, Received};
use crate::summary::InterfaceSummary;
use crate::telemetry::Observation;
use crate::{
    AdministrationRef, Context, InterfaceDescription, Metadata, Node, NodeId, Reference, Remote, RequestError,
};

pub(crate) type HandlerResult = Result<Encoded, RequestError>;
pub(crate) type HandlerFuture = Pin<Box<dyn Future<Output = HandlerResult> + Send>>;

/// A type-erased object.
pub trait Object: Send + Sync + 'static {
    /// Selects the method and decodes its arguments. The method does not start until the handler is polled.
    fn dispatch(self: Arc<Self>, call: &mut IncomingCall<'_>) -> Result<Handler, RequestError>;

    /// Returns the object's interface.
    fn describe(&self) -> InterfaceDescription;

    /// Returns the name of the interface and the names of its methods, one on each line.
    fn summary(&self) -> &str;
}

pub(crate) struct HostedObject {
    object: Arc<dyn Object>,
}

impl HostedObject {
    /// Prepares the handler of `request`, which runs user code. Fills `lifetime` if the handler can observe it.
    #[inline]
    pub(crate) fn start(
        &self,
        node: &Node,
        request: Request,
        lifetime: &mut Option<CallLifetime>,
    ) -> Result<Handler, RequestError> {
        let Request { id, caller, method, message, deadline, metadata, .. } = request;
        let arguments = Received::new(node, message);
        let metadata = Metadata::decode(&metadata).map_err(RequestError::InvalidArguments)?;
        let mut call = IncomingCall { id, node, method: &method, arguments, caller, metadata, deadline, lifetime };
        if Observation::is_needed(node, &call.metadata) {
            self.dispatch_observed(&mut call)
        } else {
            self.dispatch(&mut call)
        }
    }

    pub(crate) fn interface_name(&self) -> &str {
        InterfaceSummary(self.object.summary()).name()
    }

    fn dispatch_observed(&self, call: &mut IncomingCall<'_>) -> Result<Handler, RequestError> {
        let (interface, metadata) = (InterfaceSummary(self.object.summary()), std::mem::take(&mut call.metadata));
        let mut observation = Observation::for_handler(call.node, interface, call.method, call.caller, metadata);
        let handler = observation.start_handler().and_then(|metadata| {
            call.metadata = metadata;
            self.dispatch(call)
        });
        let handler = handler.inspect_err(|error| observation.finish_handler(Err(error)))?;
        Ok(Handler { future: observation.instrument_handler(handler.future), ..handler })
    }

    #[inline]
    fn dispatch(&self, call: &mut IncomingCall<'_>) -> Result<Handler, RequestError> {
        if call.method != DESCRIBE_METHOD {
            return self.object.clone().dispatch(call);
        }
        Ok(Handler::new(true, std::future::ready(encode_result(&self.object.describe(), false))))
    }
}

/// Hosts `object` on `node`, and returns its first reference. A node that connects to it receives `summary`.
pub fn host_object(node: &Node, object: impl Object, summary: impl Into<Cow<'static, str>>) -> Reference {
    let summary = summary.into();
    let options = ObjectOptions {
        serves_during_drain: summary == AdministrationRef::__SUMMARY,
        interface: InterfaceSummary(&summary).abbreviate().map_or(summary, Cow::Owned),
    };
    let hosted = Arc::new(HostedObject { object: Arc::new(object) });
    let id = node.shared().update(|state| {
        let (key, id) = state.endpoint.create_object_with(options);
        state.objects.insert(key, hosted);
        id
    });
    Reference::new(node, id)
}

/// A call that is being dispatched.
pub struct IncomingCall<'a> {
    id: RequestId,
    node: &'a Node,
    method: &'a str,
    arguments: Received,
    caller: NodeId,
    metadata: Metadata,
    deadline: Option<Time>,
    /// Allocated only for handlers that can observe it.
    lifetime: &'a mut Option<CallLifetime>,
}

impl<'a> IncomingCall<'a> {
    /// Returns the name of the method.
    #[inline]
    pub fn method(&self) -> &'a str {
        self.method
    }

    /// Takes and decodes the arguments.
    pub fn decode_arguments<T: DeserializeOwned>(&mut self) -> Result<T, RequestError> {
        std::mem::take(&mut self.arguments).decode().map_err(RequestError::InvalidArguments)
    }

    /// Creates the handler's context.
    pub fn create_context(&mut self) -> Context {
        let lifetime =
            self.lifetime.get_or_insert_with(|| CallLifetime::new(self.node.shared(), self.deadline, false)).clone();
        Context {
            node: self.node.clone(),
            request_id: self.id,
            caller: self.caller,
            metadata: std::mem::take(&mut self.metadata),
            lifetime,
        }
    }
}

/// A method invocation that has not started.
pub struct Handler {
    pub(crate) is_concurrent: bool,
    pub(crate) future: HandlerFuture,
}

impl Handler {
    /// Wraps a future that runs the method and encodes its result.
    pub fn new(is_concurrent: bool, future: impl Future<Output = HandlerResult> + Send + 'static) -> Self {
        Self { is_concurrent, future: Box::pin(future) }
    }
}

/// Encodes a handler's result. Calls that were pipelined on it fail unless `is_pipeline_target` is true.
pub(crate) fn encode_result(result: &impl Serialize, is_pipeline_target: bool) -> HandlerResult {
    let mut encoded = Encoded::new(result).map_err(RequestError::InvalidResult)?;
    if let Some(attachments) = &mut encoded.attachments {
        attachments.is_pipeline_target = is_pipeline_target;
    }
    Ok(encoded)
}

pub(crate) fn describe_panic(payload: &(dyn Any + Send)) -> String {
    let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    message.unwrap_or("the panic payload is not a string").to_owned()
}
