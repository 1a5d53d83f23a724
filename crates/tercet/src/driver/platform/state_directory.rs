//! A state directory in the file system. Every access goes through its descriptor, wherever its path leads later.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::OFlags;
use tercet_proto::FilePosition;

use super::directory_lock::{DirectoryLock, LOCK_FILE};
use super::state_marker::{Marker, format_file_id};
use super::{BoxFuture, StateDirectory, StateFile};
use crate::disk::{Directory, DurableFile, StagedFile};

const STATE_FILE: &str = "state";
const NEW_STATE_FILE: &str = "state.new";

/// Each operation under way has a clone, and so keeps the lock.
#[derive(Clone)]
pub(super) struct LockedDirectory(Arc<Mutex<Files>>, Arc<Directory>);

struct Files {
    /// With its length. Present from the first replacement on, so that appends need no free descriptor.
    state: Option<(Arc<DurableFile>, u64)>,
    marker: Option<Marker>,
    lock: DirectoryLock,
}

impl LockedDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = match Directory::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Directory::create(path, 0o700)?,
            result => result?,
        };
        let lock = DirectoryLock::acquire(directory).map_err(name_file(LOCK_FILE))?.ok_or_else(|| {
            io::Error::new(io::ErrorKind::WouldBlock, "another process has locked it, or another node of this one")
        })?;
        let directory = lock.directory.clone();
        Ok(Self(Arc::new(Mutex::new(Files { state: None, marker: None, lock })), directory))
    }

    fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Files, &Arc<Directory>) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<io::Result<T>> {
        let Self(files, directory) = self.clone();
        let run = move || operation(&mut files.lock(), &directory).map_err(name_file(STATE_FILE));
        Box::pin(async move { tokio::task::spawn_blocking(run).await? })
    }
}

impl StateDirectory for LockedDirectory {
    fn read(&self) -> BoxFuture<io::Result<Option<StateFile>>> {
        self.run_blocking(|files, directory| {
            files.marker = Marker::find(directory)?;
            // The marker's name commits a replacement.
            if let Some(marker) = &files.marker
                && let Some(staged) = find_file(directory, NEW_STATE_FILE)?
                && marker.names_file(&staged)?
            {
                directory.rename_file(NEW_STATE_FILE, STATE_FILE)?;
                directory.synchronize()?;
            }
            let Some(state) = find_file(directory, STATE_FILE)? else { return Ok(None) };
            let mut file = StateFile { bytes: read_bytes(&state)?, ..StateFile::default() };
            if let Some(marker) = &files.marker {
                file.marker = read_bytes(&marker.file)?;
                let file_identity = files.lock.read_file_identity(&state, marker)?;
                // Release 0.4.0 renames the marker last. A copy is also newer than the named file, but has another identity.
                if marker.names_file(&state)?
                    || (marker.names_older_file(&state)?
                        && tercet_proto::has_file_identity(&file.bytes, &file_identity))
                {
                    file.identity = if file.marker.is_empty() { file_identity } else { marker.identity.clone() };
                }
            }
            Ok(Some(file))
        })
    }

    fn append(&self, bytes: Vec<u8>, header: Vec<u8>, position: FilePosition) -> BoxFuture<io::Result<()>> {
        self.run_blocking(move |files, directory| {
            let ((state, length), marker) =
                files.state.as_mut().zip(files.marker.as_mut()).ok_or(io::ErrorKind::NotFound)?;
            let is_intact = state.metadata()?.len() == *length;
            for (part, offset) in [(&bytes, *length), (&header, 0)] {
                state.write_all_at(part, offset)?;
                state.sync_data()?;
            }
            *length += bytes.len() as u64;
            if !(is_intact && directory.has_file(STATE_FILE, state)? && marker.is_in(directory)?) {
                return Err(io::Error::other("another program has replaced it or its marker"));
            }
            marker.write_name(directory, state, *length)?;
            marker.write_position(position)
        })
    }

    fn replace(&self, mut bytes: Vec<u8>, position: FilePosition) -> BoxFuture<io::Result<()>> {
        self.run_blocking(move |files, directory| {
            let mut marker = Marker::prepare(directory)?;
            // A marker that was removed from the directory can return from a hard link, beside an earlier file.
            if let Some(removed) = files.marker.as_ref().filter(|previous| previous.identity != marker.identity) {
                removed.invalidate()?;
            }
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
            let state = Arc::new(DurableFile::new(directory.open_file(NEW_STATE_FILE, flags, 0o600)?));
            let staged = StagedFile::new(state.clone(), directory.clone(), Some(NEW_STATE_FILE.into())).keep_on_drop();
            tercet_proto::set_file_identity(&mut bytes, &files.lock.read_file_identity(&state, &marker)?);
            state.write_all_at(&bytes, 0)?;
            state.sync_all()?;
            marker.write_name(directory, &state, bytes.len() as u64)?;
            staged.rename(directory, STATE_FILE)?;
            staged.synchronize_rename(directory)?;
            files.state = Some((state, bytes.len() as u64));
            files.marker.insert(marker).write_position(position)
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.1.remove_file(name)
    }
}

impl DirectoryLock {
    /// Returns the identity in the state file itself. It is all that release 0.4.0 writes and checks.
    fn read_file_identity(&self, state: &File, marker: &Marker) -> io::Result<Vec<u8>> {
        let ids = [self.directory.as_file(), &self.file, state, &marker.file].map(format_file_id);
        Ok(ids.into_iter().collect::<io::Result<String>>()?.into_bytes())
    }
}

/// Reads the state file of `directory`, if it exists. This needs no lock.
pub(crate) fn read_state_file(directory: &Path) -> io::Result<Option<Vec<u8>>> {
    find_file(&Directory::open(directory)?, STATE_FILE)?.as_ref().map(read_bytes).transpose()
}

fn find_file(directory: &Directory, name: &str) -> io::Result<Option<File>> {
    match directory.open_file(name, OFlags::RDONLY, 0) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn read_bytes(mut file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map(|_| bytes)
}

fn name_file(name: &'static str) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("its file `{name}`: {error}"))
}
