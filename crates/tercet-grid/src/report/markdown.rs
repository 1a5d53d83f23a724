//! The Markdown report: where the time went, in a form for a journal entry.

use std::iter;

use itertools::Itertools;

use super::{document::Report, failures::create_failure_table, table::Table};
use crate::plan::Plan;

pub fn render_document(plan: &Plan, report: &Report) -> String {
    // The name of a workload on a baseline already ends with that system.
    let system = if plan.baseline.is_none() { " on Tercet" } else { "" };
    let mut blocks = vec![
        format!("# {}{system}", escape_text(&report.workload)),
        format!("{} Verdict: {}. {}", report.describe_run(), report.verdict, report.latency_method),
    ];
    for breakdown in &report.breakdowns {
        blocks.push(format!("## {}", breakdown.format_title()));
        blocks.extend(breakdown.create_tables().iter().map(render_table));
    }
    let mut failures = create_failure_table(&report.failures);
    failures.rows.iter_mut().for_each(|row| row[0] = escape_text(&row[0]));
    let tables = [failures, report.create_limit_table()];
    let tables = tables.iter().filter(|table| !table.rows.is_empty()).map(render_table).collect_vec();
    if !tables.is_empty() {
        blocks.push("## The whole run".to_owned());
        blocks.extend(tables);
    }
    blocks.join("\n\n") + "\n"
}

fn render_table(table: &Table) -> String {
    let alignments = (0..table.header.len()).map(|column| if column < table.label_count { "---" } else { "--:" });
    let header = [table.header.join(" | "), alignments.format(" | ").to_string()];
    let lines =
        header.into_iter().chain(table.rows.iter().map(|row| row.join(" | "))).map(|line| format!("| {line} |"));
    iter::once(format!("### {}\n\n{}", table.title, lines.format("\n"))).chain(table.notes.iter().cloned()).join("\n\n")
}

/// Keeps the workload's own text from being read as markup.
fn escape_text(text: &str) -> String {
    let escape_character = |character: char| match character {
        _ if character.is_control() => char::REPLACEMENT_CHARACTER.to_string(),
        '\\' | '`' | '*' | '_' | '[' | ']' | '<' | '>' | '&' | '#' | '~' => format!("\\{character}"),
        _ => character.to_string(),
    };
    text.chars().map(escape_character).collect()
}
