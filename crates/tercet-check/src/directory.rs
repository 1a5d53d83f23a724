//! Checks and compacts a directory of stored histories.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rayon::prelude::*;

use crate::check::check_summaries;
use crate::error::access_file;
use crate::log::LogReader;
use crate::recorder::{HistoryDecoder, LOG_EXTENSION};
use crate::summary::{COMPACT_BLOCK_SIZE, FULL_BLOCK_SIZE, Summarizer, Summary, Supplement};
use crate::{Error, History, Options, Report};

const SEAL_FILE_NAME: &str = "sealed";
const COMPACT_FORMAT: &str = "tercet compact history 3";
const FORMAT_WITHOUT_SUPPLEMENTS: &str = "tercet compact history 2";

/// Marks the logs in `directory` as complete: their processes have ended, and the machine has stayed up.
///
/// Without the mark, a kill cannot be told from a power loss, so a log with no `Exit` counts as truncated.
pub fn seal_directory(directory: &Path) -> Result<(), Error> {
    access_file(directory, || {
        // A later power loss must not keep the mark and lose the end of a log.
        find_logs(directory)?.par_iter().try_for_each(|path| File::open(path)?.sync_data())?;
        File::create(directory.join(SEAL_FILE_NAME))?.sync_all()
    })
}

/// Returns the paths of the logs in `directory`, sorted. It is an error if there is none.
pub fn list_logs(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    access_file(directory, || {
        let paths = find_logs(directory)?;
        if paths.is_empty() {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("contains no *.{LOG_EXTENSION} file")));
        }
        Ok(paths)
    })
}

/// Reads the log at `path`.
pub fn read_log(path: &Path) -> Result<History, Error> {
    access_file(path, || {
        let log = LogReader::open(path)?;
        let mut decoder = HistoryDecoder::new(&log)?;
        let records = decoder.by_ref().collect();
        Ok(History { node: decoder.node, records, truncated: decoder.is_truncated(is_sealed(path)) })
    })
}

/// Checks the logs in `directory`, in parallel.
pub fn check_directory(directory: &Path, options: &Options) -> Result<Report, Error> {
    Ok(check_summaries(&summarize_logs(&list_logs(directory)?, FULL_BLOCK_SIZE, options)?, options))
}

/// Reduces the logs in `directory` to one small `output_file` for [`check_compacted`].
///
/// The time bounds of calls and handoffs are checked here, with `options`.
pub fn compact_directory(directory: &Path, output_file: &Path, options: &Options) -> Result<(), Error> {
    let summaries = summarize_logs(&list_logs(directory)?, COMPACT_BLOCK_SIZE, options)?;
    access_file(output_file, || {
        let mut encoder = GzEncoder::new(File::create(output_file)?, Compression::default());
        encoder.write_all(COMPACT_FORMAT.as_bytes())?;
        let supplements: Vec<_> = summaries.iter().map(Summary::create_supplement).collect();
        encoder.write_all(&postcard::to_vec(&(summaries, supplements)).map_err(io::Error::other)?)?;
        encoder.finish()?.sync_all()
    })
}

/// Checks the files that [`compact_directory`] wrote on all machines of a run.
pub fn check_compacted(paths: &[PathBuf], options: &Options) -> Result<Report, Error> {
    let machines: Vec<_> =
        paths.par_iter().map(|path| access_file(path, || read_compacted(path))).collect::<Result<_, _>>()?;
    Ok(check_summaries(&machines.into_iter().flatten().collect::<Vec<_>>(), options))
}

fn read_compacted(path: &Path) -> io::Result<Vec<Summary>> {
    let mut bytes = Vec::new();
    GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
    decode_summaries(&bytes)
        .filter(|summaries| summaries.iter().all(|summary| summary.block_size == COMPACT_BLOCK_SIZE))
        .ok_or_else(|| io::Error::other(format!("expected a file in the format {COMPACT_FORMAT:?}")))
}

fn decode_summaries(bytes: &[u8]) -> Option<Vec<Summary>> {
    if let Some(content) = bytes.strip_prefix(FORMAT_WITHOUT_SUPPLEMENTS.as_bytes()) {
        return postcard::from_bytes(content).ok();
    }
    let content = bytes.strip_prefix(COMPACT_FORMAT.as_bytes())?;
    let (mut summaries, supplements): (Vec<Summary>, Vec<Supplement>) = postcard::from_bytes(content).ok()?;
    summaries.iter_mut().zip(supplements).for_each(|(summary, supplement)| summary.apply_supplement(supplement));
    Some(summaries)
}

fn summarize_logs(paths: &[PathBuf], block_size: u32, options: &Options) -> Result<Vec<Summary>, Error> {
    let summarize_log = |path: &Path| {
        let log = LogReader::open(path)?;
        let mut decoder = HistoryDecoder::new(&log)?;
        let mut summarizer = Summarizer::new(decoder.node, block_size, options);
        decoder.by_ref().for_each(|record| summarizer.add_record(record));
        Ok(summarizer.finish(decoder.is_truncated(is_sealed(path))))
    };
    // Log sizes are skewed, so each is a task of its own.
    paths.par_iter().with_max_len(1).map(|path| access_file(path, || summarize_log(path))).collect()
}

fn find_logs(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == LOG_EXTENSION));
    paths.sort();
    Ok(paths)
}

fn is_sealed(log_path: &Path) -> bool {
    log_path.with_file_name(SEAL_FILE_NAME).exists()
}
