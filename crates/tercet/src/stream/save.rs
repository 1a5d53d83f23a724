//! Replaces a file atomically and durably with the bytes of a stream.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::TempPath;

use super::ByteStream;
use super::blocking::{Cancellation, run_disk_job};
use super::descriptor::OpenFile;
use super::disk_queue;
use super::file::add_path;
use super::file_writer::FileWriter;
use super::writeback::Writeback;

pub(super) async fn save_stream(
    stream: ByteStream,
    path: &Path,
    is_durable: bool,
    is_replaced: Arc<Mutex<bool>>,
) -> io::Result<u64> {
    let (target, caller) = (std::path::absolute(path)?, stream.find_caller());
    // One descriptor is the file's, and one its directory's.
    let demand = caller.map(|caller| caller.create_demand(2));
    let peer = caller.map(|caller| caller.peer);
    let start_creation = || {
        let target = target.clone();
        run_disk_job(peer, |_| Replacement::create(target))
    };
    let (file, replacement) = OpenFile::open(demand, start_creation).await.map_err(|error| add_path(error, path))?;
    let mut writer = FileWriter { file: file.into(), is_shared: false, is_durable, peer };
    let _guard = replacement.guard_temporary_path();
    let (length, _wait) = writer.write_stream(stream).await?;
    let FileWriter { file, peer, .. } = writer;
    let commit = move |cancellation: &_| {
        let synchronize_file =
            |file: &File| if is_durable { disk_queue::synchronize_file(file, File::sync_all) } else { Ok(()) };
        let _guard = replacement.guard_temporary_path();
        replacement.commit(&file, synchronize_file, &is_replaced, cancellation)
    };
    run_disk_job(peer, commit).await.map(|()| length).map_err(|error| add_path(error, path))
}

/// The steps of [`ByteStream::save`] for a named file that its owner writes in any order. For the crate `tercet-blob`.
#[doc(hidden)]
pub struct StagedFile {
    file: Arc<OpenFile>,
    writeback: Writeback,
}

impl StagedFile {
    /// Returns the absolute path of the file that a save to `path` replaces, or the error of such a save. It blocks.
    pub fn resolve_destination(path: &Path) -> io::Result<PathBuf> {
        Ok(follow_links(std::path::absolute(path)?)?.0)
    }

    /// Takes a descriptor of the file that is written.
    pub fn new(file: File) -> Self {
        let file = Arc::new(OpenFile::new(file));
        Self { writeback: Writeback::new(file.clone()), file }
    }

    /// Waits until the disk has caught up enough for a write of `byte_count` bytes.
    pub async fn reserve_bytes(&mut self, byte_count: u64) -> io::Result<()> {
        self.writeback.reserve_bytes(byte_count, None).await
    }

    /// Moves the file from `staging_path` to the resolved `destination`. If that fails or is dropped, the file stays.
    /// See [`ByteStream::save_with_sync`] for `is_replaced`.
    pub async fn commit(
        self,
        staging_path: PathBuf,
        destination: PathBuf,
        is_replaced: Arc<Mutex<bool>>,
    ) -> io::Result<()> {
        let Self { file, writeback } = self;
        writeback.finish(None).await?;
        let commit = move |cancellation: &_| {
            let directory = File::open(get_directory(&destination))?;
            let mut staging_path = TempPath::try_from_path(staging_path)?;
            staging_path.disable_cleanup(true);
            let replacement =
                Replacement { path: destination, directory, temporary_path: Arc::new(Some(staging_path).into()) };
            replacement.commit(&file, File::sync_all, &is_replaced, cancellation)
        };
        run_disk_job(None, commit).await
    }
}

struct Replacement {
    /// The file to replace, which is not a symbolic link.
    path: PathBuf,
    /// Opened in advance, because that can fail.
    directory: File,
    /// `None` for a file without a name, which the kernel removes even if the process is killed.
    temporary_path: Arc<Mutex<Option<TempPath>>>,
}

impl Replacement {
    fn create(path: PathBuf) -> io::Result<(File, Self)> {
        let (path, is_existing) = follow_links(path)?;
        let mode = if is_existing { 0o600 } else { 0o666 };
        let directory = File::open(get_directory(&path))?;
        #[cfg(target_os = "linux")]
        if let Some(file) = linux::create_unnamed_file(&directory, mode) {
            return Ok((file, Self { path, directory, temporary_path: Arc::default() }));
        }
        let permissions = Permissions::from_mode(mode);
        let (file, name) =
            tempfile::Builder::new().permissions(permissions).tempfile_in(get_directory(&path))?.into_parts();
        Ok((file, Self { path, directory, temporary_path: Arc::new(Some(name).into()) }))
    }

    /// The result's drop removes the temporary name, even if a job still has it. That is quick while the file is open.
    fn guard_temporary_path(&self) -> impl Drop + use<> {
        scopeguard::guard(self.temporary_path.clone(), |name| drop(name.lock().take()))
    }

    fn commit(
        self,
        file: &File,
        synchronize_file: impl Fn(&File) -> io::Result<()>,
        is_replaced: &Mutex<bool>,
        cancellation: &Cancellation,
    ) -> io::Result<()> {
        let Self { path, directory, temporary_path } = self;
        // With `fs.protected_hardlinks`, only the file's owner can link it, so this precedes the change of owner.
        #[cfg(target_os = "linux")]
        if temporary_path.lock().is_none() {
            cancellation.run_effect(|| {
                *temporary_path.lock() = Some(linux::link_unnamed_file(file, get_directory(&path))?);
                Ok(())
            })?;
        }
        let earlier_metadata = find_regular_file(&path)?;
        earlier_metadata.iter().try_for_each(|metadata| copy_access_rights(&path, metadata, file))?;
        // This follows the link: without a journal, nothing else writes the link count, and recovery removes a file whose count is 0.
        synchronize_file(file)?;
        // A drop waits for the rename, which must therefore not free a large file.
        #[cfg(target_os = "linux")]
        let _earlier_file = earlier_metadata.and_then(|metadata| linux::pin_large_file(&path, &metadata));
        let mut is_replaced = is_replaced.lock();
        cancellation.run_effect(|| {
            let temporary_path = temporary_path.lock().take().ok_or(ErrorKind::NotFound)?;
            temporary_path.persist(&path).map_err(|error| {
                // In a sticky directory, only the file's owner can remove the temporary name.
                _ = fchown(file, Some(rustix::process::geteuid().as_raw()), None);
                error.error
            })
        })?;
        *is_replaced = true;
        drop(is_replaced);
        match synchronize_file(&directory) {
            // Some file systems have no such operation.
            Err(error) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
                let message = format!("the file was replaced, but its directory could not be synchronized: {error}");
                Err(io::Error::new(error.kind(), message))
            }
            _ => Ok(()),
        }
    }
}

/// Returns the file that `path` names, and whether it exists.
fn follow_links(mut path: PathBuf) -> io::Result<(PathBuf, bool)> {
    // This also lets the kernel refuse a loop of links, or a link that this user may not follow.
    let is_existing = find_regular_file(&path)?.is_some();
    while let Ok(link_target) = path.read_link() {
        #[cfg(target_os = "linux")]
        linux::refuse_descriptor_link(get_directory(&path))?;
        path = get_directory(&path).join(link_target);
    }
    Ok((path, is_existing))
}

fn get_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Returns `None` if `path` does not exist.
fn find_regular_file(path: &Path) -> io::Result<Option<Metadata>> {
    match path.metadata() {
        Ok(metadata) if !metadata.is_file() => Err(io::Error::new(ErrorKind::InvalidInput, "not a regular file")),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Gives `file` the owner, group and permissions of `path`, or narrower permissions if this process cannot set the group.
fn copy_access_rights(path: &Path, metadata: &Metadata, file: &File) -> io::Result<()> {
    let mut mode = metadata.mode() & 0o777;
    let has_group = file.metadata()?.gid() == metadata.gid() || fchown(file, None, Some(metadata.gid())).is_ok();
    #[cfg(target_os = "linux")]
    if !linux::copy_access_list(path, file, has_group)? {
        mode &= 0o700;
    }
    if !has_group {
        // Any user may have moved between the group and the others.
        mode = (mode & 0o700) | (((mode >> 3) & mode & 0o7) * 0o11);
    }
    // A file system with fixed permissions refuses any change.
    if file.metadata()?.mode() & 0o777 != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    // Only a privileged process can do this. Any other one already has the content.
    _ = fchown(file, Some(metadata.uid()), None);
    Ok(())
}

#[cfg(target_os = "linux")]
mod linux {
    use std::os::fd::AsRawFd;

    use rustix::buffer::spare_capacity;
    use rustix::fs::{self, AtFlags, CWD, OFlags, XattrFlags};
    use rustix::io::Errno;

    use super::*;
    use crate::stream::descriptor::MAX_INLINE_CLOSE_BYTES;

    const ACCESS_LIST_NAME: &str = "system.posix_acl_access";
    const MAX_ATTRIBUTE_BYTES: usize = 64 * 1024;

    /// Replacing the file behind a link such as `/dev/stdout` would discard what is written to the descriptor.
    pub fn refuse_descriptor_link(link_directory: &Path) -> io::Result<()> {
        if fs::statfs(link_directory)?.f_type == fs::PROC_SUPER_MAGIC {
            return Err(io::Error::new(ErrorKind::InvalidInput, "a link to a file descriptor, not a regular file"));
        }
        Ok(())
    }

    /// Returns `None` if the file system does not support that, or `/proc` is not mounted.
    pub fn create_unnamed_file(directory: &File, mode: u32) -> Option<File> {
        let file = fs::openat(directory, ".", OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, mode.into());
        file.ok().map(File::from).filter(|file| format_descriptor_path(file).exists())
    }

    pub fn link_unnamed_file(file: &File, directory: &Path) -> io::Result<TempPath> {
        let source = format_descriptor_path(file);
        let create_link = |name: &Path| Ok(fs::linkat(CWD, &source, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
        Ok(tempfile::Builder::new().make_in(directory, create_link)?.into_temp_path())
    }

    pub fn pin_large_file(path: &Path, metadata: &Metadata) -> Option<OpenFile> {
        let open_path = || fs::open(path, OFlags::PATH | OFlags::CLOEXEC, fs::Mode::empty()).ok().map(File::from);
        (metadata.len() > MAX_INLINE_CLOSE_BYTES).then(open_path).flatten().map(OpenFile::new)
    }

    fn format_descriptor_path(file: &File) -> PathBuf {
        format!("/proc/self/fd/{}", file.as_raw_fd()).into()
    }

    /// Replaces the ACL that `file` has inherited. Returns false if `path` has one that `file` could not get.
    pub fn copy_access_list(path: &Path, file: &File, has_same_group: bool) -> io::Result<bool> {
        let is_present = |result| match result {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(false),
            result => result.map(|()| true),
        };
        let mut list = Vec::with_capacity(MAX_ATTRIBUTE_BYTES);
        is_present(fs::fremovexattr(file, ACCESS_LIST_NAME))?;
        let has_list = is_present(fs::getxattr(path, ACCESS_LIST_NAME, spare_capacity(&mut list)).map(drop))?;
        Ok(!has_list || has_same_group && fs::fsetxattr(file, ACCESS_LIST_NAME, &list, XattrFlags::empty()).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn link_count_is_synchronized_before_the_earlier_file_is_replaced() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("artifact");
        let (file, replacement) = Replacement::create(path.clone())?;
        let durable_link_count = Cell::new(0);
        let synchronize_file = |file: &File| {
            if !path.exists() && file.metadata()?.is_file() {
                durable_link_count.set(file.metadata()?.nlink());
            }
            Ok(())
        };
        replacement.commit(&file, synchronize_file, &Mutex::default(), &Cancellation::default())?;
        assert_eq!((durable_link_count.get(), path.exists()), (1, true));
        Ok(())
    }
}
