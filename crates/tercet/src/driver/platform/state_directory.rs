//! A state directory in the file system.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File, Metadata, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use scopeguard::ScopeGuard;

use super::{BoxFuture, StateDirectory, StateFile};

const LOCK_FILE: &str = "lock";
const STATE_FILE: &str = "state";
const NEW_STATE_FILE: &str = "state.new";

/// A device and an inode.
type FileId = (u64, u64);

/// An `fcntl` lock is not inherited by a forked child, unlike `flock`. But it excludes only other processes, and ends when
/// its process closes any descriptor of the file. So the lock file of a directory in this set is never opened again.
static LOCKED_DIRECTORIES: Mutex<BTreeSet<FileId>> = Mutex::new(BTreeSet::new());

/// Each operation under way has a clone, and so keeps the lock.
#[derive(Clone)]
pub(super) struct LockedDirectory(Arc<Files>);

/// The fields are dropped in order.
struct Files {
    path: PathBuf,
    directory: File,
    /// Present from the first replacement on. Appends then need no free descriptor.
    state: Mutex<Option<File>>,
    lock: File,
    _registration: ScopeGuard<FileId, fn(FileId)>,
}

impl LockedDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let directory = File::open(&path)?;
        let id = get_file_id(&directory.metadata()?);
        if !LOCKED_DIRECTORIES.lock().insert(id) {
            return Err(io::Error::new(io::ErrorKind::WouldBlock, "another node of this process has locked it"));
        }
        let _registration = scopeguard::guard(id, (|id| _ = LOCKED_DIRECTORIES.lock().remove(&id)) as fn(FileId));
        let lock = create_options().open(path.join(LOCK_FILE)).map_err(name_file(LOCK_FILE))?;
        lock_file(&lock)?;
        Ok(Self(Arc::new(Files { path, directory, state: Mutex::default(), lock, _registration })))
    }

    fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Files) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<io::Result<T>> {
        let files = self.0.clone();
        // The application can have released the lock, by closing a descriptor of that file.
        let run = move || lock_file(&files.lock).and_then(|()| operation(&files).map_err(name_file(STATE_FILE)));
        Box::pin(async move { tokio::task::spawn_blocking(run).await? })
    }
}

impl Files {
    /// A copy has another inode, or a reused one with a later birth time. A device number can change at a reboot.
    fn read_identity(&self, state: &File) -> io::Result<Vec<u8>> {
        let mut identity = Vec::new();
        for file in [&self.directory, &self.lock, state] {
            let metadata = file.metadata()?;
            let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            identity.extend(metadata.ino().to_be_bytes());
            identity.extend(birth_time.unwrap_or_default().as_nanos().to_be_bytes());
        }
        Ok(identity)
    }
}

impl StateDirectory for LockedDirectory {
    fn read(&self) -> BoxFuture<io::Result<Option<StateFile>>> {
        self.run_blocking(|files| {
            let mut file = match File::open(files.path.join(STATE_FILE)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(Some(StateFile { bytes, identity: files.read_identity(&file)? }))
        })
    }

    fn append(&self, bytes: Vec<u8>, header: Vec<u8>) -> BoxFuture<io::Result<()>> {
        self.run_blocking(move |files| {
            let mut state = files.state.lock();
            let file = state.as_mut().ok_or(io::ErrorKind::NotFound)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            file.write_all_at(&header, 0)?;
            match get_file_id(&file.metadata()?) == get_file_id(&files.path.join(STATE_FILE).metadata()?) {
                true => Ok(()),
                false => Err(io::Error::other("another program has replaced it")),
            }
        })
    }

    fn replace(&self, mut bytes: Vec<u8>) -> BoxFuture<io::Result<()>> {
        self.run_blocking(move |files| {
            let new_path = files.path.join(NEW_STATE_FILE);
            let mut file = create_options().truncate(true).open(&new_path)?;
            tercet_proto::set_file_identity(&mut bytes, &files.read_identity(&file)?);
            file.write_all(&bytes)?;
            file.sync_all()?;
            std::fs::rename(new_path, files.path.join(STATE_FILE))?;
            *files.state.lock() = Some(file);
            files.directory.sync_all()
        })
    }
}

fn lock_file(file: &File) -> io::Result<()> {
    fcntl_lock(file, FlockOperation::NonBlockingLockExclusive).map_err(|errno| match errno {
        Errno::AGAIN | Errno::ACCESS => io::Error::new(io::ErrorKind::WouldBlock, "another process has locked it"),
        errno => name_file(LOCK_FILE)(errno.into()),
    })
}

fn get_file_id(metadata: &Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

fn create_options() -> OpenOptions {
    OpenOptions::new().write(true).create(true).mode(0o600).clone()
}

fn name_file(name: &'static str) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("its file `{name}`: {error}"))
}
