//! The hashing of a hosted file, and the file that keeps its hash tree across restarts.
//!
//! A tree file has the magic, the blob's hash, a checksum, and the tree in the pre-order layout of `bao-tree` with blocks of
//! 64 KiB. The checksum is the BLAKE3 hash of the hosted file's identity, the blob's hash and the tree. Every range is verified
//! before it is sent, so a tree that is wrong in spite of it only makes fetches fail.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;

use crate::content::{Content, create_tree_storage};
use crate::error::add_path;
use crate::layout::Layout;
use crate::storage::FileStorage;
use crate::{BlobError, Storage};

const MAGIC: &[u8; 32] = b"tercet blob hash tree, format 1\n";
const HEADER_BYTES: u64 = 96;

/// Returns the content of the regular file at `path`. It blocks.
pub(crate) fn load_file(
    path: &Path,
    tree_path: Option<&Path>,
    cancellation: &CancellationToken,
) -> Result<Content, BlobError> {
    let file = HostedFile::open(path).map_err(|error| error.add_path(path))?;
    let hash_file = |tree| file.compute_tree(tree, cancellation).map_err(|error| error.add_path(path));
    let Some(tree_path) = tree_path else { return hash_file(create_tree_storage(file.layout)?) };
    let add_tree_path = |error| add_path(error, tree_path);
    if let Some(content) = file.load_tree(tree_path).map_err(|error| error.add_path(tree_path))? {
        return Ok(content);
    }
    let directory = tree_path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let tree_file = tempfile::NamedTempFile::new_in(directory).map_err(add_tree_path)?;
    let content = hash_file(Arc::new(FileStorage::with_offset(tree_file.as_file().try_clone()?, HEADER_BYTES)))?;
    let hash = content.description().hash.0;
    let save_tree = || {
        let checksum = file.compute_checksum(hash, tree_file.as_file())?;
        tree_file.as_file().write_all_at(&[*MAGIC, hash.into(), checksum.into()].concat(), 0)?;
        tree_file.as_file().sync_data()?;
        Ok(tree_file.persist(tree_path)?)
    };
    save_tree().map_err(add_tree_path)?;
    Ok(content)
}

struct HostedFile {
    file: File,
    metadata: Metadata,
    layout: Layout,
}

impl HostedFile {
    fn open(path: &Path) -> Result<Self, BlobError> {
        let (file, metadata) = open_regular_file(path)?;
        Ok(Self { layout: Layout::new(metadata.len())?, file, metadata })
    }

    fn create_storage(&self) -> io::Result<Arc<dyn Storage>> {
        Ok(Arc::new(FileStorage::with_offset(self.file.try_clone()?, 0)))
    }

    fn compute_tree(&self, tree: Arc<dyn Storage>, cancellation: &CancellationToken) -> Result<Content, BlobError> {
        let length = self.layout.length();
        let result = Content::from_storage(self.create_storage()?, tree, length, cancellation);
        if self.file.metadata()?.modified()? != self.metadata.modified()? {
            return Err(io::Error::other("the file was modified while it was hashed").into());
        }
        // The files of `/proc` report a length of 0.
        if self.file.read_at(&mut [0], length)? > 0 {
            return Err(
                io::Error::other(format!("the file has more than its reported length of {length} bytes")).into()
            );
        }
        result
    }

    /// Returns `None` if the tree file is missing, damaged or outdated, and an error if it is another kind of file.
    fn load_tree(&self, tree_path: &Path) -> Result<Option<Content>, BlobError> {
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
        if self.compute_checksum(hash.into(), &tree_file)? != checksum {
            return Ok(None);
        }
        let tree = Arc::new(FileStorage::with_offset(tree_file, HEADER_BYTES));
        let content = Content::new(self.layout.describe(hash.into()), self.create_storage()?, tree)?;
        content.add_pieces(0..self.layout.piece_count());
        Ok(Some(content))
    }

    fn compute_checksum(&self, hash: blake3::Hash, mut tree_file: &File) -> io::Result<blake3::Hash> {
        let file = &self.metadata;
        let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()].map(i64::to_le_bytes);
        let mut hasher = blake3::Hasher::new();
        hasher.update([file.ino(), file.len()].map(u64::to_le_bytes).as_flattened()).update(times.as_flattened());
        tree_file.seek(SeekFrom::Start(HEADER_BYTES))?;
        Ok(hasher.update(hash.as_bytes()).update_reader(tree_file)?.finalize())
    }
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
