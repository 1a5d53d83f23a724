//! Converts between the API's Merkle trees and a job's flat lists of entries.

use std::collections::{BTreeMap, HashMap, HashSet};

use prost::Message;

use super::{api, convert::parse_digest, download_message};
use crate::{
    BuildError, Client, Digest, Entry, EntryKind, HashFunction, JobPath, Result, job::MAX_PATH_BYTES, run_transfers,
};

/// A few small blobs can describe an exponentially large tree.
const MAX_INPUT_COUNT: usize = 50_000;

/// Returns the distinct directories of the tree `root` in breadth-first order, with `None` for a missing descendant.
pub async fn download_directories(client: &Client, root: Digest) -> Result<Vec<(Digest, Option<api::Directory>)>> {
    let mut directories: Vec<(_, Option<api::Directory>)> = vec![(root, Some(download_message(client, root).await?))];
    let (mut visited_digests, mut index) = (HashSet::new(), 0);
    while let Some((_, directory)) = directories.get(index) {
        for child in directory.as_ref().map(|directory| directory.directories.clone()).unwrap_or_default() {
            let digest = parse_digest(root.function, child.digest.as_ref())?;
            if visited_digests.insert(digest) {
                match download_message(client, digest).await {
                    Err(BuildError::Missing(_)) => directories.push((digest, None)),
                    directory => directories.push((digest, Some(directory?))),
                }
            }
        }
        index += 1;
    }
    Ok(directories)
}

/// Lists the files, links and empty directories below the directory `root`.
pub async fn list_inputs(client: &Client, root: Digest) -> Result<Vec<Entry>> {
    let (mut entries, mut files, mut digests) = (Vec::new(), Vec::new(), Vec::new());
    let (mut unread_directories, mut input_count) = (vec![(JobPath::default(), root)], 0);
    while !unread_directories.is_empty() {
        let batch = unread_directories.split_off(unread_directories.len().saturating_sub(crate::CONCURRENT_TRANSFERS));
        let downloads = batch.iter().map(|&(_, digest)| download_message::<api::Directory>(client, digest));
        for (directory, (parent, _)) in run_transfers(downloads).await?.into_iter().zip(batch) {
            let child_count = directory.files.len() + directory.symlinks.len() + directory.directories.len();
            input_count += child_count;
            if input_count > MAX_INPUT_COUNT {
                return Err(BuildError::InvalidArgument(format!("the action has over {MAX_INPUT_COUNT} inputs")));
            }
            check_node_properties(&parent, &directory)?;
            if child_count == 0 {
                entries.push(Entry { path: parent.clone(), kind: EntryKind::Directory });
            }
            for file in directory.files {
                files.push((parent.join_name(&file.name)?, file.is_executable));
                digests.push(parse_digest(root.function, file.digest.as_ref())?);
            }
            for api::SymlinkNode { name, target, .. } in directory.symlinks {
                let path = parent.join_name(&name)?;
                if target.len() > MAX_PATH_BYTES {
                    return Err(BuildError::InvalidArgument(format!(
                        "the target of the link {path:?} exceeds {MAX_PATH_BYTES} bytes"
                    )));
                }
                entries.push(Entry { path, kind: EntryKind::Symlink { target } });
            }
            for child in directory.directories {
                let path = parent.join_name(&child.name)?;
                unread_directories.push((path, parse_digest(root.function, child.digest.as_ref())?));
            }
        }
    }
    for (blob, (path, is_executable)) in client.locate_blobs(&digests).await?.into_iter().zip(files) {
        entries.push(Entry { path, kind: EntryKind::File { blob, is_executable } });
    }
    Ok(entries)
}

/// Refuses a mode, a modification time or another property of `directory` or its entries, since no worker applies them.
fn check_node_properties(path: &JobPath, directory: &api::Directory) -> Result<()> {
    let files = directory.files.iter().map(|file| &file.node_properties);
    let links = directory.symlinks.iter().map(|link| &link.node_properties);
    match files.chain(links).chain([&directory.node_properties]).flatten().any(|node| *node != Default::default()) {
        true => {
            Err(BuildError::InvalidArgument(format!("the node_properties of inputs in {path:?} are not supported")))
        }
        false => Ok(()),
    }
}

/// The outputs of a job, indexed by path.
pub struct OutputIndex<'a> {
    function: HashFunction,
    kinds: HashMap<&'a JobPath, &'a EntryKind>,
    /// The content of each directory, sorted by name as the API requires.
    children: HashMap<JobPath, BTreeMap<&'a str, &'a Entry>>,
}

impl<'a> OutputIndex<'a> {
    pub fn new(function: HashFunction, outputs: &'a [Entry]) -> Self {
        let mut index = Self { function, kinds: HashMap::new(), children: HashMap::new() };
        for output in outputs {
            index.kinds.insert(&output.path, &output.kind);
            if let Some((parent, name)) = output.path.split_name() {
                index.children.entry(parent).or_default().insert(name, output);
            }
        }
        index
    }

    /// Returns what the command created at `path`.
    pub fn get(&self, path: &JobPath) -> Option<&'a EntryKind> {
        self.kinds.get(path).copied()
    }

    /// Returns the directory at `path` with its descendants.
    pub fn build_tree(&self, path: &JobPath) -> api::Tree {
        let mut descendants = BTreeMap::new();
        api::Tree {
            root: Some(self.build_directory(path, &mut descendants)),
            children: descendants.into_values().collect(),
        }
    }

    fn build_directory(&self, path: &JobPath, descendants: &mut BTreeMap<[u8; 32], api::Directory>) -> api::Directory {
        let mut directory = api::Directory::default();
        for (&name, entry) in self.children.get(path).into_iter().flatten() {
            let name = name.to_owned();
            match entry.kind.clone() {
                EntryKind::File { blob, is_executable } => {
                    let digest = Some(blob.digest.into());
                    directory.files.push(api::FileNode { name, digest, is_executable, node_properties: None });
                }
                EntryKind::Symlink { target } => {
                    directory.symlinks.push(api::SymlinkNode { name, target, node_properties: None })
                }
                EntryKind::Directory => {
                    let child = self.build_directory(&entry.path, descendants);
                    let digest = Digest::hash_bytes(self.function, &child.encode_to_vec());
                    descendants.insert(digest.hash, child);
                    directory.directories.push(api::DirectoryNode { name, digest: Some(digest.into()) });
                }
                EntryKind::InputList { .. } => {}
            }
        }
        directory
    }
}
