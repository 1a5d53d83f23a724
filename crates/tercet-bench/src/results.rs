//! The result table and its JSON file.

use std::{fs, io::Write, path::PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::{
    scenario::{Case, MAIN_VARIANT, Scenario},
    trial::Measurement,
};

pub struct Results {
    rows: Vec<Row>,
    output_path: Option<PathBuf>,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    key: Key,
    /// One value for each run.
    values: Vec<f64>,
}

#[derive(PartialEq, Serialize)]
struct Key {
    scenario: String,
    system: String,
    metric: String,
}

impl Results {
    /// Checks that `output_path` is writable. An existing file keeps its content until the first run has finished.
    pub fn create(output_path: Option<PathBuf>) -> Result<Self> {
        if let Some(path) = &output_path {
            let file = fs::File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot write --output {path:?}"))?;
        }
        Ok(Self { rows: Vec::new(), output_path })
    }

    /// Adds the metrics of one run and rewrites the output file, so that an interrupted benchmark loses nothing.
    pub fn record(&mut self, scenario: Scenario, case: &Case, measurement: &Measurement) -> Result<()> {
        let prefix = if case.variant == MAIN_VARIANT { String::new() } else { format!("{}_", case.variant) };
        for metric in case.metrics {
            let value = metric.compute(measurement);
            let metric = format!("{prefix}{metric}");
            let key = Key { scenario: scenario.to_string(), system: case.system.to_string(), metric };
            match self.rows.iter_mut().find(|row| row.key == key) {
                Some(row) => row.values.push(value),
                None => self.rows.push(Row { key, values: vec![value] }),
            }
        }
        let Some(path) = &self.output_path else { return Ok(()) };
        let lines = self.rows.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
        Ok(fs::write(path, format!("[\n{}\n]\n", lines.join(",\n")))?)
    }

    /// Prints the median and range of each metric of `scenario`.
    pub fn print_scenario(&self, scenario: Scenario) -> Result<()> {
        let mut rows: Vec<_> = self.rows.iter().filter(|row| row.key.scenario == scenario.to_string()).collect();
        let metric_order: Vec<_> = rows.iter().map(|row| &row.key.metric).collect();
        rows.sort_by_key(|row| metric_order.iter().position(|&metric| *metric == row.key.metric));
        for Row { key: Key { scenario, system, metric }, values } in rows {
            writeln!(std::io::stdout(), "{scenario:<15}{metric:<40}{system:<8}{}", format_summary(values))?;
        }
        Ok(())
    }
}

/// Formats `values` as "median (minimum to maximum)".
fn format_summary(values: &[f64]) -> String {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    let last_index = values.len() - 1;
    let median = values[last_index / 2].midpoint(values[values.len() / 2]);
    let [median, minimum, maximum] = [median, values[0], values[last_index]].map(format_number);
    format!("{median} ({minimum} to {maximum})")
}

/// Formats `value` with at least three significant digits.
fn format_number(value: f64) -> String {
    let decimal_count = if value > 0.0 { (2.0 - value.log10().floor()) as usize } else { 0 };
    format!("{value:.decimal_count$}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_median_and_range() {
        assert_eq!(format_summary(&[1234.6, 0.01234, 2.0]), "2.00 (0.0123 to 1235)");
        assert_eq!(format_summary(&[0.0, 30.0]), "15.0 (0 to 30.0)");
    }
}
