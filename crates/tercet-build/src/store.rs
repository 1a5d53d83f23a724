//! A directory of blobs, each named by its digest, and of small records, each named by a key.

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tercet::{ByteStream, Bytes};

use crate::{BuildError, Digest, HashFunction, Key, Result, placement::MAX_MISPLACED_KEYS, run_blocking};

/// The prefix of the name of a file that is still being written.
const UPLOAD_PREFIX: &str = "upload-";
const SHA256_PREFIX: &str = "sha256-";
const RECORD_EXTENSION: &str = "record";

/// Stores blobs and records. Whatever it has confirmed survives a power loss.
#[derive(Clone)]
pub struct Store {
    directory: Arc<Path>,
    /// The files whose directory entries are not yet durable. Its lock also orders renames with removals.
    unsynced_paths: Arc<Mutex<Vec<PathBuf>>>,
}

impl Store {
    /// Opens or creates the store in `directory`, and removes the uploads that a crash interrupted.
    pub fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(UPLOAD_PREFIX) {
                fs::remove_file(entry.path())?;
            }
        }
        // Any of these can be new. One that this process cannot open is not.
        for ancestor in directory.canonicalize()?.ancestors().flat_map(File::open) {
            ancestor.sync_all()?;
        }
        Ok(Self { directory: directory.into(), unsynced_paths: Arc::default() })
    }

    /// Returns those of `digests` that are stored durably.
    pub async fn find_blobs(&self, mut digests: Vec<Digest>) -> Result<Vec<Digest>> {
        let store = self.clone();
        run_blocking(move || {
            digests.retain(|&digest| store.locate_file(digest).metadata().is_ok_and(|file| file.len() == digest.size));
            if digests.iter().any(|&digest| store.unsynced_paths.lock().contains(&store.locate_file(digest))) {
                store.sync_directory()?;
            }
            Ok(digests)
        })
        .await
    }

    /// Returns up to [`MAX_MISPLACED_KEYS`] of the stored keys for which `is_selected` is true.
    pub async fn list_keys(&self, is_selected: impl Fn(&Key) -> bool + Send + 'static) -> Result<Vec<Key>> {
        let directory = self.directory.clone();
        run_blocking(move || {
            let keys = directory
                .read_dir()?
                .filter_map(|entry| entry.map(|entry| parse_key(&entry).filter(&is_selected)).transpose());
            Ok(keys.take(MAX_MISPLACED_KEYS).collect::<io::Result<_>>()?)
        })
        .await
    }

    /// Verifies the whole blob `digest`, and returns its content from `offset` on.
    ///
    /// A corrupt blob is removed and reported as missing, so that the client uploads or builds it again.
    pub async fn read_blob(&self, digest: Digest, offset: u64) -> Result<ByteStream> {
        let (store, path) = (self.clone(), self.locate_file(digest));
        run_blocking(move || match File::open(&path) {
            Ok(mut file) if file.metadata()?.len() == digest.size => {
                if Digest::hash_reader(digest.function, &file)? != digest {
                    store.remove_corrupt_file(&path, &file)?;
                    return Err(BuildError::Missing(vec![digest]));
                }
                file.seek(SeekFrom::Start(offset))?;
                Ok(ByteStream::from_file(file))
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Err(BuildError::Missing(vec![digest])),
        })
        .await
    }

    /// Stores `data` as the blob `digest`. A stream that fails, or has another digest, stores nothing.
    pub async fn write_blob(&self, digest: Digest, data: ByteStream) -> Result<()> {
        match self.write_file(self.locate_file(digest), digest.verify_stream(data)).await {
            Err(BuildError::Corrupt(message)) => Err(BuildError::InvalidArgument(message)),
            result => result,
        }
    }

    /// Returns the record of `key`.
    pub async fn read_record(&self, key: Digest) -> Result<Option<Bytes>> {
        match tokio::fs::read(self.locate_record(key)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            record => Ok(Some(record?.into())),
        }
    }

    /// Replaces the record of `key`.
    pub async fn write_record(&self, key: Digest, record: Bytes) -> Result<()> {
        self.write_file(self.locate_record(key), record.into()).await
    }

    async fn write_file(&self, path: PathBuf, data: ByteStream) -> Result<()> {
        let (store, directory) = (self.clone(), self.directory.clone());
        let upload = run_blocking(|| Ok(NamedTempFile::with_prefix_in(UPLOAD_PREFIX, directory)?)).await?;
        data.write_to_file(upload.as_file().try_clone()?).await?;
        run_blocking(move || {
            upload.as_file().sync_all()?;
            let mut unsynced_paths = store.unsynced_paths.lock();
            upload.persist(&path).map_err(io::Error::from)?;
            unsynced_paths.push(path.clone());
            drop(unsynced_paths);
            store.sync_directory()?;
            store.unsynced_paths.lock().retain(|unsynced_path| *unsynced_path != path);
            Ok(())
        })
        .await
    }

    /// Removes `path`, unless an upload has replaced `file` there.
    fn remove_corrupt_file(&self, path: &Path, file: &File) -> io::Result<()> {
        let (inode, _lock) = (file.metadata()?.ino(), self.unsynced_paths.lock());
        if path.metadata().is_ok_and(|metadata| metadata.ino() == inode) {
            tracing::warn!(?path, "removing a blob that does not match its digest");
            fs::remove_file(path)?;
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    fn locate_file(&self, digest: Digest) -> PathBuf {
        let prefix = match digest.function {
            HashFunction::Blake3 => "",
            HashFunction::Sha256 => SHA256_PREFIX,
        };
        self.directory.join(format!("{prefix}{}", hex::encode(digest.hash)))
    }

    fn locate_record(&self, key: Digest) -> PathBuf {
        self.locate_file(key).with_extension(format!("{}.{RECORD_EXTENSION}", key.size))
    }
}

/// Returns the key of a blob's or record's file, or `None` for any other file.
fn parse_key(entry: &fs::DirEntry) -> Option<Key> {
    let name = entry.file_name().into_string().ok()?;
    let (function, name) =
        name.strip_prefix(SHA256_PREFIX).map_or((HashFunction::Blake3, &*name), |name| (HashFunction::Sha256, name));
    let parts = Vec::from_iter(name.split('.'));
    let hash = hex::FromHex::from_hex(parts[0]).ok()?;
    match parts[1..] {
        [] => Some(Key::Blob(Digest { function, hash, size: entry.metadata().ok()?.len() })),
        [size, RECORD_EXTENSION] => Some(Key::Record(Digest { function, hash, size: size.parse().ok()? })),
        _ => None,
    }
}
