//! Streams from and to files, with progress bars.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use tempfile::TempPath;
use tercet::ByteStream;
use tokio::sync::watch;

/// The path that stands for standard input or output.
pub const STANDARD_STREAM: &str = "-";

/// The uploads and downloads of one command.
#[derive(Default)]
pub struct Transfers {
    /// Drawn only if standard error is a terminal.
    progress_bars: MultiProgress,
    /// Each upload holds a receiver.
    uploads: watch::Sender<()>,
    uses_standard_input: bool,
    /// The first line of a `$messages` file that was invalid.
    message_error: Arc<OnceLock<String>>,
}

impl Transfers {
    pub fn open_upload(&mut self, path: &str) -> Result<ByteStream> {
        let file = if path == STANDARD_STREAM {
            ensure!(!self.uses_standard_input, "only one $file or $messages can be standard input");
            self.uses_standard_input = true;
            io::stdin().as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path).with_context(|| format!("cannot open $file {path:?}"))?
        };
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "$file {path:?} is a directory");

        let progress_bar = self.add_progress_bar(path, metadata.is_file().then_some(metadata.len()));
        let upload = self.uploads.subscribe();
        let chunks = ByteStream::from_reader(tokio::fs::File::from_std(file)).inspect_ok(move |chunk| {
            let _held_until_dropped = &upload;
            progress_bar.inc(chunk.len() as u64);
        });
        Ok(ByteStream::from_stream(chunks))
    }

    /// Returns the frames of the messages in a file of JSON Lines.
    pub fn open_messages(&mut self, path: String) -> Result<ByteStream> {
        Ok(crate::messages::encode_lines(self.open_upload(&path)?, path, self.message_error.clone()))
    }

    /// Waits until each upload has been sent or stopped. A method can return before it has read its streams.
    pub async fn wait_for_uploads(&self) -> Result<()> {
        self.uploads.closed().await;
        self.message_error.get().map_or(Ok(()), |error| Err(anyhow::anyhow!("{error}")))
    }

    /// Returns the number of bytes written.
    pub async fn download_stream(&self, mut stream: ByteStream, mut destination: Destination) -> Result<u64> {
        let progress_bar = self.add_progress_bar(&destination.name, None);
        let write_error = format!("cannot write {:?}", destination.name);
        while let Some(chunk) = stream.chunk().await? {
            destination.file.write_all(&chunk).with_context(|| write_error.clone())?;
            progress_bar.inc(chunk.len() as u64);
        }
        destination.commit().context(write_error)?;
        Ok(progress_bar.position())
    }

    fn add_progress_bar(&self, name: &str, length: Option<u64>) -> ProgressBar {
        let (progress_bar, template) = match length {
            Some(length) => (ProgressBar::new(length), "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}"),
            None => (ProgressBar::no_length(), "{msg} {bytes} {bytes_per_sec}"),
        };
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        self.progress_bars.add(progress_bar.with_style(style).with_message(name.escape_debug().to_string()))
    }
}

/// An `--output` file. A regular file is replaced atomically, and only by a complete stream.
pub struct Destination {
    pub name: String,
    pub file: File,
    /// The temporary and the final path of a regular file.
    rename: Option<(TempPath, PathBuf)>,
}

impl Destination {
    pub fn open(path: &Path) -> io::Result<Self> {
        let name = path.display().to_string();
        if name == STANDARD_STREAM {
            return Ok(Self { name, file: io::stdout().as_fd().try_clone_to_owned()?.into(), rename: None });
        }
        let (path, permissions) = match fs::metadata(path) {
            Ok(metadata) if metadata.is_file() => (path.canonicalize()?, metadata.permissions()),
            Ok(_) => return Ok(Self { name, file: File::create(path)?, rename: None }),
            Err(_) => (std::path::absolute(path)?, Permissions::from_mode(0o666)),
        };
        let directory = path.parent().unwrap_or(&path).canonicalize()?;
        let (file, temporary_path) =
            tempfile::Builder::new().prefix(".tercet-").permissions(permissions).tempfile_in(directory)?.into_parts();
        Ok(Self { name, file, rename: Some((temporary_path, path)) })
    }

    pub fn is_standard_output(&self) -> bool {
        self.name == STANDARD_STREAM
    }

    pub fn commit(self) -> io::Result<()> {
        let Some((temporary_path, path)) = self.rename else { return Ok(()) };
        self.file.sync_all()?;
        temporary_path.persist(&path)?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()
    }
}
