//! A directory of blobs, each named by its digest, and of small records, each named by a key.

mod inventory;

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use rustix::io::Errno;
use tercet::{
    __private::{Directory, FileId, StagedFile},
    ByteStream, FileOptions, Node,
};
use tokio::{runtime::Runtime, sync::watch};
use tokio_util::sync::CancellationToken;

use self::inventory::{Inventory, NameHash};
use crate::{
    BuildError, Digest, HashFunction, Key, Record, RecordCopy, Result,
    disk::{DiskState, ReadMonitor, check_disk, describe_stall, monitor_disk, probe_disk},
    run_blocking,
};

/// The prefix of the name of a file that is still being written.
const UPLOAD_PREFIX: &str = "upload-";
/// The number of letters and digits after it: random ones, or the hash of a blob that is being imported.
const UPLOAD_SUFFIX_LENGTHS: [usize; 2] = [6, 64];
const SHA256_PREFIX: &str = "sha256-";
const RECORD_EXTENSION: &str = "record";
/// The file of the shard map.
const MAP_FILE: &str = "node.map";
/// Holds the space for the next map, so that shards can join a cluster whose disks are full.
const MAP_RESERVE_FILE: &str = "node.map.reserve";
/// A map of a thousand shards fits.
const MAP_RESERVE_BYTES: usize = 256 << 10;

/// Runs all writes. On a stalled disk they block its threads, and leave those of the reads.
static WRITE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("the runtime for writes starts"));

/// Stores blobs and records. Whatever it has confirmed survives a power loss.
#[derive(Clone)]
pub struct Store {
    directory: Arc<Directory>,
    /// The files whose directory entries are not yet durable.
    unsynced_paths: Arc<Mutex<Vec<PathBuf>>>,
    /// Orders renames with removals. No search takes it, because a stalled disk blocks its holder.
    rename_lock: Arc<Mutex<()>>,
    inventory: Arc<Inventory>,
    reads: Arc<ReadMonitor>,
    /// While it is set, writes fail at once, so that they go to other shards.
    is_stalled: watch::Sender<bool>,
    /// The error of the latest probe of the disk, unless it was a lack of space.
    disk_failure: Arc<Mutex<Option<String>>>,
}

impl Store {
    /// Opens or creates the store in `directory`, and removes the uploads that a crash interrupted.
    pub fn open(directory: &Path) -> io::Result<Self> {
        LazyLock::force(&WRITE_RUNTIME);
        let (directory, inventory) = (Directory::create(directory, 0o777)?, Inventory::default());
        for name in directory.list_names()? {
            let name = name?;
            if is_upload_name(&name.to_string_lossy()) {
                // A read-only disk still serves its blobs.
                _ = directory.remove_file(name);
            } else if name.to_str().and_then(parse_file_name).is_some() {
                inventory.add_file(inventory.hash_name(&name));
            }
        }
        Ok(Self {
            directory: directory.into(),
            unsynced_paths: Arc::default(),
            rename_lock: Arc::default(),
            inventory: inventory.into(),
            reads: Arc::default(),
            is_stalled: watch::Sender::new(false),
            disk_failure: Arc::default(),
        })
    }

    /// Fails the health check of `node` while the disk fails or stalls. It never returns.
    pub async fn report_health(self, node: Node) {
        let report_state = |state| {
            self.is_stalled.send_replace(matches!(state, DiskState::Stalled(_)));
            *self.disk_failure.lock() = match &state {
                DiskState::Working | DiskState::Full(_) => None,
                DiskState::Failed(error) | DiskState::Stalled(error) => Some(error.to_string()),
            };
            node.set_unavailable(match state {
                DiskState::Working => self.reads.find_stall(),
                DiskState::Full(error) | DiskState::Failed(error) | DiskState::Stalled(error) => {
                    Some(format!("cannot store blobs: {error}"))
                }
            });
        };
        monitor_disk(self.directory.clone(), report_state).await
    }

    /// Fails if the latest probe has found the disk to be failed, read-only or stalled.
    pub fn check_disk_state(&self) -> Result<()> {
        self.disk_failure.lock().clone().map_or(Ok(()), |error| Err(BuildError::Io(error)))
    }

    /// Fails unless the disk can take `size` more bytes.
    pub async fn check_space(&self, size: u64) -> Result<()> {
        self.abandon_if_stalled(check_disk(self.directory.clone(), size)).await
    }

    /// Returns what [`Self::write_map_file`] has stored.
    pub fn load_map_file(&self) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.directory.path().join(MAP_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_file_unreadable(&error) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Replaces the content of [`MAP_FILE`] durably.
    pub async fn write_map_file(&self, content: String) -> Result<()> {
        let (store, content) = (self.clone(), tercet::Bytes::from(content));
        self.abandon_if_stalled(async move {
            let [path, reserve_path] = [MAP_FILE, MAP_RESERVE_FILE].map(|name| store.directory.path().join(name));
            let write_map = || {
                let content = content.clone();
                store.write_file(path.clone(), move |_| Ok(content.into()), |_| Ok(true))
            };
            if let Err(error) = write_map().await {
                let reserve_path = reserve_path.clone();
                store.access_files(move || fs::remove_file(reserve_path).map_err(|_| error)).await?;
                write_map().await?;
            }
            store.reserve_map_space().await;
            Ok(())
        })
        .await
    }

    /// Extends [`MAP_RESERVE_FILE`] as far as the disk allows.
    async fn reserve_map_space(&self) {
        let path = self.directory.path().join(MAP_RESERVE_FILE);
        let extend_file = move || {
            let mut file = File::options().create(true).append(true).open(path)?;
            // A file system can compress zeros.
            let mut content = vec![0; MAP_RESERVE_BYTES.saturating_sub(file.metadata()?.len() as usize)];
            rand::fill(&mut content[..]);
            Ok(file.write_all(&content)?)
        };
        _ = self.access_files(extend_file).await;
    }

    /// Returns a receiver of [`Self::count_damage`].
    pub fn subscribe_to_damage(&self) -> watch::Receiver<u64> {
        self.inventory.damage.subscribe()
    }

    /// Returns the number of times that this process has found files to be damaged or deleted.
    pub fn count_damage(&self) -> u64 {
        *self.inventory.damage.borrow()
    }

    /// Returns whether this process has found the file of `key` to be damaged, and has not stored it since.
    pub fn is_damaged(&self, key: Key) -> bool {
        let locate_key = || match key {
            Key::Blob(digest) => self.locate_file(digest),
            Key::Record(digest) => self.locate_record(digest),
        };
        self.has_damaged_file() && self.inventory.is_damaged(self.inventory.hash_path(&locate_key()))
    }

    /// Returns whether this process has found any file to be damaged, and has not stored it since.
    pub fn has_damaged_file(&self) -> bool {
        self.inventory.has_damage()
    }

    /// Returns whether the blob `digest` is certainly stored. For a new one, it does not access the disk.
    pub async fn has_blob(&self, digest: Digest) -> bool {
        let store = self.clone();
        let search = async move { store.find_blobs(vec![digest]).await };
        self.inventory.is_stored(self.inventory.hash_path(&self.locate_file(digest)))
            && self.abandon_if_stalled(search).await.is_ok_and(|found_digests| !found_digests.is_empty())
    }

    /// Returns those of `digests` that are stored durably.
    pub async fn find_blobs(&self, digests: Vec<Digest>) -> Result<Vec<Digest>> {
        let store = self.clone();
        self.access_files(move || {
            let mut found_digests = Vec::new();
            for digest in digests {
                if store.inspect_blob(digest)?.is_some() && !store.is_damaged(Key::Blob(digest)) {
                    found_digests.push(digest);
                }
            }
            if found_digests.iter().any(|&digest| store.unsynced_paths.lock().contains(&store.locate_file(digest))) {
                store.directory.synchronize()?;
            }
            Ok(found_digests)
        })
        .await
    }

    /// Returns the blobs and records whose hashes satisfy `is_selected`. Dropping the future ends the scan.
    ///
    /// It also detects each deleted file.
    pub async fn list_files(&self, is_selected: impl Fn(Digest) -> bool + Send + 'static) -> Result<Vec<Key>> {
        let (store, token) = (self.clone(), CancellationToken::new());
        let _cancel_guard = token.clone().drop_guard();
        self.access_files(move || {
            let (mut keys, mut unseen_names) = (Vec::new(), store.inventory.list_stored());
            for name in store.directory.list_names()? {
                let name = Some(name?).filter(|_| !token.is_cancelled()).ok_or(BuildError::Cancelled)?;
                unseen_names.remove(&store.inventory.hash_name(&name));
                match name.to_str().and_then(parse_file_name).filter(|key| is_selected(key.digest())) {
                    Some(Key::Blob(digest)) => {
                        let metadata = store.read_blob_metadata(&store.directory.path().join(name))?;
                        keys.extend(metadata.map(|metadata| Key::Blob(Digest { size: metadata.len(), ..digest })));
                    }
                    key => keys.extend(key),
                }
            }
            store.confirm_deletions(unseen_names)?;
            Ok(keys)
        })
        .await
    }

    /// A listing can miss a file that is replaced meanwhile, so only those of `names` count that a second one misses too.
    fn confirm_deletions(&self, mut names: HashSet<NameHash>) -> io::Result<()> {
        if !names.is_empty() {
            for name in self.directory.list_names()? {
                names.remove(&self.inventory.hash_name(&name?));
            }
            self.inventory.record_deletions(names);
        }
        Ok(())
    }

    /// Returns the content of the blob `digest`, which the receiver must verify.
    pub async fn open_unverified_blob(&self, digest: Digest) -> Result<ByteStream> {
        let path = self.locate_file(digest);
        self.access_files(move || Ok(FileOptions::new().immutable(true).create_stream(File::open(path)?)?)).await
    }

    /// Verifies the whole blob `digest`, and returns its content from `offset` on.
    ///
    /// A corrupt or unreadable blob is reported as missing, so that the client uploads or builds it again.
    pub async fn read_blob(&self, digest: Digest, offset: u64) -> Result<ByteStream> {
        let store = self.clone();
        let options = FileOptions::new().range(offset.min(digest.size)..digest.size);
        let verify_file = move || {
            let Some(inode) = store.inspect_blob(digest)? else { return Err(BuildError::Missing(vec![digest])) };
            let is_intact = |(actual_digest, _): &(Digest, File)| *actual_digest == digest;
            let (_, file) =
                store.verify_blob_file(digest, inode)?.filter(is_intact).ok_or(BuildError::Missing(vec![digest]))?;
            // The receiver cannot verify a range, so its stream must detect a change of this file.
            Ok((offset > 0).then(|| options.create_stream(file)).transpose()?)
        };
        match self.access_files(verify_file).await? {
            Some(range_stream) => Ok(range_stream),
            None => Ok(options.immutable(true).open(self.locate_file(digest)).await?),
        }
    }

    /// Stores `data` as the blob `digest`. A stream that fails, or has another digest, stores nothing.
    pub async fn write_blob(&self, digest: Digest, data: ByteStream) -> Result<()> {
        let (store, path) = (self.clone(), self.locate_file(digest));
        let write = async move { store.write_file(path, move |_| Ok(digest.verify_stream(data)), |_| Ok(true)).await };
        match self.abandon_if_stalled(write).await {
            Err(BuildError::Corrupt(message)) => Err(BuildError::InvalidArgument(message)),
            result => result,
        }
    }

    /// Returns the file of the blob `digest`, which the caller must verify, and its inode.
    pub async fn open_blob_file(&self, digest: Digest) -> Result<(File, u64)> {
        let (store, path) = (self.clone(), self.locate_file(digest));
        let open_file = move || {
            let inode = store.inspect_blob(digest)?.ok_or(BuildError::Missing(vec![digest]))?;
            Ok(File::open(path).and_then(|file| Ok((file.metadata()?.ino(), file))).map_err(|error| (inode, error)))
        };
        match self.access_files(open_file).await? {
            Ok((inode, file)) => Ok((file, inode)),
            Err((inode, error)) => Err(self.reject_blob(digest, inode, Some(error)).await),
        }
    }

    /// Returns the error for a blob whose file `inode` is corrupt, or has failed with `read_error`.
    pub async fn reject_blob(&self, digest: Digest, inode: u64, read_error: Option<io::Error>) -> BuildError {
        let (store, path) = (self.clone(), self.locate_file(digest));
        let discard_file = move || Ok(store.discard_blob(path, inode, read_error)?);
        self.access_files(discard_file).await.err().unwrap_or(BuildError::Missing(vec![digest]))
    }

    /// Stores the durable file that `save_file` creates as the blob `digest`, if `verify_file` succeeds.
    ///
    /// `save_file` gets the same path at each attempt, so that it can resume.
    pub async fn import_blob<T: Send + 'static, S, V>(
        &self,
        digest: Digest,
        save_file: impl FnOnce(PathBuf) -> S + Send + 'static,
        verify_file: impl FnOnce(File) -> V + Send + 'static,
    ) -> Result<T>
    where
        S: Future<Output = Result<()>> + Send,
        V: Future<Output = Result<T>> + Send,
    {
        let name = format!("{UPLOAD_PREFIX}{}", hex::encode(digest.hash));
        let (store, path) = (self.clone(), self.directory.path().join(name));
        self.abandon_if_stalled(async move {
            let directory = store.directory.clone();
            let upload = store.access_files(move || Ok(create_upload(&directory)?)).await?;
            save_file(path.clone()).await?;
            // Under a name of its own, no other upload can replace the file after its verification.
            let claim_file = move || {
                let upload_path = path.with_file_name(upload.name().unwrap_or_default());
                fs::rename(path, &upload_path)?;
                let file = File::open(upload_path)?;
                file.set_permissions(upload.file().metadata()?.permissions())?;
                Ok((file, upload))
            };
            let (file, upload) = store.access_files(claim_file).await?;
            let value = verify_file(file).await?;
            store.commit_upload(upload, store.locate_file(digest), |_| Ok(true)).await.map(|()| value)
        })
        .await
    }

    /// Returns the record of `key`.
    pub async fn read_record(&self, key: Digest) -> Result<RecordCopy> {
        let (store, path) = (self.clone(), self.locate_record(key));
        self.access_files(move || match store.reads.watch_read(|| store.load_record(key, &path))? {
            copy if !copy.has_version() && store.is_damaged(Key::Record(key)) => Ok(RecordCopy::Absent),
            copy => Ok(copy),
        })
        .await
    }

    /// Stores `record` under `key`, unless a later version is there.
    pub async fn write_record(&self, key: Digest, record: Record) -> Result<()> {
        let (store, path, version) = (self.clone(), self.locate_record(key), record.version);
        let encode_record = move |file: &File| Ok(record.encode_file(key, FileId::read(file)?.to_bytes()).into());
        let reader = self.clone();
        let is_replaceable = move |path: &Path| {
            Ok(reader.load_record(key, path)?.as_record().is_none_or(|stored| stored.version <= version))
        };
        self.abandon_if_stalled(async move { store.write_file(path, encode_record, is_replaceable).await }).await
    }

    /// Stores a `record` that another shard has had for a while, unless that could hide a later one.
    ///
    /// Returns false if this shard's copy cannot be ordered before or after it.
    pub async fn repair_record(&self, key: Digest, record: Record) -> Result<bool> {
        let copy = self.read_record(key).await?;
        if !copy.is_replaced_by(&record) {
            return Ok(copy
                .as_record()
                .is_some_and(|stored| *stored == record || record.version > 0 && stored.version > 0));
        }
        let (store, path, new_record) = (self.clone(), self.locate_record(key), record.clone());
        let encode_record = move |file: &File| Ok(new_record.encode_file(key, FileId::read(file)?.to_bytes()).into());
        let reader = self.clone();
        let is_replaceable = move |path: &Path| Ok(reader.load_record(key, path)?.is_replaced_by(&record));
        self.abandon_if_stalled(async move { store.write_file(path, encode_record, is_replaceable).await }).await?;
        Ok(true)
    }

    /// Stops reporting the record of `key`, unless it has at least `version`. A full disk can still remove it.
    pub async fn discard_record(&self, key: Digest, version: u64) -> Result<()> {
        let (store, path) = (self.clone(), self.locate_record(key));
        let discard_copy = move || {
            let (_lock, copy) = (store.rename_lock.lock(), store.load_record(key, &path)?);
            let is_obsolete =
                copy != RecordCopy::Absent && copy.as_record().is_none_or(|stored| stored.version < version);
            let name = store.inventory.hash_path(&path);
            if is_obsolete {
                store.inventory.remove_file(name);
                // A copy with a version hides no later one.
                if fs::remove_file(&path).is_err() && !copy.has_version() {
                    store.inventory.add_file(name);
                    store.inventory.record_damage(name);
                }
            }
            Ok(())
        };
        let store = self.clone();
        self.abandon_if_stalled(async move { store.access_files(discard_copy).await }).await
    }

    /// Durably replaces `path` with a new file, unless `is_replaceable` is false for the file that is there.
    async fn write_file(
        &self,
        path: PathBuf,
        create_content: impl FnOnce(&File) -> io::Result<ByteStream> + Send + 'static,
        is_replaceable: impl FnOnce(&Path) -> io::Result<bool> + Send + 'static,
    ) -> Result<()> {
        let directory = self.directory.clone();
        let (data, upload) = self
            .access_files(move || {
                let upload = create_upload(&directory)?;
                Ok((create_content(upload.file())?, upload))
            })
            .await?;
        data.write_to_file_and_sync(upload.file().try_clone()?).await?;
        self.commit_upload(upload, path, is_replaceable).await
    }

    async fn commit_upload(
        &self,
        upload: StagedFile,
        path: PathBuf,
        is_replaceable: impl FnOnce(&Path) -> io::Result<bool> + Send + 'static,
    ) -> Result<()> {
        let store = self.clone();
        self.access_files(move || {
            let lock = store.rename_lock.lock();
            store.unsynced_paths.lock().push(path.clone());
            if is_replaceable(&path)? {
                upload.rename(&store.directory, path.file_name().unwrap_or_default())?;
                if !path.ends_with(MAP_FILE) {
                    store.inventory.add_file(store.inventory.hash_path(&path));
                }
            }
            drop(lock);
            store.directory.synchronize()?;
            store.unsynced_paths.lock().retain(|unsynced_path| *unsynced_path != path);
            Ok(())
        })
        .await
    }

    /// Returns the inode of the blob `digest`, if a file has its name and size.
    fn inspect_blob(&self, digest: Digest) -> io::Result<Option<u64>> {
        let Some(metadata) = self.read_blob_metadata(&self.locate_file(digest))? else { return Ok(None) };
        if metadata.len() == digest.size {
            return Ok(Some(metadata.ino()));
        }
        // Either the file or the request has the wrong size.
        self.verify_blob_file(digest, metadata.ino()).map(|_| None)
    }

    fn read_blob_metadata(&self, path: &Path) -> io::Result<Option<fs::Metadata>> {
        match self.reads.watch_read(|| self.find_file(path, Path::metadata)) {
            Err(error) if is_media_error(&error) => {
                self.record_damage(path, Some(self.check_file_error(error)?));
                Ok(None)
            }
            result => result,
        }
    }

    /// Returns the result of `read`, or `None` if the blob or record at `path` is absent. Either updates the inventory.
    fn find_file<T>(&self, path: &Path, read: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<Option<T>> {
        let name = self.inventory.hash_path(path);
        let was_stored = self.inventory.is_stored(name);
        match read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if was_stored {
                    self.directory.check_path()?;
                    self.inventory.record_deletions([name]);
                }
                Ok(None)
            }
            Ok(value) if !was_stored => {
                self.inventory.add_file(name);
                Ok(Some(value))
            }
            result => result.map(Some),
        }
    }

    /// Returns the file with the name of `digest`, and its actual digest. It discards one whose content has another hash.
    fn verify_blob_file(&self, digest: Digest, inode: u64) -> io::Result<Option<(Digest, File)>> {
        let path = self.locate_file(digest);
        match File::open(&path).and_then(|file| Ok((Digest::hash_reader(digest.function, &file)?, file))) {
            Ok((actual_digest, file)) if actual_digest.hash == digest.hash => {
                self.inventory.add_file(self.inventory.hash_path(&path));
                Ok(Some((actual_digest, file)))
            }
            result => self.discard_blob(path, inode, result.err()).map(|()| None),
        }
    }

    /// Stops reporting `path`, unless an upload has replaced `inode` there. After a `read_error`, the file is kept.
    fn discard_blob(&self, path: PathBuf, inode: u64, read_error: Option<io::Error>) -> io::Result<()> {
        if read_error.as_ref().is_some_and(|error| error.kind() == io::ErrorKind::NotFound) {
            return Ok(());
        }
        let read_error = read_error.map(|error| self.check_file_error(error)).transpose()?;
        let (_lock, is_corrupt) = (self.rename_lock.lock(), read_error.is_none());
        if path.metadata().is_ok_and(|metadata| metadata.ino() == inode) {
            self.record_damage(&path, read_error);
            if is_corrupt && fs::remove_file(&path).is_ok() {
                self.inventory.remove_file(self.inventory.hash_path(&path));
            }
        }
        Ok(())
    }

    fn record_damage(&self, path: &Path, read_error: Option<io::Error>) {
        if self.inventory.record_damage(self.inventory.hash_path(path)) {
            tracing::warn!(?path, ?read_error, "a blob cannot be read or does not match its digest");
        }
    }

    /// Returns `Ok(error)` if one file is at fault. A disk that fails as a whole says nothing about its files.
    fn check_file_error(&self, error: io::Error) -> io::Result<io::Error> {
        let is_disk_failed = || matches!(probe_disk(&self.directory), DiskState::Failed(_));
        if !is_file_unreadable(&error) || is_media_error(&error) && is_disk_failed() { Err(error) } else { Ok(error) }
    }

    fn load_record(&self, key: Digest, path: &Path) -> io::Result<RecordCopy> {
        let decode_file = |mut file: File| {
            let mut content = Vec::new();
            file.read_to_end(&mut content)?;
            let copy = RecordCopy::decode_file(key, FileId::read(&file)?.to_bytes(), content.into());
            Ok::<_, io::Error>(copy.check_change_time(&file.metadata()?))
        };
        match self.find_file(path, |path| File::open(path).and_then(decode_file)) {
            Ok(copy) => Ok(copy.unwrap_or(RecordCopy::Absent)),
            Err(error) => self.check_file_error(error).map(|_| RecordCopy::Damaged),
        }
    }

    /// Awaits `write` unless the disk stalls. It has a task of its own, because dropping it would block on the disk.
    async fn abandon_if_stalled<T: Send + 'static>(
        &self,
        write: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let mut is_stalled = self.is_stalled.subscribe();
        tokio::select! {
            biased;
            _ = is_stalled.wait_for(|&is_stalled| is_stalled) => Err(describe_stall()),
            result = async { WRITE_RUNTIME.spawn(write).await } => result.map_err(io::Error::from)?,
        }
    }

    /// Runs `operation`, unless the path names another directory before or after it. There, every file would be absent.
    async fn access_files<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.directory.clone();
        run_blocking(move || {
            directory.check_path()?;
            let result = operation();
            directory.check_path()?;
            result
        })
        .await
    }

    fn locate_file(&self, digest: Digest) -> PathBuf {
        let prefix = match digest.function {
            HashFunction::Blake3 => "",
            HashFunction::Sha256 => SHA256_PREFIX,
        };
        self.directory.path().join(format!("{prefix}{}", hex::encode(digest.hash)))
    }

    fn locate_record(&self, key: Digest) -> PathBuf {
        self.locate_file(key).with_extension(format!("{}.{RECORD_EXTENSION}", key.size))
    }
}

/// Returns the key of a blob's or record's file. The name of a blob lacks its size, which is 0 in the result.
fn parse_file_name(name: &str) -> Option<Key> {
    let (function, name) =
        name.strip_prefix(SHA256_PREFIX).map_or((HashFunction::Blake3, name), |name| (HashFunction::Sha256, name));
    let parse_digest = |hash, size| Some(Digest { function, hash: hex::FromHex::from_hex(hash).ok()?, size });
    match Vec::from_iter(name.split('.'))[..] {
        [hash] => parse_digest(hash, 0).map(Key::Blob),
        [hash, size, RECORD_EXTENSION] => parse_digest(hash, size.parse().ok()?).map(Key::Record),
        _ => None,
    }
}

fn create_upload(directory: &Arc<Directory>) -> io::Result<StagedFile> {
    StagedFile::create(directory, UPLOAD_PREFIX, 0o600)
}

fn is_upload_name(name: &str) -> bool {
    let is_random = |suffix: &str| {
        UPLOAD_SUFFIX_LENGTHS.contains(&suffix.len()) && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    name.strip_prefix(UPLOAD_PREFIX).is_some_and(is_random)
}

/// Returns whether the disk or the file system reports damaged data.
fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// Returns whether `error` from reading a file is the file's fault, unlike a lack of descriptors or memory.
fn is_file_unreadable(error: &io::Error) -> bool {
    is_media_error(error) || matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::IsADirectory)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn search_does_not_wait_for_a_blocked_rename() {
        let (directory, digest) = (tempfile::tempdir().unwrap(), Digest::hash_bytes(HashFunction::Sha256, b"a"));
        let store = Store::open(directory.path()).unwrap();
        store.write_blob(digest, tercet::Bytes::from("a").into()).await.unwrap();
        let ((start_sender, start), (end_sender, end)) =
            (tokio::sync::oneshot::channel(), std::sync::mpsc::channel::<()>());
        let block_rename = move |_: &Path| Ok(start_sender.send(()).is_ok() && end.recv().is_ok());
        let write = store.write_file(directory.path().join("other"), |_| Ok(tercet::Bytes::new().into()), block_rename);
        let (_, search) = tokio::join!(write, async {
            let _end_sender = end_sender;
            start.await.unwrap();
            tokio::time::timeout(Duration::from_secs(30), store.find_blobs(vec![digest])).await
        });
        assert_eq!(search.unwrap().unwrap(), [digest]);
    }

    #[tokio::test]
    async fn range_fails_if_its_blob_is_damaged_after_the_verification() {
        let (directory, digest) = (tempfile::tempdir().unwrap(), Digest::hash_bytes(HashFunction::Sha256, b"right"));
        let store = Store::open(directory.path()).unwrap();
        store.write_blob(digest, tercet::Bytes::from("right").into()).await.unwrap();
        let mut stream = store.read_blob(digest, 1).await.unwrap();
        fs::write(store.locate_file(digest), "wrong").unwrap();
        // The clock of a file's times can be coarse.
        File::open(store.locate_file(digest)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await.unwrap_err();
    }

    #[test]
    fn blocked_writes_leave_threads_for_searches() {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build().unwrap();
        let (directory, digest) = (tempfile::tempdir().unwrap(), Digest::hash_bytes(HashFunction::Sha256, b"a"));
        let store = Store::open(directory.path()).unwrap();
        let _lock = store.rename_lock.lock();
        runtime.block_on(async {
            let writes = (0..8).map(|_| store.write_blob(digest, tercet::Bytes::from("a").into()));
            let duration = Duration::from_secs(2);
            tokio::time::timeout(duration, futures_util::future::join_all(writes)).await.unwrap_err();
            assert_eq!(tokio::time::timeout(15 * duration, store.find_blobs(vec![digest])).await.unwrap().unwrap(), []);
        });
    }

    #[tokio::test]
    async fn scan_ends_when_it_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        (0..10).for_each(|index| fs::write(directory.path().join(index.to_string().repeat(64)), "").unwrap());
        let store = Store::open(directory.path()).unwrap();
        let ((file_sender, mut files), (resume_sender, resumes)) =
            (tokio::sync::mpsc::unbounded_channel(), std::sync::mpsc::channel());
        tokio::select! {
            result = store.list_files(move |digest| file_sender.send(digest).is_ok() && resumes.recv() == Ok(())) => panic!("{result:?}"),
            _ = files.recv() => {}
        }
        drop(resume_sender);
        assert_eq!(files.recv().await, None);
    }

    #[tokio::test]
    async fn write_in_progress_fails_when_the_disk_stalls() {
        let directory = tempfile::tempdir().unwrap();
        let (store, (_writer, data)) = (Store::open(directory.path()).unwrap(), ByteStream::pipe());
        let write = store.write_blob(Digest::hash_bytes(HashFunction::Sha256, b"content"), data);
        let (result, _) = tokio::join!(biased; write, async { store.is_stalled.send_replace(true) });
        assert!(matches!(result, Err(BuildError::Io(_))), "{result:?}");
    }
}
