//! The files of an unfinished fetch.
//!
//! They are in a private directory beside the destination. `NAME` is a hash of its file name.
//!
//! - `NAME.tree` has a header and the verified part of the hash tree, in the pre-order layout of `bao-tree` with blocks of
//!   64 KiB. A fetch holds its lock, and updates its modification time every second. A waiting fetch removes a file
//!   whose holder has stopped doing so.
//! - `NAME.TOKEN.data` becomes the destination. Each fetch gives it a new random token and locks it, so it cannot commit or
//!   share the file of another fetch even if somebody removes files meanwhile.
//! - `NAME.wait` is locked by the fetches that wait for `NAME.tree`.
//!
//! Nothing records which pieces have arrived. A later fetch verifies them, so no order of writes matters.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, RwLock};
use tercet::__private::{Destination, Directory, DurableFile, StagedFile, Writeback};
use tercet::PreparedSave;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::content::Content;
use crate::error::add_path;
use crate::layout::Layout;
use crate::storage::{FileStorage, run_blocking};
use crate::{BlobError, Description, Storage};

const MAGIC: &[u8; 20] = b"tercet partial blob\n";
const FORMAT_VERSION: u32 = 1;
/// The magic, the version, the blob's length and its hash. Integers are little-endian.
const HEADER_BYTES: usize = 64;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The holder of a lock that has had no heartbeat for this long is taken to be paused.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct PartialFile {
    destination: PathBuf,
    lock: NameLock,
    data_path: PathBuf,
    data: Arc<DataFile>,
}

struct DataFile {
    reader: Arc<DurableFile>,
    /// It is closed before the commit, because a file that is open for writing cannot be executed.
    writer: RwLock<Option<File>>,
}

/// A failed attempt to lock.
#[derive(Default)]
struct Conflict {
    _waiter_lock: Option<File>,
    heartbeat: Option<Heartbeat>,
}

/// The inode and the modification time of `NAME.tree`. It is only compared for equality, so the clock may be wrong.
type Heartbeat = (u64, SystemTime);

/// The exclusive use of the files with one `NAME`.
struct NameLock {
    /// Their path without an extension.
    stem: PathBuf,
    tree_file: File,
}

impl PartialFile {
    /// Opens or creates the files for `destination`, once no other fetch uses them.
    pub async fn lock(destination: &Path) -> io::Result<Self> {
        let destination = destination.to_owned();
        let destination = run_blocking(move || Destination::open(&destination)).await?;
        let destination = destination.directory.path().join(&destination.name);
        let (mut conflict, mut changed_at) = (Conflict::default(), Instant::now());
        loop {
            let destination = destination.clone();
            let expired_heartbeat = conflict.heartbeat.filter(|_| changed_at.elapsed() >= HEARTBEAT_TIMEOUT);
            match run_blocking(move || Self::try_lock(destination, expired_heartbeat)).await? {
                Ok(partial_file) => return Ok(partial_file),
                Err(new_conflict) => {
                    if new_conflict.heartbeat != conflict.heartbeat {
                        changed_at = Instant::now();
                    }
                    conflict = new_conflict;
                }
            }
            tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
        }
    }

    /// Shows waiting fetches that this one is not paused. Returns once one of them has taken the files over.
    pub async fn keep_lock(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let file = self.clone();
            let renew = move || {
                _ = file.lock.tree_file.set_modified(SystemTime::now());
                // A commit removes the files itself.
                io::Result::Ok(file.lock.is_current() || file.data.writer.read().is_none())
            };
            if matches!(run_blocking(renew).await, Ok(false)) {
                return;
            }
        }
    }

    /// Returns the files' valid pieces of the blob with `description`. It blocks.
    pub fn load_content(
        &self,
        description: Description,
        cancellation: &CancellationToken,
    ) -> Result<Content, BlobError> {
        let tree_file = &self.lock.tree_file;
        let (expected_header, mut header) = (encode_header(description), [0; HEADER_BYTES]);
        let is_resumed = tree_file.read_exact_at(&mut header, 0).is_ok() && header == expected_header;
        if !is_resumed {
            self.data.use_writer(|file| file.set_len(0))?;
            tree_file.set_len(0)?;
        }
        check_free_space(&self.data.reader, description.length)?;
        self.data.use_writer(|file| file.set_len(description.length))?;
        tree_file.set_len(HEADER_BYTES as u64 + Layout::new(description.length)?.tree().outboard_size())?;
        tree_file.write_all_at(&expected_header, 0)?;

        let tree = Arc::new(FileStorage::with_offset(tree_file.try_clone()?, HEADER_BYTES as u64));
        let mut content = Content::new(description, self.data.clone(), tree)?
            .with_writeback(Writeback::new(self.data.reader.clone()));
        if is_resumed {
            // After a failed writeback the kernel keeps pages that are not on the disk, and reports that only once.
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&**self.data.reader, 0, None, rustix::fs::Advice::DontNeed).map_err(io::Error::from)?;
            content.recover_pieces(cancellation)?;
        }
        Ok(content)
    }

    /// Returns whether another fetch waits for these files.
    pub fn has_waiter(&self) -> bool {
        let wait_file = File::open(self.lock.stem.with_extension("wait"));
        wait_file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    }

    /// Replaces the destination with the data file of `content`, which is complete.
    pub async fn commit(
        self: Arc<Self>,
        content: &Arc<Content>,
        is_replaced: Arc<Mutex<bool>>,
    ) -> Result<(), BlobError> {
        content.seal().await?.ok_or(io::Error::from(ErrorKind::InvalidInput))?.finish(None).await?;
        self.data.writer.write().take();
        let file = self.clone();
        let stage_file = move || {
            let (directory, name) = (Directory::open(get_directory(&file.data_path))?, file.data_path.file_name());
            let staged = StagedFile::new(file.data.reader.clone(), directory.into(), name.map(Into::into));
            io::Result::Ok((staged.keep_on_drop(), Destination::open(&file.destination)?))
        };
        let replace_file = async {
            let (staged, destination) = run_blocking(stage_file).await?;
            PreparedSave::from_staged_file(staged, destination.into()).await?.commit_in_background(is_replaced).await
        };
        if let Err(error) = replace_file.await {
            // The fetch that has broken the lock has also removed the data file.
            let is_superseded =
                error.kind() == ErrorKind::NotFound && self.destination_directory().is_dir() && !self.lock.is_current();
            return Err(if is_superseded { BlobError::Superseded } else { error.into() });
        }
        _ = tokio::task::spawn_blocking(move || self.remove()).await;
        Ok(())
    }

    /// Removes the files, and their directory if it is then empty. It blocks.
    pub fn remove(&self) {
        self.lock.remove_files(std::slice::from_ref(&self.data_path));
    }

    pub fn destination_directory(&self) -> &Path {
        get_directory(&self.destination)
    }

    /// Breaks the lock of a holder whose latest heartbeat is still `expired_heartbeat`.
    fn try_lock(destination: PathBuf, expired_heartbeat: Option<Heartbeat>) -> io::Result<Result<Self, Conflict>> {
        let directory = get_partial_directory(get_directory(&destination));
        let stem = directory.join(&blake3::hash(destination.file_name().unwrap_or_default().as_bytes()).to_hex()[..32]);
        let lock = match create_private_directory(&directory).and_then(|()| NameLock::try_acquire(&stem)) {
            Ok(Some(lock)) => lock,
            Ok(None) => {
                let tree_path = stem.with_extension("tree");
                let heartbeat =
                    tree_path.metadata().and_then(|metadata| Ok((metadata.ino(), metadata.modified()?))).ok();
                if heartbeat.is_some() && heartbeat == expired_heartbeat {
                    _ = fs::remove_file(tree_path);
                }
                let wait_file = open_or_create(&stem.with_extension("wait")).ok();
                return Ok(Err(Conflict {
                    _waiter_lock: wait_file.filter(|file| file.try_lock_shared().is_ok()),
                    heartbeat,
                }));
            }
            // Another fetch has just removed the directory.
            Err(error) if error.kind() == ErrorKind::NotFound && get_directory(&destination).is_dir() => {
                return Ok(Err(Conflict::default()));
            }
            Err(error) => return Err(error),
        };
        let data_path = stem.with_extension(format!("{:016x}.data", rand::random::<u64>()));
        let writer = adopt_data_file(&stem, &data_path)?;
        let data = Arc::new(DataFile {
            reader: DurableFile::new(File::open(&data_path)?).into(),
            writer: RwLock::new(Some(writer)),
        });
        Ok(Ok(Self { destination, lock, data_path, data }))
    }
}

impl DataFile {
    fn use_writer(&self, operation: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        self.reader.modify(|_| operation(self.writer.read().as_ref().ok_or(ErrorKind::PermissionDenied)?))
    }
}

impl Storage for DataFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.reader.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.use_writer(|file| file.write_all_at(data, offset))
    }
}

impl NameLock {
    fn try_acquire(stem: &Path) -> io::Result<Option<Self>> {
        let lock = Self { stem: stem.to_owned(), tree_file: open_or_create(&stem.with_extension("tree"))? };
        match lock.tree_file.try_lock() {
            Ok(()) => Ok(lock.is_current().then_some(lock)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Returns false once the locked file has been removed, by its previous holder or by anybody else.
    fn is_current(&self) -> bool {
        let (named, locked) = (self.stem.with_extension("tree").metadata(), self.tree_file.metadata());
        matches!((named, locked), (Ok(named), Ok(locked)) if named.ino() == locked.ino())
    }

    fn remove_files(&self, data_paths: &[PathBuf]) {
        data_paths.iter().for_each(|path| _ = fs::remove_file(path));
        if self.is_current() {
            ["wait", "tree"].iter().for_each(|extension| _ = fs::remove_file(self.stem.with_extension(extension)));
        }
        _ = fs::remove_dir(get_directory(&self.stem));
    }
}

/// Returns a locked file at `data_path`: the one that an earlier fetch has left for `stem`, or else a new one.
fn adopt_data_file(stem: &Path, data_path: &Path) -> io::Result<File> {
    let paths = list_files(get_directory(stem))?.remove(stem).unwrap_or_default();
    for path in paths.iter().filter(|path| is_data_file(path)) {
        // An interrupted commit can have made it read-only.
        match File::options().write(true).open(path) {
            Ok(file) if file.try_lock().is_ok() => return fs::rename(path, data_path).map(|()| file),
            _ => _ = fs::remove_file(path),
        }
    }
    let file = File::create_new(data_path)?;
    file.try_lock()?;
    Ok(file)
}

/// Removes the partial files of this user's interrupted fetches into `directory` that have not changed for `lifetime`, and
/// returns the number of fetches whose files remain. It blocks.
///
/// Every fetch of more than 256 KiB into a directory does this with
/// [`partial_file_lifetime`](crate::BlobConfig::partial_file_lifetime), and so does a process whose fetch has been
/// interrupted for that long.
pub fn remove_expired_partial_files(directory: impl AsRef<Path>, lifetime: Duration) -> io::Result<usize> {
    let directory = get_partial_directory(directory.as_ref());
    let files = match check_private_directory(&directory).and_then(|()| list_files(&directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        result => result.map_err(|error| add_path(error, &directory))?,
    };
    let is_recent = |path: &PathBuf| {
        let modified_at = path.metadata().and_then(|metadata| metadata.modified());
        modified_at.is_ok_and(|time| time.elapsed().unwrap_or_default() < lifetime)
    };
    let mut remaining_count = 0;
    for (stem, mut paths) in files {
        match (!paths.iter().any(is_recent)).then(|| NameLock::try_acquire(&stem)) {
            Some(Ok(Some(lock))) => {
                paths.retain(|path| is_data_file(path));
                lock.remove_files(&paths);
            }
            _ => remaining_count += 1,
        }
    }
    Ok(remaining_count)
}

/// Returns the paths in `directory` by their stem.
fn list_files(directory: &Path) -> io::Result<HashMap<PathBuf, Vec<PathBuf>>> {
    let mut files = HashMap::<_, Vec<_>>::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        files.entry(directory.join(path.file_prefix().unwrap_or_default())).or_default().push(path);
    }
    Ok(files)
}

fn is_data_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "data")
}

fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn encode_header(description: Description) -> [u8; HEADER_BYTES] {
    let (version, length) = (FORMAT_VERSION.to_le_bytes(), description.length.to_le_bytes());
    let mut header = [0; HEADER_BYTES];
    header.copy_from_slice(&[&MAGIC[..], &version, &length, description.hash.as_bytes()].concat());
    header
}

fn check_free_space(file: &File, length: u64) -> io::Result<()> {
    let needed = length.saturating_sub(file.metadata()?.blocks() * 512);
    let file_system = rustix::fs::fstatvfs(file)?;
    let available = file_system.f_bavail.saturating_mul(file_system.f_frsize);
    // A file system without a fixed size reports no blocks.
    if needed > available && file_system.f_blocks > 0 {
        let message = format!("the blob needs {needed} more bytes, but the file system has {available} available");
        return Err(io::Error::new(ErrorKind::StorageFull, message));
    }
    Ok(())
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => check_private_directory(path),
        result => result,
    }
}

/// In a shared directory, another user could have created it in order to read or replace the files.
fn check_private_directory(path: &Path) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() {
        let message = format!("{} is not a directory of this user", path.display());
        return Err(io::Error::new(ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

fn get_partial_directory(destination_directory: &Path) -> PathBuf {
    destination_directory.join(format!(".tercet-partial-{}", rustix::process::geteuid().as_raw()))
}

fn get_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
