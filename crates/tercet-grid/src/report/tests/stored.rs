//! Reads the outputs that release 0.3.0 wrote for a fleet of three machines.

use super::*;
use crate::measure::read_log;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/fleet-0.3.0");

#[test]
fn summaries_give_the_figures_of_their_release() {
    let output_directory = tempfile::tempdir().unwrap();
    let directories = [0, 1, 2].map(|index| format!("{DIRECTORY}/machine{index}"));
    assert_eq!(write_report(&directories, output_directory.path()).unwrap(), Verdict::Pass);
    let report: serde_json::Value = crate::storage::load_json(&output_directory.path().join(JSON_REPORT_FILE)).unwrap();
    assert_eq!(report["metrics"]["all_ready_p99"], 5.696);
    assert_eq!(report["metrics"]["stampede_transfer_end_max"], 3.552);
    assert_eq!(report["checked"]["calls"], 2020);
    assert_eq!(report["breakdowns"], serde_json::json!([]));
}

#[test]
fn measurement_log_gives_the_figures_of_its_release() {
    let plan = Plan::load(&Path::new(DIRECTORY).join("machine0")).unwrap();
    let records = read_log(&Path::new(DIRECTORY).join("scheduler.log")).unwrap();
    assert_eq!(get_metric(&judge_logs(&plan, vec![(SCHEDULER, records)]), "all_ready_p99"), Some(5.696));
}
