//! Hosted objects, and the interface between the driver and generated dispatchers.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{Request, Time};
use tokio_util::sync::CancellationToken;

use crate::dynamic::DESCRIBE_METHOD;
use crate::payload::{Encoded, Received};
use crate::telemetry::Observation;
use crate::{Context, InterfaceDescription, Node, NodeId, Reference, RequestError};

pub(crate) type HandlerResult = Result<Encoded, RequestError>;
pub(crate) type HandlerFuture = Pin<Box<dyn Future<Output = HandlerResult> + Send>>;

/// A type-erased object.
pub trait Object: Send + Sync + 'static {
    /// Selects the method and decodes its arguments. The method does not start until the handler is polled.
    fn dispatch(self: Arc<Self>, call: &mut IncomingCall<'_>) -> Result<Handler, RequestError>;

    /// Returns the object's interface.
    fn describe(&self) -> InterfaceDescription;

    /// Returns the name of the interface.
    fn interface_name(&self) -> &str;
}

pub(crate) struct HostedObject {
    object: Arc<dyn Object>,
    /// The moving average of the time that handlers run before their first suspension.
    pub mean_poll_ns: AtomicU32,
}

impl HostedObject {
    /// Prepares the handler of `request`, which runs user code. Fills `cancellation` if the handler can observe it.
    #[inline]
    pub(crate) fn start(
        &self,
        node: &Node,
        request: Request,
        cancellation: &mut Option<CancellationToken>,
    ) -> Result<Handler, RequestError> {
        let Request { caller, method, message, deadline, trace, .. } = request;
        let arguments = Received::new(node, message);
        let mut handler =
            self.dispatch(&mut IncomingCall { node, method: &method, arguments, caller, deadline, cancellation })?;
        if let Some(observation) = Observation::start_handler(node, &method, caller, trace.as_deref()) {
            handler.future = observation.instrument_handler(handler.future);
        }
        Ok(handler)
    }

    #[allow(dead_code)]
    pub(crate) fn interface_name(&self) -> &str {
        self.object.interface_name()
    }

    #[inline]
    fn dispatch(&self, call: &mut IncomingCall<'_>) -> Result<Handler, RequestError> {
        if call.method != DESCRIBE_METHOD {
            return self.object.clone().dispatch(call);
        }
        Ok(Handler::new(true, std::future::ready(encode_result(&self.object.describe(), false))))
    }
}

/// Hosts `object` on `node`, and returns its first reference.
pub fn host_object(node: &Node, object: impl Object) -> Reference {
    let hosted = Arc::new(HostedObject { object: Arc::new(object), mean_poll_ns: AtomicU32::new(0) });
    let id = node.shared().update(|state| {
        let (key, id) = state.endpoint.create_object();
        state.objects.insert(key, hosted);
        id
    });
    Reference::new(node, id)
}

/// A call that is being dispatched.
pub struct IncomingCall<'a> {
    pub(crate) node: &'a Node,
    pub(crate) method: &'a str,
    pub(crate) arguments: Received,
    pub(crate) caller: NodeId,
    pub(crate) deadline: Option<Time>,
    /// Allocated only for handlers that can observe it.
    pub(crate) cancellation: &'a mut Option<CancellationToken>,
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
        Context {
            node: self.node.clone(),
            caller: self.caller,
            deadline: self.deadline.map(|deadline| self.node.shared().to_instant(deadline).into_std()),
            cancellation: self.cancellation.get_or_insert_default().clone(),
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
