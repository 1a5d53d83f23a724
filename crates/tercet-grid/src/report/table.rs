//! The tables and sentences that the terminal summary and the Markdown and HTML reports share.

use super::{document::Report, number::Number};

/// Cells of text. The first `label_count` columns are labels; the others are figures.
pub struct Table {
    pub title: String,
    pub header: &'static [&'static str],
    pub label_count: usize,
    pub rows: Vec<Vec<String>>,
    /// Sentences that follow the table.
    pub notes: Vec<String>,
}

impl Table {
    pub fn new(
        title: impl Into<String>,
        header: &'static [&'static str],
        label_count: usize,
        rows: impl Iterator<Item = Vec<String>>,
    ) -> Self {
        Self { title: title.into(), header, label_count, rows: rows.collect(), notes: Vec::new() }
    }

    pub fn with_notes(self, notes: impl IntoIterator<Item = String>) -> Self {
        Self { notes: notes.into_iter().collect(), ..self }
    }
}

macro_rules! format_row {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}
pub(super) use format_row;

impl Report {
    /// Describes the size of the run and the rates that it achieved.
    pub fn describe_run(&self) -> String {
        let Self { process_count, machine_count, calls_per_s, handoffs_per_min, seed, .. } = self;
        let machines = if *machine_count == 1 { "machine" } else { "machines" };
        format!(
            "{process_count} processes on {machine_count} {machines}, seed {seed}: \
             {calls_per_s} calls/s and {handoffs_per_min} handoffs/min."
        )
    }

    pub fn create_limit_table(&self) -> Table {
        let rows = self.limits.iter().map(|limit| {
            let bound = format!("{} {}", limit.comparison, limit.limit);
            format_row![limit.metric, limit.value, bound, if limit.passed { "ok" } else { "MISSED" }]
        });
        Table::new("Limits", &["metric", "value", "limit", "result"], 1, rows)
    }

    pub fn create_latency_table(&self) -> Table {
        let rows = self.latencies.iter().map(|row| {
            format_row![
                row.scope,
                row.quantity,
                row.count,
                row.failed,
                row.p50_ms,
                row.p90_ms,
                row.p99_ms,
                row.p999_ms,
                row.max_ms
            ]
        });
        let header = &["scope", "quantity", "count", "failed", "p50", "p90", "p99", "p99.9", "max"];
        Table::new("Latencies (ms)", header, 2, rows)
    }

    pub fn create_fault_table(&self) -> Table {
        let rows = self.faults.iter().map(|row| {
            let kind = format!("{}{}", row.kind, if row.external { " (external)" } else { "" });
            let at_s = Number(Some(row.at_s));
            format_row![
                kind,
                at_s,
                row.length_s,
                row.target_count,
                row.job_success,
                row.all_ready_p99,
                row.unaffected_p99,
                row.reissue_ready_p50,
                row.reissue_ready_p99,
                row.recovery_s
            ]
        });
        let header = &[
            "kind",
            "at_s",
            "length_s",
            "targets",
            "job_success",
            "all_ready_p99",
            "unaffected_p99",
            "reissue_ready_p50",
            "reissue_ready_p99",
            "recovery_s",
        ];
        Table::new("Faults", header, 1, rows)
    }

    pub fn create_role_table(&self) -> Table {
        let rows = self.tcp_connections_max.iter().map(|(role, connection_count)| {
            let get_metric = |name| self.metrics.get(&format!("{role}_{name}")).unwrap_or(&Number(None));
            format_row![
                role,
                get_metric("cores"),
                get_metric("memory_mib"),
                connection_count,
                get_metric("dropped_datagrams")
            ]
        });
        let header = &["role", "cores (sum)", "memory MiB (max)", "TCP connections (max)", "dropped datagrams"];
        Table::new("Resources", header, 1, rows)
    }

    pub fn create_metric_table(&self) -> Table {
        let rows = self.metrics.iter().map(|(name, value)| format_row![name, value]);
        Table::new("All metrics", &["metric", "value"], 1, rows)
    }
}

/// Describes what a history check covered.
pub fn describe_check(counts: &tercet_check::Counts) -> String {
    let tercet_check::Counts { histories, calls, gifts, order_races, unknown_calls, .. } = counts;
    format!(
        "Checked {histories} histories: {calls} calls ({unknown_calls} with an unknown outcome) \
         and {gifts} gifts ({order_races} made while a giver's call was unanswered)."
    )
}
