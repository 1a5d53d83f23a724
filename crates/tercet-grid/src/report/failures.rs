//! Why operations failed: the messages of the nodes, grouped by cause, and the error counts of the kernels.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{summary::merge_maps, table::Table};
use crate::plan::{NodeIndex, Plan};

/// The most distinct messages that a machine's summary keeps, and the longest.
const MAX_CAUSES: usize = 100;
const MAX_CAUSE_CHARACTERS: usize = 200;
const OTHER_CAUSES: &str = "other messages";
/// The most rows of the table, and the most machines in one cell.
const MAX_LISTED_CAUSES: usize = 12;
const MAX_LISTED_MACHINES: usize = 3;

/// The failures of some machines, by cause.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Failures {
    messages: BTreeMap<String, Occurrences>,
    kernel_errors: BTreeMap<String, Occurrences>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Occurrences {
    /// By the machine of the peer that the message names, or else by the machine that reported it.
    counts: BTreeMap<usize, u64>,
    peers: BTreeSet<NodeIndex>,
}

/// One cause, over the whole run.
#[derive(Debug, Serialize)]
pub struct FailureRow {
    /// Each number of the message is replaced by `N`.
    pub cause: String,
    pub count: u64,
    /// The number of distinct nodes to which the failed operations were addressed.
    pub peer_count: usize,
    /// By the machine of those nodes, or else by the machine that reported the failure.
    pub counts_by_machine: BTreeMap<usize, u64>,
}

impl Failures {
    /// Groups the lines of this machine's node log at `log_path`.
    pub fn read(plan: &Plan, log_path: &Path, kernel_errors: &BTreeMap<String, u64>) -> Result<Self> {
        let mut failures = Self::default();
        for (cause, &count) in kernel_errors {
            failures
                .kernel_errors
                .entry(format!("kernel: {cause}"))
                .or_default()
                .counts
                .insert(plan.machine_index, count);
        }
        if log_path.exists() {
            for line in BufReader::new(File::open(log_path)?).split(b'\n') {
                let line = line.with_context(|| format!("cannot read {log_path:?}"))?;
                failures.add_line(plan, String::from_utf8_lossy(&line).trim());
            }
        }
        Ok(failures)
    }

    /// A line is `TIME PROCESS: MESSAGE`, or other output such as that of a panic.
    fn add_line(&mut self, plan: &Plan, line: &str) {
        let has_prefix = line.starts_with(|character: char| character.is_ascii_digit());
        let message = line.split_once(": ").filter(|_| has_prefix).map_or(line, |(_, message)| message);
        if message.is_empty() {
            return;
        }
        let peer = message.split(' ').tuple_windows().filter(|&(word, _)| word == "node");
        let peer = peer.filter_map(|(_, index)| index.parse().ok()).filter(|&node| node < plan.get_node_count()).last();
        let mut cause = replace_numbers(message);
        if self.messages.len() >= MAX_CAUSES && !self.messages.contains_key(&cause) {
            cause = OTHER_CAUSES.to_owned();
        }
        let occurrences = self.messages.entry(cause).or_default();
        *occurrences.counts.entry(peer.map_or(plan.machine_index, |node| plan.get_machine(node))).or_default() += 1;
        occurrences.peers.extend(peer);
    }

    pub fn merge(&mut self, other: Self) {
        let merge = |target: &mut Occurrences, source: Occurrences| {
            merge_maps(&mut target.counts, source.counts, |target, source| *target += source);
            target.peers.extend(source.peers);
        };
        merge_maps(&mut self.messages, other.messages, merge);
        merge_maps(&mut self.kernel_errors, other.kernel_errors, merge);
    }

    /// Returns the messages and then the kernels' errors, each the most frequent first. A run without a message has none.
    pub fn list_rows(&self) -> Vec<FailureRow> {
        let create_row = |(cause, occurrences): (&String, &Occurrences)| FailureRow {
            cause: cause.clone(),
            count: occurrences.counts.values().sum(),
            peer_count: occurrences.peers.len(),
            counts_by_machine: occurrences.counts.clone(),
        };
        let groups = [&self.messages, &self.kernel_errors].into_iter().filter(|_| !self.messages.is_empty());
        let sort_rows = |causes: &BTreeMap<_, _>| causes.iter().map(create_row).sorted_by_key(|row| !row.count);
        groups.flat_map(|causes| sort_rows(causes).take(MAX_LISTED_CAUSES)).collect()
    }
}

pub fn create_failure_table(rows: &[FailureRow]) -> Table {
    let format_row = |row: &FailureRow| {
        let machines = row.counts_by_machine.iter().sorted_by_key(|&(_, count)| !count).take(MAX_LISTED_MACHINES);
        let machines = machines.map(|(machine, &count)| format!("{machine} ({}%)", 100 * count / row.count)).join(", ");
        vec![row.cause.clone(), machines, row.count.to_string(), row.peer_count.to_string()]
    };
    Table {
        title: "Failures".into(),
        header: &["cause", "machines", "count", "peers"],
        label_count: 2,
        rows: rows.iter().map(format_row).collect(),
        notes: vec!["A reference counts once. The machine is that of the peer, if the message names one.".to_owned()],
    }
}

/// Replaces each word with a digit by `N`, so that messages which differ only in IDs and amounts are equal.
fn replace_numbers(message: &str) -> String {
    let has_digit = |word: &str| word.bytes().any(|byte| byte.is_ascii_digit());
    let text = message.split(' ').map(|word| if has_digit(word) { "N" } else { word }).join(" ");
    let text = text.replace(|character: char| character.is_control() || character == '|', "?");
    text.chars().take(MAX_CAUSE_CHARACTERS).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::plan_fleet;

    #[test]
    fn failures_are_grouped_by_cause_and_by_the_machine_of_the_peer() {
        let plan = plan_fleet("127.0.0.1 role=worker\n127.0.0.2 role=shard\n127.0.0.3 role=scheduler", &[]).unwrap();
        let log = tempfile::NamedTempFile::new().unwrap();
        let text = b"1.250 worker-7.0: r7.1 to node 2 failed: no answer\n\nthread 'main' panicked \xff\n\
                     9.000 worker-8.0: r8.55 to node 3 failed: no answer\n";
        std::fs::write(&log, text).unwrap();
        let mut failures = Failures::read(&plan, log.path(), &[("lost".to_owned(), 9)].into()).unwrap();
        failures.merge(Failures::read(&plan, log.path(), &BTreeMap::new()).unwrap());
        let expected = [
            ["N to node N failed: no answer", "1 (100%)", "4", "2"],
            ["thread 'main' panicked \u{fffd}", "0 (100%)", "2", "0"],
            ["kernel: lost", "0 (100%)", "9", "0"],
        ];
        assert_eq!(create_failure_table(&failures.list_rows()).rows, expected);
    }
}
