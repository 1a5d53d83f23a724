//! What a client asks the cluster to run, and what it gets back.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tercet::NodeId;

use crate::{BuildError, Digest, HashFunction, Result};

/// Linux's `PATH_MAX`.
pub(crate) const MAX_PATH_BYTES: usize = 4096;
/// Bounds the recursion over a directory tree.
const MAX_PATH_DEPTH: usize = 256;

/// Identifies one submission of a job, in all its attempts.
pub type JobId = u64;

/// A command, with the files that it reads and writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// The program and its arguments.
    pub arguments: Vec<String>,
    /// The command's only environment variables.
    pub environment: Vec<(String, String)>,
    /// The directory in which the command starts.
    pub working_directory: JobPath,
    /// The initial content of the job's directory. Parent directories are implied.
    pub inputs: Vec<Entry>,
    /// The files, links and directory trees to return, if the command creates them.
    pub output_paths: Vec<JobPath>,
    /// The algorithm of the outputs' digests.
    pub hash_function: HashFunction,
    /// The running time after which the command is killed.
    pub timeout: Duration,
}

/// The result of a command that ran to its end or its timeout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobResult {
    /// The command's exit status, or 128 plus the signal that ended it.
    pub exit_code: i32,
    /// Whether the command was killed at its timeout. `outputs` is then empty.
    #[serde(default)]
    pub has_timed_out: bool,
    /// Whether the machine may have lacked space, memory or processes for the command. Such a result is not cached.
    #[serde(default)]
    pub has_resource_failure: bool,
    /// Everything at and below the job's output paths, each directory before its content.
    pub outputs: Vec<Entry>,
    /// For each output path that is a link with an existing target, whether that target is a directory.
    #[serde(default)]
    pub is_directory_link: HashMap<JobPath, bool>,
    /// The command's standard output.
    pub stdout: Blob,
    /// The command's standard error.
    pub stderr: Blob,
}

impl JobResult {
    /// Returns about how much memory the list of outputs takes.
    pub(crate) fn estimate_heap_bytes(&self) -> usize {
        let entry_count = self.outputs.capacity() + self.is_directory_link.capacity();
        entry_count * size_of::<Entry>() + self.outputs.iter().map(Entry::count_text_bytes).sum::<usize>()
    }
}

/// Content and its location.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    /// The name of the content.
    pub digest: Digest,
    /// The shard that stores it. Empty content needs none.
    pub shard: Option<NodeId>,
}

/// A file, link or directory inside a job's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its location.
    pub path: JobPath,
    /// Its type and content.
    pub kind: EntryKind,
}

/// The type and content of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the file system")]
pub enum EntryKind {
    File {
        blob: Blob,
        is_executable: bool,
    },
    Symlink {
        target: String,
    },
    Directory,
    /// Stands for all of a job's inputs if their list is too large for a message. `blob` holds that list as JSON.
    InputList {
        blob: Blob,
        shard_ids: BTreeSet<NodeId>,
    },
}

impl Entry {
    /// Returns the content of a file.
    pub fn blob(&self) -> Option<Blob> {
        match self.kind {
            EntryKind::File { blob, .. } => Some(blob),
            _ => None,
        }
    }

    pub(crate) fn blob_mut(&mut self) -> Option<&mut Blob> {
        match &mut self.kind {
            EntryKind::File { blob, .. } => Some(blob),
            _ => None,
        }
    }

    /// Returns the length of the path and the link target.
    pub(crate) fn count_text_bytes(&self) -> usize {
        self.path.0.len() + if let EntryKind::Symlink { target } = &self.kind { target.len() } else { 0 }
    }
}

/// A path that cannot leave a job's directory: names separated by `/`. The empty path is that directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct JobPath(String);

impl JobPath {
    /// Checks that `path` is relative, and has no empty, `.` or `..` component.
    pub fn new(path: impl Into<String>) -> Result<Self> {
        let path = path.into();
        if path.len() > MAX_PATH_BYTES || path.split('/').count() > MAX_PATH_DEPTH {
            return Err(BuildError::InvalidArgument(format!(
                "a path exceeds {MAX_PATH_BYTES} bytes or {MAX_PATH_DEPTH} levels"
            )));
        }
        if !path.is_empty() && !path.split('/').all(is_file_name) {
            return Err(BuildError::InvalidArgument(format!("the path {path:?} is not relative and normalized")));
        }
        Ok(Self(path))
    }

    /// Appends the relative path `suffix`.
    pub fn join(&self, suffix: &str) -> Result<Self> {
        let separator = if self.0.is_empty() || suffix.is_empty() { "" } else { "/" };
        Self::new([&self.0, separator, suffix].concat())
    }

    /// Like [`Self::join`], but each `../` at the start of `suffix` removes a component.
    pub fn resolve_relative(&self, suffix: &str) -> Result<Self> {
        match (suffix.strip_prefix("../"), self.split_name()) {
            (Some(suffix), Some((parent, _))) if !suffix.is_empty() => parent.resolve_relative(suffix),
            _ => self.join(suffix),
        }
    }

    /// Appends the single component `name`.
    pub fn join_name(&self, name: &str) -> Result<Self> {
        match is_file_name(name) {
            true => self.join(name),
            false => Err(BuildError::InvalidArgument(format!("{name:?} in {:?} is not a file name", self.0))),
        }
    }

    /// Returns the parent and the last component, unless this is the empty path.
    pub fn split_name(&self) -> Option<(Self, &str)> {
        let (parent, name) = self.0.rsplit_once('/').unwrap_or(("", &self.0));
        (!name.is_empty()).then(|| (Self(parent.into()), name))
    }

    /// Returns the location of this path in a job whose directory is `root`.
    pub fn resolve_in(&self, root: &Path) -> PathBuf {
        root.join(&self.0)
    }

    /// Checks that a link at this path to `target` stays inside the job's directory.
    ///
    /// `..` is refused after a component for which `is_link` is true, because it could then lead anywhere.
    pub fn check_link_target(&self, target: &str, is_link: impl Fn(&Self) -> bool) -> Result<()> {
        let mut has_followed_link = false;
        let resolve_name = |path: Self, name| match name {
            "" | "." => Some(path),
            ".." => path.split_name().filter(|_| !has_followed_link).map(|(parent, _)| parent),
            _ => path.join_name(name).ok().inspect(|path| has_followed_link |= is_link(path)),
        };
        let is_inside = [".."].into_iter().chain(target.split('/')).try_fold(self.clone(), resolve_name).is_some();
        match is_inside && !target.is_empty() && !target.starts_with('/') {
            true => Ok(()),
            false => Err(BuildError::InvalidArgument(format!(
                "the target {target:?} of the link {:?} can leave the job's directory",
                self.0
            ))),
        }
    }
}

impl TryFrom<String> for JobPath {
    type Error = BuildError;

    fn try_from(path: String) -> Result<Self> {
        Self::new(path)
    }
}

fn is_file_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\0'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_stay_inside_the_job_directory() {
        for path in ["", "a", "a/b..c/.d"] {
            assert!(JobPath::new(path).is_ok(), "{path}");
        }
        for path in ["/a", "..", "a/../b", "a//b", "a/", "./a", "a\0", &"a".repeat(MAX_PATH_BYTES + 1)] {
            assert!(JobPath::new(path).is_err(), "{path}");
        }
    }

    #[test]
    fn link_targets_stay_inside_the_job_directory() {
        let link = JobPath::new("a/link").unwrap();
        let is_link = |path: &JobPath| path.0 == "a/other_link";
        for target in ["b", "./b/", "..", "../c/d", "b/../c", "b/../../c", "other_link/b"] {
            assert!(link.check_link_target(target, is_link).is_ok(), "{target}");
        }
        for target in ["", "/b", "../..", ".././../b", "other_link/..", "other_link/b/../..", "b/../../.."] {
            assert!(link.check_link_target(target, is_link).is_err(), "{target}");
        }
    }
}
