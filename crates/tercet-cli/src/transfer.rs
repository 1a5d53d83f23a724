//! Streams from and to files, with progress bars.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::TryStreamExt;
use futures_util::future::join_all;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use tercet::{ByteStream, StreamError};
use tokio::sync::oneshot;

use crate::destination::Destination;
use crate::interrupt::PipeGuard;
use crate::terminal::{STANDARD_STREAM, claim_standard_input};

/// The uploads and downloads of one command.
pub struct Transfers {
    pipe_guard: PipeGuard,
    /// Drawn only if standard error is a terminal.
    progress_bars: MultiProgress,
    /// The path of each upload, and how its stream ends.
    uploads: Vec<(String, oneshot::Receiver<StreamError>)>,
    /// The first failed read of an upload, or invalid line of a `$messages` file.
    input_error: Arc<OnceLock<String>>,
}

impl Transfers {
    pub fn new(pipe_guard: PipeGuard) -> Self {
        Self { pipe_guard, progress_bars: MultiProgress::new(), uploads: Vec::new(), input_error: Arc::default() }
    }

    pub fn open_upload(&mut self, path: String) -> Result<ByteStream> {
        let bytes = self.open_input(&path)?;
        Ok(self.add_upload(path, bytes))
    }

    /// Returns the frames of the messages in a file of JSON Lines.
    pub fn open_messages(&mut self, path: String) -> Result<ByteStream> {
        let frames = crate::messages::encode_lines(self.open_input(&path)?, path.clone());
        Ok(self.add_upload(path, frames))
    }

    pub fn has_uploads(&self) -> bool {
        !self.uploads.is_empty()
    }

    /// Waits until the host has stopped reading each upload, since a method can return before that. Returns the first
    /// failure of a transfer. The outer error is that of an input.
    pub async fn wait_for_uploads(self) -> Result<Result<()>> {
        let ends = join_all(self.uploads.into_iter().map(async |(path, end)| match end.await {
            Ok(StreamError::Stopped) => Ok(()),
            end => Err(
                end.map_or(anyhow!("it was not sent"), Into::into).context(format!("the upload of {path:?} failed")),
            ),
        }));
        let result = ends.await.into_iter().collect();
        self.input_error.get().map_or(Ok(result), |error| Err(anyhow!("{error}")))
    }

    /// Returns the number of bytes written.
    pub async fn download_stream(&self, stream: ByteStream, destination: Destination) -> Result<u64> {
        let progress_bar = self.add_progress_bar(&destination.name, None);
        destination.write_stream(show_progress(stream, progress_bar)).await
    }

    fn open_input(&self, path: &str) -> Result<ByteStream> {
        let file = if path == STANDARD_STREAM {
            claim_standard_input()?.as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path).with_context(|| format!("cannot open $file {path:?}"))?
        };
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "$file {path:?} is a directory");
        let progress_bar = self.add_progress_bar(path, metadata.is_file().then_some(metadata.len()));
        let bytes = show_progress(ByteStream::from_file(file), progress_bar);
        Ok(if metadata.is_file() { bytes } else { self.pipe_guard.guard_end(bytes) })
    }

    fn add_upload(&mut self, path: String, source: ByteStream) -> ByteStream {
        let (input_error, context) = (self.input_error.clone(), format!("cannot upload {path:?}"));
        let record_error = move |error: &io::Error| _ = input_error.set(format!("{context}: {error}"));
        let (stream, end) = ByteStream::from_stream(source.inspect_err(record_error)).observe_end();
        self.uploads.push((path, end));
        stream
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

fn show_progress(stream: ByteStream, progress_bar: ProgressBar) -> ByteStream {
    ByteStream::from_stream(stream.inspect_ok(move |chunk| progress_bar.inc(chunk.len() as u64)))
}
