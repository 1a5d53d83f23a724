//! Distinguishes a file from its copies.

use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    sync::LazyLock,
    time::SystemTime,
};

/// A file's inode number, and a value that differs for a later file with that number. A rename preserves both.
pub type FileId = [u8; 16];

static PROCESS_NONCE: LazyLock<u64> = LazyLock::new(rand::random);

/// Returns the ID of `file`. On a file system without creation times and file handles, it differs in each process.
pub fn read_file_id(file: &File) -> io::Result<FileId> {
    let metadata = file.metadata()?;
    Ok(compute_file_id(file, metadata.ino(), metadata.created().ok(), *PROCESS_NONCE))
}

fn compute_file_id(file: &File, inode: u64, creation_time: Option<SystemTime>, nonce: u64) -> FileId {
    let creation_time = creation_time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    let nanoseconds = creation_time.map(|time| time.as_nanos() as u64).filter(|&nanoseconds| nanoseconds > 0);
    let generation = nanoseconds.or_else(|| hash_file_handle(file)).unwrap_or(nonce);
    (u128::from(generation) << 64 | u128::from(inode)).to_le_bytes()
}

/// Returns a hash of the handle that an NFS server would give out for `file`. It includes the inode's generation.
#[expect(
    unsafe_code,
    reason = "no safe wrapper; a restart would empty the cache, see journal/bugs/tercet-build/restored-inode.md"
)]
fn hash_file_handle(file: &File) -> Option<u64> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_with_the_same_inode_number_has_another_id_without_creation_times() {
        let [file, copy] = [0; 2].map(|_| tempfile::tempfile().unwrap());
        let id = compute_file_id(&file, 1, None, 1);
        assert_ne!(compute_file_id(&copy, 1, None, 2), id);
        if hash_file_handle(&file).is_some() {
            assert_ne!(compute_file_id(&copy, 1, None, 1), id);
            assert_eq!(compute_file_id(&file, 1, None, 2), id);
        }
    }

    #[test]
    fn id_without_a_creation_time_or_a_handle_differs_in_each_process() {
        let file = File::open("/proc/version").unwrap();
        assert_eq!(compute_file_id(&file, 1, None, 1), compute_file_id(&file, 1, None, 1));
        assert_ne!(compute_file_id(&file, 1, None, 1), compute_file_id(&file, 1, None, 2));
    }
}
