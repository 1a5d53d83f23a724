//! The private directory of one user's partial files, beside their destinations.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rustix::fs::{AtFlags, Mode, mkdirat, statat, unlinkat};
use rustix::io::Errno;
use tercet::__private::{Directory, StagedFile};

/// A further name is used only if the earlier ones belong to another user, and cannot be removed.
const NAME_COUNT: usize = 4;
/// The length of the hash that starts the name of each partial file.
pub(super) const STEM_LENGTH: usize = 32;

#[derive(derive_more::Deref)]
pub(super) struct PartialDirectory {
    #[deref]
    directory: Arc<Directory>,
    parent: Arc<Directory>,
    name: String,
}

enum Entry {
    Absent,
    Private(PartialDirectory),
    /// Another user could have created it in order to read or replace the files.
    Foreign,
}

impl PartialDirectory {
    /// Opens or creates it in `parent`. Another fetch can remove it again while it is empty.
    pub fn create(parent: &Arc<Directory>) -> io::Result<Self> {
        for name in list_names() {
            let mut may_replace = true;
            loop {
                match mkdirat(parent.as_file(), &name, Mode::RWXU) {
                    Err(Errno::EXIST) => {}
                    result => result?,
                }
                match Self::open(parent, &name)? {
                    Entry::Private(directory) => return Ok(directory),
                    Entry::Absent => {}
                    Entry::Foreign if may_replace && remove_foreign_directory(parent, &name) => may_replace = false,
                    Entry::Foreign => break,
                }
            }
        }
        let message = format!("{:?} all belong to other users", Vec::from_iter(list_names()));
        Err(io::Error::new(ErrorKind::PermissionDenied, message))
    }

    /// Opens those that exist in `parent`.
    pub fn open_all(parent: &Arc<Directory>) -> impl Iterator<Item = io::Result<Self>> {
        list_names().filter_map(|name| match Self::open(parent, &name) {
            Ok(Entry::Private(directory)) => Some(Ok(directory)),
            Ok(Entry::Absent | Entry::Foreign) => None,
            Err(error) => Some(Err(error)),
        })
    }

    /// Returns the names of the partial files that start with `prefix`, by their stem.
    pub fn list_files(&self, prefix: &str) -> io::Result<HashMap<String, Vec<String>>> {
        list_files(&self.directory, prefix)
    }

    pub fn remove_if_empty(&self) {
        _ = unlinkat(self.parent.as_file(), &self.name, AtFlags::REMOVEDIR);
    }

    fn open(parent: &Arc<Directory>, name: &str) -> io::Result<Entry> {
        let directory = match parent.open_directory(name) {
            Err(error) => {
                return match Errno::from_io_error(&error) {
                    Some(Errno::NOENT) => Ok(Entry::Absent),
                    Some(Errno::NOTDIR | Errno::LOOP) => Ok(Entry::Foreign),
                    Some(Errno::ACCESS) => match statat(parent.as_file(), name, AtFlags::SYMLINK_NOFOLLOW) {
                        Ok(status) if !is_own_user(parent, status.st_uid)? => Ok(Entry::Foreign),
                        _ => Err(error),
                    },
                    _ => Err(error),
                };
            }
            Ok(directory) => directory,
        };
        if !is_own_user(parent, directory.as_file().metadata()?.uid())? {
            return Ok(Entry::Foreign);
        }
        Ok(Entry::Private(Self { directory: directory.into(), parent: parent.clone(), name: name.into() }))
    }
}

/// Some file systems give the files of every user to one owner, which only a new file reveals.
fn is_own_user(parent: &Arc<Directory>, user_id: u32) -> io::Result<bool> {
    Ok(user_id == rustix::process::geteuid().as_raw()
        || user_id == StagedFile::create(parent, ".tmp", 0o600)?.file().metadata()?.uid())
}

/// Removes only partial files, since its owner can have given any directory this name. Returns whether it is gone.
fn remove_foreign_directory(parent: &Directory, name: &str) -> bool {
    if let Ok(directory) = parent.open_directory(name) {
        let names = list_files(&directory, "").unwrap_or_default().into_values().flatten();
        names.for_each(|name| _ = directory.remove_file(name));
    }
    matches!(unlinkat(parent.as_file(), name, AtFlags::REMOVEDIR), Ok(()) | Err(Errno::NOENT))
}

fn list_files(directory: &Directory, prefix: &str) -> io::Result<HashMap<String, Vec<String>>> {
    let mut files = HashMap::<_, Vec<_>>::new();
    for name in directory.list_names()? {
        if let Ok(name) = OsString::into_string(name?)
            && name.starts_with(prefix)
            && let Some((stem, extension)) = name.split_once('.')
            && stem.len() == STEM_LENGTH
            && stem.bytes().all(|byte| byte.is_ascii_hexdigit())
            && (matches!(extension, "tree" | "wait") || is_data_file(extension))
        {
            files.entry(stem.to_owned()).or_default().push(name);
        }
    }
    Ok(files)
}

pub(super) fn is_data_file(name: &str) -> bool {
    name.ends_with(".data")
}

fn list_names() -> impl Iterator<Item = String> {
    let name = format!(".tercet-partial-{}", rustix::process::geteuid().as_raw());
    (0..NAME_COUNT).map(move |index| if index == 0 { name.clone() } else { format!("{name}-{index}") })
}
