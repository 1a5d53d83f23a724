//! An open directory, whose files are reached through its descriptor.

use std::ffi::{OsStr, OsString};
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, AtFlags, Mode, OFlags};
use rustix::io::Errno;

use super::OpenFileId;

/// A move of the directory, or a mount or unmount at its path, does not change which files the methods reach.
pub struct Directory {
    file: File,
    path: PathBuf,
}

impl Directory {
    /// Opens the directory at `path`, which must be readable.
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let file = fs::open(&path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into();
        Ok(Self { file, path })
    }

    /// Opens `path`, after creating it and its ancestors with `mode` where they are missing. Their names are then durable.
    pub fn create(path: &Path, mode: u32) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(mode).create(path)?;
        // Any of these can be new. One that this process cannot open is not, nor is one on a read-only file system.
        for ancestor in path.canonicalize()?.ancestors().flat_map(Self::open) {
            match ancestor.synchronize() {
                Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => {}
                result => result?,
            }
        }
        Self::open(path)
    }

    /// Opens the subdirectory `name`, which must not be a symbolic link.
    pub fn open_directory(&self, name: impl AsRef<OsStr>) -> io::Result<Self> {
        let file = self.open_file(&name, OFlags::DIRECTORY | OFlags::NOFOLLOW, 0)?;
        Ok(Self { file, path: self.path.join(name.as_ref()) })
    }

    /// Returns the absolute path at which it was opened.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns its descriptor.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Fails unless [`path`](Self::path) still names this directory.
    pub fn check_path(&self) -> io::Result<()> {
        if OpenFileId::new(&self.path.metadata()?) == OpenFileId::read(&self.file)? {
            return Ok(());
        }
        Err(io::Error::other(format!("{:?} has been unmounted or replaced", self.path)))
    }

    /// Opens `name` with `flags` and `O_CLOEXEC`. A file that this creates gets `mode`.
    pub fn open_file(&self, name: impl AsRef<OsStr>, flags: OFlags, mode: u32) -> io::Result<File> {
        Ok(fs::openat(&self.file, name.as_ref(), flags | OFlags::CLOEXEC, Mode::from_bits_truncate(mode as _))?.into())
    }

    /// Returns whether `name` exists and is `file`. It opens no descriptor.
    pub fn has_file(&self, name: impl AsRef<OsStr>, file: &File) -> io::Result<bool> {
        let opened = fs::fstat(file)?;
        match fs::statat(&self.file, name.as_ref(), AtFlags::empty()) {
            Ok(named) => Ok((named.st_dev, named.st_ino) == (opened.st_dev, opened.st_ino)),
            Err(Errno::NOENT) => Ok(false),
            Err(errno) => Err(errno.into()),
        }
    }

    /// Returns the names of its entries, without `.` and `..`.
    pub fn list_names(&self) -> io::Result<impl Iterator<Item = io::Result<OsString>> + use<>> {
        let names = fs::Dir::read_from(&self.file)?
            .map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned()));
        Ok(names.filter(|name| !name.as_ref().is_ok_and(|name| name == "." || name == "..")))
    }

    /// Renames a file within this directory. That is durable after [`synchronize`](Self::synchronize).
    pub fn rename_file(&self, old_name: impl AsRef<OsStr>, new_name: impl AsRef<OsStr>) -> io::Result<()> {
        Ok(fs::renameat(&self.file, old_name.as_ref(), &self.file, new_name.as_ref())?)
    }

    /// Removes `name`, if it exists. That is durable after [`synchronize`](Self::synchronize).
    pub fn remove_file(&self, name: impl AsRef<OsStr>) -> io::Result<()> {
        match fs::unlinkat(&self.file, name.as_ref(), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Makes its entries durable.
    pub fn synchronize(&self) -> io::Result<()> {
        match self.file.sync_all() {
            // Some file systems have no such operation.
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
            result => result,
        }
    }
}
