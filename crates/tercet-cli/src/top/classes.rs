//! The table of a host's traffic classes.

use serde::Serialize;
use tercet::ClassStatistics;

use super::columns::{Column, format_millis, format_percent, format_rate, format_table, format_words};
use super::sample::Sample;

/// Rates are `None` in the first sample.
#[derive(Serialize)]
pub struct ClassRow<'a> {
    name: &'a str,
    #[serde(skip)]
    totals: ClassStatistics,
    calls_per_s: Option<u64>,
    handler_us_per_s: Option<u64>,
    /// The mean wait of the calls that have started since the previous sample.
    mean_queue_us: Option<u64>,
    bytes_received_per_s: Option<u64>,
    bytes_sent_per_s: Option<u64>,
}

impl<'a> ClassRow<'a> {
    const COLUMNS: [Column<Self>; 9] = [
        ("<CLASS", |row| format_words(&[row.name])),
        ("HOLDS", |row| row.totals.hosted_reference_count.to_string()),
        ("CALLS/s", |row| format_rate(row.calls_per_s)),
        ("CPU%", |row| row.handler_us_per_s.map_or("-".to_owned(), |rate| format_percent(rate / 1000))),
        ("QUEUED", |row| row.totals.queued_call_count.to_string()),
        ("WAIT_MS", |row| format_millis(row.mean_queue_us.unwrap_or(0))),
        ("IN/s", |row| format_rate(row.bytes_received_per_s)),
        ("OUT/s", |row| format_rate(row.bytes_sent_per_s)),
        ("TRANSFERS", |row| row.totals.queued_transfer_count.to_string()),
    ];

    pub fn list_rows(sample: &'a Sample, previous: Option<&Sample>) -> Vec<Self> {
        let create_row = |(name, &totals): (&'a String, &ClassStatistics)| {
            let earlier = previous.and_then(|own| own.statistics.classes.get(name)).copied().unwrap_or_default();
            let compute_rate = |get_total: fn(ClassStatistics) -> u64| {
                sample.compute_rate(previous, get_total(totals), get_total(earlier))
            };
            let queue_us = totals.queue_us.saturating_sub(earlier.queue_us);
            Self {
                name,
                totals,
                calls_per_s: compute_rate(|class| class.calls_handled),
                handler_us_per_s: compute_rate(|class| class.handler_us),
                mean_queue_us: queue_us.checked_div(totals.calls_handled.saturating_sub(earlier.calls_handled)),
                bytes_received_per_s: compute_rate(|class| class.transfer_bytes_received),
                bytes_sent_per_s: compute_rate(|class| class.transfer_bytes_sent),
            }
        };
        sample.statistics.classes.iter().map(create_row).collect()
    }

    /// Returns the table and an empty line, or nothing for a node without classes.
    pub fn format_lines(rows: &[Self]) -> Vec<String> {
        if rows.is_empty() { Vec::new() } else { [format_table(&Self::COLUMNS, rows), vec![String::new()]].concat() }
    }
}
