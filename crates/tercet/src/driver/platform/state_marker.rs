//! The file that records how far a state directory's log has come (`journal/decisions/handoffs/state-directory.md`).
//!
//! No way to restore files sets all of it back. A copy has another identity, an overwrite leaves its name, and a hard link shares
//! its content.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::OFlags;
use tercet_proto::FilePosition;

use crate::disk::{Directory, DurableFile, FileId};

const NAME_PREFIX: &str = "length-";

pub(super) struct Marker {
    pub file: DurableFile,
    /// It continues with the state file's ID and its durable length.
    name: String,
    /// That of the directory and the marker. An overlay can renumber a directory, so this omits its inode number.
    pub identity: Vec<u8>,
}

impl Marker {
    /// Returns `None` unless `directory` has exactly one.
    pub fn find(directory: &Directory) -> io::Result<Option<Self>> {
        <[String; 1]>::try_from(list_names(directory)?).ok().map(|[name]| Self::open(directory, name)).transpose()
    }

    /// Returns the only marker, after creating it or removing the others.
    pub fn prepare(directory: &Directory) -> io::Result<Self> {
        let mut names = list_names(directory)?;
        let name = names.pop().unwrap_or(NAME_PREFIX.into());
        names.iter().try_for_each(|name| directory.remove_file(name))?;
        Self::open(directory, name)
    }

    pub fn is_in(&self, directory: &Directory) -> io::Result<bool> {
        directory.has_file(&self.name, &self.file)
    }

    /// Whether its name has the ID of `state`, and at most its length.
    pub fn names_file(&self, state: &File) -> io::Result<bool> {
        let (length, actual_length) = (self.name.strip_prefix(&format_stem(state)?), state.metadata()?.len());
        Ok(length.and_then(|length| length.parse().ok()).is_some_and(|length: u64| length <= actual_length))
    }

    /// Whether its name has the ID of an older file than `state`. Release 0.4.0 renames it after a replacement.
    pub fn names_older_file(&self, state: &File) -> io::Result<bool> {
        let birth_time = self.name.split('-').nth(2).and_then(|digits| u64::from_str_radix(digits, 16).ok());
        Ok(birth_time.zip(FileId::read(state)?.birth_time).is_some_and(|(named, actual)| named < actual))
    }

    /// Durably names `state`, whose first `length` bytes are durable.
    pub fn write_name(&mut self, directory: &Directory, state: &File, length: u64) -> io::Result<()> {
        let name = format!("{}{length}", format_stem(state)?);
        directory.rename_file(&self.name, &name)?;
        self.name = name;
        directory.synchronize()
    }

    /// Durably refuses every state file that has not reached `position`.
    pub fn write_position(&self, position: FilePosition) -> io::Result<()> {
        self.file.write_all_at(&position.encode_marker(&self.identity), 0)?;
        self.file.sync_data()
    }

    /// Makes its remaining hard links refuse every state file, even after an earlier write has failed.
    pub fn invalidate(&self) -> io::Result<()> {
        let file: &File = &self.file;
        match file.metadata().is_ok_and(|metadata| metadata.nlink() > 0) {
            true => file.write_all_at(&[0xff; 32], 0).and_then(|()| file.sync_data()),
            false => Ok(()),
        }
    }

    fn open(directory: &Directory, name: String) -> io::Result<Self> {
        let file = directory.open_file(&name, OFlags::RDWR | OFlags::CREATE, 0o600)?;
        let identity = encode_identity(FileId::read(directory.as_file())?, FileId::read(&file)?);
        Ok(Self { file: DurableFile::new(file), name, identity })
    }
}

fn encode_identity(directory_id: FileId, marker_id: FileId) -> Vec<u8> {
    let numbers = [directory_id.generation(), Some(marker_id.inode), marker_id.generation()];
    numbers.iter().flat_map(|number| number.unwrap_or(0).to_be_bytes()).collect()
}

/// Returns the inode number and the birth time of `file`, as release 0.4.0 writes them.
pub(super) fn format_file_id(file: &File) -> io::Result<String> {
    let id = FileId::read(file)?;
    Ok(format!("{:x}-{:x}-", id.inode, id.birth_time.unwrap_or(0)))
}

fn format_stem(state: &File) -> io::Result<String> {
    Ok(format!("{NAME_PREFIX}{}", format_file_id(state)?))
}

fn list_names(directory: &Directory) -> io::Result<Vec<String>> {
    let names = directory.list_names()?.collect::<io::Result<Vec<_>>>()?;
    Ok(names.into_iter().flat_map(|name| name.into_string()).filter(|name| name.starts_with(NAME_PREFIX)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `create_id` returns what a file system reports for the file that it creates as the given number, always on inode 1.
    fn assert_distinct_identities(create_id: fn(u64) -> FileId) {
        let [original, copy] = [1, 3].map(|number| encode_identity(create_id(number), create_id(number + 1)));
        assert_ne!(original, copy, "the copy has the identity of the original");
    }

    #[test]
    fn copy_with_reused_inodes_differs_in_its_birth_times_or_handles() {
        assert_distinct_identities(|number| FileId { inode: 1, birth_time: Some(number), handle_hash: None });
        assert_distinct_identities(|number| FileId { inode: 1, birth_time: None, handle_hash: Some(number) });
    }

    /// K552.
    #[test]
    #[should_panic(expected = "the copy has the identity of the original")]
    fn copy_with_reused_inodes_differs_without_birth_times_and_handles() {
        assert_distinct_identities(|_| FileId { inode: 1, birth_time: None, handle_hash: None });
    }
}
