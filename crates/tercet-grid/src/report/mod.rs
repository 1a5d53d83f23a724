//! Turns the logs of a run into metrics, a verdict and reports.
//!
//! Each machine scores its own measurement logs into a [`Summary`] (`machine`, `process`, `score`, `exposure`). The
//! summaries are then merged, converted to metrics and judged (`metrics`, `breakdown`, `verdict`), and presented
//! (`document`, `terminal`, `markdown`, `html`).

mod breakdown;
mod chart;
mod document;
mod exposure;
mod failures;
mod histogram;
mod html;
mod machine;
mod markdown;
mod metrics;
mod number;
mod process;
mod reclaim;
mod recovery;
mod score;
mod stampede;
mod summary;
mod summary_file;
mod table;
mod terminal;
mod usage;
mod verdict;

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    launch::read_machine_record,
    layout::{
        COMPACT_HISTORY_FILE, HISTORY_DIRECTORY, HTML_REPORT_FILE, JSON_REPORT_FILE, MANIFEST_FILE,
        MARKDOWN_REPORT_FILE, SUMMARY_DIRECTORY, SUMMARY_FILE,
    },
    plan::Plan,
};
use document::Report;
use machine::create_check_options;
pub use machine::summarize_machine;
use summary::Summary;
pub use table::describe_check;
pub use verdict::Verdict;

/// How long a giver's earlier calls may delay the first call through a confirmed gift.
const MAX_GIFT_DELAY: Duration = Duration::from_secs(5);

/// Merges and checks the machines' output `directories`, writes the reports to `output_directory`, and prints a summary.
pub fn write_report(directories: &[impl AsRef<Path>], output_directory: &Path) -> Result<Verdict> {
    let directories: Vec<&Path> = directories.iter().map(AsRef::as_ref).collect();
    for directory in &directories {
        ensure!(directory.is_dir(), "{directory:?} is not a directory");
    }
    let manifest_directory = directories.iter().find_map(|directory| find_directory_of(MANIFEST_FILE, directory));
    let manifest_directory = manifest_directory
        .with_context(|| format!("no directory has a {MANIFEST_FILE}; expected the outputs of `tercet-grid run`"))?;
    let plan = Plan::load(&manifest_directory)?;
    let (summary, summary_directories) = merge_summaries(&plan, &directories)?;
    let mut options = create_check_options(&plan)?;
    options.missing_histories = summary_directories.len() < plan.machines.len();
    let check = if plan.is_fleet() {
        let directories = summary_directories.iter().filter(|&(&machine, _)| plan.has_nodes(machine));
        let paths: Vec<_> = directories.map(|(_, directory)| directory.join(COMPACT_HISTORY_FILE)).collect();
        tercet_check::check_compacted(&paths, &options)?
    } else {
        options.max_gift_delay = Some(MAX_GIFT_DELAY);
        options.outages = list_outages(&plan, read_machine_record(&manifest_directory)?.origin_ns);
        tercet_check::check_directory(&manifest_directory.join(HISTORY_DIRECTORY), &options)?
    };
    let report = Report::new(&plan, &summary, check);

    fs::create_dir_all(output_directory).with_context(|| format!("cannot create {output_directory:?}"))?;
    let files = [
        (JSON_REPORT_FILE, serde_json::to_string_pretty(&report)? + "\n"),
        (MARKDOWN_REPORT_FILE, markdown::render_document(&plan, &report)),
        (HTML_REPORT_FILE, html::render_page(&plan, &summary, &report)),
    ];
    let files = files.map(|(name, text)| (output_directory.join(name), text));
    for (path, text) in &files {
        fs::write(path, text).with_context(|| format!("cannot write {path:?}"))?;
    }
    let [json_path, markdown_path, html_path] = files.map(|(path, _)| path);
    writeln!(io::stdout(), "{report}\nReports: {json_path:?}, {markdown_path:?} and {html_path:?}")?;
    Ok(report.verdict)
}

/// Prints the history of the run in `directory` as JSON Lines.
pub fn export_history(directory: &Path) -> Result<()> {
    let output = io::BufWriter::new(io::stdout().lock());
    Ok(tercet_check::export_directory(&directory.join(HISTORY_DIRECTORY), output)?)
}

/// Returns the merged summary, and the directory of each summary that it contains, by machine.
fn merge_summaries(plan: &Plan, directories: &[&Path]) -> Result<(Summary, BTreeMap<usize, PathBuf>)> {
    let mut merged = Summary::default();
    let mut directories_by_machine = BTreeMap::new();
    for &directory in directories {
        // A launcher that was killed leaves logs without a summary.
        if directory.join(HISTORY_DIRECTORY).exists() && find_directory_of(SUMMARY_FILE, directory).is_none() {
            summarize_machine(directory)?;
        }
        let Some(summary_directory) = find_directory_of(SUMMARY_FILE, directory) else { continue };
        let (machine_index, summary) = Summary::load(&summary_directory.join(SUMMARY_FILE), plan)?;
        if let Some(other_directory) = directories_by_machine.insert(machine_index, summary_directory) {
            bail!("{directory:?} and {other_directory:?} are both outputs of machine {machine_index}");
        }
        merged = merged.merge(summary);
    }
    merged.score_stampede_jobs(plan);
    let missing: Vec<_> =
        (0..plan.machines.len()).filter(|index| !directories_by_machine.contains_key(index)).collect();
    if !missing.is_empty() {
        merged.void_reasons.push(format!("the outputs of machines {missing:?} are missing"));
    }
    Ok((merged, directories_by_machine))
}

/// Returns `directory` or its summary subdirectory, whichever contains `file_name`.
fn find_directory_of(file_name: &str, directory: &Path) -> Option<PathBuf> {
    [directory.to_owned(), directory.join(SUMMARY_DIRECTORY)].into_iter().find(|path| path.join(file_name).exists())
}

/// Lists the network faults and overloads, each with its recovery time, of a run that started at `origin_ns`.
fn list_outages(plan: &Plan, origin_ns: i64) -> Vec<tercet_check::Outage> {
    let convert_time = |run_time: Duration| (run_time.as_micros() as u64).saturating_add_signed(origin_ns / 1000);
    // Each path that a network fault affects has a target at one end.
    let faults = plan.faults.iter().filter(|fault| fault.spec.kind.needs_namespace());
    let faults = faults.map(|fault| (fault.targets.clone(), fault.start..fault.end));
    let overloads = plan.workload.list_overloads().into_iter();
    let overloads = overloads.map(|period| ((0..plan.get_node_count()).collect(), period));
    let recovery_time = exposure::get_recovery_time(&plan.workload);
    let list_node_outages = |(nodes, period): (Vec<_>, Range<Duration>)| {
        let interval_us = convert_time(period.start)..convert_time(period.end + recovery_time);
        nodes.into_iter().map(move |identity| tercet_check::Outage { identity, interval_us: interval_us.clone() })
    };
    faults.chain(overloads).flat_map(list_node_outages).collect()
}

#[cfg(test)]
mod tests;
