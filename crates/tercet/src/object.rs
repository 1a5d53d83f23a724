//! Hosted objects, and the interface between the driver and generated dispatchers.

use std::any::Any;
use std::borrow::Cow;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{ObjectOptions, Request, RequestId, Time};

use crate::builtin::defer_handler;
use crate::context::CallLifetime;
use crate::payload::{Encoded, Received};
use crate::persistence::Claim;
use crate::summary::{DESCRIBE_METHOD, InterfaceSummary};
use crate::telemetry::Observation;
use crate::{AdministrationRef, CallInfo, Context, Metadata, Node, NodeId, Reference, Remote, RequestError};

pub(crate) type HandlerResult = Result<Encoded, RequestError>;
pub(crate) type HandlerFuture = Pin<Box<dyn Future<Output = HandlerResult> + Send>>;
/// The keys of a persistent object.
type Claims = OnceLock<Box<Mutex<Vec<Claim>>>>;

pub(crate) trait Dispatch: Send + Sync {
    /// Selects the method and decodes its arguments. The method does not start until the handler is polled.
    fn select_handler(&self, call: IncomingCall<'_>) -> Result<Handler, RequestError>;

    fn get_claims(&self) -> &Claims;
}

/// The function owns the application's object, and is dropped first.
impl<F: Fn(IncomingCall<'_>) -> Result<Handler, RequestError> + Send + Sync> Dispatch for (F, Claims) {
    fn select_handler(&self, call: IncomingCall<'_>) -> Result<Handler, RequestError> {
        self.0(call)
    }

    fn get_claims(&self) -> &Claims {
        &self.1
    }
}

pub(crate) struct HostedObject<D: ?Sized = dyn Dispatch> {
    summary: InterfaceSummary,
    /// Another executor runs the methods, so their handlers hold no lock.
    pub defers_start: bool,
    dispatch: D,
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
        let Request { id, caller, class, method, message, deadline, metadata, .. } = request;
        let arguments = Received::new(node, message);
        let metadata = Metadata::decode(&metadata).map_err(RequestError::InvalidArguments)?;
        let call = IncomingCall { id, node, method: &method, arguments, caller, class, metadata, deadline, lifetime };
        if !Observation::is_needed(node, &call.metadata) {
            return self.dispatch_call(call);
        }
        let info = CallInfo::new(self.summary.name(), &method, caller, call.metadata);
        let mut observation = Observation::for_handler(node, info, self.summary.has_method(&method));
        call.arguments.observe_attachments(observation.trace());
        let call = observation.start_handler().map(|metadata| IncomingCall { metadata, ..call });
        let handler = call
            .and_then(|call| self.dispatch_call(call))
            .inspect_err(|error| observation.finish_handler(Err(error)))?;
        Ok(Handler::new(handler.is_concurrent, observation.run_handler(handler.future)))
    }

    #[inline]
    fn dispatch_call(&self, call: IncomingCall<'_>) -> Result<Handler, RequestError> {
        if let Some(executor) = call.node.shared().settings.builtin_executor.get()
            && executor.is_enabled()
            && (call.method == DESCRIBE_METHOD
                || self.summary.0 == AdministrationRef::__SUMMARY
                || (!self.defers_start && executor.covers_interface(self.summary.name())))
        {
            let (names, metadata) = ((self.summary.name(), call.method), call.metadata.clone());
            let context =
                IncomingCall { arguments: Received::default(), metadata, lifetime: &mut *call.lifetime, ..call };
            let context = context.into_context();
            return Ok(defer_handler(&**executor, context, names, self.dispatch.select_handler(call)?));
        }
        self.dispatch.select_handler(call)
    }

    pub(crate) fn create_options(&self) -> ObjectOptions {
        let serves_during_drain = self.summary.0 == AdministrationRef::__SUMMARY;
        ObjectOptions { serves_during_drain, defers_start: self.defers_start, interface: self.summary.abbreviate() }
    }

    /// Keeps `claim` until the application's object has been dropped.
    pub(crate) fn attach_claim(&self, claim: Claim) {
        self.dispatch.get_claims().get_or_init(Box::default).lock().push(claim);
    }

    pub(crate) fn is_persistent(&self) -> bool {
        self.dispatch.get_claims().get().is_some()
    }

    /// Keeps the object's keys and the state directory until the process exits. Call it if a handler is dropped before its
    /// end, since a blocking job or a thread that it awaited may still run.
    pub(crate) fn leak_claims(&self) {
        self.dispatch.get_claims().get().inspect(|claims| claims.lock().drain(..).for_each(std::mem::forget));
    }

    /// Selects the object's own handler, for an object that wraps it.
    pub(crate) fn select_handler(&self, call: IncomingCall<'_>) -> Result<Handler, RequestError> {
        self.dispatch.select_handler(call)
    }

    pub(crate) fn interface_name(&self) -> &str {
        self.summary.name()
    }
}

/// Hosts the object that `dispatch` owns, and returns its first reference. A node that connects to it receives `summary`.
pub fn host_object(
    node: &Node,
    summary: Cow<'static, str>,
    dispatch: impl Fn(IncomingCall<'_>) -> Result<Handler, RequestError> + Send + Sync + 'static,
) -> Reference {
    create_object(node, summary, false, dispatch)
}

pub(crate) fn create_object(
    node: &Node,
    summary: Cow<'static, str>,
    defers_start: bool,
    dispatch: impl Fn(IncomingCall<'_>) -> Result<Handler, RequestError> + Send + Sync + 'static,
) -> Reference {
    let hosted: Arc<HostedObject> = Arc::new(HostedObject {
        summary: InterfaceSummary(summary),
        defers_start,
        dispatch: (dispatch, Claims::new()),
    });
    let options = hosted.create_options();
    let id = node.shared().update(|state| {
        let (key, id) = state.endpoint.create_object(options);
        state.objects.insert(key, hosted);
        id
    });
    Reference::new(node, id)
}

/// A call that is being dispatched.
pub struct IncomingCall<'a> {
    id: RequestId,
    node: &'a Node,
    /// The name of the method.
    pub method: &'a str,
    arguments: Received,
    caller: NodeId,
    class: tercet_proto::ClassId,
    metadata: Metadata,
    deadline: Option<Time>,
    /// Allocated only for handlers that can observe it.
    lifetime: &'a mut Option<CallLifetime>,
}

impl IncomingCall<'_> {
    /// Takes and decodes the arguments. Fails if the caller requires a parameter for which `has_parameter` is false.
    pub fn decode_arguments<T: DeserializeOwned>(
        &mut self,
        has_parameter: impl Fn(&str) -> bool,
    ) -> Result<T, RequestError> {
        std::mem::take(&mut self.arguments).decode_arguments(has_parameter).map_err(RequestError::InvalidArguments)
    }

    /// Creates the handler's context.
    pub fn into_context(self) -> Context {
        let Self { id, node, caller, class, metadata, deadline, lifetime, .. } = self;
        let lifetime = lifetime.get_or_insert_with(|| CallLifetime::new(node.shared(), deadline, false)).clone();
        let mut state = node.shared().lock();
        // Nothing observes a new lifetime yet, so this needs no other lock, and no later change can pass it.
        state
            .handlers
            .register_lifetime(id, lifetime.clone())
            .inspect(|&change| lifetime.apply_change(node.shared(), change));
        Context { node: node.clone(), request_id: id, caller, class, metadata, lifetime }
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
pub fn encode_result(result: &impl Serialize, is_pipeline_target: bool) -> HandlerResult {
    let mut encoded = Encoded::new(result).map_err(RequestError::InvalidResult)?;
    if let Some(attachments) = &mut encoded.attachments {
        attachments.is_pipeline_target = is_pipeline_target;
    }
    Ok(encoded)
}

pub(crate) fn convert_panic(payload: Box<dyn Any + Send>) -> RequestError {
    let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    RequestError::HandlerPanicked(message.unwrap_or("the panic payload is not a string").to_owned())
}
