//! The hashing of a hosted file, and the file that keeps its hash tree across restarts.
//!
//! A tree file has the magic, the blob's hash, a checksum, the tree in the pre-order layout of `bao-tree` with blocks of
//! 64 KiB, and the hosted file's change time, which release 0.4.0 omits. The checksum is the BLAKE3 hash of the hosted file's
//! version, the blob's hash and all that follows it. Every range is verified before it is sent, and a mismatch removes the tree file.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tercet::__private::{Destination, OpenFileId};
use tokio_util::sync::CancellationToken;

use crate::content::{Content, create_tree_storage};
use crate::error::add_path;
use crate::layout::Layout;
use crate::storage::FileStorage;
use crate::{BlobError, Storage};

const MAGIC: &[u8; 32] = b"tercet blob hash tree, format 1\n";
const HEADER_BYTES: u64 = 96;

/// Seconds and nanoseconds, in little-endian order.
type ChangeTime = [[u8; 8]; 2];

#[expect(clippy::large_enum_variant, reason = "it is only returned and unpacked")]
pub(crate) enum LoadedFile {
    Current(Content),
    Unconfirmed(UnconfirmedTree),
}

/// Only the file's change time differs. A link or `chgrp` does that, but so does an overwrite by `cp -p`.
pub(crate) struct UnconfirmedTree {
    file: HostedFile,
    tree_path: PathBuf,
    stored_content: Content,
}

/// Returns the content of the regular file at `path`. It blocks.
pub(crate) fn load_file(
    path: &Path,
    tree_path: Option<&Path>,
    cancellation: &CancellationToken,
) -> Result<LoadedFile, BlobError> {
    let file = HostedFile::open(path).map_err(|error| error.add_path(path))?;
    let Some(tree_path) = tree_path else {
        return file.compute_tree(create_tree_storage(file.layout)?, cancellation).map(LoadedFile::Current);
    };
    let tree_path = std::path::absolute(tree_path)?;
    Ok(match file.load_tree(&tree_path).map_err(|error| error.add_path(&tree_path))? {
        Some((content, changed_at)) if changed_at == file.get_change_time() => LoadedFile::Current(content),
        Some((stored_content, _)) => LoadedFile::Unconfirmed(UnconfirmedTree { file, tree_path, stored_content }),
        None => LoadedFile::Current(file.save_tree(&tree_path, cancellation)?),
    })
}

impl UnconfirmedTree {
    /// Hashes the file again. If that fails, it returns the stored tree, against which each range is still verified. It blocks.
    pub fn rebuild(self, cancellation: &CancellationToken) -> Content {
        let Self { file, tree_path, stored_content } = self;
        let result = file.save_tree(&tree_path, cancellation).or_else(|error| {
            if !cancellation.is_cancelled() {
                tracing::warn!(%error, "the hash tree of a blob could not be renewed");
            }
            file.compute_tree(create_tree_storage(file.layout)?, cancellation)
        });
        result.unwrap_or(stored_content)
    }
}

struct HostedFile {
    file: Arc<File>,
    path: PathBuf,
    metadata: Metadata,
    layout: Layout,
}

impl HostedFile {
    fn open(path: &Path) -> Result<Self, BlobError> {
        let (file, metadata) = open_regular_file(path)?;
        Ok(Self { layout: Layout::new(metadata.len())?, file: file.into(), path: path.into(), metadata })
    }

    fn create_storage(&self) -> Arc<dyn Storage> {
        Arc::new(FileStorage::with_offset(self.file.clone(), 0))
    }

    fn compute_tree(&self, tree: Arc<dyn Storage>, cancellation: &CancellationToken) -> Result<Content, BlobError> {
        let result = Content::from_storage(self.create_storage(), tree, self.layout.length(), cancellation);
        self.check_version().map_err(BlobError::from).and(result).map_err(|error| error.add_path(&self.path))
    }

    fn check_version(&self) -> io::Result<()> {
        let length = self.layout.length();
        if self.file.metadata()?.modified()? != self.metadata.modified()? {
            return Err(io::Error::other("the file was modified while it was hashed"));
        }
        // The files of `/proc` report a length of 0.
        if self.file.read_at(&mut [0], length)? > 0 {
            return Err(io::Error::other(format!("the file has more than its reported length of {length} bytes")));
        }
        Ok(())
    }

    /// Hashes the file, and replaces `tree_path`.
    fn save_tree(&self, tree_path: &Path, cancellation: &CancellationToken) -> Result<Content, BlobError> {
        // A write through `mmap` advances the times only if its page is clean.
        match self.file.sync_data() {
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) => {}
            result => result.map_err(|error| add_path(error, &self.path))?,
        }
        let create_file = || {
            let destination = Destination::open(tree_path)?;
            let staged = destination.create_private_file()?;
            Ok((Arc::new(staged.file().try_clone()?), staged, destination))
        };
        let (tree_file, staged, destination) = create_file().map_err(|error| add_path(error, tree_path))?;
        let tree = Arc::new(FileStorage::with_offset(tree_file.clone(), HEADER_BYTES));
        let content = self.compute_tree(tree, cancellation)?;
        let (hash, changed_at) = (content.description().hash.0, self.get_change_time());
        let commit_file = || {
            staged.file().write_all_at(changed_at.as_flattened(), self.compute_tree_end())?;
            let checksum = self.compute_checksum(hash, changed_at, &tree_file)?;
            staged.file().write_all_at(&[*MAGIC, hash.into(), checksum.into()].concat(), 0)?;
            destination.commit_file(&staged)?;
            remove_on_change(content, tree_path, &tree_file)
        };
        Ok(commit_file().map_err(|error| add_path(error, tree_path))?)
    }

    /// Returns the content, and the change time that the file had when it was hashed.
    ///
    /// Returns `None` if the tree file is missing, damaged or outdated, and an error if it is another kind of file.
    fn load_tree(&self, tree_path: &Path) -> Result<Option<(Content, ChangeTime)>, BlobError> {
        let (mut tree_file, metadata) = match open_regular_file(tree_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut header = [[0; 32]; 3];
        let has_header = tree_file.read_exact(header.as_flattened_mut()).is_ok();
        let [magic, hash, checksum] = header;
        if metadata.len() > 0 && !(has_header && magic == *MAGIC) {
            return Err(
                io::Error::new(ErrorKind::InvalidData, "not the hash tree of a blob, so it is not replaced").into()
            );
        }
        let mut changed_at = ChangeTime::default();
        if tree_file.read_exact_at(changed_at.as_flattened_mut(), self.compute_tree_end()).is_err() {
            changed_at = self.get_change_time();
        }
        if self.compute_checksum(hash.into(), changed_at, &tree_file)? != checksum {
            return Ok(None);
        }
        let tree_file = Arc::new(tree_file);
        let tree = Arc::new(FileStorage::with_offset(tree_file.clone(), HEADER_BYTES));
        let content = Content::new(self.layout.describe(hash.into()), self.create_storage(), tree)?;
        content.add_pieces(0..self.layout.piece_count());
        Ok(Some((remove_on_change(content, tree_path, &tree_file)?, changed_at)))
    }

    fn compute_tree_end(&self) -> u64 {
        HEADER_BYTES + self.layout.tree().outboard_size()
    }

    fn get_change_time(&self) -> ChangeTime {
        [self.metadata.ctime(), self.metadata.ctime_nsec()].map(i64::to_le_bytes)
    }

    fn compute_checksum(
        &self,
        hash: blake3::Hash,
        changed_at: ChangeTime,
        mut tree_file: &File,
    ) -> io::Result<blake3::Hash> {
        let (file, mut hasher) = (&self.metadata, blake3::Hasher::new());
        hasher.update([file.ino(), file.len()].map(u64::to_le_bytes).as_flattened());
        hasher.update([file.mtime(), file.mtime_nsec()].map(i64::to_le_bytes).as_flattened());
        tree_file.seek(SeekFrom::Start(HEADER_BYTES))?;
        Ok(hasher.update(changed_at.as_flattened()).update(hash.as_bytes()).update_reader(tree_file)?.finalize())
    }
}

/// Makes `content`, which keeps `tree_file` open, remove that file if it contradicts the data.
fn remove_on_change(content: Content, tree_path: &Path, tree_file: &File) -> io::Result<Content> {
    let (tree_path, id) = (tree_path.to_owned(), OpenFileId::read(tree_file)?);
    Ok(content.with_change_handler(move || {
        if tree_path.metadata().is_ok_and(|metadata| OpenFileId::new(&metadata) == id) {
            _ = tree_path.canonicalize().and_then(std::fs::remove_file);
        }
    }))
}

fn open_regular_file(path: &Path) -> io::Result<(File, Metadata)> {
    // Without `O_NONBLOCK`, opening a named pipe waits for a writer.
    let file = File::options().read(true).custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32).open(path)?;
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::new(ErrorKind::InvalidInput, "not a regular file"));
    }
    Ok((file, metadata))
}
