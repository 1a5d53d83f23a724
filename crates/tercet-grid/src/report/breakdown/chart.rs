//! A breakdown as stacked bars.

use itertools::Itertools;
use maud::{Markup, html};

use super::{Breakdown, data::Subject, phases::PhaseRow, tables::format_share};
use crate::{measure::Phase, report::number::Number};

/// One bar. The names of its segments select their colors in `report.css`.
struct Bar {
    label: String,
    /// The name, the share of the bar's width and the text of each segment.
    segments: Vec<(String, f64, String)>,
}

impl Breakdown {
    pub fn render_charts(&self) -> Markup {
        html! {
            (render_bars("Time and limit", &self.list_limit_bars()))
            (render_bars("Mean time by phase", &self.list_phase_bars()))
            (render_bars(&format!("Share of time, {}", self.format_period()), &self.list_time_share_bars()))
        }
    }

    fn list_limit_bars(&self) -> Vec<Bar> {
        let bars = self.limits.iter().filter_map(|row| {
            let share = row.ratio.0?.recip().min(1.0);
            let excess = ("over the limit".to_owned(), 1.0 - share, format!("{} times", row.ratio));
            let segments = vec![("limit".to_owned(), share, format!("{} ms", row.limit_ms)), excess];
            Some(Bar { label: format!("{}: {} ms", row.subject, row.actual_ms), segments })
        });
        bars.collect()
    }

    fn list_phase_bars(&self) -> Vec<Bar> {
        let create_bar = |label: &str, subject, get_mean: fn(&PhaseRow) -> Number| {
            let rows = self.phases.iter().filter(|row| row.subject == subject && row.phase != Some(Phase::Reply));
            let means = rows.filter_map(|row| Some((row.phase?, get_mean(row).0?))).collect_vec();
            let total_ms: f64 = means.iter().map(|(_, mean_ms)| mean_ms).sum();
            let segments =
                means.iter().map(|&(phase, ms)| (phase.to_string(), ms / total_ms, format!("{} ms", Number(Some(ms)))));
            (total_ms > 0.0)
                .then(|| Bar { label: format!("{label}: {} ms", Number(Some(total_ms))), segments: segments.collect() })
        };
        let bars = [
            create_bar("all jobs", Subject::Job, |row| row.mean_ms),
            create_bar("slowest 1% of jobs", Subject::Job, |row| row.slowest_mean_ms),
            create_bar("downloads", Subject::Download, |row| row.mean_ms),
            create_bar("slowest 1% of downloads", Subject::Download, |row| row.slowest_mean_ms),
            create_bar("uploads", Subject::Upload, |row| row.mean_ms),
            create_bar("slowest 1% of uploads", Subject::Upload, |row| row.slowest_mean_ms),
        ];
        bars.into_iter().flatten().collect()
    }

    fn list_time_share_bars(&self) -> Vec<Bar> {
        let bars = self.time_shares.iter().map(|row| {
            let mut shares = row.shares;
            if row.is_machine {
                // It overlaps the other shares of a machine.
                shares.waiting_for_core = 0.0;
            }
            let shares = shares.list_named_shares().into_iter();
            let segments = shares.map(|(name, share)| (name.to_owned(), share.unwrap_or(0.0), format_share(share)));
            Bar { label: row.group.clone(), segments: segments.collect() }
        });
        bars.collect()
    }
}

fn render_bars(title: &str, bars: &[Bar]) -> Markup {
    /// The least shares of a bar in which a segment's text fits, and in which its name fits too.
    const MIN_LABELED_SHARE: f64 = 0.08;
    const MIN_NAMED_SHARE: f64 = 0.25;
    let names = bars.iter().flat_map(|bar| &bar.segments).map(|(name, ..)| name).unique();
    html! {
        @if !bars.is_empty() {
            figure.bars {
                figcaption { strong { (title) } @for name in names { " " span data-name=(name) { (name) } } }
                @for bar in bars {
                    div.label { (bar.label) }
                    div.bar {
                        @for (name, share, text) in &bar.segments {
                            div data-name=(name) style={ "width: " (format_share(Some(*share))) } title={ (name) ": " (text) } {
                                @if *share >= MIN_NAMED_SHARE { (name) ": " }
                                @if *share >= MIN_LABELED_SHARE { (text) }
                            }
                        }
                    }
                }
            }
        }
    }
}
