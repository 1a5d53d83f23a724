//! Streams and blobs from and to files, with progress bars.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsFd;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::TryStreamExt;
use futures_util::future::join_all;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use tercet::{ByteStream, FileOptions, Node, Reference, StreamError, Value};
use tercet_blob::{BlobConfig, Blobs, Description};
use tokio::sync::oneshot;

use crate::blob::download::{download_blob, select_upload_rate};
use crate::blob::upload::{BlobUploads, ReleaseWatch};
use crate::destination::Destination;
use crate::interrupt::PipeGuard;
use crate::terminal::{STANDARD_STREAM, claim_standard_input};
use crate::timings::TimingLog;

/// The content of a `$file` object.
#[derive(Default)]
pub struct Upload {
    path: String,
    offset: u64,
    length: Option<u64>,
    is_immutable: bool,
}

impl Upload {
    pub fn parse(content: Value) -> Result<Self> {
        const EXPECTED: &str = r#"expected a path, or {"path": PATH, "offset": N, "length": N, "immutable": BOOLEAN}"#;
        let has_path = content.get("path").is_some();
        let (mut upload, fields) = match content {
            Value::String(path) => return Ok(Self { path, ..Self::default() }),
            Value::Map(fields) if has_path => (Self::default(), fields),
            _ => bail!("invalid $file: {EXPECTED}"),
        };
        for (name, value) in fields {
            let Value::String(name) = name else { bail!("invalid $file: {EXPECTED}") };
            let convert_count =
                |count| u64::try_from(count).with_context(|| format!("invalid {name} {count} in $file"));
            match (name.as_str(), value) {
                ("path", Value::String(path)) => upload.path = path,
                ("offset", Value::Integer(offset)) => upload.offset = convert_count(offset)?,
                ("length", Value::Integer(length)) => upload.length = Some(convert_count(length)?),
                ("immutable", Value::Bool(is_immutable)) => upload.is_immutable = is_immutable,
                _ => bail!("invalid field {name:?} in $file: {EXPECTED}"),
            }
        }
        Ok(upload)
    }

    /// `length` selects the range of a regular file, and declares the length of any other input.
    fn create_stream(&self, mut file: File, is_regular: bool) -> io::Result<ByteStream> {
        let Self { offset, length, is_immutable, .. } = *self;
        if offset == 0 && !is_immutable && !(is_regular && length.is_some()) {
            return Ok(declare_length(ByteStream::from_file(file), length));
        }
        // Standard input can be a file that was partly read.
        let (options, start) =
            (FileOptions::new().immutable(is_immutable), offset.saturating_add(file.stream_position().unwrap_or(0)));
        length
            .map_or(options.range(start..), |length| options.range(start..start.saturating_add(length)))
            .create_stream(file)
    }
}

/// The uploads and downloads of one command.
pub struct Transfers {
    pipe_guard: PipeGuard,
    /// Drawn only if standard error is a terminal.
    progress_bars: MultiProgress,
    /// The path of each upload, and how its stream ends.
    uploads: Vec<(String, oneshot::Receiver<StreamError>)>,
    /// The first failed read of an upload, or invalid line of a `$messages` file.
    input_error: Arc<OnceLock<String>>,
    /// For the blobs in the result.
    blobs: Blobs,
    timeout: Duration,
    pub blob_uploads: BlobUploads,
    release_watch: Option<ReleaseWatch>,
    pub timing_log: Rc<TimingLog>,
}

impl Transfers {
    pub fn new(node: &Node, timeout: Duration, pipe_guard: PipeGuard, timing_log: Rc<TimingLog>) -> Self {
        let config = BlobConfig { max_upload_rate: select_upload_rate(node, None), ..BlobConfig::default() };
        Self {
            pipe_guard,
            progress_bars: MultiProgress::new(),
            uploads: Vec::new(),
            input_error: Arc::default(),
            blob_uploads: BlobUploads::new(node.clone(), timeout),
            release_watch: None,
            blobs: Blobs::new(node, config),
            timeout,
            timing_log,
        }
    }

    pub fn open_upload(&mut self, upload: Upload) -> Result<ByteStream> {
        let bytes = self.open_input(&upload)?;
        Ok(self.add_upload(upload.path, bytes))
    }

    /// Returns the frames of the messages in a file of JSON Lines.
    pub fn open_messages(&mut self, path: String) -> Result<ByteStream> {
        let bytes = self.open_input(&Upload { path: path.clone(), ..Upload::default() })?;
        let frames = crate::messages::encode_lines(bytes, path.clone());
        Ok(self.add_upload(path, frames))
    }

    pub async fn host_blob(&mut self, path: &str) -> Result<Reference> {
        self.blob_uploads.host_file(path, &self.progress_bars).await
    }

    pub fn has_uploads(&self) -> bool {
        !self.uploads.is_empty() || !self.blob_uploads.is_empty()
    }

    /// Call it as soon as the method of `target` has returned.
    pub fn record_return(&mut self, target: &Reference) {
        self.release_watch = self.blob_uploads.watch_release(target);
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
        let (ends, blob_result) = tokio::join!(ends, self.blob_uploads.wait_for_release(self.release_watch));
        let result = ends.into_iter().chain([blob_result]).collect();
        self.input_error.get().map_or(Ok(result), |error| Err(anyhow!("{error}")))
    }

    /// Returns the number of bytes written.
    pub async fn download_stream(&self, stream: ByteStream, destination: Destination) -> Result<u64> {
        let progress_bar = add_progress_bar(&self.progress_bars, &destination.name, stream.length());
        destination.write_stream(show_progress(self.blob_uploads.limit_download(stream), progress_bar)).await
    }

    pub async fn download_blob(&self, blob: &Reference, destination: Destination) -> Result<Description> {
        let name = destination.name.clone();
        let progress_bar = add_progress_bar(&self.progress_bars, &name, Some(0));
        let fetch = self.blobs.fetch(&blob.cast()).reconnect_timeout(self.timeout);
        let result = download_blob(fetch, destination, progress_bar).await;
        result.with_context(|| format!("cannot fetch the blob for {name:?}"))
    }

    fn open_input(&mut self, upload: &Upload) -> Result<ByteStream> {
        let path = upload.path.as_str();
        let file = if path == STANDARD_STREAM {
            claim_standard_input()?.as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path).with_context(|| format!("cannot open $file {path:?}"))?
        };
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "$file {path:?} is a directory");
        let bytes =
            upload.create_stream(file, metadata.is_file()).with_context(|| format!("cannot read $file {path:?}"))?;
        let (length, file_length) =
            (bytes.length(), metadata.is_file().then(|| metadata.len().saturating_sub(upload.offset)));
        let progress_bar = add_progress_bar(&self.progress_bars, path, length.or(file_length));
        let bytes = show_progress(bytes, progress_bar);
        Ok(declare_length(if metadata.is_file() { bytes } else { self.pipe_guard.guard_end(bytes) }, length))
    }

    fn add_upload(&mut self, path: String, source: ByteStream) -> ByteStream {
        let (input_error, context) = (self.input_error.clone(), format!("cannot upload {path:?}"));
        let record_error = move |error: &io::Error| _ = input_error.set(format!("{context}: {error}"));
        let length = source.length();
        let (stream, end) =
            declare_length(ByteStream::from_stream(source.inspect_err(record_error)), length).observe_end();
        self.timing_log.track_stream("upload", &path, &stream);
        self.uploads.push((path, end));
        stream
    }
}

pub fn add_progress_bar(progress_bars: &MultiProgress, name: &str, length: Option<u64>) -> ProgressBar {
    let (progress_bar, template) = match length {
        Some(length) => (ProgressBar::new(length), "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}"),
        None => (ProgressBar::no_length(), "{msg} {bytes} {bytes_per_sec}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    progress_bars.add(progress_bar.with_style(style).with_message(name.escape_debug().to_string()))
}

fn declare_length(stream: ByteStream, length: Option<u64>) -> ByteStream {
    if let Some(length) = length { stream.with_length(length) } else { stream }
}

fn show_progress(stream: ByteStream, progress_bar: ProgressBar) -> ByteStream {
    ByteStream::from_stream(stream.inspect_ok(move |chunk| progress_bar.inc(chunk.len() as u64)))
}
