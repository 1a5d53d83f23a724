//! One short case of each kind of task that starts processes in a private network.

use std::process::Command;

use serde_json::Value;

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn cases_behind_links_and_with_a_scheduler_report_their_metrics() {
    for (scenario, variant, metric) in
        [("medium", "upload_16kb_link", "ops_per_s"), ("stream", "to_file", "p50_ms"), ("wide", "cold_32", "p50_ms")]
    {
        let output = tempfile::NamedTempFile::new().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tercet-bench"));
        command.args([scenario, "--quick", "--systems=tercet,floor", "--variants", variant, "--output"]);
        assert!(command.arg(output.path()).status().unwrap().success(), "{scenario}");
        let rows: Vec<Value> = serde_json::from_reader(output.reopen().unwrap()).unwrap();
        let has_value =
            |row: &&Value| row["metric"] == format!("{variant}_{metric}") && row["values"][0].as_f64() > Some(0.0);
        assert_eq!(rows.iter().filter(has_value).count(), 2, "{rows:?}");
    }
}
