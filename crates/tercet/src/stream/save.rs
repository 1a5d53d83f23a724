//! Replaces a file atomically and durably, in two steps.

use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::ByteStream;
use super::blocking::{Cancellation, run_disk_job};
use super::descriptor::OpenFile;
use super::destination::Destination;
use super::file::add_path;
use super::file_writer::FileWriter;
use crate::NodeId;
use crate::disk::{DurableFile, StagedFile};

/// A complete file on disk that has not yet replaced its destination. Dropping it removes the file.
///
/// See [`ByteStream::prepare_save`].
#[must_use = "call `commit` to replace the file"]
#[derive(derive_more::Debug)]
#[debug("PreparedSave {{ path: {path:?}, length: {length} }}")]
pub struct PreparedSave {
    replacement: Arc<Replacement>,
    /// For error messages.
    path: Option<PathBuf>,
    length: u64,
    peer: Option<NodeId>,
    /// Keeps the stream in the disk's queue.
    _wait: Option<Box<dyn Send>>,
}

/// The part of a save that its jobs share.
struct Replacement {
    staged: StagedFile,
    destination: Arc<Destination>,
    is_durable: bool,
}

pub(super) async fn prepare_stream(stream: ByteStream, path: &Path, is_durable: bool) -> io::Result<PreparedSave> {
    let (target, caller) = (std::path::absolute(path)?, stream.find_caller());
    // One descriptor is the file's, and one its directory's.
    let demand = caller.map(|caller| caller.create_demand(2));
    let peer = caller.map(|caller| caller.peer);
    let start_creation = || {
        let target = target.clone();
        run_disk_job(peer, move |_| {
            let destination = Arc::new(Destination::open(&target)?);
            let (file, name) = destination.create_file(0o666)?;
            // The future can be dropped before it receives the name.
            let directory = destination.directory.clone();
            let name = scopeguard::guard(name, move |name| _ = name.map(|name| directory.remove_file(name)));
            Ok((file, (destination, name)))
        })
    };
    let (file, (destination, name)) =
        OpenFile::open(demand, start_creation).await.map_err(|error| add_path(error, path))?;
    let file = Arc::new(DurableFile::from_open_file(file));
    let staged = StagedFile::new(file.clone(), destination.directory.clone(), scopeguard::ScopeGuard::into_inner(name));
    let mut save = PreparedSave::new(Replacement { staged, destination, is_durable });
    let mut writer = FileWriter { file, is_shared: false, is_durable, peer };
    let (length, wait) = writer.write_stream(stream).await?;
    (save.path, save.length, save.peer, save._wait) =
        (Some(path.into()), length, writer.peer, Some(Box::new(wait) as _));
    save.prepare().await
}

impl PreparedSave {
    /// Replaces the file, makes that durable, and returns its length. **It blocks** for a rename and a synchronization of
    /// the directory, so a handler must call it on another thread.
    ///
    /// After an error the earlier file is in place, unless the message says that only the directory's synchronization failed.
    pub fn commit(self) -> io::Result<u64> {
        self.convert_result(self.replacement.commit(&Mutex::default(), &Cancellation::default())).map(|()| self.length)
    }

    /// Prepares a complete file that its owner has written in any order. For the crate `tercet-blob`.
    #[doc(hidden)]
    pub async fn from_staged_file(staged: StagedFile, destination: Arc<Destination>) -> io::Result<Self> {
        Self::new(Replacement { staged, destination, is_durable: true }).prepare().await
    }

    /// Commits on the blocking pool. See [`ByteStream::save_with_sync`] for `is_replaced`.
    #[doc(hidden)]
    pub async fn commit_in_background(self, is_replaced: Arc<Mutex<bool>>) -> io::Result<u64> {
        let replacement = self.replacement.clone();
        let result = run_disk_job(self.peer, move |cancellation| replacement.commit(&is_replaced, cancellation)).await;
        self.convert_result(result).map(|()| self.length)
    }

    fn new(replacement: Replacement) -> Self {
        Self { replacement: replacement.into(), path: None, length: 0, peer: None, _wait: None }
    }

    async fn prepare(self) -> io::Result<Self> {
        let replacement = self.replacement.clone();
        let result = run_disk_job(self.peer, move |cancellation| replacement.prepare(cancellation)).await;
        self.convert_result(result).map(|()| self)
    }

    fn convert_result(&self, result: io::Result<()>) -> io::Result<()> {
        match &self.path {
            Some(path) => result.map_err(|error| add_path(error, path)),
            None => result,
        }
    }
}

/// Removes the temporary name, even if a job still has the file. That is quick while the file is open.
impl Drop for PreparedSave {
    fn drop(&mut self) {
        let staged = &self.replacement.staged;
        if staged.name().is_some() {
            // In a sticky directory, only the file's owner can remove the name.
            let user_id = rustix::process::geteuid().as_raw();
            if staged.file().metadata().is_ok_and(|metadata| metadata.uid() != user_id) {
                _ = fchown(&***staged.file(), Some(user_id), None);
            }
            staged.discard();
        }
    }
}

impl Replacement {
    fn prepare(&self, cancellation: &Cancellation) -> io::Result<()> {
        self.destination.prepare_file(&self.staged, cancellation)?;
        // This follows the link: without a journal, nothing else writes the link count, and recovery removes a file whose count is 0.
        if self.is_durable { self.staged.file().sync_all() } else { Ok(()) }
    }

    fn commit(&self, is_replaced: &Mutex<bool>, cancellation: &Cancellation) -> io::Result<()> {
        let Destination { directory, name, .. } = &*self.destination;
        directory.check_path()?;
        // A drop waits for the rename, which must therefore be short.
        let _earlier_file = self.destination.pin_earlier_file();
        let mut is_replaced = is_replaced.lock();
        cancellation.run_effect(|| self.staged.rename(directory, name))?;
        *is_replaced = true;
        drop(is_replaced);
        if self.is_durable { self.staged.synchronize_rename(directory) } else { Ok(()) }
    }
}
