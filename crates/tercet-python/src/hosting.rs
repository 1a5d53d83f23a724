//! Delivery of incoming calls to the Python dispatcher, which owns the hosted objects.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tercet::__private::{BuiltinExecutor, BuiltinJob};
use tercet::{DynamicObject, InterfaceDescription, MethodDescription, ParameterDescription, RequestError, Value};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::error::Error;
use crate::fork::ProcessLocal;
use crate::loading::LoadRequest;
use crate::node::NativeNode;
use crate::operation::Operation;
use crate::pending_result::SharedData;
use crate::reference::Reference;
use crate::request::{MeanDuration, Request, Target};
use crate::result_memory::ResultMemory;

/// Bounds the time for which the dispatcher blocks an event loop.
const MAX_EVENTS_PER_BATCH: usize = 256;

/// Carries requests and releases to one thread or event loop. The node's own limits bound its length.
#[pyclass(module = "tercet._native", frozen)]
pub struct RequestQueue(ProcessLocal<EventChannel>);

struct EventChannel {
    node: tercet::Node,
    node_stopped: CancellationToken,
    result_memory: Arc<ResultMemory>,
    sender: mpsc::UnboundedSender<Event>,
    receiver: Arc<Mutex<mpsc::UnboundedReceiver<Event>>>,
    shutdown_guard: Mutex<Option<watch::Receiver<()>>>,
}

#[derive(IntoPyObject)]
#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum Event {
    Request(Request),
    Load(LoadRequest),
    /// The key of an object whose last reference was released.
    Released(u64),
    /// Objects for Python to drop. PyO3 would queue them under a lock, which a forked child could inherit.
    Copied(Vec<(usize, SharedData)>),
}

#[pymethods]
impl RequestQueue {
    #[new]
    fn new(node: &NativeNode) -> Result<Self, Error> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (result_memory, receiver) = (node.result_memory.clone(), Arc::new(receiver.into()));
        let (node, node_stopped) = (node.inner.get()?.clone(), node.stopped.get()?.clone());
        let shutdown_guard = Mutex::default();
        Ok(Self(ProcessLocal::new(EventChannel {
            node,
            node_stopped,
            result_memory,
            sender,
            receiver,
            shutdown_guard,
        })))
    }

    /// The object's `async def` methods and its release go to `loop_queue`.
    fn create_object(
        &self,
        object_key: u64,
        description: &Description,
        loop_queue: Option<&Self>,
    ) -> Result<Reference, Error> {
        let EventChannel { node, sender, result_memory, .. } = self.0.get()?;
        let loop_events = loop_queue.unwrap_or(self).0.get()?.sender.clone();
        let object = ObjectProxy {
            object_key,
            description: description.clone(),
            result_memory: result_memory.clone(),
            thread_events: sender.clone(),
            loop_events,
        };
        Ok(tercet::Reference::new_dynamic(node, object).into())
    }

    /// Makes this queue receive `$describe` and the calls of the administration and of blobs, while the process has interceptors.
    fn receive_builtin_calls(&self) -> Result<(), Error> {
        let EventChannel { node, sender, .. } = self.0.get()?;
        node.set_builtin_executor(BuiltinProxy(sender.clone()));
        Ok(())
    }

    /// Makes this queue receive the calls of the object loader of `node`.
    fn receive_loads(&self, node: &NativeNode) -> Result<(), Error> {
        _ = node.load_queue.get()?.0.set(self.0.get()?.sender.clone());
        Ok(())
    }

    /// Makes the shutdown of `node` wait for `close`.
    fn delay_shutdown(&self, node: &NativeNode) -> Result<(), Error> {
        *self.0.get()?.shutdown_guard.lock() = Some(node.shutdown_guards.get()?.subscribe());
        Ok(())
    }

    /// Waits for a batch of events. It is empty once the node has stopped.
    fn receive_events(&self) -> Result<Operation, Error> {
        let (receiver, node_stopped) = (self.0.get()?.receiver.clone(), self.0.get()?.node_stopped.clone());
        Ok(Operation::new(async move {
            let mut events = Vec::new();
            let receive = poll_fn(|context| receiver.lock().poll_recv_many(context, &mut events, MAX_EVENTS_PER_BATCH));
            node_stopped.run_until_cancelled(receive).await;
            Ok(events)
        }))
    }

    /// Returns the next event without waiting for one.
    fn take_event(&self) -> Result<Option<Event>, Error> {
        Ok(self.0.get()?.receiver.lock().try_recv().ok())
    }

    fn has_events(&self) -> Result<bool, Error> {
        Ok(!self.0.get()?.receiver.lock().is_empty())
    }

    /// Refuses the queued requests and all later ones. Returns the keys of the objects whose releases were queued.
    fn close(&self) -> Vec<u64> {
        let Ok(channel) = self.0.get() else { return Vec::new() };
        let mut receiver = channel.receiver.lock();
        receiver.close();
        channel.shutdown_guard.lock().take();
        let events = std::iter::from_fn(|| receiver.try_recv().ok());
        events.filter_map(|event| if let Event::Released(key) = event { Some(key) } else { None }).collect()
    }
}

static INTERCEPTS_BUILTIN_CALLS: AtomicBool = AtomicBool::new(false);

/// Without interceptors, a health check needs neither the GIL nor a handler thread.
#[pyfunction]
pub fn set_builtin_interception(is_enabled: bool) {
    INTERCEPTS_BUILTIN_CALLS.store(is_enabled, Ordering::Relaxed);
}

struct BuiltinProxy(mpsc::UnboundedSender<Event>);

impl BuiltinExecutor for BuiltinProxy {
    fn is_enabled(&self) -> bool {
        INTERCEPTS_BUILTIN_CALLS.load(Ordering::Relaxed)
    }

    /// A holder reaches a blob's other objects only through the results of these calls.
    fn covers_interface(&self, name: &str) -> bool {
        name == "Blob"
    }

    fn run_job(
        &self,
        context: tercet::Context,
        interface: &str,
        method: &str,
        job: BuiltinJob,
    ) -> BoxFuture<'static, Result<(), RequestError>> {
        let target = Target::Builtin { interface: interface.into(), job };
        let (request, reply) = Request::new(target, method, context, Value::Null, MeanDuration::default());
        _ = self.0.send(Event::Request(request));
        reply.map_ok(drop).boxed()
    }
}

/// Represents a Python object in the node.
struct ObjectProxy {
    object_key: u64,
    description: Description,
    result_memory: Arc<ResultMemory>,
    thread_events: mpsc::UnboundedSender<Event>,
    loop_events: mpsc::UnboundedSender<Event>,
}

impl DynamicObject for ObjectProxy {
    const DEFERS_START: bool = true;

    fn describe(&self) -> InterfaceDescription {
        InterfaceDescription::clone(&self.description.interface)
    }

    async fn call(&self, context: tercet::Context, method: &str, arguments: Value) -> Result<Value, RequestError> {
        let (is_async, mean_duration) = self.description.methods.get(method).ok_or(RequestError::UnknownMethod)?;
        let target = Target::Object { key: self.object_key, result_memory: self.result_memory.clone() };
        let (request, reply) = Request::new(target, method, context, arguments, mean_duration.clone());
        // If the queue is closed, this drops the request, which refuses it.
        _ = if *is_async { &self.loop_events } else { &self.thread_events }.send(Event::Request(request));
        let mut result = reply.await?;
        if !result.shared_data.is_empty() {
            result.copy_shared_data();
            _ = self.thread_events.send(Event::Copied(result.shared_data));
        }
        Ok(result.value)
    }
}

impl Drop for ObjectProxy {
    fn drop(&mut self) {
        if let Err(mpsc::error::SendError(event)) = self.loop_events.send(Event::Released(self.object_key)) {
            // This queue is closed only after the node has stopped, when its dispatcher drops every object.
            _ = self.thread_events.send(event);
        }
    }
}

/// The interface of a Python class, shared by its instances.
#[pyclass(module = "tercet._native", frozen)]
#[derive(Clone)]
pub struct Description {
    interface: Arc<InterfaceDescription>,
    /// Whether each method is an `async def`, and its duration.
    methods: Arc<BTreeMap<String, (bool, MeanDuration)>>,
}

/// The attributes of `tercet._interface.Method`.
#[derive(FromPyObject)]
struct Method {
    documentation: String,
    parameters: Vec<(String, String)>,
    return_type: String,
    is_async: bool,
    is_concurrent: bool,
}

#[pymethods]
impl Description {
    #[new]
    fn new(name: String, documentation: String, methods: BTreeMap<String, Method>) -> Self {
        let states = methods.iter().map(|(name, method)| (name.clone(), (method.is_async, MeanDuration::default())));
        let states = Arc::new(states.collect());
        let methods = methods.into_iter().map(|(name, method)| {
            let Method { documentation, parameters, return_type, is_concurrent, .. } = method;
            let parameters = parameters.into_iter().map(|(name, type_name)| ParameterDescription { name, type_name });
            MethodDescription { name, documentation, parameters: parameters.collect(), return_type, is_concurrent }
        });
        let interface = InterfaceDescription { name, documentation, methods: methods.collect(), ..Default::default() };
        Self { interface: Arc::new(interface), methods: states }
    }
}
