//! The files of an unfinished fetch.
//!
//! They are in a private directory beside the destination, and are named after a hash of its file name. `NAME.data` becomes
//! the destination. `NAME.tree` has a header and the verified part of the hash tree, in the pre-order layout of `bao-tree`
//! with blocks of 64 KiB. Nothing records which pieces have arrived: a later fetch verifies them, so no order of writes
//! matters and a crash cannot corrupt the result.
//!
//! A fetch holds an exclusive lock on `NAME.tree`. One that waits for it holds a shared lock on `NAME.data`.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::__private::StagedFile;
use tokio_util::sync::CancellationToken;

use crate::content::Content;
use crate::error::add_path;
use crate::layout::Layout;
use crate::storage::{FileStorage, run_blocking};
use crate::{BlobError, Description};

const MAGIC: &[u8; 20] = b"tercet partial blob\n";
const FORMAT_VERSION: u32 = 1;
/// The magic, the version, the blob's length and its hash. Integers are little-endian.
const HEADER_BYTES: usize = 64;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct PartialFile {
    paths: Paths,
    data: Arc<FileStorage>,
    tree: Arc<FileStorage>,
}

#[derive(Clone)]
struct Paths {
    destination: PathBuf,
    directory: PathBuf,
    data: PathBuf,
    tree: PathBuf,
}

impl PartialFile {
    /// Opens or creates the files for `destination`, once no other fetch uses them.
    pub async fn lock(destination: &Path) -> io::Result<Self> {
        let destination = destination.to_owned();
        let paths = run_blocking(move || Paths::new(&destination)).await?;
        let mut _waiter_lock = None;
        loop {
            let paths = paths.clone();
            match run_blocking(move || Self::try_lock(paths)).await? {
                Ok(partial_file) => return Ok(partial_file),
                Err(data_file) => _waiter_lock = data_file,
            }
            tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
        }
    }

    /// Returns the files' valid pieces of the blob with `description`. It blocks.
    pub fn load_content(
        &self,
        description: Description,
        cancellation: &CancellationToken,
    ) -> Result<Content, BlobError> {
        let (data_file, tree_file) = (self.data.file(), self.tree.file());
        let (expected_header, mut header) = (encode_header(description), [0; HEADER_BYTES]);
        let is_resumed = tree_file.read_exact_at(&mut header, 0).is_ok() && header == expected_header;
        if !is_resumed {
            data_file.set_len(0)?;
            tree_file.set_len(0)?;
        }
        check_free_space(data_file, description.length)?;
        data_file.set_len(description.length)?;
        tree_file.set_len(HEADER_BYTES as u64 + Layout::new(description.length)?.tree().outboard_size())?;
        tree_file.write_all_at(&expected_header, 0)?;

        let content = Content::new(description, self.data.clone(), self.tree.clone())?;
        if is_resumed {
            content.recover_pieces(cancellation)?;
        }
        Ok(content.with_staged_file(StagedFile::new(data_file.try_clone()?)))
    }

    /// Returns whether another fetch waits for these files.
    pub fn has_waiter(&self) -> bool {
        let has_waiter = matches!(self.data.file().try_lock(), Err(TryLockError::WouldBlock));
        _ = self.data.file().unlock();
        has_waiter
    }

    /// Replaces the destination with the data file of `content`, which is complete.
    pub async fn commit(self: Arc<Self>, content: &Arc<Content>, is_replaced: Arc<Mutex<bool>>) -> io::Result<()> {
        let staged_file = content.seal().await?.ok_or(ErrorKind::InvalidInput)?;
        let file = self.clone();
        run_blocking(move || file.data.record_modification_time()).await?;
        staged_file.commit(self.paths.data.clone(), self.paths.destination.clone(), is_replaced).await?;
        _ = tokio::task::spawn_blocking(move || self.remove()).await;
        Ok(())
    }

    /// Removes the files, and their directory if it is then empty. It blocks.
    pub fn remove(&self) {
        remove_files(&self.paths.tree);
    }

    pub fn destination_directory(&self) -> &Path {
        get_directory(&self.paths.destination)
    }

    /// The inner error has a waiter's lock, if one could be taken.
    fn try_lock(paths: Paths) -> io::Result<Result<Self, Option<File>>> {
        let mut options = File::options();
        options.read(true).write(true).create(true);
        let tree_file = match create_private_directory(&paths.directory).and_then(|()| options.open(&paths.tree)) {
            // Another fetch has just removed the directory.
            Err(error) if error.kind() == ErrorKind::NotFound && get_directory(&paths.directory).is_dir() => {
                return Ok(Err(None));
            }
            result => result?,
        };
        if !try_lock_named_file(&tree_file, &paths.tree)? {
            return Ok(Err(File::open(&paths.data).ok().filter(|file| file.try_lock_shared().is_ok())));
        }
        let data_file = match options.open(&paths.data) {
            // An interrupted commit has given it the permissions of a read-only destination.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                fs::remove_file(&paths.data).and_then(|()| options.open(&paths.data))?
            }
            result => result?,
        };
        let data = Arc::new(FileStorage::new(data_file, 0));
        Ok(Ok(Self { paths, data, tree: Arc::new(FileStorage::new(tree_file, HEADER_BYTES as u64)) }))
    }
}

impl Paths {
    fn new(destination: &Path) -> io::Result<Self> {
        let destination = StagedFile::resolve_destination(destination)?;
        let directory = get_partial_directory(get_directory(&destination));
        let name = blake3::hash(destination.file_name().unwrap_or_default().as_bytes()).to_hex();
        let stem = directory.join(&name[..32]);
        Ok(Self { destination, directory, data: stem.with_extension("data"), tree: stem.with_extension("tree") })
    }
}

/// Removes the partial files of this user's interrupted fetches into `directory` that have not changed for `lifetime`, and
/// returns the number of fetches whose files remain. It blocks.
///
/// Every fetch of more than 256 KiB into a directory does this with [`partial_file_lifetime`](crate::BlobConfig::partial_file_lifetime), and so does
/// a process whose fetch has been interrupted for that long.
pub fn remove_expired_partial_files(directory: impl AsRef<Path>, lifetime: Duration) -> io::Result<usize> {
    let directory = get_partial_directory(directory.as_ref());
    let entries = match check_private_directory(&directory).and_then(|()| directory.read_dir()) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        result => result?,
    };
    let remove_if_expired = |path: &Path| -> io::Result<bool> {
        let is_expired = path.metadata()?.modified()?.elapsed().unwrap_or_default() >= lifetime;
        if !is_expired {
            return Ok(false);
        }
        let file = File::options().write(true).open(path)?;
        Ok(try_lock_named_file(&file, path)?.then(|| remove_files(path)).is_some())
    };
    let mut remaining_count = 0;
    for entry in entries {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "tree") {
            match remove_if_expired(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => remaining_count += usize::from(!result.map_err(|error| add_path(error, &path))?),
            }
        }
    }
    Ok(remaining_count)
}

fn encode_header(description: Description) -> [u8; HEADER_BYTES] {
    let (version, length) = (FORMAT_VERSION.to_le_bytes(), description.length.to_le_bytes());
    let mut header = [0; HEADER_BYTES];
    header.copy_from_slice(&[&MAGIC[..], &version, &length, description.hash.as_bytes()].concat());
    header
}

/// Returns false if the file is locked, or if its previous holder has removed it.
fn try_lock_named_file(file: &File, path: &Path) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(path.metadata().ok().map(|metadata| metadata.ino()) == Some(file.metadata()?.ino())),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// The caller holds the lock of `tree_path`, which is therefore removed last.
fn remove_files(tree_path: &Path) {
    _ = fs::remove_file(tree_path.with_extension("data"));
    _ = fs::remove_file(tree_path);
    _ = fs::remove_dir(get_directory(tree_path));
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
