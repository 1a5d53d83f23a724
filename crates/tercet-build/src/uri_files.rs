//! The files through which nodes learn of each other.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures_util::stream;
use tercet::{Node, Remote, ReplicaSet, Uri};
use tokio::sync::watch;

use crate::mount::Mount;

/// The URI for `tercet top` and `tercet health`.
pub const ADMINISTRATION_URI_FILE: &str = "administration.uri";
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The last URI that each file held, and the mount of its directory then.
type UrisByFile = BTreeMap<PathBuf, (Uri, Mount)>;

/// Reads the URI in each of `paths`, or for a directory, in each of its `*.uri` files. It fails if there is none.
pub fn load_uris(paths: &[PathBuf]) -> Result<Vec<Uri>> {
    expand_directories(paths)?.iter().map(|path| load_uri(path)).collect()
}

/// Returns a set that follows the URIs in `paths`. It keeps a member while its file or directory cannot be read.
pub fn watch_members<R: Remote>(node: &Node, paths: Vec<PathBuf>) -> Result<ReplicaSet<R>> {
    Ok(follow_members(node, watch_uris(paths)?))
}

/// Returns a set that follows `list`.
pub fn follow_members<R: Remote>(node: &Node, list: watch::Receiver<Vec<Uri>>) -> ReplicaSet<R> {
    let members = ReplicaSet::new(node, list.borrow().clone());
    members.follow_uris(stream::unfold(list, |mut list| async move {
        list.changed().await.ok()?;
        let uris = list.borrow_and_update().clone();
        Some((uris, list))
    }));
    members
}

/// Returns the URIs in `paths`, which are read again every second. One stays while its file or directory cannot be read.
pub fn watch_uris(paths: Vec<PathBuf>) -> Result<watch::Receiver<Vec<Uri>>> {
    let (list, error) = watch_readable_uris(paths)?;
    error.map_or(Ok(list), Err)
}

/// Like [`watch_uris`], but returns the error of a file that cannot be read now together with the other URIs.
pub fn watch_readable_uris(paths: Vec<PathBuf>) -> Result<(watch::Receiver<Vec<Uri>>, Option<anyhow::Error>)> {
    let (mut uris, mut first_error) = (UrisByFile::new(), None);
    for file in expand_directories(&paths)? {
        match load_entry(&file) {
            Ok(entry) => _ = uris.insert(file, entry),
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    check_conflicts(&uris)?;
    let (sender, receiver) = watch::channel(list_uris(&uris));
    // A read that blocks must not delay the end of the process, as one on the runtime's threads would.
    std::thread::Builder::new().name("uri-files".into()).spawn(move || {
        while sender.send(list_uris(&uris)).is_ok() {
            std::thread::sleep(RELOAD_INTERVAL);
            _ = reload_uris(&paths, &mut uris).inspect_err(warn_of_error);
        }
    })?;
    Ok((receiver, first_error))
}

fn list_uris(uris: &UrisByFile) -> Vec<Uri> {
    uris.values().map(|(uri, _)| uri.clone()).collect()
}

/// Updates `uris` from the files in `paths`. One unreadable file does not affect the others.
fn reload_uris(paths: &[PathBuf], uris: &mut UrisByFile) -> Result<()> {
    let mut files = BTreeSet::from_iter(expand_directories(paths)?);
    forget_moved_files(&files, uris);
    // A directory that has disappeared is taken for a file. Its members stay.
    let directories = BTreeSet::from_iter(uris.keys().filter_map(|file| file.parent()).map(Path::to_owned));
    // The target of a dangling link can be unmounted.
    let is_member_link = |file: &Path| file.is_symlink() && uris.contains_key(file);
    files.retain(|file| directories.contains(file) || is_member_link(file) || !matches!(file.try_exists(), Ok(false)));
    // A listed directory that has other files is mounted, if perhaps anew.
    let used_directories = BTreeSet::from_iter(files.iter().filter_map(|file| file.parent()).map(Path::to_owned));
    for (file, (_, mount)) in &*uris {
        let is_in_used_directory = file.parent().is_some_and(|parent| used_directories.contains(parent));
        // A listed file whose directory has disappeared was not deleted from it.
        let has_lost_directory = || paths.contains(file) && file.parent().is_some_and(is_absent_directory);
        if !is_in_used_directory && (has_lost_directory() || mount.is_file_unmounted(file)) {
            files.insert(file.clone());
        }
    }
    ensure!(!files.is_empty(), "there is no URI file in {paths:?}");
    uris.retain(|file, _| files.contains(file) || file.parent().is_some_and(|parent| files.contains(parent)));
    for file in files {
        match load_entry(&file) {
            Ok(entry) => _ = uris.insert(file, entry),
            Err(error) => warn_of_error(&error),
        }
    }
    check_conflicts(uris)
}

fn is_absent_directory(path: &Path) -> bool {
    !path.as_os_str().is_empty() && !path.is_dir()
}

/// Removes each file from `uris` that is not among `files`, if one that is has the same URI.
fn forget_moved_files(files: &BTreeSet<PathBuf>, uris: &mut UrisByFile) {
    let listed_uris = Vec::from_iter(files.iter().filter_map(|file| Some(uris.get(file)?.0.clone())));
    uris.retain(|file, (uri, _)| files.contains(file) || !listed_uris.contains(uri));
}

fn warn_of_error(error: &anyhow::Error) {
    tracing::warn!("cannot update the members: {error:#}");
}

/// A set uses only one URI of a node, so one of two different ones is a mistake.
fn check_conflicts(uris: &UrisByFile) -> Result<()> {
    let mut files_by_id = HashMap::new();
    for (file, (uri, _)) in uris {
        let other_file = *files_by_id.entry(uri.node_id()).or_insert(file);
        ensure!(uris[other_file].0 == *uri, "{other_file:?} and {file:?} hold different URIs of one node");
    }
    Ok(())
}

fn load_entry(path: &Path) -> Result<(Uri, Mount)> {
    // After the read, the disk could already be unmounted.
    let mount = Mount::find_for_file(path);
    Ok((load_uri(path)?, mount))
}

fn load_uri(path: &Path) -> Result<Uri> {
    Uri::load(path).with_context(|| format!("cannot load a URI from {path:?}"))
}

/// Returns `paths`, with each directory replaced by its `*.uri` files other than [`ADMINISTRATION_URI_FILE`].
fn expand_directories(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let (directories, mut files): (Vec<_>, Vec<_>) = paths.iter().cloned().partition(|path| path.is_dir());
    let is_member_file =
        |path: &PathBuf| path.extension() == Some("uri".as_ref()) && !path.ends_with(ADMINISTRATION_URI_FILE);
    for directory in directories {
        for entry in directory.read_dir().with_context(|| format!("cannot list {directory:?}"))? {
            files.extend(Some(entry?.path()).filter(is_member_file));
        }
    }
    ensure!(!files.is_empty(), "there is no URI file in {paths:?}");
    Ok(files)
}
