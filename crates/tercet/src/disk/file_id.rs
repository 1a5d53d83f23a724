//! Distinguishes a file from other files, including its copies and a later file with its inode number.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use tercet_proto::RacyLazy;

static PROCESS_NONCE: RacyLazy<u64> = RacyLazy::new(rand::random);

/// A device and an inode number. They identify a file only while a descriptor keeps them from being reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpenFileId(u64, u64);

impl OpenFileId {
    /// Returns the ID of the file that has `metadata`.
    pub fn new(metadata: &Metadata) -> Self {
        Self(metadata.dev(), metadata.ino())
    }

    /// Returns the ID of `file`.
    pub fn read(file: &File) -> io::Result<Self> {
        Ok(Self::new(&file.metadata()?))
    }
}

/// Identifies a file within its file system, also after it is closed or renamed, and across reboots.
///
/// An overlay can renumber a directory at any time, and gives a file of a lower layer a new birth time at its first write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    /// The inode number, which a later file can have too.
    pub inode: u64,
    /// Nanoseconds since 1970, if the file system records them.
    pub birth_time: Option<u64>,
    /// A hash of the handle that an NFS server would give out, which includes the inode's generation.
    pub handle_hash: Option<u64>,
}

impl FileId {
    /// Returns the ID of `file`, which can be a directory.
    pub fn read(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let birth_time = birth_time.map(|time| time.as_nanos() as u64).filter(|&nanoseconds| nanoseconds > 0);
        Ok(Self { inode: metadata.ino(), birth_time, handle_hash: hash_file_handle(file) })
    }

    /// Returns a value to store, which differs for a later file with this inode number, or `None` if the file system has none.
    ///
    /// It prefers the birth time, because the handles of some file systems change with each mount.
    pub fn generation(self) -> Option<u64> {
        self.birth_time.or(self.handle_hash)
    }

    /// Returns the inode number and the generation. Without a generation, the result differs in each process.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.generation().unwrap_or(*PROCESS_NONCE)) << 64 | u128::from(self.inode)).to_le_bytes()
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe wrapper; see journal/bugs/tercet-build/restored-inode.md")]
fn hash_file_handle(file: &File) -> Option<u64> {
    use std::os::fd::AsRawFd;

    use nix::libc;

    /// The kernel's `struct file_handle`.
    #[repr(C)]
    struct FileHandle {
        length: libc::c_uint,
        kind: libc::c_int,
        bytes: [u8; libc::MAX_HANDLE_SZ as usize],
    }
    let mut handle = FileHandle { length: libc::MAX_HANDLE_SZ as _, kind: 0, bytes: [0; _] };
    let (pointer, mut mount_id) = ((&raw mut handle).cast(), 0);
    // SAFETY: the descriptor is open, the path ends with a zero, and `length` limits what the kernel writes to `bytes`.
    let status =
        unsafe { libc::name_to_handle_at(file.as_raw_fd(), c"".as_ptr(), pointer, &mut mount_id, libc::AT_EMPTY_PATH) };
    (status == 0).then(|| u64::from_le_bytes(blake3::hash(&handle.bytes).as_bytes().as_chunks().0[0]))
}

#[cfg(not(target_os = "linux"))]
fn hash_file_handle(_: &File) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_with_the_same_inode_number_has_another_id_without_birth_times() -> io::Result<()> {
        let (file, copy) = (tempfile::tempfile()?, tempfile::tempfile()?);
        let read_id = |file| FileId::read(file).map(|id| FileId { inode: 1, birth_time: None, ..id });
        let id = read_id(&file)?;
        assert_eq!(read_id(&file)?.to_bytes(), id.to_bytes());
        assert_eq!(read_id(&copy)?.to_bytes() != id.to_bytes(), id.handle_hash.is_some());
        Ok(())
    }

    #[test]
    fn stored_form_has_the_inode_number_and_the_first_available_generation() {
        let cases = [(Some(2), Some(3), 2), (None, Some(3), 3), (None, None, *PROCESS_NONCE)];
        for (birth_time, handle_hash, generation) in cases {
            let expected = [1, generation].map(u64::to_le_bytes);
            assert_eq!(FileId { inode: 1, birth_time, handle_hash }.to_bytes(), expected.as_flattened());
        }
    }
}
