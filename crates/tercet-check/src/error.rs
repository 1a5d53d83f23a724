//! Errors of reading and writing histories.

use std::io;
use std::path::{Path, PathBuf};

/// A history could not be read or written.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file or directory is inaccessible, or its content is invalid.
    #[error("{path:?}: {cause}")]
    File {
        /// The file or directory.
        path: PathBuf,
        /// What failed.
        cause: io::Error,
    },
    /// A line of JSON Lines input is invalid.
    #[error("line {line_number}: {}", message.escape_debug())]
    Line {
        /// Counted from 1.
        line_number: usize,
        /// What is wrong with the line.
        message: String,
    },
    /// The output could not be written.
    #[error("cannot write the output: {0}")]
    Output(io::Error),
}

/// Runs `operation` and attaches `path` to its error.
pub(crate) fn access_file<T>(path: &Path, operation: impl FnOnce() -> io::Result<T>) -> Result<T, Error> {
    operation().map_err(|cause| Error::File { path: path.to_owned(), cause })
}
