//! The file that a save replaces, and the access rights that the new file takes from it.

use std::ffi::OsString;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::blocking::Cancellation;
use super::descriptor::OpenFile;
use crate::disk::{Directory, DurableFile, StagedFile};

const TEMPORARY_PREFIX: &str = ".tmp";

/// A name in an open directory, which is a regular file or does not exist. Its methods block.
pub struct Destination {
    /// The directory of the file, after symbolic links were followed.
    pub directory: Arc<Directory>,
    /// The file's name there.
    pub name: OsString,
    is_existing: bool,
}

impl Destination {
    /// Returns the file that a save to `path` replaces, or the error of such a save.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (path, is_existing) = follow_links(std::path::absolute(path)?)?;
        let Some(name) = path.file_name().filter(|name| path.as_os_str().as_bytes().ends_with(name.as_bytes())) else {
            return Err(io::Error::new(ErrorKind::NotADirectory, "the path ends in a slash, so it cannot name a file"));
        };
        Ok(Self { directory: Directory::open(get_directory(&path))?.into(), name: name.into(), is_existing })
    }

    /// Creates a file for [`commit_file`](Self::commit_file) that only its owner can read, unless it replaces another.
    pub fn create_private_file(&self) -> io::Result<StagedFile> {
        let (file, name) = self.create_file(0o600)?;
        Ok(StagedFile::new(DurableFile::new(file).into(), self.directory.clone(), name))
    }

    /// Durably replaces this file with `staged`.
    pub fn commit_file(&self, staged: &StagedFile) -> io::Result<()> {
        self.prepare_file(staged, &Cancellation::default())?;
        staged.commit(&self.directory, &self.name)
    }

    /// Creates a file beside this one. Where possible it has no name, so the kernel removes it even if the process is killed.
    pub(super) fn create_file(&self, mode: u32) -> io::Result<(File, Option<OsString>)> {
        let mode = if self.is_existing { 0o600 } else { mode };
        #[cfg(target_os = "linux")]
        if let Some(file) = linux::create_unnamed_file(&self.directory, mode) {
            return Ok((file, None));
        }
        StagedFile::create_file(&self.directory, TEMPORARY_PREFIX, mode).map(|(file, name)| (file, Some(name)))
    }

    /// Gives `staged` a name, and the access rights of the earlier file.
    pub(super) fn prepare_file(&self, staged: &StagedFile, cancellation: &Cancellation) -> io::Result<()> {
        // With `fs.protected_hardlinks`, only the file's owner can link it, so this precedes the change of owner.
        #[cfg(target_os = "linux")]
        if staged.name().is_none() {
            let source = linux::format_descriptor_path(staged.file());
            cancellation.run_effect(|| staged.link_file(&source, TEMPORARY_PREFIX))?;
        }
        let path = self.directory.path().join(&self.name);
        find_regular_file(&path)?.map_or(Ok(()), |metadata| copy_access_rights(&path, &metadata, staged.file()))
    }

    /// Keeps a large earlier file from being freed by its replacement, which would then take long.
    pub(super) fn pin_earlier_file(&self) -> Option<OpenFile> {
        cfg_select! {
            target_os = "linux" => { linux::pin_large_file(&self.directory.path().join(&self.name)) }
            _ => { None }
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
    use rustix::fs::{self, OFlags, XattrFlags};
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
    pub fn create_unnamed_file(directory: &Directory, mode: u32) -> Option<File> {
        let file = directory.open_file(".", OFlags::TMPFILE | OFlags::RDWR, mode);
        file.ok().filter(|file| format_descriptor_path(file).exists())
    }

    pub fn pin_large_file(path: &Path) -> Option<OpenFile> {
        let open_path = || fs::open(path, OFlags::PATH | OFlags::CLOEXEC, fs::Mode::empty()).ok().map(File::from);
        (path.metadata().ok()?.len() > MAX_INLINE_CLOSE_BYTES).then(open_path).flatten().map(OpenFile::new)
    }

    pub fn format_descriptor_path(file: &File) -> PathBuf {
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
