//! The tables of a breakdown.

use itertools::Itertools;

use super::{Breakdown, links::LinkRow, time_shares::TimeShares};
use crate::report::{
    number::Number,
    table::{Table, format_row},
};

/// Stands for a figure that does not apply.
const NO_VALUE: &str = "-";

impl Breakdown {
    pub fn format_title(&self) -> String {
        format!("Where the time goes: {} ({} jobs, {} failed)", self.scope, self.job_count, self.failed_job_count)
    }

    /// Returns the tables that have rows.
    pub fn create_tables(&self) -> Vec<Table> {
        let tables = [
            self.create_limit_table(),
            self.create_completion_table(),
            self.create_phase_table(),
            self.create_artifact_table(),
            self.create_time_share_table(),
            self.create_link_table(),
            self.create_slowest_table(),
        ];
        tables.into_iter().filter(|table| !table.rows.is_empty()).collect()
    }

    fn create_limit_table(&self) -> Table {
        let rows = self.limits.iter().map(|row| format_row![row.subject, row.actual_ms, row.limit_ms, row.ratio]);
        let notes = self.limits.iter().filter(|row| !row.bounds.is_empty()).map(|row| {
            let mut bounds =
                row.bounds.iter().map(|bound| format!("{} ms for {}", Number(Some(bound.ms)), bound.method));
            let prefix = if row.bounds.len() > 1 { "the greatest of " } else { "" };
            format!("Limit of {}: {prefix}{}.", row.subject, bounds.join("; "))
        });
        Table::new("Time and limit (ms)", &["subject", "took", "limit", "ratio"], 1, rows).with_notes(notes)
    }

    fn create_completion_table(&self) -> Table {
        let rows = self.completions.iter().map(|row| format_row![row.step, row.half_ms, row.p90_ms, row.last_ms]);
        Table::new("Finished, from the stampede's start (ms)", &["step", "half", "90%", "last"], 1, rows)
    }

    fn create_phase_table(&self) -> Table {
        let rows = self.phases.iter().map(|row| {
            let phase = row.phase.map_or("total".to_owned(), |phase| phase.to_string());
            format_row![row.subject, phase, row.p50_ms, row.p99_ms, row.mean_ms, format_optional(row.slowest_mean_ms)]
        });
        Table::new("Phases (ms)", &["subject", "phase", "p50", "p99", "mean", "mean of slowest 1%"], 2, rows)
    }

    fn create_artifact_table(&self) -> Table {
        let rows = self.artifacts.iter().map(|row| {
            format_row![
                row.size,
                row.count,
                row.p50_ms,
                row.p99_ms,
                row.limit_p50_ms,
                row.slowdown_p50,
                row.slowdown_p99
            ]
        });
        let header = &["size", "count", "p50 ms", "p99 ms", "limit p50 ms", "slowdown p50", "slowdown p99"];
        Table::new("Artifacts", header, 1, rows).with_notes([self.artifact_limit_method.clone()])
    }

    fn create_time_share_table(&self) -> Table {
        let rows = self.time_shares.iter().map(|row| {
            let cores = format!("{} of {:.0}", Number(Some(row.used_cores)), row.capacity_cores);
            let busiest = row.busiest.as_ref().map(|name| format!("{name}, {} idle", format_share(row.busiest_idle.0)));
            let shares = row.shares.list_named_shares().map(|(_, share)| format_share(share));
            [format_row![row.group, cores], shares.into(), format_row![busiest.as_deref().unwrap_or(NO_VALUE)]].concat()
        });
        let header = &[
            "group",
            "cores used",
            "computing",
            "kernel",
            "disk",
            "waiting for a core",
            "hypervisor",
            "idle",
            "busiest",
        ];
        Table::new(format!("Share of time, {}", self.format_period()), header, 1, rows)
    }

    fn create_link_table(&self) -> Table {
        let groups = self.links.iter().map(|link| (&link.group, link.rate_mbit_per_s)).dedup().collect_vec();
        let groups = groups.into_iter().unique_by(|&(group, rate)| (group, rate.0.map(f64::to_bits)));
        let rows = groups.map(|(group, rate)| {
            let links =
                self.links.iter().filter(|link| link.group == *group && link.rate_mbit_per_s == rate).collect_vec();
            let format_traffic = |mbit_per_s: f64| match rate.0 {
                Some(rate) => format_share(Some(mbit_per_s / rate)),
                None => format!("{} Mbit/s", Number(Some(mbit_per_s))),
            };
            let describe_direction = |get_traffic: fn(&LinkRow) -> f64| {
                let mean = links.iter().map(|link| get_traffic(link)).sum::<f64>() / links.len() as f64;
                let busiest = links.iter().max_by(|left, right| get_traffic(left).total_cmp(&get_traffic(right)));
                let busiest = busiest.map(|link| format!("{}, {}", link.owner, format_traffic(get_traffic(link))));
                vec![format_traffic(mean), busiest.filter(|_| links.len() > 1).unwrap_or(NO_VALUE.to_owned())]
            };
            let directions =
                [describe_direction(|link| link.sent_mbit_per_s), describe_direction(|link| link.received_mbit_per_s)];
            [format_row![group, links.len(), format_optional(rate)], directions.concat()].concat()
        });
        let header =
            &["group", "links", "Mbit/s", "sent, mean", "sent, busiest", "received, mean", "received, busiest"];
        Table::new(format!("Link use, {}", self.format_period()), header, 1, rows)
    }

    fn create_slowest_table(&self) -> Table {
        let rows = self.slowest.iter().flat_map(|row| {
            row.locations.iter().enumerate().map(move |(index, location)| {
                let get_share =
                    |select_share: fn(TimeShares) -> f64| format_share(location.time_shares.map(select_share));
                let [subject, phase, count, phase_ms] = match index {
                    0 => [
                        row.subject.to_string(),
                        row.phase.to_string(),
                        row.count.to_string(),
                        row.phase_p50_ms.to_string(),
                    ],
                    _ => Default::default(),
                };
                format_row![
                    subject,
                    phase,
                    count,
                    phase_ms,
                    location.role,
                    location.location,
                    format_share(Some(location.share_of_slow)),
                    format_share(Some(location.share_of_all)),
                    get_share(|shares| shares.waiting_for_core),
                    get_share(|shares| shares.hypervisor),
                    get_share(|shares| shares.idle),
                ]
            })
        });
        let header = &[
            "subject",
            "phase",
            "count",
            "its p50 ms",
            "role",
            "where",
            "of these",
            "of all",
            "waiting for a core",
            "hypervisor",
            "idle",
        ];
        Table::new("The slowest 1%, by the phase that most exceeded its median", header, 2, rows)
    }

    pub(super) fn format_period(&self) -> String {
        format!("{:.1} to {:.1} s", self.period_s[0], self.period_s[1])
    }
}

impl TimeShares {
    pub(super) fn list_named_shares(&self) -> [(&'static str, Option<f64>); 6] {
        [
            ("computing", Some(self.computing)),
            ("kernel", Some(self.kernel)),
            ("disk", self.disk),
            ("waiting for a core", Some(self.waiting_for_core)),
            ("hypervisor", Some(self.hypervisor)),
            ("idle", Some(self.idle)),
        ]
    }
}

fn format_optional(number: Number) -> String {
    number.0.map_or(NO_VALUE.to_owned(), |_| number.to_string())
}

pub(super) fn format_share(share: Option<f64>) -> String {
    share.map_or(NO_VALUE.to_owned(), |share| format!("{:.1}%", share * 100.0))
}
