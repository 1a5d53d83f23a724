//! Persistent objects, whose references survive a restart of their host (`docs/persistence.md`).

mod instances;
mod load_permits;
mod loader;
mod log_task;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_proto::StoredState;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

pub(crate) use self::instances::Claim;
use self::instances::Instances;
use self::load_permits::LoadPermits;
pub(crate) use self::loader::{ObjectLoader, restore_reference};
use self::log_task::LogStatus;
use crate::driver::Executor;
use crate::platform::StateDirectory;
use crate::{Config, Node, NodeId, NodeKey, ObjectKey, ReferenceError, Remote};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a node with a state directory has.
pub(crate) struct Persistence {
    pub state: Arc<StoredState>,
    /// Absent once the node has stopped. The directory stays locked while a load, an instance or a write has a clone.
    resources: Mutex<Option<Resources>>,
    instances: Arc<Instances>,
    load_permits: LoadPermits,
    /// Wakes the log's task.
    pub state_changed: Notify,
    log_status: watch::Sender<LogStatus>,
    closed: CancellationToken,
}

#[derive(Clone)]
struct Resources {
    directory: Arc<dyn StateDirectory>,
    loader: Option<ObjectLoader>,
}

impl Node {
    /// Makes a new local object persistent, and returns the reference to use in place of `object`. Holders keep that
    /// reference and its gifts when this node restarts with the same key and [state directory](crate::NodeBuilder::state_directory).
    ///
    /// The object must store a call's effects before it replies, so that the [loader](crate::NodeBuilder::object_loader) can
    /// create it again. Dropping its last reference only unloads it. If `key` is loaded, `object` is dropped, and the
    /// result names the loaded instance. For a key that was hosted before, prefer [`load_persistent`](Self::load_persistent),
    /// which cannot read the stored state while another instance still changes it.
    ///
    /// ```
    #[doc = include_str!("../../tests/doctest-prelude.txt")]
    /// # let directory = tempfile::tempdir()?;
    /// let host = Node::builder()
    ///     .key(NodeKey::load_or_generate(directory.path().join("host.key"))?)
    ///     .state_directory(directory.path().join("tercet"))
    ///     .object_loader(|node, key| async move {
    ///         let stored_total = if key == ObjectKey::from(7) { Some(0) } else { None };
    ///         Ok::<_, std::io::Error>(stored_total.map(|total| CounterRef::new(&node, AtomicU64::new(total))))
    ///     })
    ///     .start()
    ///     .await?;
    /// let counter = host.host_persistent(7.into(), CounterRef::new(&host, AtomicU64::new(0)))?;
    /// assert_eq!(host.load_persistent::<CounterRef>(7.into()).await?.object_id(), counter.object_id());
    /// # Ok(()) });
    /// ```
    ///
    /// # Errors
    ///
    /// Returns [`ReferenceError::NoStateDirectory`] without a state directory, and [`ReferenceError::NotLocal`] if another
    /// node hosts `object` or holds that reference.
    pub fn host_persistent<R: Remote>(&self, key: ObjectKey, object: R) -> Result<R, ReferenceError> {
        let persistence = self.get_persistence()?;
        let hosted = instances::find_hosted_object(self, object.as_reference())?;
        let claim = persistence.instances.create_claim(key, persistence.get_resources()?.directory);
        persistence.instances.install(self, claim, hosted).map(R::from_reference)
    }

    /// Returns a new reference to the persistent object with `key`, and calls the
    /// [loader](crate::NodeBuilder::object_loader) unless it is loaded. The interface is not checked.
    ///
    /// # Errors
    ///
    /// Returns [`ReferenceError::ObjectNotFound`] or [`ReferenceError::LoadFailed`] as the loader decides.
    pub async fn load_persistent<R: Remote>(&self, key: ObjectKey) -> Result<R, ReferenceError> {
        self.get_persistence()?.load_object(self, &key, None).await.map(R::from_reference)
    }

    /// Like [`evict`](Self::evict), and returns a future that waits until the state directory, if there is one, has the
    /// eviction. After `Ok`, no restart lets `peer` restore a reference that it held.
    ///
    /// # Errors
    ///
    /// Returns the error of the write, which the node keeps repeating, or one that says that the node has stopped.
    pub fn evict_durably(&self, peer: NodeId) -> impl Future<Output = io::Result<usize>> + Send + use<> {
        let (session_count, sequence) = self.evict_sessions(peer);
        let status = self.get_persistence().ok().map(|persistence| persistence.log_status.subscribe());
        async move {
            if let Some(status) = status {
                log_task::wait_until_durable(status, sequence).await?;
            }
            Ok(session_count)
        }
    }

    /// Also returns the sequence of the eviction in the log.
    pub(crate) fn evict_sessions(&self, peer: NodeId) -> (usize, u64) {
        let record_eviction = || {
            let persistence = self.get_persistence().ok()?;
            let sequence = persistence.state.record_eviction(self.shared().runtime.now(), peer);
            persistence.state_changed.notify_one();
            Some(sequence)
        };
        // The first entry stops restorations. The second covers the tokens that sessions have renewed in between.
        record_eviction();
        let partitions = self.supervisor().partitions.iter();
        let session_count = partitions.map(|shared| shared.update(|state| state.endpoint.evict(peer))).sum();
        (session_count, record_eviction().unwrap_or(0))
    }

    pub(crate) fn get_persistence(&self) -> Result<&Arc<Persistence>, ReferenceError> {
        self.shared().settings.persistence.as_ref().ok_or(ReferenceError::NoStateDirectory)
    }
}

impl Persistence {
    /// Locks and reads the directory, and durably records this start.
    pub async fn open(
        runtime: &Executor,
        path: &Path,
        key: &NodeKey,
        config: &Config,
        loader: Option<ObjectLoader>,
    ) -> io::Result<Self> {
        let directory: Arc<dyn StateDirectory> =
            lock_directory(runtime, path, 2 * config.shutdown_timeout).await?.into();
        let (file, entropy) = (directory.read().await?, runtime.platform.create_entropy());
        let state =
            StoredState::open(file.as_ref().map(|file| (&file.bytes[..], &file.identity[..])), key, config, entropy)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        log_task::advance_wall_clock(runtime, &state);
        if let Some(write) = state.poll_write(runtime.now()) {
            directory.replace(write.bytes).await?;
        }
        Ok(Self {
            state: Arc::new(state),
            resources: Mutex::new(Some(Resources { directory, loader })),
            instances: Arc::default(),
            load_permits: LoadPermits::new(config.max_concurrent_loads),
            state_changed: Notify::new(),
            log_status: watch::Sender::default(),
            closed: CancellationToken::new(),
        })
    }

    /// Ends the loads, and lets the log's task end after its last write.
    pub fn close(&self) {
        let resources = self.resources.lock().take();
        self.closed.cancel();
        drop(resources);
    }

    /// Returns the error of the latest write to the state directory.
    pub fn find_write_error(&self) -> Option<String> {
        self.log_status.borrow().error.as_ref().map(ToString::to_string)
    }

    fn get_resources(&self) -> Result<Resources, ReferenceError> {
        self.resources.lock().clone().ok_or(ReferenceError::Session(crate::SessionError::LocalShutdown))
    }
}

/// Waits for a predecessor that is still shutting down, which can take longer than its timeout.
async fn lock_directory(runtime: &Executor, path: &Path, timeout: Duration) -> io::Result<Box<dyn StateDirectory>> {
    let deadline = runtime.now() + timeout;
    loop {
        match runtime.platform.open_state_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && runtime.now() < deadline => {
                tokio::time::sleep(LOCK_POLL_INTERVAL).await
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(io::Error::new(
                    error.kind(),
                    format!("{error}, still after {timeout:?}, which is twice shutdown_timeout"),
                ));
            }
            result => return result,
        }
    }
}
