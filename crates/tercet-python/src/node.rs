//! Nodes and their keys.

use std::io;
use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use tercet::{Address, Config, ConfigError, Node, StartError, Uri};
use tokio_util::sync::CancellationToken;

use crate::error::{Error, to_value_error};
use crate::operation::{NONE, Operation};
use crate::reference::Reference;
use crate::runtime::get_runtime;
use crate::value::{ReceivedValue, to_value};

/// The part of `tercet.Node` that does not involve hosted Python objects.
#[pyclass(module = "tercet._native", frozen)]
pub struct NativeNode {
    pub inner: Node,
    pub stopped: CancellationToken,
}

#[pymethods]
impl NativeNode {
    #[new]
    fn new(
        py: Python<'_>,
        listen: Option<&str>,
        advertise: Vec<String>,
        key: Option<&NodeKey>,
        config: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let mut builder = Node::builder();
        if let Some(listen) = listen {
            let address =
                listen.parse().map_err(|_| to_value_error(format!("listen must be IP:PORT, got {listen:?}")))?;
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
        let runtime = get_runtime()?;
        let inner = py.detach(|| runtime.block_on(builder.start())).map_err(to_start_error)?;
        Ok(Self { inner, stopped: CancellationToken::new() })
    }

    #[getter]
    fn id(&self) -> String {
        self.inner.id().to_string()
    }

    #[getter]
    fn addresses(&self) -> Vec<String> {
        self.inner.addresses().iter().map(Address::to_string).collect()
    }

    fn publish(&self, name: &str, reference: &Reference) -> PyResult<String> {
        Ok(self.inner.publish(name, &reference.get_inner()?).map_err(to_value_error)?.expose())
    }

    fn publish_administration(&self, name: &str) -> PyResult<String> {
        Ok(self.inner.publish_administration(name).map_err(to_value_error)?.expose())
    }

    fn unpublish(&self, name: &str) -> bool {
        self.inner.unpublish(name)
    }

    fn connect(&self, uri: &str) -> PyResult<Operation> {
        let (node, uri) = (self.inner.clone(), uri.parse::<Uri>().map_err(to_value_error)?);
        Ok(Operation::spawn(async move {
            node.connect::<tercet::Reference>(&uri).await.map(Reference::from).map_err(Error::Reference)
        })?)
    }

    fn redeem(&self, certificate: &str) -> PyResult<Reference> {
        Ok(self.inner.redeem::<tercet::Reference>(certificate.parse().map_err(to_value_error)?).into())
    }

    fn get_statistics(&self) -> ReceivedValue {
        ReceivedValue::from_data(&self.inner.statistics())
    }

    fn shutdown(&self) -> io::Result<Operation> {
        let (node, stopped) = (self.inner.clone(), self.stopped.clone());
        Operation::spawn(async move {
            node.shutdown().await;
            stopped.cancel();
            Ok(NONE)
        })
    }
}

/// Reads a configuration from a dictionary or from the path of a TOML file.
fn load_config(source: &Bound<'_, PyAny>) -> PyResult<Config> {
    if source.is_instance_of::<PyDict>() {
        let settings = serde_json::to_value(to_value(source)?).map_err(to_value_error)?;
        return serde_path_to_error::deserialize(settings).map_err(|error| to_value_error(format!("config: {error}")));
    }
    Config::load(source.extract::<PathBuf>()?).map_err(|error| match error {
        ConfigError::Read { path, cause } => Error::from_file(&path, cause).into(),
        error => to_value_error(error),
    })
}

fn to_start_error(error: StartError) -> PyErr {
    match &error {
        StartError::Bind { cause, .. } => io::Error::new(cause.kind(), error.to_string()).into(),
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
    fn load(path: PathBuf) -> Result<Self, Error> {
        tercet::NodeKey::load(&path).map(Self).map_err(|error| Error::from_file(&path, error))
    }

    /// Creates a key file with mode 0600. Raises `FileExistsError` if `path` exists.
    fn save(&self, path: PathBuf) -> Result<(), Error> {
        self.0.save(&path).map_err(|error| Error::from_file(&path, error))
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
