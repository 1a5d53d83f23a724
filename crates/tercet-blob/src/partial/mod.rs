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

mod directory;
mod lock;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, RwLock};
use rustix::fs::OFlags;
use tercet::__private::{Destination, Directory, DurableFile, OpenFileId, StagedFile, Writeback};
use tercet::PreparedSave;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::directory::{PartialDirectory, STEM_LENGTH, is_data_file};
use self::lock::{Conflict, FileGroup, Heartbeat, LockedFile, NameLock};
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
/// For a lock without a holder, whose file or directory was just removed.
const RACE_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The holder of a lock that has had no heartbeat for this long is taken to be paused.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// A save stops its search for expired files after this many others, so that concurrent saves do not all examine one another's.
const MAX_RECENT_NEIGHBORS: usize = 16;

/// The identity and the modification time of a file. A later file can reuse the former.
pub(crate) type FileVersion = (OpenFileId, SystemTime);

/// The data file is unlocked first, so that the next holder of `lock` can continue it.
pub(crate) struct PartialFile {
    destination: Arc<Destination>,
    data: Arc<DataFile>,
    data_name: String,
    /// Whether an earlier fetch has left the data file.
    pub is_adopted: bool,
    lock: NameLock,
}

struct DataFile {
    /// It also records the errors of `writer`.
    reader: Arc<DurableFile>,
    /// It is closed before the commit, because a file that is open for writing cannot be executed.
    writer: RwLock<Option<LockedFile>>,
}

impl PartialFile {
    /// Opens or creates the files for `path`, once no other fetch uses them.
    pub async fn lock(path: &Path) -> io::Result<Self> {
        let path = Arc::<Path>::from(path);
        let (mut conflict, mut changed_at) = (Conflict::default(), Instant::now());
        loop {
            let path = path.clone();
            let expired_heartbeat = conflict.heartbeat.filter(|_| changed_at.elapsed() >= HEARTBEAT_TIMEOUT);
            match run_blocking(move || Self::try_lock(&path, expired_heartbeat)).await? {
                Ok(partial_file) => return Ok(partial_file),
                Err(new_conflict) => {
                    if new_conflict.heartbeat != conflict.heartbeat {
                        changed_at = Instant::now();
                    }
                    conflict = new_conflict;
                }
            }
            tokio::time::sleep(conflict.heartbeat.map_or(RACE_RETRY_INTERVAL, |_| LOCK_RETRY_INTERVAL)).await;
        }
    }

    /// Shows waiting fetches that this one is not paused. Returns once one of them has taken the files over.
    pub async fn keep_lock(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let file = self.clone();
            let renew = move || {
                _ = file.lock.tree_file.set_modified(SystemTime::now());
                // A commit notices a broken lock itself.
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
        let mut header = [0; HEADER_BYTES];
        if self.lock.tree_file.read_exact_at(&mut header, 0).is_ok() && header == encode_header(description) {
            let mut content = self.create_content(description)?;
            // After a failed writeback the kernel keeps pages that are not on the disk, and reports that only once.
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&**self.data.reader, 0, None, rustix::fs::Advice::DontNeed).map_err(io::Error::from)?;
            match content.recover_pieces(cancellation) {
                Ok(()) => return Ok(content),
                Err(error) => tracing::warn!(%error, "a partial file is unreadable, so its fetch starts again"),
            }
        }
        // On ext4, closing a file that was truncated to 0 writes it to the disk.
        if self.is_adopted {
            self.data.use_writer(|file| file.set_len(0))?;
        }
        if self.lock.tree_file.metadata()?.len() > 0 {
            self.lock.tree_file.set_len(0)?;
        }
        self.create_content(description)
    }

    /// Returns whether another fetch waits for these files.
    pub fn has_waiter(&self) -> bool {
        self.lock.group.has_waiter()
    }

    /// Returns false after the rename, and after a failed write or synchronization, since the cached pages then prove nothing.
    pub fn can_be_continued(&self) -> bool {
        let reader = &self.data.reader;
        reader.check_failure().is_ok() && self.lock.group.directory.has_file(&self.data_name, reader).unwrap_or(true)
    }

    /// Replaces the destination with the data file of `content`, which is complete.
    pub async fn commit(&self, content: &Arc<Content>, is_replaced: Arc<Mutex<bool>>) -> Result<(), BlobError> {
        content.seal().await?.ok_or(io::Error::from(ErrorKind::InvalidInput))?.finish(None).await?;
        self.data.writer.write().take();
        let directory = Arc::<Directory>::clone(&self.lock.group.directory);
        let staged = StagedFile::new(self.data.reader.clone(), directory, Some(self.data_name.clone().into()));
        let replace_file = async {
            let save = PreparedSave::from_staged_file(staged.keep_on_drop(), self.destination.clone()).await?;
            save.commit_in_background(is_replaced).await
        };
        if let Err(error) = replace_file.await {
            // The fetch that has broken the lock has also removed the data file.
            let is_superseded = error.kind() == ErrorKind::NotFound
                && self.destination.directory.check_path().is_ok()
                && !self.lock.is_current();
            return Err(if is_superseded { BlobError::Superseded } else { error.into() });
        }
        Ok(())
    }

    /// Removes the files, and their directory if it is then empty. It blocks.
    pub fn remove(&self) {
        self.lock.remove_files(std::slice::from_ref(&self.data_name));
    }

    /// Returns `None` if the destination does not exist.
    pub fn read_destination_version(&self) -> Option<FileVersion> {
        let metadata = self.destination_directory().join(&self.destination.name).metadata().ok()?;
        Some((OpenFileId::new(&metadata), metadata.modified().ok()?))
    }

    pub fn destination_directory(&self) -> &Path {
        self.destination.directory.path()
    }

    /// Like [`remove_expired_partial_files`], for the directory of these files. It blocks.
    pub fn remove_expired_neighbors(&self, lifetime: Duration) {
        _ = remove_expired_files(
            &self.lock.group.directory,
            lifetime,
            Some(&self.lock.group.stem),
            MAX_RECENT_NEIGHBORS,
        );
    }

    /// Sizes the files for `description`, and returns their content without any piece.
    fn create_content(&self, description: Description) -> Result<Content, BlobError> {
        let tree_file = &self.lock.tree_file;
        check_free_space(&self.data.reader, description.length)?;
        self.data.use_writer(|file| file.set_len(description.length))?;
        tree_file.set_len(HEADER_BYTES as u64 + Layout::new(description.length)?.tree().outboard_size())?;
        tree_file.write_all_at(&encode_header(description), 0)?;
        let tree = Arc::new(FileStorage::with_offset(tree_file.clone(), HEADER_BYTES as u64));
        Ok(Content::new(description, self.data.clone(), tree)?.with_writeback(Writeback::new(self.data.reader.clone())))
    }

    /// Breaks the lock of a holder whose latest heartbeat is still `expired_heartbeat`.
    fn try_lock(path: &Path, expired_heartbeat: Option<Heartbeat>) -> io::Result<Result<Self, Conflict>> {
        let destination = Arc::new(Destination::open(path)?);
        let stem = blake3::hash(destination.name.as_bytes()).to_hex()[..STEM_LENGTH].to_owned();
        let group = FileGroup { directory: PartialDirectory::create(&destination.directory)?.into(), stem };
        let lock = match group.try_lock()? {
            Ok(lock) => lock,
            Err(heartbeat) => return Ok(Err(group.create_conflict(heartbeat, expired_heartbeat))),
        };
        let data_name = group.format_name(&format!("{:016x}.data", rand::random::<u64>()));
        let adopted_writer = adopt_data_file(&group, &data_name, &destination)?;
        let is_adopted = adopted_writer.is_some();
        let open_file = |flags| group.directory.open_file(&data_name, flags, 0o666);
        let writer = match adopted_writer {
            Some(writer) => writer,
            None => LockedFile::new(open_file(OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?, File::try_lock)?
                .map_err(|_| ErrorKind::WouldBlock)?,
        };
        let reader = DurableFile::new(open_file(OFlags::RDONLY)?).into();
        let data = Arc::new(DataFile { reader, writer: RwLock::new(Some(writer)) });
        Ok(Ok(Self { destination, data, data_name, is_adopted, lock }))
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

/// Locks the data file that an earlier fetch has left, renames it to `data_name`, and removes any that cannot be continued.
fn adopt_data_file(group: &FileGroup, data_name: &str, destination: &Destination) -> io::Result<Option<LockedFile>> {
    let directory = &group.directory;
    // An interrupted commit can have made it read-only.
    let adopt_file = |name: &str| {
        let file = directory.open_file(name, OFlags::WRONLY | OFlags::NOFOLLOW, 0).ok()?;
        let file = LockedFile::new(file, File::try_lock).ok()?.ok()?;
        // A backup or a power loss can have made it a confirmed file too, the latter even without raising its link count.
        let is_shared =
            file.metadata().ok()?.nlink() != 1 || destination.directory.has_file(&destination.name, &file).ok()?;
        (!is_shared && directory.rename_file(name, data_name).is_ok()).then_some(file)
    };
    let mut adopted_file = None;
    for name in directory
        .list_files(&group.stem)?
        .remove(&group.stem)
        .unwrap_or_default()
        .iter()
        .filter(|name| is_data_file(name))
    {
        adopted_file = adopted_file.or_else(|| adopt_file(name));
        _ = directory.remove_file(name);
    }
    Ok(adopted_file)
}

/// Removes the partial files of this user's interrupted fetches into `directory` that have not changed for `lifetime`, and
/// returns the number of fetches whose files remain. It blocks.
///
/// Every `save` into a directory does this with
/// [`partial_file_lifetime`](crate::BlobConfig::partial_file_lifetime), and so does a process whose fetch has been
/// interrupted for that long. A `save` stops after 16 fetches whose files remain.
pub fn remove_expired_partial_files(directory: impl AsRef<Path>, lifetime: Duration) -> io::Result<usize> {
    let remove_files = |parent: Arc<Directory>| {
        PartialDirectory::open_all(&parent)
            .map(|found| remove_expired_files(&found?.into(), lifetime, None, usize::MAX))
            .sum()
    };
    match Directory::open(directory.as_ref()).map(Arc::new).and_then(remove_files) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        result => result.map_err(|error| add_path(error, directory.as_ref())),
    }
}

fn remove_expired_files(
    directory: &Arc<PartialDirectory>,
    lifetime: Duration,
    own_stem: Option<&str>,
    max_remaining_count: usize,
) -> io::Result<usize> {
    let is_recent = |name: &String| {
        let modified_at = directory.path().join(name).metadata().and_then(|metadata| metadata.modified());
        modified_at.is_ok_and(|time| time.elapsed().unwrap_or_default() < lifetime)
    };
    let mut remaining_count = 0;
    // Their order is random, so later calls reach the others.
    for (stem, mut names) in directory.list_files("")? {
        if remaining_count == max_remaining_count {
            break;
        }
        let is_expired = Some(&*stem) != own_stem && !names.iter().any(is_recent);
        let group = FileGroup { directory: directory.clone(), stem };
        // The first attempt can only remove a tree file that has another link.
        match (0..2).filter(|_| is_expired).find_map(|_| group.try_lock().ok()?.ok()) {
            Some(lock) => {
                names.retain(|name| is_data_file(name));
                lock.remove_files(&names);
            }
            None => remaining_count += 1,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_for_expired_files_stops_at_its_limit_of_recent_ones_only() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let directory = Arc::new(PartialDirectory::create(&Directory::open(root.path())?.into())?);
        for index in 0..5 {
            File::create(directory.path().join(format!("{index:032x}.tree")))?;
        }
        assert_eq!(remove_expired_files(&directory, Duration::MAX, None, 2)?, 2);
        assert_eq!(remove_expired_files(&directory, Duration::ZERO, None, 2)?, 0);
        assert_eq!(root.path().read_dir()?.count(), 0);
        Ok(())
    }
}
