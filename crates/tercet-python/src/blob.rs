//! Blobs. The transfers are those of `tercet_blob`, and their bytes do not pass through Python.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use futures_util::FutureExt;
use parking_lot::Mutex;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};
use tercet::{Remote, Uri};
use tercet_blob::{BlobRef, Blobs, Description, Fetch, Progress};
use tokio::sync::watch;

use crate::call::intercept_call;
use crate::error::{Error, parse_seconds, parse_timeout, to_value_error};
use crate::exit::extract_path;
use crate::fork::{ProcessLocal, Slot};
use crate::operation::Operation;
use crate::reference::{Metadata, Reference};
use crate::request::Context;
use crate::runtime::ensure_runtime;
use crate::save::{ReplacementFlag, Save, StopFunction, spawn_stoppable};

const STARTED: Error = Error::Usage("the fetch was already started or cancelled; call `fetch_blob` again");

/// A node's settings for blobs. Durations are in seconds, and None selects the default of the Rust crate.
///
/// `location` is the node's position in the network, such as "zone/rack/machine". `max_upload_rate` limits the bytes
/// a second that it sends from fetched blobs; with 0 it only fetches.
#[pyclass(module = "tercet", frozen)]
pub struct BlobConfig(pub tercet_blob::BlobConfig);

#[pymethods]
impl BlobConfig {
    #[new]
    #[pyo3(signature = (
        *, location = None, max_upload_rate = None, serve_timeout = None, max_served_blobs = None,
        max_served_memory_bytes = None, source_lifetime = None, partial_file_lifetime = None
    ))]
    fn new(
        location: Option<&str>,
        max_upload_rate: Option<u64>,
        serve_timeout: Option<f64>,
        max_served_blobs: Option<usize>,
        max_served_memory_bytes: Option<u64>,
        source_lifetime: Option<f64>,
        partial_file_lifetime: Option<f64>,
    ) -> PyResult<Self> {
        let defaults = tercet_blob::BlobConfig::default();
        let parse_duration =
            |name, seconds: Option<f64>, default| seconds.map_or(Ok(default), |seconds| parse_seconds(name, seconds));
        Ok(Self(tercet_blob::BlobConfig {
            location: location.unwrap_or_default().parse().map_err(to_value_error)?,
            max_upload_rate,
            serve_timeout: parse_duration("serve_timeout", serve_timeout, defaults.serve_timeout)?,
            max_served_blobs: max_served_blobs.unwrap_or(defaults.max_served_blobs),
            max_served_memory_bytes: max_served_memory_bytes.unwrap_or(defaults.max_served_memory_bytes),
            source_lifetime: parse_duration("source_lifetime", source_lifetime, defaults.source_lifetime)?,
            partial_file_lifetime: parse_duration(
                "partial_file_lifetime",
                partial_file_lifetime,
                defaults.partial_file_lifetime,
            )?,
            ..defaults
        }))
    }

    fn __repr__(&self) -> String {
        format!("{:?}", self.0)
    }
}

/// Hosts `source`, which is a path or `bytes`. Only a path can have a `tree_path`.
pub fn host_blob(blobs: Blobs, source: &Bound<'_, PyAny>, tree_path: Option<&Bound<'_, PyAny>>) -> PyResult<Operation> {
    let host = if let Some(tree_path) = tree_path {
        let (path, tree_path) = (make_absolute(extract_path(source)?)?, make_absolute(extract_path(tree_path)?)?);
        async move { blobs.host_file_with_tree(path, tree_path).await }.boxed()
    } else if let Ok(data) = source.cast::<PyBytes>() {
        let data = data.as_bytes().to_vec();
        async move { blobs.host_bytes(data).await }.boxed()
    } else {
        let path = make_absolute(extract_path(source)?)?;
        async move { blobs.host_file(path).await }.boxed()
    };
    let host = host.map(|result| Ok(Reference::from(result?.as_reference().clone())));
    Ok(spawn_stoppable(host, ReplacementFlag::default(), Error::Usage("the hashing was stopped"))?.0)
}

/// The working directory can change before another thread opens `path`.
fn make_absolute(path: PathBuf) -> Result<PathBuf, Error> {
    std::path::absolute(&path).map_err(|error| Error::from_file(&path, error))
}

/// The fetch of one blob, which `save` or `read_all` starts.
///
/// Once it has started, `for` or `async for` yields its latest `BlobProgress` after each change, until it ends.
#[pyclass(module = "tercet", frozen)]
pub struct BlobFetch {
    inner: Slot<Fetch>,
    /// It has seen the values that the iteration has yielded.
    progress: ProcessLocal<Arc<Mutex<watch::Receiver<Option<Progress>>>>>,
    stop: OnceLock<StopFunction>,
}

impl BlobFetch {
    /// `source` is a reference or a URI. `context` is that of the handler which creates the fetch.
    pub fn new(
        blobs: &Blobs,
        source: &Bound<'_, PyAny>,
        expected_hash: Option<&str>,
        max_length: Option<u64>,
        reconnect_timeout: Option<f64>,
        context: Option<&Context>,
    ) -> PyResult<Self> {
        let reference = source.cast::<Reference>().ok().map(Bound::get);
        let own_metadata = reference.map(|reference| reference.metadata.clone()).unwrap_or_default();
        // What the interceptors leave of the reference's metadata goes only to the host.
        let (host_metadata, added_metadata): (Metadata, Metadata) =
            intercept_call(source.py(), "open_blob", own_metadata.clone())?
                .into_iter()
                .partition(|(key, value)| own_metadata.get(key) == Some(value));
        let fetch = if let Some(reference) = reference {
            let blob = BlobRef::from_reference(reference.clone_inner()?);
            blobs.fetch(&host_metadata.into_iter().fold(blob, |blob, (key, value)| blob.with_metadata(key, value)))
        } else if let Ok(uri) = source.cast::<PyString>() {
            blobs.fetch_uri(&uri.to_str()?.parse::<Uri>().map_err(to_value_error)?)
        } else {
            let type_name = source.get_type().name()?;
            return Err(PyTypeError::new_err(format!("blob must be a Reference or a URI, got {type_name}")));
        };
        let mut fetch = added_metadata.into_iter().fold(fetch, |fetch, (key, value)| fetch.metadata(key, value));
        if let Some(context) = context {
            fetch = fetch.report_to(context.0.get()?.progress_reporter());
        }
        if let Some(hash) = expected_hash {
            fetch = fetch.expect_hash(hash.parse().map_err(to_value_error)?);
        }
        if let Some(max_length) = max_length {
            fetch = fetch.max_length(max_length);
        }
        if let Some(seconds) = reconnect_timeout {
            fetch = fetch.reconnect_timeout(parse_timeout("reconnect_timeout", seconds)?);
        }
        let (sender, receiver) = watch::channel(None);
        Ok(Self {
            inner: Slot::new(fetch.on_progress(move |progress| _ = sender.send_replace(Some(progress)))),
            progress: ProcessLocal::new(Mutex::new(receiver).into()),
            stop: OnceLock::new(),
        })
    }

    /// Runs the future that `create_future` makes of the fetch. Cancelling a wait for the operation stops it.
    fn start<T, F>(&self, is_replaced: ReplacementFlag, create_future: impl FnOnce(Fetch) -> F) -> PyResult<Operation>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let future = create_future(self.inner.lock()?.take().ok_or(STARTED)?);
        // The drop of an unfinished `save` starts the timer that removes its partial files.
        let runtime = ensure_runtime()?;
        let mut future = scopeguard::guard(future.boxed(), |future| {
            let _guard = runtime.enter();
            drop(future);
        });
        let future = std::future::poll_fn(move |context| future.poll_unpin(context));
        let (operation, stop) = spawn_stoppable(future, is_replaced, Error::Blob("the fetch was cancelled".into()))?;
        let stop = self.stop.get_or_init(|| stop).clone();
        Ok(operation.on_cancellation(move || stop()))
    }

    /// The result is `None` once the fetch has ended.
    fn wait_for_progress(&self) -> Result<impl Future<Output = Option<BlobProgress>> + use<>, Error> {
        if self.inner.lock()?.is_some() {
            return Err(Error::Usage("the fetch has not started; call `save` or `read_all` before the iteration"));
        }
        let shared_receiver = self.progress.get()?.clone();
        let mut receiver = shared_receiver.lock().clone();
        Ok(async move {
            receiver.changed().await.ok()?;
            shared_receiver.lock().borrow_and_update().map(BlobProgress::from)
        })
    }
}

#[pymethods]
impl BlobFetch {
    /// Stores the blob as a file, which appears or is replaced only once it is whole, verified and on disk.
    ///
    /// Dropping the operation, or cancelling or interrupting a wait, stops it. The next `save` of the same content to
    /// `path` continues. Once the file is replaced, a cancelled task gets the result, as from `ByteStream.save`.
    fn save(&self, py: Python<'_>, #[pyo3(from_py_with = extract_path)] path: PathBuf) -> PyResult<Py<Save>> {
        let (path, is_replaced) = (make_absolute(path)?, ReplacementFlag::default());
        let operation = self.start(is_replaced.clone(), |fetch| {
            let save = fetch.with_replacement_flag(is_replaced.clone()).save(path);
            save.map(|result| Ok(BlobDescription::from(result?)))
        })?;
        Save::create(py, operation, is_replaced)
    }

    /// Reads the blob into memory. Dropping the operation, or cancelling or interrupting a wait, stops it.
    fn read_all(&self) -> PyResult<Operation> {
        self.start(ReplacementFlag::default(), |fetch| fetch.to_bytes().map(|result| Ok(result?)))
    }

    /// The latest progress, or None until the blob's length is known.
    #[getter]
    fn progress(&self) -> Result<Option<BlobProgress>, Error> {
        Ok(self.progress.get()?.lock().borrow().map(BlobProgress::from))
    }

    /// Stops the fetch, whose operation then raises `BlobError`, unless it has already replaced its file.
    fn cancel(&self) {
        self.inner.clear();
        self.stop.get().inspect(|stop| stop());
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let progress = Operation::new(self.wait_for_progress()?.map(Ok)).wait(py)?;
        Ok((!progress.is_none(py)).then_some(progress))
    }

    fn __aiter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __anext__(&self) -> Result<Operation, Error> {
        Ok(Operation::new(self.wait_for_progress()?.map(|progress| progress.ok_or(Error::EndOfIteration))))
    }
}

/// How much of a blob a fetch has.
#[pyclass(module = "tercet", frozen, get_all)]
pub struct BlobProgress {
    /// The bytes that are verified and stored, including those of an earlier fetch that this one continues.
    verified_bytes: u64,
    /// The blob's length in bytes.
    length: u64,
}

impl From<Progress> for BlobProgress {
    fn from(progress: Progress) -> Self {
        Self { verified_bytes: progress.verified_bytes, length: progress.length }
    }
}

#[pymethods]
impl BlobProgress {
    fn __repr__(&self) -> String {
        format!("BlobProgress(verified_bytes={}, length={})", self.verified_bytes, self.length)
    }
}

/// The hash and the length of a blob.
#[pyclass(module = "tercet", frozen, get_all)]
pub struct BlobDescription {
    /// The BLAKE3 hash of the content, as 64 hexadecimal digits.
    hash: String,
    /// The length in bytes.
    length: u64,
}

impl From<Description> for BlobDescription {
    fn from(description: Description) -> Self {
        Self { hash: description.hash.to_string(), length: description.length }
    }
}

#[pymethods]
impl BlobDescription {
    fn __repr__(&self) -> String {
        format!("BlobDescription(hash='{}', length={})", self.hash, self.length)
    }
}
