//! The figures that are derived from a measurement.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::trial::Measurement;

#[derive(Clone, Copy, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Metric {
    /// Host CPU time for each call, stream, reference, certificate or new peer.
    CpuUsPerOp,
    OpsPerS,
    /// Payload gigabytes for each second of host CPU time.
    GbPerCpuS,
    GbPerS,
    P50Ms,
    P99Ms,
    MaxMs,
    WallTimeS,
    /// Payload over the rate of the hosts' links. TCP's headers leave at most 0.956.
    LinkUse,
    DatagramsPerOp,
    DroppedDatagrams,
    ResidentOpsPerS,
    ResidentP99Ms,
    /// Host CPU time over wall time. It equals the host's core count when the host is saturated.
    BusyCores,
    /// Growth of the host's resident memory for each session or reference.
    MemoryBytesPerOp,
    /// Jain's index of the peers' operation counts: 1 if all are equal, 1/n if one of n peers had all.
    Fairness,
    TcpConnections,
}

impl Metric {
    pub fn compute(self, measurement: &Measurement) -> f64 {
        let report = &measurement.report;
        let operation_count = report.operation_counts.iter().sum::<u64>() as f64;
        let gigabytes = report.byte_count as f64 / 1e9;
        let (cpu_seconds, wall_seconds) = (measurement.cpu_time.as_secs_f64(), measurement.wall_time.as_secs_f64());
        match self {
            Self::CpuUsPerOp => cpu_seconds * 1e6 / operation_count,
            Self::OpsPerS => operation_count / wall_seconds,
            Self::GbPerCpuS => gigabytes / cpu_seconds,
            Self::GbPerS => gigabytes / wall_seconds,
            Self::P50Ms => report.latencies.get_quantile_ms(0.5),
            Self::P99Ms => report.latencies.get_quantile_ms(0.99),
            Self::MaxMs => report.latencies.get_quantile_ms(1.0),
            Self::WallTimeS => wall_seconds,
            Self::LinkUse => gigabytes * 8e3 / wall_seconds / measurement.link_mbit_per_s as f64,
            Self::DatagramsPerOp => measurement.datagram_count as f64 / operation_count,
            Self::DroppedDatagrams => measurement.dropped_datagram_count as f64,
            Self::ResidentOpsPerS => {
                measurement.resident_report.operation_counts.iter().sum::<u64>() as f64 / wall_seconds
            }
            Self::ResidentP99Ms => measurement.resident_report.latencies.get_quantile_ms(0.99),
            Self::BusyCores => cpu_seconds / wall_seconds,
            Self::MemoryBytesPerOp => measurement.memory_growth_bytes as f64 / operation_count,
            Self::Fairness => {
                let sum_of_squares: f64 = report.operation_counts.iter().map(|&count| (count as f64).powi(2)).sum();
                operation_count.powi(2) / (report.operation_counts.len() as f64 * sum_of_squares)
            }
            Self::TcpConnections => report.idle_connection_count as f64,
        }
    }
}

/// A latency histogram with three significant digits, serialized as pairs of nanoseconds and count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0 += latency.as_nanos() as u64;
    }

    pub fn merge(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e6
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        for (nanoseconds, count) in buckets {
            latencies.0.record_n(nanoseconds, count).expect("the histogram resizes automatically");
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Report;

    #[test]
    fn computes_metrics_from_merged_serialized_reports() {
        let create_report = |operation_count, latency_ms| {
            let mut report = Report { operation_counts: vec![operation_count], ..Report::default() };
            (0..operation_count).for_each(|_| report.latencies.record(Duration::from_millis(latency_ms)));
            serde_json::from_value::<Report>(serde_json::to_value(report).unwrap()).unwrap()
        };
        let report = create_report(75, 1).merge(create_report(25, 40));
        let measurement = Measurement { report, cpu_time: Duration::from_millis(1), ..Measurement::default() };
        assert_eq!(Metric::CpuUsPerOp.compute(&measurement), 10.0);
        assert_eq!(Metric::P50Ms.compute(&measurement).round(), 1.0);
        assert_eq!(Metric::P99Ms.compute(&measurement).round(), 40.0);
        assert_eq!(Metric::Fairness.compute(&measurement), 0.8);
    }
}
