//! The summary that a run prints.

use std::fmt;

use super::{
    document::Report,
    failures::create_failure_table,
    table::{Table, describe_check},
};

/// The most violations, and the most reasons for a void run, that the summary lists.
const MAX_LISTED_MESSAGES: usize = 10;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Workload {:?}. {}", self.workload, self.describe_run())?;
        writeln!(formatter, "{}\n", describe_check(&self.checked))?;
        for breakdown in &self.breakdowns {
            writeln!(formatter, "== {}\n", breakdown.format_title())?;
            breakdown.create_tables().iter().try_for_each(|table| writeln!(formatter, "{table}"))?;
        }
        if !self.breakdowns.is_empty() {
            writeln!(formatter, "== The whole run\n")?;
        }
        let tables = [
            self.create_latency_table(),
            self.create_role_table(),
            self.create_fault_table(),
            create_failure_table(&self.failures),
            self.create_limit_table(),
        ];
        for table in tables.iter().filter(|table| !table.rows.is_empty()) {
            writeln!(formatter, "{table}")?;
        }
        for (label, messages) in [("Violation", &self.violations), ("Void", &self.void_reasons)] {
            for message in messages.iter().take(MAX_LISTED_MESSAGES) {
                writeln!(formatter, "{label}: {}", message.replace(char::is_control, "\u{fffd}"))?;
            }
            if messages.len() > MAX_LISTED_MESSAGES {
                writeln!(formatter, "{label}: report.json lists {} more", messages.len() - MAX_LISTED_MESSAGES)?;
            }
        }
        write!(formatter, "Verdict: {}", self.verdict)
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = Vec::from_iter(self.header.iter().map(ToString::to_string));
        let rows = [&header].into_iter().chain(&self.rows);
        let measure_width = |column: usize| rows.clone().map(|row| row[column].len()).max().unwrap_or(0);
        let widths: Vec<_> = (0..header.len()).map(measure_width).collect();
        writeln!(formatter, "{}", self.title)?;
        for row in rows {
            for (column, (cell, &width)) in row.iter().zip(&widths).enumerate() {
                match column < self.label_count {
                    true => write!(formatter, "  {cell:<width$}")?,
                    false => write!(formatter, "  {cell:>width$}")?,
                }
            }
            writeln!(formatter)?;
        }
        self.notes.iter().try_for_each(|note| writeln!(formatter, "  {note}"))
    }
}
