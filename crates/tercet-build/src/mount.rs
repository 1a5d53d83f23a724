//! Distinguishes a file that was deleted from one whose disk was unmounted.

use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// The device and the ID of a mount, if they could be read. Before Linux 5.8, the ID is 0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mount(Option<(u32, u32, u64)>);

impl Mount {
    /// Returns the mount of the nearest existing directory above `file`.
    pub fn find_for_file(file: &Path) -> Self {
        // The last ancestor of a relative path is empty, and names the working directory.
        let read_status = |directory| statx(CWD, directory, AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok();
        let status = file.ancestors().skip(1).find_map(read_status);
        Self(status.map(|status| (status.stx_dev_major, status.stx_dev_minor, status.stx_mnt_id)))
    }

    /// Returns whether `file`, which was on this mount, is absent and its path leads to another.
    pub fn is_file_unmounted(self, file: &Path) -> bool {
        // The disk can leave or return between these calls.
        let earlier_mount = Self::find_for_file(file);
        matches!(file.try_exists(), Ok(false)) && [earlier_mount, Self::find_for_file(file)] != [self; 2]
    }
}
