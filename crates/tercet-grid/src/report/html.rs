//! The HTML report: one file with no scripts and no external resources.

use std::time::Duration;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{
    chart::{Band, Scale, Series, render_chart},
    document::Report,
    failures::create_failure_table,
    histogram::Histogram,
    metrics::count_nodes,
    summary::{Quantity, Scope, Summary},
    table::{Table, describe_check},
    usage::{MIB, Usage},
};
use crate::plan::{Plan, Role};

/// Renders the report of the run of `plan`.
pub fn render_page(plan: &Plan, summary: &Summary, report: &Report) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.workload) ": " (report.verdict) " | tercet-grid" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { (report.workload) " " span class={ "verdict " (report.verdict) } { (report.verdict) } }
                p { (plan.workload.description) }
                p { (report.describe_run()) br; (describe_check(&report.checked)) }
                @for (title, messages) in [("Violations", &report.violations), ("Why the run is void", &report.void_reasons)] {
                    @if !messages.is_empty() {
                        h2 { (title) }
                        ul { @for message in messages { li { (message) } } }
                    }
                }
                (render_table(&report.create_limit_table()))
                @for breakdown in &report.breakdowns {
                    h2 { (breakdown.format_title()) }
                    (breakdown.render_charts())
                    @for table in breakdown.create_tables() { h3 { (table.title) } (render_cells(&table)) }
                }
                h2 { "Over time" }
                p.note {
                    (report.latency_method) " The scored period starts at 0 s. Shaded periods are faults and stampedes. "
                    "The charts include affected operations; a dot at the top edge is a quantile of failed operations."
                }
                div.charts { (render_charts(plan, summary)) }
                (render_table(&report.create_fault_table()))
                (render_table(&create_failure_table(&report.failures)))
                (render_table(&report.create_latency_table()))
                (render_table(&report.create_role_table()))
                (render_table(&report.create_metric_table()))
            }
        }
    };
    page.into_string()
}

fn render_table(table: &Table) -> Markup {
    html! { @if !table.rows.is_empty() { h2 { (table.title) } (render_cells(table)) } }
}

fn render_cells(table: &Table) -> Markup {
    html! {
        table {
            tr { @for (column, cell) in table.header.iter().enumerate() { th.label[column < table.label_count] { (cell) } } }
            @for row in &table.rows {
                tr {
                    @for (column, cell) in row.iter().enumerate() {
                        td.label[column < table.label_count].missed[cell == "MISSED"] { (cell) }
                    }
                }
            }
        }
        @for note in &table.notes { p.note { (note) } }
    }
}

fn render_charts(plan: &Plan, summary: &Summary) -> Markup {
    let period = Duration::ZERO..plan.workload.get_scored_range().end;
    let to_x = |second: u64| second as f64 + 0.5 - plan.workload.warmup_s;
    let create_series = |name: &str, quantity, get_value: &dyn Fn(&Histogram) -> Option<f64>| {
        let get_point =
            |second| Some((to_x(second), get_value(summary.get_histogram(Scope::Second(second), quantity))?));
        Series { name: name.to_owned(), points: (0..period.end.as_secs()).filter_map(get_point).collect() }
    };
    let list_quantiles = |quantity| {
        let quantiles = [("p50", 0.5), ("p99", 0.99)];
        quantiles.map(|(name, quantile)| create_series(name, quantity, &|all| all.get_quantile_ms(quantile))).into()
    };
    let list_rates = |quantity| {
        vec![
            create_series("succeeded", quantity, &|all| Some(all.count_successes() as f64)),
            create_series("failed", quantity, &|all| Some((all.count_operations() - all.count_successes()) as f64)),
        ]
    };
    // `get_value` also receives the number of nodes that have the role.
    let list_roles = |get_value: fn(&Usage, f64) -> f64| {
        let create_role_series = |role: Role| {
            let node_count = count_nodes(plan, role);
            let points =
                summary.list_usage(role, &period).map(|(second, usage)| (to_x(second), get_value(usage, node_count)));
            Series { name: role.to_string(), points: points.collect() }
        };
        Role::ALL.map(create_role_series).into()
    };
    let charts: [(_, _, Vec<Series>); _] = [
        ("Assignment until all ready (ms)", Scale::Logarithmic, list_quantiles(Quantity::AllReady)),
        ("Call latency (ms)", Scale::Logarithmic, list_quantiles(Quantity::Call)),
        ("Jobs per second", Scale::Linear, list_rates(Quantity::AllReady)),
        ("Calls per second", Scale::Linear, list_rates(Quantity::Call)),
        ("Memory of the largest node (MiB)", Scale::Linear, list_roles(|usage, _| usage.max_memory_bytes as f64 / MIB)),
        ("CPU of all nodes (cores)", Scale::Linear, list_roles(|usage, _| usage.cpu_us as f64 / 1e6)),
        ("Most TCP connections of a node", Scale::Linear, list_roles(|usage, _| usage.max_tcp_connections as f64)),
        ("Mean peers of a node", Scale::Linear, list_roles(|usage, node_count| usage.peer_count as f64 / node_count)),
        ("Traffic of all nodes (MiB/s)", Scale::Logarithmic, list_roles(|usage, _| usage.traffic_bytes as f64 / MIB)),
    ];
    let (bands, seconds) = (list_bands(plan), -plan.workload.warmup_s..plan.workload.duration_s);
    html! { @for (title, scale, series) in charts { (render_chart(title, scale, &series, &bands, &seconds)) } }
}

fn list_bands(plan: &Plan) -> Vec<Band> {
    let create_band = |label, start: Duration, length_s| {
        let start_s = start.as_secs_f64() - plan.workload.warmup_s;
        Band { label, seconds: start_s..start_s + length_s }
    };
    let faults = plan.faults.iter().map(|fault| {
        create_band(format!("{} of {} nodes", fault.spec.kind, fault.targets.len()), fault.start, fault.spec.length_s)
    });
    let stampedes = plan.stampedes.iter().map(|stampede| {
        let label = format!("stampede of {} workers", stampede.spec.recipients);
        create_band(label, stampede.start, stampede.spec.window_ms / 1e3)
    });
    faults.chain(stampedes).collect()
}
