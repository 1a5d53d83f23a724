//! The shard: the host of the references that are handed off.

use std::{collections::HashMap, path::Path};

use anyhow::Result;
use tercet::ByteStream;
use tercet_check::CallId;
use tokio::sync::Mutex;

use super::{Digest, GridError, History, store::Store};

/// Stores artifacts. `call_id` names the call in the history.
#[tercet::interface]
pub trait Shard {
    /// Allows uploads under `name` until the shard restarts.
    async fn reserve(&self, call_id: CallId, name: String);
    /// Stores `data` durably, and associates it with the reserved `name`.
    #[concurrent]
    async fn put(&self, call_id: CallId, name: String, data: ByteStream) -> Result<Digest, GridError>;
    /// Returns the content of an artifact.
    #[concurrent]
    async fn get(&self, call_id: CallId, digest: Digest) -> Result<ByteStream, GridError>;
    /// Returns the artifact that was uploaded under `name` since the shard started.
    async fn find(&self, call_id: CallId, name: String) -> Option<Digest>;
}

/// A shard that keeps its artifacts in a directory.
pub struct DiskShard {
    store: Store,
    reservations: Mutex<HashMap<String, Option<Digest>>>,
    history: History,
}

impl DiskShard {
    pub async fn open(directory: &Path, history: History) -> Result<Self> {
        history.record_shard();
        Ok(Self { store: Store::open(directory).await?, reservations: Mutex::default(), history })
    }
}

impl Shard for DiskShard {
    async fn reserve(&self, call_id: CallId, name: String) {
        self.history.record_run(call_id, &name, &());
        self.reservations.lock().await.entry(name).or_default();
    }

    async fn put(&self, call_id: CallId, name: String, data: ByteStream) -> Result<Digest, GridError> {
        self.history.record_streaming_run(call_id, &name);
        if !self.reservations.lock().await.contains_key(&name) {
            return Err(GridError(format!("the name {name:?} is not reserved")));
        }
        let digest = self.store.write_artifact(data).await?;
        self.reservations.lock().await.insert(name, Some(digest));
        Ok(digest)
    }

    async fn get(&self, call_id: CallId, digest: Digest) -> Result<ByteStream, GridError> {
        self.history.record_streaming_run(call_id, &digest);
        Ok(self.store.read_artifact(digest).await?)
    }

    async fn find(&self, call_id: CallId, name: String) -> Option<Digest> {
        let digest = self.reservations.lock().await.get(&name).copied().flatten();
        self.history.record_run(call_id, &name, &digest);
        digest
    }
}
