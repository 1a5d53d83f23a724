//! Ownership and reuse of the output directory.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, Result, ensure};

use super::{MachineRecord, read_machine_record};
use crate::{
    layout::{FILES, SUBDIRECTORIES},
    plan::Manifest,
};

/// Creates `directory`, and keeps other runs out of it until the returned file is closed.
pub(super) fn lock_directory(directory: &Path) -> Result<File> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create the output directory {directory:?}"))?;
    let file = File::open(directory)?;
    file.try_lock().with_context(|| format!("another run is using the output directory {directory:?}"))?;
    Ok(file)
}

/// Returns the machine record in `directory` if it belongs to the same fleet run as `manifest`.
pub(super) fn find_previous_record(directory: &Path, manifest: &Manifest) -> Option<MachineRecord> {
    let is_same_run = manifest.start_at.is_some() && Manifest::load(directory).ok()? == *manifest;
    read_machine_record(directory).ok().filter(|_| is_same_run)
}

/// Removes an earlier run's output, and nothing else, then stores `manifest`.
pub(super) fn reset_directory(directory: &Path, manifest: &Manifest) -> Result<()> {
    let has_earlier_run = Manifest::load(directory).is_ok();
    for path in FILES.iter().chain(&SUBDIRECTORIES).map(|name| directory.join(name)).filter(|path| path.exists()) {
        ensure!(has_earlier_run, "{path:?} exists and is not the output of a run; choose another --output");
        let result = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        result.with_context(|| format!("cannot remove {path:?}"))?;
    }
    SUBDIRECTORIES.iter().try_for_each(|name| fs::create_dir(directory.join(name)))?;
    manifest.save(directory)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{plan::tests::create_manifest, workload::tests::load_smoke};

    #[test]
    fn only_the_output_of_a_run_is_removed() {
        let manifest = create_manifest(load_smoke(&[]));
        let directory = tempfile::tempdir().unwrap();
        let [notes, report] = ["notes.txt", "report.json"].map(|name| directory.path().join(name));
        fs::write(&report, "").unwrap();
        assert!(reset_directory(directory.path(), &manifest).is_err());

        fs::rename(&report, &notes).unwrap();
        reset_directory(directory.path(), &manifest).unwrap();
        fs::write(&report, "").unwrap();
        reset_directory(directory.path(), &manifest).unwrap();
        assert!(notes.exists() && !report.exists());
    }
}
