//! Nodes and their keys.

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pyo3::exceptions::{PyInterruptedError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyTuple};
use tercet::{Address, Config, ConfigError, Node, NodeBuilder, NodeId, ReferenceError, RestartReport, StartError, Uri};
use tercet_blob::Blobs;
use tercet_proto::redact_secrets;
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::blob::{BlobConfig, BlobFetch, host_blob};
use crate::error::{Error, parse_seconds, to_value_error};
use crate::exit::{call_python, collect_elements, extract_path, is_exiting};
use crate::fork::ProcessLocal;
use crate::interrupt::InterruptWatch;
use crate::loading::{LoadQueue, parse_object_key};
use crate::operation::{NONE, Operation};
use crate::peer_filter::PeerSets;
use crate::received_value::ReceivedValue;
use crate::reconnecting::Reconnecting;
use crate::reference::Reference;
use crate::result_memory::ResultMemory;
use crate::runtime::ensure_runtime;
use crate::value::to_value;

/// The part of `tercet.Node` that does not involve hosted Python objects.
#[pyclass(module = "tercet._native", frozen)]
pub struct NativeNode {
    #[pyo3(get)]
    id: String,
    #[pyo3(get)]
    addresses: Vec<String>,
    pub inner: ProcessLocal<Node>,
    blobs: ProcessLocal<Blobs>,
    pub load_queue: ProcessLocal<LoadQueue>,
    pub result_memory: Arc<ResultMemory>,
    pub stopped: ProcessLocal<CancellationToken>,
    /// Its receivers are dropped once the hosted objects are.
    pub shutdown_guards: ProcessLocal<watch::Sender<()>>,
    peer_sets: Option<Arc<PeerSets>>,
    has_restarted: Arc<AtomicBool>,
}

impl NativeNode {
    fn get_peer_sets(&self) -> Result<&PeerSets, Error> {
        self.inner.get()?;
        self.peer_sets.as_deref().ok_or(Error::Usage("the node was started without allowed_peers or trusted_givers"))
    }
}

#[pymethods]
impl NativeNode {
    #[new]
    #[expect(clippy::too_many_arguments, reason = "they are the keyword arguments of `tercet.Node`")]
    fn new(
        py: Python<'_>,
        listen: Option<&str>,
        advertise: Vec<String>,
        key: Option<&NodeKey>,
        config: Option<&Bound<'_, PyAny>>,
        name: Option<String>,
        allowed_peers: Option<&Bound<'_, PyAny>>,
        trusted_givers: Option<&Bound<'_, PyAny>>,
        blob_config: Option<&BlobConfig>,
        state_directory: Option<&Bound<'_, PyAny>>,
        has_object_loader: bool,
    ) -> PyResult<Self> {
        let mut builder = Node::builder();
        if let Some(name) = name {
            builder = builder.name(name);
        }
        let [allowed_peers, trusted_givers] =
            [allowed_peers, trusted_givers].map(|ids| ids.map(parse_node_ids).transpose());
        let peer_sets = PeerSets::new(allowed_peers?, trusted_givers?).map(Arc::new);
        if let Some(sets) = peer_sets.clone() {
            builder = builder.introduction_filter(move |introduction| sets.allows(introduction));
        }
        if let Some(listen) = listen {
            let address = listen
                .parse()
                .map_err(|_| to_value_error(format!("listen must be IP:PORT, got {:?}", redact_secrets(listen))))?;
            builder = builder.listen(address);
        }
        for address in advertise {
            builder = builder.advertise(address.parse::<Address>().map_err(to_value_error)?);
        }
        if let Some(key) = key {
            builder = builder.key(key.0.clone());
        }
        if let Some(config) = config {
            builder = builder.config(load_config(config)?);
        }
        let load_queue = LoadQueue::default();
        if has_object_loader {
            let load_queue = load_queue.clone();
            builder = builder.object_loader(move |node, key| load_queue.clone().load_object(node, key));
        }
        let node = match state_directory {
            Some(path) => wait_for_start(py, builder.state_directory(extract_path(path)?))?,
            // Keeping the GIL excludes a fork between the creation of a socket and its registration.
            None => ensure_runtime()?.block_on(builder.start()),
        };
        let node = node.map_err(to_start_error)?;
        Ok(Self {
            id: node.id().to_string(),
            addresses: node.addresses().iter().map(Address::to_string).collect(),
            result_memory: Arc::new(ResultMemory::new(node.config())),
            blobs: ProcessLocal::new(Blobs::new(&node, blob_config.map(|config| config.0.clone()).unwrap_or_default())),
            inner: ProcessLocal::new(node),
            load_queue: ProcessLocal::new(load_queue),
            stopped: ProcessLocal::new(CancellationToken::new()),
            shutdown_guards: ProcessLocal::new(watch::Sender::new(())),
            peer_sets,
            has_restarted: Arc::default(),
        })
    }

    /// Raises `ForkedProcessError` in a forked child.
    fn check_process(&self) -> Result<(), Error> {
        self.inner.get().map(drop)
    }

    fn set_allowed_peers(&self, node_ids: &Bound<'_, PyAny>) -> PyResult<()> {
        *self.get_peer_sets()?.allowed_peers.write() = parse_node_ids(node_ids)?;
        Ok(())
    }

    fn set_trusted_givers(&self, node_ids: &Bound<'_, PyAny>) -> PyResult<()> {
        *self.get_peer_sets()?.trusted_givers.write() = parse_node_ids(node_ids)?;
        Ok(())
    }

    fn host_persistent(&self, key: &str, reference: &Reference) -> PyResult<Reference> {
        match self.inner.get()?.host_persistent(parse_object_key(key)?, reference.clone_inner()?) {
            Err(error @ (ReferenceError::NoStateDirectory | ReferenceError::NotLocal | ReferenceError::Restricted)) => {
                Err(to_value_error(error))
            }
            result => Ok(result.map_err(Error::Reference)?.into()),
        }
    }

    fn load_persistent(&self, key: &str) -> PyResult<Operation> {
        let (node, key) = (self.inner.get()?.clone(), parse_object_key(key)?);
        Ok(Operation::spawn(async move {
            node.load_persistent::<tercet::Reference>(key).await.map(Reference::from).map_err(Error::Reference)
        })?)
    }

    fn evict(&self, node_id: &str) -> PyResult<Operation> {
        let eviction = self.inner.get()?.evict_durably(node_id.parse().map_err(to_value_error)?);
        Ok(Operation::new(async { eviction.await.map_err(|error| Error::File(error.kind(), error.to_string())) }))
    }

    fn publish(&self, name: &str, reference: &Reference) -> PyResult<String> {
        Ok(self.inner.get()?.publish(name, &reference.clone_inner()?).map_err(to_value_error)?.expose())
    }

    fn publish_administration(&self, name: &str) -> PyResult<String> {
        Ok(self.inner.get()?.publish_administration(name).map_err(to_value_error)?.expose())
    }

    fn unpublish(&self, name: &str) -> Result<bool, Error> {
        Ok(self.inner.get()?.unpublish(name))
    }

    fn connect(&self, uri: &str) -> PyResult<Operation> {
        let (node, uri) = (self.inner.get()?.clone(), uri.parse::<Uri>().map_err(to_value_error)?);
        Ok(Operation::spawn(async move {
            node.connect::<tercet::Reference>(&uri).await.map(Reference::from).map_err(Error::Reference)
        })?)
    }

    fn keep_connected(&self, uri: &str) -> PyResult<Reconnecting> {
        let _guard = ensure_runtime()?.enter();
        let handle = tercet::Reconnecting::new(self.inner.get()?, uri.parse().map_err(to_value_error)?);
        Ok(Reconnecting(ProcessLocal::new(handle)))
    }

    fn redeem(&self, certificate: &str) -> PyResult<Reference> {
        Ok(self.inner.get()?.redeem::<tercet::Reference>(certificate.parse().map_err(to_value_error)?).into())
    }

    fn get_statistics(&self) -> Result<ReceivedValue, Error> {
        Ok(ReceivedValue::from_data(&self.inner.get()?.statistics()))
    }

    fn host_blob(&self, source: &Bound<'_, PyAny>, tree_path: Option<&Bound<'_, PyAny>>) -> PyResult<Operation> {
        host_blob(self.blobs.get()?.clone(), source, tree_path)
    }

    fn fetch_blob(
        &self,
        blob: &Bound<'_, PyAny>,
        expected_hash: Option<&str>,
        max_length: Option<u64>,
        reconnect_timeout: Option<f64>,
        context: Option<&crate::request::Context>,
    ) -> PyResult<BlobFetch> {
        BlobFetch::new(self.blobs.get()?, blob, expected_hash, max_length, reconnect_timeout, context)
    }

    fn stop_serving_blobs(&self) -> Result<(), Error> {
        self.blobs.get().map(Blobs::stop_serving)
    }

    fn get_blob_statistics(&self) -> Result<ReceivedValue, Error> {
        Ok(ReceivedValue::from_data(&self.blobs.get()?.statistics()))
    }

    fn drain(&self) -> PyResult<Operation> {
        let node = self.inner.get()?.clone();
        Ok(Operation::spawn(async move {
            node.drain().await;
            Ok(NONE)
        })?)
    }

    fn wait_for_successor(&self) -> PyResult<Operation> {
        let node = self.inner.get()?.clone();
        spawn_cancellable(async move {
            tokio::select! {
                () = node.wait_for_successor() => Ok(true),
                () = node.wait_until_stopped() => Ok(false),
            }
        })
    }

    fn shutdown_for_restart(&self, grace_period: f64, awaits_successor: bool) -> PyResult<Operation> {
        let (node, grace_period) = (self.inner.get()?.clone(), parse_seconds("grace_period", grace_period)?);
        let has_restarted = self.has_restarted.clone();
        spawn_cancellable(async move {
            let report = match awaits_successor {
                true => node.shutdown_for_successor(grace_period).await,
                false => node.shutdown_for_restart(grace_period).await,
            };
            // The report has no durations if the node has stopped for another reason.
            has_restarted.store(!report.suspension_duration.is_zero(), Ordering::Relaxed);
            Ok(convert_restart_report(report))
        })
    }

    /// Whether a `shutdown_for_restart` has stopped the node for a process that will need its state directory.
    #[getter]
    fn has_restarted(&self) -> bool {
        self.has_restarted.load(Ordering::Relaxed)
    }

    /// The first thread that gets the operation's result calls `on_completion`.
    fn shutdown(&self, timeout: Option<Duration>, on_completion: Py<PyAny>) -> PyResult<Operation> {
        if self.inner.is_inherited() {
            return Ok(Operation::completed());
        }
        let (node, stopped) = (self.inner.get()?.clone(), self.stopped.get()?.clone());
        let guards = self.shutdown_guards.get()?.clone();
        Ok(Operation::spawn(async move {
            // A shutdown that has already started has a timeout of its own.
            if tokio::time::timeout(timeout.unwrap_or(Duration::MAX), node.shutdown()).await.is_err() {
                node.interrupt_shutdown();
                node.shutdown().await;
            }
            stopped.cancel();
            if !is_exiting() {
                _ = tokio::time::timeout(node.config().shutdown_timeout, guards.closed()).await;
            }
            Ok(ShutdownCompletion(on_completion))
        })?)
    }
}

/// Releases the GIL, since the predecessor that has locked the state directory may be in this process.
///
/// SIGINT or SIGTERM ends the start even if its handler raises nothing, as that of asyncio. The program would otherwise take a
/// running node over, and then exit.
fn wait_for_start(py: Python<'_>, builder: NodeBuilder) -> PyResult<Result<Node, StartError>> {
    let ((mut sender, mut receiver), watch) = (oneshot::channel(), InterruptWatch::new(py)?);
    let start = Operation::spawn(async move {
        tokio::select! {
            biased;
            () = watch.wait_for_interrupt() => {}
            () = sender.closed() => {}
            result = builder.start() => drop(sender.send(result)),
        }
        Ok(NONE)
    });
    start?.wait(py)?;
    receiver.try_recv().or_else(|_| {
        py.check_signals()?;
        Err(PyInterruptedError::new_err("SIGINT or SIGTERM arrived while the node waited for its state directory"))
    })
}

/// Drops `future` when a wait for it is cancelled. A later wait then returns None.
fn spawn_cancellable<T>(future: impl Future<Output = Result<T, Error>> + Send + 'static) -> PyResult<Operation>
where
    T: for<'py> IntoPyObject<'py> + Send + 'static,
{
    let cancellation = CancellationToken::new();
    let future = cancellation.clone().run_until_cancelled_owned(future);
    Ok(Operation::spawn(async move { future.await.transpose() })?.on_cancellation(move || cancellation.cancel()))
}

fn convert_restart_report(report: RestartReport) -> ReceivedValue {
    ReceivedValue::from_data(&serde_json::json!({
        "is_handed_over": report.is_handed_over,
        "interrupted": {
            "incoming_call_count": report.interrupted.incoming_call_count,
            "outgoing_call_count": report.interrupted.outgoing_call_count,
            "stream_count": report.interrupted.stream_count,
            "unacknowledged_session_count": report.interrupted.unacknowledged_session_count,
        },
        "suspension_duration": report.suspension_duration.as_secs_f64(),
        "stop_duration": report.stop_duration.as_secs_f64(),
        "start_duration": report.start_duration.as_secs_f64(),
    }))
}

/// Converts to the result of its function.
struct ShutdownCompletion(Py<PyAny>);

impl<'py> IntoPyObject<'py> for ShutdownCompletion {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        call_python(self.0.bind(py), PyTuple::empty(py))
    }
}

fn parse_node_ids(texts: &Bound<'_, PyAny>) -> PyResult<HashSet<NodeId>> {
    if texts.is_instance_of::<PyString>() {
        return Err(PyTypeError::new_err("expected an iterable of node IDs, such as [node_id], got a string"));
    }
    collect_elements(texts)?.iter().map(|text| text.extract::<&str>()?.parse().map_err(to_value_error)).collect()
}

/// Atomically writes a URI to a file with mode 0600. It replaces a file at `path`.
#[pyfunction]
pub fn save_uri(uri: &str, #[pyo3(from_py_with = extract_path)] path: PathBuf) -> PyResult<()> {
    Ok(uri
        .parse::<Uri>()
        .map_err(to_value_error)?
        .save(&path)
        .map_err(|error| Error::from_secret_file(&path, error))?)
}

/// Reads a URI from a file.
#[pyfunction]
pub fn load_uri(#[pyo3(from_py_with = extract_path)] path: PathBuf) -> Result<String, Error> {
    Ok(Uri::load(&path).map_err(|error| Error::from_secret_file(&path, error))?.expose())
}

/// Reads a configuration from a dictionary or from the path of a TOML file.
fn load_config(source: &Bound<'_, PyAny>) -> PyResult<Config> {
    if source.is_instance_of::<PyDict>() {
        let settings = serde_json::to_value(to_value(source)?).map_err(to_value_error)?;
        return serde_path_to_error::deserialize(settings).map_err(|error| to_value_error(format!("config: {error}")));
    }
    Config::load(extract_path(source)?).map_err(|error| match error {
        ConfigError::Read { path, cause } => Error::from_file(&path, cause).into(),
        error => to_value_error(error),
    })
}

fn to_start_error(error: StartError) -> PyErr {
    match &error {
        StartError::Bind { cause, .. } | StartError::StateDirectory { cause, .. } => {
            io::Error::new(cause.kind(), error.to_string()).into()
        }
        _ => to_value_error(error),
    }
}

/// A node's private key. Its `repr` shows only the node ID.
#[pyclass(module = "tercet", frozen)]
pub struct NodeKey(tercet::NodeKey);

#[pymethods]
impl NodeKey {
    /// Generates a random key.
    #[staticmethod]
    fn generate() -> Self {
        Self(tercet::NodeKey::generate())
    }

    /// Parses the contents of a key file, for example from a secret store.
    #[staticmethod]
    fn parse(text: &str) -> PyResult<Self> {
        text.parse().map(Self).map_err(to_value_error)
    }

    /// Reads a key file.
    #[staticmethod]
    fn load(#[pyo3(from_py_with = extract_path)] path: PathBuf) -> Result<Self, Error> {
        tercet::NodeKey::load(&path).map(Self).map_err(|error| Error::from_secret_file(&path, error))
    }

    /// Reads a key file, after creating it with a new key if it does not exist.
    #[staticmethod]
    fn load_or_generate(#[pyo3(from_py_with = extract_path)] path: PathBuf) -> Result<Self, Error> {
        tercet::NodeKey::load_or_generate(&path).map(Self).map_err(|error| Error::from_secret_file(&path, error))
    }

    /// Creates a key file with mode 0600. Raises `FileExistsError` if `path` exists.
    fn save(&self, #[pyo3(from_py_with = extract_path)] path: PathBuf) -> Result<(), Error> {
        self.0.save(&path).map_err(|error| Error::from_secret_file(&path, error))
    }

    /// The node ID, which is the public key.
    #[getter]
    fn id(&self) -> String {
        self.0.id().to_string()
    }

    fn __repr__(&self) -> String {
        format!("NodeKey(id='{}')", self.0.id())
    }
}
