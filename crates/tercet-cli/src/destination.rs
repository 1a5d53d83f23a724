//! The files of `--output`.

use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::LocalBoxFuture;
use futures_util::{FutureExt, TryFutureExt, TryStreamExt, stream};
use tercet::ByteStream;
use tokio::sync::oneshot;

use crate::terminal::STANDARD_STREAM;

/// A regular file is replaced atomically, and only by a complete stream. Anything else is written as the bytes arrive.
pub struct Destination {
    pub name: String,
    pub is_standard_output: bool,
    path: PathBuf,
    writer: Writer,
}

enum Writer {
    Direct(File),
    /// A `save` that has created its temporary file, and waits for its stream.
    Replacement(LocalBoxFuture<'static, io::Result<u64>>, oneshot::Sender<ByteStream>),
}

impl Destination {
    pub async fn open(path: &Path) -> Result<Self> {
        let name = path.display().to_string();
        ensure!(!name.ends_with('/'), "it names a directory");
        // A second description of a redirected file would have its own offset.
        let is_standard_output = name == STANDARD_STREAM || is_open_as(path, io::stdout().as_fd());
        let writer = if is_standard_output {
            Writer::Direct(io::stdout().as_fd().try_clone_to_owned()?.into())
        } else if is_open_as(path, io::stderr().as_fd()) {
            Writer::Direct(io::stderr().as_fd().try_clone_to_owned()?.into())
        } else {
            match start_replacement(path).await {
                // A device, a pipe, or a link to a descriptor.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                    Writer::Direct(File::options().append(true).open(path)?)
                }
                result => result?,
            }
        };
        Ok(Self { name, is_standard_output, path: path.to_owned(), writer })
    }

    pub fn is_replacement(&self) -> bool {
        matches!(self.writer, Writer::Replacement(..))
    }

    pub fn get_replaced_path(&self) -> Option<PathBuf> {
        self.is_replacement().then(|| self.path.clone())
    }

    /// Returns the number of bytes written.
    pub async fn write_stream(self, stream: ByteStream) -> Result<u64> {
        let result = match self.writer {
            Writer::Direct(file) => stream.write_to_file(file).await.map(|(_, byte_count)| byte_count),
            Writer::Replacement(save, sender) => {
                _ = sender.send(stream);
                save.await
            }
        };
        result.map_err(|error| anyhow!(error).context(format!("cannot write all of {:?}", self.name)))
    }
}

/// Opens each of `paths`. Two streams must not go to one file.
pub async fn open_destinations(paths: &[PathBuf]) -> Result<Vec<Destination>> {
    let (mut destinations, mut targets) = (Vec::new(), HashSet::new());
    for path in paths {
        let destination = Destination::open(path).await.with_context(|| format!("cannot create {path:?}"))?;
        if destination.is_standard_output {
            ensure!(targets.insert(None), "only one --output can be standard output");
        } else if destination.is_replacement() {
            ensure!(
                targets.insert(Some(resolve_path(path)?)),
                "--output {path:?} and an earlier one are the same file"
            );
        }
        destinations.push(destination);
    }
    Ok(destinations)
}

/// Like `canonicalize`, for a file that need not exist.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path).canonicalize()?;
    match path.read_link() {
        Ok(target) => resolve_path(&directory.join(target)),
        Err(_) => Ok(directory.join(path.file_name().unwrap_or_default())),
    }
}

/// Runs `save` until it first reads its stream, so that an unusable `path` is refused before the call.
async fn start_replacement(path: &Path) -> io::Result<Writer> {
    let ((start_sender, start), (stream_sender, receiver)) = (oneshot::channel(), oneshot::channel::<ByteStream>());
    let source = stream::once(async {
        _ = start_sender.send(());
        receiver.map_err(io::Error::other).await
    });
    let mut save = ByteStream::from_stream(source.try_flatten()).save(path.to_owned()).boxed_local();
    tokio::select! {
        biased;
        Err(error) = &mut save => Err(error),
        _ = start => Ok(Writer::Replacement(save, stream_sender)),
    }
}

/// Ignores devices, since `/dev/null` can be any number of outputs.
fn is_open_as(path: &Path, descriptor: BorrowedFd) -> bool {
    let get_identity = |metadata: io::Result<Metadata>| {
        let metadata = metadata.ok().filter(|metadata| !metadata.file_type().is_char_device())?;
        Some((metadata.dev(), metadata.ino()))
    };
    let open_metadata = descriptor.try_clone_to_owned().and_then(|descriptor| File::from(descriptor).metadata());
    get_identity(fs::metadata(path)).is_some_and(|identity| Some(identity) == get_identity(open_metadata))
}
