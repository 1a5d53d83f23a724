//! Checks and compacts a directory of stored histories.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::check::check_summaries;
use crate::error::access_file;
use crate::log::LogReader;
use crate::recorder::{HistoryDecoder, LOG_EXTENSION};
use crate::seal::{Seal, SealEntry};
use crate::summary::{COMPACT_BLOCK_SIZE, FULL_BLOCK_SIZE, Summarizer, Summary, Supplement};
use crate::{Error, History, Options, Report};

const COMPACT_FORMAT: &str = "tercet compact history 5";
const FORMAT_WITHOUT_LOADS: &str = "tercet compact history 4";
const FORMAT_WITHOUT_BOUNDS: &str = "tercet compact history 3";
const FORMAT_WITHOUT_SUPPLEMENTS: &str = "tercet compact history 2";

/// Marks the logs in `directory` as complete: their processes have ended, and the machine has stayed up.
///
/// Without the mark, a kill cannot be told from a power loss, so a log with no `Exit` counts as truncated.
pub fn seal_directory(directory: &Path) -> Result<(), Error> {
    access_file(directory, || Seal::write(directory, &find_logs(directory)?))
}

/// Returns the paths of the logs in `directory`, sorted, with those that its seal lists and that are lost. It is an error
/// if there is none.
pub fn list_logs(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    Ok(open_directory(directory)?.0)
}

/// Reads the log at `path`.
pub fn read_log(path: &Path) -> Result<History, Error> {
    read_history(path, &access_file(path, || Seal::read(path.parent().unwrap_or(path)))?)
}

/// Reads the logs in `directory`, one at a time.
pub(crate) fn iter_histories(directory: &Path) -> Result<impl Iterator<Item = Result<History, Error>>, Error> {
    let (paths, seal) = open_directory(directory)?;
    Ok(paths.into_iter().map(move |path| read_history(&path, &seal)))
}

/// Checks the logs in `directory`, in parallel.
pub fn check_directory(directory: &Path, options: &Options) -> Result<Report, Error> {
    Ok(check_summaries(&summarize_logs(directory, FULL_BLOCK_SIZE, options)?, options))
}

/// Reduces the logs in `directory` to one small `output_file` for [`check_compacted`].
///
/// The time bounds of calls and handoffs are checked here, with `options`.
pub fn compact_directory(directory: &Path, output_file: &Path, options: &Options) -> Result<(), Error> {
    let summaries = summarize_logs(directory, COMPACT_BLOCK_SIZE, options)?;
    access_file(output_file, || {
        let mut encoder = GzEncoder::new(File::create(output_file)?, Compression::default());
        encoder.write_all(COMPACT_FORMAT.as_bytes())?;
        let supplements: Vec<_> = summaries.iter().map(Summary::create_supplement).collect();
        let loads: Vec<_> = summaries.iter().map(|summary| &summary.loads).collect();
        let content = (list_bounds(options), (&summaries, supplements), loads);
        encoder.write_all(&postcard::to_vec(&content).map_err(io::Error::other)?)?;
        encoder.finish()?.sync_all()
    })
}

/// Checks the files that [`compact_directory`] wrote on all machines of a run. It is an error if a time bound of `options`
/// is neither the default nor that with which a file was written.
pub fn check_compacted(paths: &[PathBuf], options: &Options) -> Result<Report, Error> {
    let machines: Vec<_> =
        paths.par_iter().map(|path| access_file(path, || read_compacted(path, options))).collect::<Result<_, _>>()?;
    let mut paths_by_node = FxHashMap::default();
    for (path, summaries) in paths.iter().zip(&machines) {
        // A log without a header has no events, and earlier releases gave it the default name.
        for Summary { node, .. } in summaries.iter().filter(|summary| summary.report.counts.events > 0) {
            if let Some(other_path) = paths_by_node.insert(node, path) {
                let cause = io::Error::other(format!("the history of {node} is also in {other_path:?}"));
                return Err(Error::File { path: path.clone(), cause });
            }
        }
    }
    Ok(check_summaries(&machines.into_iter().flatten().collect::<Vec<_>>(), options))
}

/// The options that take effect while a log is summarized, in the order of [`BOUND_NAMES`].
type Bounds = [Option<Duration>; 3];
const BOUND_NAMES: [&str; 3] = ["handoff_timeout", "slack", "max_gift_delay"];

fn list_bounds(options: &Options) -> Bounds {
    [Some(options.handoff_timeout), Some(options.slack), options.max_gift_delay]
}

fn read_compacted(path: &Path, options: &Options) -> io::Result<Vec<Summary>> {
    let mut bytes = Vec::new();
    GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
    let (stored_bounds, summaries) = decode_summaries(&bytes)
        .filter(|(_, summaries)| summaries.iter().all(|summary| summary.block_size == COMPACT_BLOCK_SIZE))
        .ok_or_else(|| io::Error::other(format!("expected a file in the format {COMPACT_FORMAT:?}")))?;
    let (bounds, default_bounds) = (list_bounds(options), list_bounds(&Options::default()));
    // Earlier formats do not record their bounds.
    for (index, stored) in stored_bounds.unwrap_or(default_bounds).into_iter().enumerate() {
        if let Some(bound) = bounds[index].filter(|_| ![stored, default_bounds[index]].contains(&bounds[index])) {
            let name = BOUND_NAMES[index];
            return Err(io::Error::other(format!(
                "it does not record {name} = {bound:?}; run `compact` with that option too"
            )));
        }
    }
    Ok(summaries)
}

fn decode_summaries(bytes: &[u8]) -> Option<(Option<Bounds>, Vec<Summary>)> {
    if let Some(content) = bytes.strip_prefix(FORMAT_WITHOUT_SUPPLEMENTS.as_bytes()) {
        return Some((None, postcard::from_bytes(content).ok()?));
    }
    let current = bytes.strip_prefix(COMPACT_FORMAT.as_bytes());
    let (bounds, content) = match current.or(bytes.strip_prefix(FORMAT_WITHOUT_LOADS.as_bytes())) {
        Some(content) => postcard::take_from_bytes(content).map(|(bounds, rest)| (Some(bounds), rest)).ok()?,
        None => (None, bytes.strip_prefix(FORMAT_WITHOUT_BOUNDS.as_bytes())?),
    };
    let ((mut summaries, supplements), rest): ((Vec<Summary>, Vec<Supplement>), _) =
        postcard::take_from_bytes(content).ok()?;
    let loads: Vec<_> = if current.is_some() { postcard::from_bytes(rest).ok()? } else { Vec::new() };
    summaries.iter_mut().zip(loads).for_each(|(summary, loads)| summary.loads = loads);
    summaries.iter_mut().zip(supplements).for_each(|(summary, supplement)| summary.apply_supplement(supplement));
    Some((bounds, summaries))
}

fn open_directory(directory: &Path) -> Result<(Vec<PathBuf>, Seal), Error> {
    access_file(directory, || {
        let (mut paths, seal) = (find_logs(directory)?, Seal::read(directory)?);
        paths.extend(seal.iter_file_names().map(|name| directory.join(name)));
        paths.sort();
        paths.dedup();
        if paths.is_empty() {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("contains no *.{LOG_EXTENSION} file")));
        }
        Ok((paths, seal))
    })
}

/// Passes the decoder of the log at `path` to `read_records`. A log that `seal` lists and that is absent has no records.
fn decode_log<T>(path: &Path, seal: &Seal, read_records: impl FnOnce(HistoryDecoder) -> T) -> Result<T, Error> {
    access_file(path, || {
        let entry = seal.find_entry(path);
        let log = match (LogReader::open(path), entry) {
            (Err(error), SealEntry::Length(_)) if error.kind() == io::ErrorKind::NotFound => LogReader::default(),
            (log, _) => log?,
        };
        Ok(read_records(HistoryDecoder::new(&log, path, entry)?))
    })
}

fn read_history(path: &Path, seal: &Seal) -> Result<History, Error> {
    decode_log(path, seal, |mut decoder| {
        let records = decoder.by_ref().collect();
        History { node: decoder.node, records, truncated: decoder.is_truncated() }
    })
}

fn summarize_logs(directory: &Path, block_size: u32, options: &Options) -> Result<Vec<Summary>, Error> {
    let summarize_log = |mut decoder: HistoryDecoder| {
        let mut summarizer = Summarizer::new(decoder.node, block_size, options);
        decoder.by_ref().for_each(|record| summarizer.add_record(record));
        summarizer.finish(decoder.is_truncated())
    };
    let (paths, seal) = open_directory(directory)?;
    // Log sizes are skewed, so each is a task of its own.
    paths.par_iter().with_max_len(1).map(|path| decode_log(path, &seal, summarize_log)).collect()
}

fn find_logs(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == LOG_EXTENSION));
    paths.sort();
    Ok(paths)
}
