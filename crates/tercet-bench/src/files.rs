//! The file that a generator uploads or saves, under `TMPDIR`.

use std::{
    env,
    fs::{self, File},
    io::{Read, Write},
    path::PathBuf,
    process,
};

use anyhow::{Context, Result};

use crate::{pattern, systems::Operation};

/// Removes this process's file when dropped.
pub struct ScratchFile(Operation);

pub fn get_path() -> PathBuf {
    env::temp_dir().join(format!("tercet-bench-{}", process::id()))
}

impl ScratchFile {
    /// Writes the source of `operation`. Returns `None` if it uses no file.
    pub fn prepare(operation: Operation) -> Result<Option<Self>> {
        let (Operation::UploadFile { byte_count } | Operation::SaveDownload { byte_count }) = operation else {
            return Ok(None);
        };
        let (scratch_file, path) = (Self(operation), get_path());
        if let Operation::UploadFile { .. } = operation {
            let mut file = File::create_new(&path).with_context(|| format!("cannot create {path:?}"))?;
            pattern::list_offsets(byte_count)
                .try_for_each(|offset| file.write_all(&pattern::get_chunk(offset, byte_count)))?;
            file.sync_all()?;
        }
        Ok(Some(scratch_file))
    }

    pub fn check_content(self) -> Result<()> {
        let (mut file, mut buffer, mut offset) = (File::open(get_path())?, vec![0; pattern::CHUNK_BYTES], 0);
        while let length @ 1.. = file.read(&mut buffer)? {
            offset = pattern::check_chunk(offset, &buffer[..length])?;
        }
        pattern::check_length(offset, self.0.count_bytes())
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        // A failed download has no file.
        _ = fs::remove_file(get_path());
    }
}
