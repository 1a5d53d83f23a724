//! The files of a running job.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::SystemTime,
};

use parking_lot::Mutex;
use rustix::{fs::llistxattr, io::Errno};
use tempfile::TempPath;
use tercet::ByteStream;
use tokio::io::AsyncReadExt;

use crate::{
    Blob, BuildError, Digest, Entry, EntryKind, Job, JobPath, JobResult, Result, command::write_input,
    resources::has_resource_error, run_blocking,
};

const SIGKILL_EXIT_CODE: i32 = 128 + 9;
/// An input is opened anew for each write of this size.
const INPUT_BATCH_BYTES: u64 = 1 << 20;
/// Linux's `XATTR_LIST_MAX`.
const MAX_ATTRIBUTE_LIST_BYTES: usize = 64 << 10;

/// A temporary directory with the job's own tree in `root/`, and its standard output and error beside that.
pub struct JobDirectory {
    path: PathBuf,
    job: Arc<Job>,
    /// Counts this directory for its worker, until its removal has ended.
    token: Arc<()>,
    kept_inputs: Mutex<Vec<KeptInput>>,
}

/// An input file that moves to `destination` when its job has ended, unless the command has changed its `properties`.
struct KeptInput {
    path: PathBuf,
    properties: FileProperties,
    destination: Weak<Mutex<Vec<KeptFile>>>,
}

/// What a later job could observe of a file, and [`JobDirectory::adopt_input`] neither resets nor verifies.
#[derive(PartialEq)]
struct FileProperties {
    inode: (u64, u64),
    link_count: u64,
    length: u64,
    is_file: bool,
    owner: (u32, u32),
    /// The names of the extended attributes, which include access control lists.
    attribute_names: Vec<u8>,
}

/// A former input beside the jobs' directories. It is removed when it is dropped.
pub struct KeptFile {
    path: TempPath,
    _token: Arc<()>,
}

impl JobDirectory {
    /// Creates the directory of `job` in `parent`, which must be canonical. Its input files are still empty.
    pub async fn create(parent: &Path, job: Arc<Job>, token: Arc<()>) -> Result<Arc<Self>> {
        let directory = Self {
            path: parent.join(format!("{:016x}", rand::random::<u64>())),
            job,
            token,
            kept_inputs: Mutex::default(),
        };
        run_blocking(|| directory.create_inputs().map(|()| Arc::new(directory))).await
    }

    /// Replaces the content of the input file `path` with `data`. No write is in progress once this has returned.
    pub async fn fill_input(self: &Arc<Self>, path: &JobPath, mut data: ByteStream) -> Result<()> {
        let mut is_first_batch = true;
        loop {
            let mut batch = Vec::new();
            let length = AsyncReadExt::take(&mut data, INPUT_BATCH_BYTES).read_to_end(&mut batch).await;
            if length.map_err(|error| BuildError::Unavailable(format!("cannot download {path:?}: {error}")))? == 0 {
                return Ok(());
            }
            // If this future is dropped, the clone delays the directory's removal until the write has ended.
            let (directory, path, mut options) = (self.clone(), path.clone(), File::options());
            options.write(true).truncate(is_first_batch).append(!is_first_batch);
            run_blocking(move || Ok(write_input(&directory.resolve_path(&path), &options, 0, &batch)?)).await?;
            is_first_batch = false;
        }
    }

    /// Adds the input file `path` to `destination` once no process or upload of the job can use it.
    pub async fn keep_input(&self, path: &JobPath, destination: Weak<Mutex<Vec<KeptFile>>>) -> Result<()> {
        let path = self.resolve_path(path);
        let create_input = move || Ok(KeptInput { properties: FileProperties::read(&path)?, path, destination });
        let input = run_blocking(create_input).await?;
        self.kept_inputs.lock().push(input);
        Ok(())
    }

    /// Replaces the input file `path` with `file` if that has `digest`, and returns whether it has done so.
    pub async fn adopt_input(self: &Arc<Self>, path: &JobPath, file: KeptFile, digest: Digest) -> bool {
        let (directory, path) = (self.clone(), path.clone());
        let adopt_file = move || {
            let (file, path) = (file, directory.resolve_path(&path));
            fs::set_permissions(&file.path, path.metadata()?.permissions())?;
            let reader = File::open(&file.path)?;
            reader.set_modified(SystemTime::now())?;
            Ok(Digest::hash_reader(digest.function, reader)? == digest && file.path.persist(path).is_ok())
        };
        run_blocking(adopt_file).await.unwrap_or(false)
    }

    /// Returns the location of `path` on this machine.
    pub fn resolve_path(&self, path: &JobPath) -> PathBuf {
        path.resolve_in(&self.path.join("root"))
    }

    /// Returns a token for a file that outlives this directory.
    pub fn clone_token(&self) -> Arc<()> {
        self.token.clone()
    }

    pub fn stdout_path(&self) -> PathBuf {
        self.path.join("stdout")
    }

    pub fn stderr_path(&self) -> PathBuf {
        self.path.join("stderr")
    }

    /// Lists and hashes what the command has produced. No blob of the result has a shard yet.
    ///
    /// `exit_code` is `None` after a timeout.
    pub async fn describe_result(self: &Arc<Self>, exit_code: Option<i32>) -> Result<JobResult> {
        let directory = self.clone();
        run_blocking(move || {
            let (stdout, stderr) =
                (directory.hash_file(&directory.stdout_path())?, directory.hash_file(&directory.stderr_path())?);
            let has_timed_out = exit_code.is_none();
            let outputs = if has_timed_out { Vec::new() } else { directory.list_outputs()? };
            let inspect_link = |path: &JobPath| {
                let location = Some(directory.resolve_path(path)).filter(|location| location.is_symlink())?;
                Some((path.clone(), location.metadata().ok()?.is_dir()))
            };
            let is_directory_link = directory.job.output_paths.iter().filter_map(inspect_link).collect();
            Ok(JobResult {
                exit_code: exit_code.unwrap_or(SIGKILL_EXIT_CODE),
                has_timed_out,
                has_resource_failure: has_resource_error(&directory.stderr_path())?,
                outputs,
                is_directory_link,
                stdout,
                stderr,
            })
        })
        .await
    }

    /// Returns the disk space of the job's files.
    pub async fn measure_size(self: &Arc<Self>) -> Result<u64> {
        measure_tree(self.path.clone()).await
    }

    /// Returns the total length of the job's input files.
    pub fn count_input_bytes(&self) -> u64 {
        self.job.inputs.iter().filter_map(Entry::blob).fold(0, |sum, blob| sum.saturating_add(blob.digest.size))
    }

    /// Creates the inputs' directories first, so that no input is created through a link.
    fn create_inputs(&self) -> Result<()> {
        let Job { inputs, output_paths, working_directory, .. } = &*self.job;
        let parents = inputs.iter().filter_map(|input| Some(input.path.split_name()?.0));
        let directories = inputs.iter().filter(|input| input.kind == EntryKind::Directory).map(|input| &input.path);
        for path in parents.chain(directories.chain([working_directory]).cloned()).collect::<HashSet<_>>() {
            self.create_entry(&path, fs::create_dir_all)?;
        }
        for Entry { path, kind } in inputs {
            match kind {
                EntryKind::File { blob, .. } if blob.shard.is_none() && blob.digest.size > 0 => {
                    return Err(BuildError::Missing(vec![blob.digest]));
                }
                &EntryKind::File { is_executable, .. } => {
                    let mode = if is_executable { 0o755 } else { 0o644 };
                    let create_file = |path: PathBuf| {
                        write_input(&path, File::options().write(true).create_new(true).mode(mode), 0, &[])
                    };
                    self.create_entry(path, create_file)?;
                }
                EntryKind::Symlink { target } if target.is_empty() => self.check_link(path, target)?,
                EntryKind::Symlink { target } => self.create_entry(path, |path| symlink(target, path))?,
                EntryKind::Directory => {}
                EntryKind::InputList { .. } => {
                    return Err(BuildError::InvalidArgument("an InputList must be the job's only input".into()));
                }
            }
        }
        inputs.iter().try_for_each(|Entry { path, kind }| match kind {
            EntryKind::Symlink { target } => self.check_link(path, target),
            _ => Ok(()),
        })?;
        // These can be behind links, which are now known to stay inside.
        let mut output_parents = output_paths.iter().filter_map(JobPath::split_name);
        output_parents.try_for_each(|(parent, _)| self.create_entry(&parent, fs::create_dir_all))
    }

    fn check_link(&self, path: &JobPath, target: &str) -> Result<()> {
        path.check_link_target(target, |path| self.resolve_path(path).is_symlink())
    }

    fn create_entry<T>(&self, path: &JobPath, create: impl FnOnce(PathBuf) -> io::Result<T>) -> Result<T> {
        create(self.resolve_path(path)).map_err(|error| classify_error(error, &format!("cannot create {path:?}")))
    }

    fn list_outputs(&self) -> Result<Vec<Entry>> {
        let (root, mut outputs) = (self.resolve_path(&JobPath::default()), Vec::new());
        let mut paths = Vec::from_iter(self.job.output_paths.iter().rev().cloned());
        while let Some(path) = paths.pop() {
            let reject_output = |reason| BuildError::InvalidArgument(format!("the output {path:?} {reason}"));
            let decode_name = |name: OsString| name.into_string().map_err(|_| reject_output("is not UTF-8"));
            let classify_error = |error: io::Error| match error.kind() {
                io::ErrorKind::PermissionDenied => reject_output("is not readable"),
                _ => classify_error(error, &format!("cannot read the output {path:?}")),
            };
            let location = self.resolve_path(&path);
            let metadata = match location.symlink_metadata() {
                Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                    continue;
                }
                metadata => metadata.map_err(classify_error)?,
            };
            if let Some((parent, _)) = path.split_name()
                && !self.resolve_path(&parent).canonicalize().map_err(classify_error)?.starts_with(&root)
            {
                return Err(reject_output("is behind a link that leaves the job's directory"));
            }
            let kind = if metadata.is_file() {
                let is_executable = metadata.permissions().mode() & 0o100 != 0;
                EntryKind::File { blob: self.hash_file(&location).map_err(classify_error)?, is_executable }
            } else if metadata.is_symlink() {
                let target = decode_name(location.read_link()?.into())?;
                self.check_link(&path, &target)?;
                EntryKind::Symlink { target }
            } else if metadata.is_dir() {
                for child in location.read_dir().map_err(classify_error)? {
                    paths.push(path.join_name(&decode_name(child?.file_name())?)?);
                }
                EntryKind::Directory
            } else {
                return Err(reject_output("is not a file, link or directory"));
            };
            outputs.push(Entry { path, kind });
        }
        Ok(outputs)
    }

    fn hash_file(&self, path: &Path) -> io::Result<Blob> {
        Ok(Blob { digest: Digest::hash_file(self.job.hash_function, path)?, shard: None })
    }
}

impl Drop for JobDirectory {
    fn drop(&mut self) {
        let (path, token) = (std::mem::take(&mut self.path), self.token.clone());
        let kept_inputs = std::mem::take(self.kept_inputs.get_mut());
        tokio::task::spawn_blocking(move || {
            kept_inputs.into_iter().for_each(|input| _ = input.move_file(&path, &token));
            if let Err(error) = remove_tree(&path) {
                tracing::warn!(?path, %error, "cannot remove the directory of a job");
            }
        });
    }
}

impl KeptInput {
    fn move_file(self, job_directory: &Path, token: &Arc<()>) -> Option<()> {
        let destination = self.destination.upgrade()?;
        (FileProperties::read(&self.path).ok()? == self.properties).then_some(())?;
        let path = job_directory.with_file_name(format!("input-{:016x}", rand::random::<u64>()));
        fs::rename(self.path, &path).ok()?;
        destination.lock().push(KeptFile { path: TempPath::try_from_path(path).ok()?, _token: token.clone() });
        Some(())
    }
}

impl FileProperties {
    fn read(path: &Path) -> io::Result<Self> {
        let (metadata, mut names) = (path.symlink_metadata()?, vec![0; MAX_ATTRIBUTE_LIST_BYTES]);
        let length = match llistxattr(path, &mut names[..]) {
            Err(Errno::NOTSUP) => 0,
            length => length?,
        };
        Ok(Self {
            inode: (metadata.dev(), metadata.ino()),
            link_count: metadata.nlink(),
            length: metadata.len(),
            is_file: metadata.is_file(),
            owner: (metadata.uid(), metadata.gid()),
            attribute_names: names[..length].to_vec(),
        })
    }
}

/// Separates the errors that a job's own files cause on every worker from the failures of this one.
fn classify_error(error: io::Error, context: &str) -> BuildError {
    use io::ErrorKind::{AlreadyExists, InvalidFilename, InvalidInput, NotADirectory};
    let message = format!("{context}: {error}");
    match error.kind() {
        AlreadyExists | InvalidFilename | InvalidInput | NotADirectory => BuildError::InvalidArgument(message),
        _ if Errno::from_io_error(&error) == Some(Errno::LOOP) => BuildError::InvalidArgument(message),
        _ => BuildError::Io(message),
    }
}

/// Returns the disk space of the files below `root` that can be listed now.
pub async fn measure_tree(root: PathBuf) -> Result<u64> {
    let mut directories = vec![root];
    run_blocking(move || {
        let mut size = 0;
        while let Some(directory) = directories.pop() {
            for entry in directory.read_dir().into_iter().flatten().flatten() {
                match entry.metadata() {
                    Ok(metadata) if metadata.is_dir() => directories.push(entry.path()),
                    Ok(metadata) => size += 512 * metadata.blocks() / metadata.nlink().max(1),
                    Err(_) => {}
                }
            }
        }
        Ok(size)
    })
    .await
}

/// Removes `root` and its content, including directories that a command has made read-only.
pub fn remove_tree(root: &Path) -> io::Result<()> {
    match fs::remove_dir_all(root) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
        result => return result,
    }
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o700))?;
        for entry in directory.read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                directories.push(entry.path());
            }
        }
    }
    fs::remove_dir_all(root)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_with_a_new_extended_attribute_is_not_kept() {
        let (directory, destination) = (tempfile::tempdir().unwrap(), Arc::default());
        for (name, has_attribute) in [("unchanged", false), ("changed", true)] {
            let path = directory.path().join(name);
            fs::write(&path, "content").unwrap();
            let properties = FileProperties::read(&path).unwrap();
            if has_attribute {
                match rustix::fs::setxattr(&path, "user.origin", b"job", rustix::fs::XattrFlags::empty()) {
                    Err(Errno::NOTSUP) => return eprintln!("skipped: this file system has no extended attributes"),
                    result => result.unwrap(),
                }
            }
            let input = KeptInput { path, properties, destination: Arc::downgrade(&destination) };
            assert_eq!(input.move_file(&directory.path().join("job"), &Arc::default()).is_none(), has_attribute);
        }
    }
}
