//! Persistent objects, whose references survive a restart of their host (`docs/persistence.md`).

pub(crate) mod handover;
mod input_gate;
mod instances;
mod load_queue;
mod loader;
mod log_task;
mod restart;
mod restoration;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tercet_proto::{StateDecoder, StoredState, log_line};
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::handover::{Handover, Successor, Successors};
use self::input_gate::InputGate;
use self::instances::Instances;
pub(crate) use self::instances::{Claim, find_hosted_object};
pub(crate) use self::loader::ObjectLoader;
use self::log_task::LogStatus;
pub(crate) use self::restart::Restart;
pub use self::restart::RestartReport;
use self::restart::RestartState;
use self::restoration::Restorations;
use crate::platform::{Sockets, StateDirectory, report_socket};
use crate::shared::Shared;
use crate::{Node, NodeId, ObjectKey, ReferenceError, Remote};

/// What a node with a state directory has.
pub(crate) struct Persistence {
    pub state: Arc<StoredState>,
    path: PathBuf,
    /// Absent once the node has stopped. The directory stays locked while a load, an instance or a write has a clone.
    resources: Mutex<Option<Resources>>,
    directory_released: CancellationToken,
    instances: Arc<Instances>,
    restorations: Restorations,
    /// Wakes the log's task.
    pub state_changed: Notify,
    log_status: watch::Sender<LogStatus>,
    successors: Arc<Successors>,
    has_listener: AtomicBool,
    input_gate: InputGate,
    restart: RestartState,
    closed: CancellationToken,
}

#[derive(Clone)]
struct Resources {
    directory: Arc<LockedDirectory>,
    loader: Option<ObjectLoader>,
}

/// The fields are dropped in order.
struct LockedDirectory {
    files: Box<dyn StateDirectory>,
    _released: DropGuard,
}

impl Node {
    /// Makes a new local object persistent, and returns the reference to use in place of `object`. Holders keep that
    /// reference and its gifts when this node restarts with the same key and [state directory](crate::NodeBuilder::state_directory).
    /// Like a gift, it runs behind the calls that were made on `object`.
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
    /// node hosts `object` or holds that reference. Returns [`ReferenceError::Restricted`] if `object` has a grant, a revoker
    /// or a traffic class: apply those to the result.
    pub fn host_persistent<R: Remote>(&self, key: ObjectKey, object: R) -> Result<R, ReferenceError> {
        let persistence = self.get_persistence()?;
        let (original, hosted) = (object.as_reference(), find_hosted_object(self, object.as_reference())?);
        // Only references of one partition can be ordered.
        let (node, directory) = (original.node(), persistence.get_resources()?.directory);
        let reference = persistence.instances.install(node, &key, &directory, false, hosted)?;
        let reference = reference.expect("only a load can be stale");
        if original.may_follow_calls() {
            original.check_grant()?;
            node.shared().update(|state| state.endpoint.order_behind(reference.id(), original.id()))?;
        }
        Ok(R::from_reference(reference))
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

    /// Returns a value that keeps the state directory locked, unless the node has stopped. For the Python package, whose
    /// methods can outlive their replies.
    #[doc(hidden)]
    pub fn hold_state_directory(&self) -> Option<impl Send + Sync + use<>> {
        Some(self.get_persistence().ok()?.get_resources().ok()?.directory)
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
    /// Locks and reads the directory, continues a predecessor's clock, and durably records this start unless that has done so.
    pub async fn open(
        mut successor: Successor<'_>,
        loader: Option<ObjectLoader>,
    ) -> io::Result<(Self, Option<Handover>)> {
        let (files, state, has_written) = loop {
            match Self::load_state(&mut successor).await {
                Ok(loaded) => break loaded,
                Err(error) => Handover::wait_for_retry(successor.handover.as_ref(), error).await?,
            }
        };
        let Successor { path, config, handover, .. } = successor;
        let log_status = watch::Sender::<LogStatus>::default();
        log_status.send_modify(|status| status.has_written = has_written);
        let directory_released = CancellationToken::new();
        let directory = Arc::new(LockedDirectory { files, _released: directory_released.clone().drop_guard() });
        let persistence = Self {
            state: Arc::new(state),
            path: path.into(),
            resources: Mutex::new(Some(Resources { directory, loader })),
            directory_released,
            instances: Arc::default(),
            restorations: Restorations::new(config.max_concurrent_loads),
            state_changed: Notify::new(),
            log_status,
            successors: Arc::default(),
            has_listener: AtomicBool::default(),
            input_gate: InputGate::default(),
            restart: RestartState::default(),
            closed: CancellationToken::new(),
        };
        Ok((persistence, handover))
    }

    /// Also returns whether it has written the file.
    async fn load_state(successor: &mut Successor<'_>) -> io::Result<(Box<dyn StateDirectory>, StoredState, bool)> {
        let files = successor.lock_directory().await?;
        let (file, entropy) = (files.read().await?, successor.runtime.platform.create_entropy());
        let decoder = std::mem::replace(&mut successor.decoder, StateDecoder::new(successor.config));
        let state = StoredState::open_with_decoder(decoder, file.as_ref(), successor.key, successor.config, entropy)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        drop(file);
        // A start that has failed so far leaves a stored handover to the next one.
        successor.handover = successor.handover.take().or_else(|| successor.take_stored_handover());
        let Successor { runtime, handover, .. } = successor;
        handover.iter().for_each(|handover| handover.continue_clock(runtime));
        log_task::advance_wall_clock(runtime, &state);
        if let Some(boot_id) = runtime.platform.read_boot_id() {
            state.set_boot_clock(runtime.now(), &boot_id, runtime.platform.read_system_time());
        }
        let must_write = !handover.as_ref().is_some_and(|handover| handover.continue_generation(&state));
        if must_write {
            let write = state.poll_write(runtime.now()).expect("a start replaces the file");
            files.replace(write.bytes, write.position).await?;
        }
        Ok((files, state, must_write))
    }

    /// Keeps duplicates of `sockets` for a successor, and returns the sockets that the drivers must use.
    pub fn register_sockets(&self, sockets: Sockets) -> io::Result<Sockets> {
        if let Some(listener) = sockets.listener.as_ref().and_then(|listener| listener.get_descriptor()) {
            let others = sockets.datagram_sockets.iter().filter_map(|socket| socket.get_descriptor());
            let duplicates = [listener].into_iter().chain(others).map(|descriptor| descriptor.try_clone_to_owned());
            let duplicates = duplicates.collect::<io::Result<Vec<_>>>()?;
            duplicates.iter().for_each(report_socket);
            *self.successors.descriptors.lock() = duplicates;
        }
        Ok(self.input_gate.wrap_sockets(sockets))
    }

    /// Closes the duplicates of [`Self::register_sockets`].
    pub fn release_sockets(&self) {
        self.successors.descriptors.lock().clear();
    }

    /// Starts the tasks that end after [`Self::close`], and returns that of the log.
    pub fn spawn_tasks(self: &Arc<Self>, shared: &Arc<Shared>) -> Option<JoinHandle<()>> {
        match (!shared.runtime.is_simulated).then(|| handover::bind_listener(&self.path)) {
            Some(Ok(listener)) => {
                self.has_listener.store(true, Relaxed);
                let task = self.successors.clone().serve_successors(shared.clone(), listener);
                shared.runtime.spawn(self.closed.clone().run_until_cancelled_owned(task));
            }
            Some(Err(error)) => shared.write_log(|| {
                log_line!(WARN, %error, "cannot create a socket in the state directory; no successor can take this node over")
            }),
            None => {}
        }
        self.spawn_log_task(shared)
    }

    /// Ends the waits for loads, and lets the log's task end after its last write.
    pub fn close(&self) {
        self.release_sockets();
        drop(self.take_restart());
        let resources = self.resources.lock().take();
        if let Some(resources) = resources.as_ref().filter(|_| self.has_listener.load(Relaxed)) {
            handover::remove_listener(&*resources.directory.files);
        }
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
