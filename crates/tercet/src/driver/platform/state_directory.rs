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
/// Starts the name of the marker: an empty file whose name continues with the state file's ID and its durable length. Copying a
/// backup over the directory's files changes no name, so it leaves a state file that is shorter than its marker says.
const MARKER_PREFIX: &str = "length-";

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
    state: Mutex<Option<OpenState>>,
    lock: File,
    _registration: ScopeGuard<FileId, fn(FileId)>,
}

struct OpenState {
    file: File,
    length: u64,
    marker_name: String,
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
    fn read_identity(&self, state: &File, marker_name: &str) -> io::Result<Vec<u8>> {
        let marker = self.path.join(marker_name).metadata()?;
        let files = [self.directory.metadata()?, self.lock.metadata()?, state.metadata()?, marker];
        Ok(files.iter().flat_map(|metadata| format_stable_id(metadata).into_bytes()).collect())
    }

    fn list_markers(&self) -> io::Result<Vec<String>> {
        let entries = self.path.read_dir()?.collect::<io::Result<Vec<_>>>()?;
        let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
        Ok(names.filter(|name| name.starts_with(MARKER_PREFIX)).collect())
    }

    /// Returns the name of the only marker, after creating it or removing the others.
    fn prepare_marker(&self) -> io::Result<String> {
        let mut names = self.list_markers()?;
        let name = names.pop().unwrap_or(MARKER_PREFIX.into());
        names.iter().try_for_each(|name| std::fs::remove_file(self.path.join(name)))?;
        if !self.path.join(&name).exists() {
            create_options().open(self.path.join(&name))?;
        }
        Ok(name)
    }

    /// Records that `state` is durable. A power loss may undo this, which refuses no token.
    fn rename_marker(&self, state: &mut OpenState) -> io::Result<()> {
        let name = format!("{}{}", format_marker_stem(&state.file)?, state.length);
        std::fs::rename(self.path.join(&state.marker_name), self.path.join(&name))?;
        state.marker_name = name;
        Ok(())
    }
}

impl StateDirectory for LockedDirectory {
    fn read(&self) -> BoxFuture<io::Result<Option<StateFile>>> {
        self.run_blocking(|files| {
            let Some((file, bytes)) = read_state_file(&files.path)? else { return Ok(None) };
            let stem = format_marker_stem(&file)?;
            let parse_length = |name: &str| name.strip_prefix(&stem)?.parse::<usize>().ok();
            let identity = match &files.list_markers()?[..] {
                [name] if parse_length(name) <= Some(bytes.len()) => files.read_identity(&file, name)?,
                _ => Vec::new(),
            };
            Ok(Some(StateFile { bytes, identity }))
        })
    }

    fn append(&self, bytes: Vec<u8>, header: Vec<u8>) -> BoxFuture<io::Result<()>> {
        self.run_blocking(move |files| {
            let mut state = files.state.lock();
            let state = state.as_mut().ok_or(io::ErrorKind::NotFound)?;
            let is_intact = state.file.metadata()?.len() == state.length;
            state.file.write_all_at(&bytes, state.length)?;
            state.file.sync_data()?;
            state.file.write_all_at(&header, 0)?;
            state.length += bytes.len() as u64;
            let named_id = get_file_id(&files.path.join(STATE_FILE).metadata()?);
            match is_intact && get_file_id(&state.file.metadata()?) == named_id {
                true => files.rename_marker(state),
                false => Err(io::Error::other("another program has replaced it")),
            }
        })
    }

    fn replace(&self, mut bytes: Vec<u8>) -> BoxFuture<io::Result<()>> {
        self.run_blocking(move |files| {
            let new_path = files.path.join(NEW_STATE_FILE);
            let mut file = create_options().truncate(true).open(&new_path)?;
            let marker_name = files.prepare_marker()?;
            tercet_proto::set_file_identity(&mut bytes, &files.read_identity(&file, &marker_name)?);
            file.write_all(&bytes)?;
            file.sync_all()?;
            std::fs::rename(new_path, files.path.join(STATE_FILE))?;
            let state = OpenState { file, length: bytes.len() as u64, marker_name };
            files.rename_marker(files.state.lock().insert(state))?;
            files.directory.sync_all()
        })
    }
}

/// Reads the state file of `directory`, if it exists. This needs no lock.
pub(crate) fn read_state_file(directory: &Path) -> io::Result<Option<(File, Vec<u8>)>> {
    let mut file = match File::open(directory.join(STATE_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(Some((file, bytes)))
}

/// A copy has another inode, or a reused one with a later birth time. A device number can change at a reboot.
fn format_stable_id(metadata: &Metadata) -> String {
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{:x}-{:x}-", metadata.ino(), birth_time.unwrap_or_default().as_nanos())
}

fn format_marker_stem(state: &File) -> io::Result<String> {
    Ok(format!("{MARKER_PREFIX}{}", format_stable_id(&state.metadata()?)))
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
