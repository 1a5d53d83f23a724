//! Requests for the Python function that loads persistent objects.

use std::sync::Arc;

use pyo3::prelude::*;
use tercet::ObjectKey;
use tokio::sync::{SetOnce, mpsc, oneshot};

use crate::directory_hold::DirectoryHold;
use crate::error::{Error, to_value_error};
use crate::fork::Slot;
use crate::hosting::Event;
use crate::reference::Reference;

type LoadResult = Result<Option<tercet::Reference>, String>;

/// The queue of the thread or event loop that runs the loader. A holder can arrive before it exists.
#[derive(Clone, Default)]
pub struct LoadQueue(pub Arc<SetOnce<mpsc::UnboundedSender<Event>>>);

impl LoadQueue {
    pub async fn load_object(self, node: tercet::Node, key: ObjectKey) -> LoadResult {
        let key = String::from_utf8(key.as_bytes().into()).map_err(|_| "the object's key is not UTF-8")?;
        let (sender, receiver) = oneshot::channel();
        let request = LoadRequest { key, directory_hold: DirectoryHold::new(&node), reply: Slot::new(sender) };
        drop(node);
        // If the queue is closed, this drops the request.
        _ = self.0.wait().await.send(Event::Load(request));
        receiver.await.map_err(|_| "the object loader's event loop or node has stopped")?
    }
}

/// One call of the object loader. Its drop fails the load.
#[pyclass(module = "tercet._native", frozen)]
pub struct LoadRequest {
    #[pyo3(get)]
    key: String,
    directory_hold: DirectoryHold,
    reply: Slot<oneshot::Sender<LoadResult>>,
}

#[pymethods]
impl LoadRequest {
    fn send_object(&self, reference: Option<&Reference>) -> Result<(), Error> {
        self.send_result(Ok(reference.map(Reference::clone_inner).transpose()?))
    }

    /// Records that the task was cancelled, which does not end a thread that it has awaited. Call it before the reply.
    fn record_interruption(&self) {
        self.directory_hold.keep_until_exit();
    }

    fn send_failure(&self, message: String) -> Result<(), Error> {
        self.send_result(Err(message))
    }
}

impl LoadRequest {
    fn send_result(&self, result: LoadResult) -> Result<(), Error> {
        let sender = self.reply.lock()?.take();
        self.directory_hold.release();
        _ = sender.map(|sender| sender.send(result));
        Ok(())
    }
}

pub fn parse_object_key(key: &str) -> PyResult<ObjectKey> {
    ObjectKey::new(key.as_bytes()).map_err(to_value_error)
}
