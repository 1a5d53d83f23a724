//! Tests of the recorder and the checker, through the public API.

mod command;
mod generator;
mod mutations;
mod storage;
mod violations;

use std::collections::BTreeSet;

use tempfile::TempDir;
use tercet_check::{History, Options, Report, ViolationKind};

fn get_kinds(report: &Report) -> BTreeSet<ViolationKind> {
    report.violations.iter().map(|violation| violation.kind).collect()
}

/// Stores `histories` in a new, unsealed directory.
fn store_histories(histories: &[History]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    histories.iter().for_each(|history| tercet_check::write_log(directory.path(), history).unwrap());
    directory
}

/// Checks `histories` as a fleet of two machines would. A history without `Exit` counts as truncated.
fn check_as_fleet(histories: &[History], options: &Options) -> Report {
    let directories: Vec<_> = histories.chunks(histories.len().div_ceil(2)).map(store_histories).collect();
    let compact_machine = |directory: &TempDir| {
        let output_file = directory.path().join("compact");
        tercet_check::compact_directory(directory.path(), &output_file, options).unwrap();
        output_file
    };
    tercet_check::check_compacted(&directories.iter().map(compact_machine).collect::<Vec<_>>(), options).unwrap()
}
