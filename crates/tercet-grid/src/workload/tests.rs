use std::{fs, path::Path};

use super::*;

const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");

/// Returns the smoke workload with `overrides` applied.
pub fn load_smoke(overrides: &[&str]) -> Workload {
    Workload::parse(SMOKE, overrides).unwrap()
}

/// Returns every workload of the repository.
pub fn load_all() -> Vec<Workload> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    paths.map(|path| Workload::load(&path, &[""; 0]).unwrap()).collect()
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let text = format!("\u{feff}{}", SMOKE.replace('\n', "  \r\n"));
    assert_eq!(Workload::parse(&text, &[""; 0]).unwrap(), load_smoke(&[]));
}

#[test]
fn overrides_reach_tables_and_array_elements() {
    let workload =
        load_smoke(&["scale.one_machine.workers=200", "fault.0.target=shards", "jobs.refs={ fixed = 3 }", "name=a b"]);
    assert_eq!(workload.scale[&ScaleName::OneMachine].workers, 200);
    assert_eq!(workload.faults[0].target, Target::Shards);
    assert_eq!(workload.jobs.refs, Distribution::Fixed(3.0));
    assert_eq!(workload.name, "a b");
}

#[test]
fn shortened_run_leaves_out_later_faults() {
    assert!(load_smoke(&["duration_s=4"]).faults.is_empty());
    assert_eq!(load_smoke(&["duration_s=6"]).faults.len(), 1);
}

#[test]
fn errors_name_the_key_and_value() {
    for (assignment, expected) in [
        ("jobs.ref=1", "`jobs.ref`: unknown field `ref`"),
        ("schema=2", "`schema` is 2"),
        ("warmup_s=nan", "`warmup_s` has the value NaN"),
        ("drain_s=long", "`drain_s`: invalid type: string \"long\""),
        ("scale.one_machine.workers=0", "[scale.one_machine]: `workers` has the value 0"),
        ("jobs.refs={ uniform = [5, 2] }", "`refs` has low = 5, which is above high = 2"),
        ("jobs.refs={ uniform = [1, 2, 3] }", "expected 2 numbers, found [1.0, 2.0, 3.0]"),
        ("jobs.refs={ buckets = [] }", "`refs` has the weights []"),
        ("calls.reply_bytes={ buckets = [[1, 0, 9]] }", "`reply_bytes` has a bucket from 0 to 9"),
        ("fault.0.kind=flood", "unknown variant `flood`"),
        ("fault.0.kind=delay", "\"delay\" needs `delay_ms`"),
        ("fault.0.one_way=true", "`one_way` has no effect"),
        ("fault.0.target=worker", "`target` is \"worker\""),
        ("fault.0.at_s=10", "`at_s` is 10, but the run ends"),
        ("fault.1.at_s=1", "expected an array index below 1"),
        ("recipients=[{ behavior = 'crash', share = 0.1 }]", "\"crash\" needs `delay_s`"),
        ("link=[{ target = 'shards', mbit_per_s = 0, queue_ms = 1 }]", "link[0]: `mbit_per_s` has the value 0"),
        ("link=[{ target = 'hot', mbit_per_s = 1, queue_ms = 1 }]", "`target` is \"hot\""),
        ("link=[{ target = 'any', mbit_per_s = 1, queue_ms = 1, group_size = 0 }]", "`group_size` has the value 0"),
        ("fault.0.mode=take_over", "`mode` has no effect"),
        ("class=[{ name = 'a', weight = 0, share = 0.5 }]", "a = 0 is not a weight"),
        ("class=[{ name = 'a', weight = 2, share = 0.6 }, { name = 'b', weight = 2, share = 0.6 }]", "add up to 1.2"),
        ("jobs.persistent_object_share=2", "`persistent_object_share` has the value 2"),
        ("pass.speed=1", "unknown metric \"speed\""),
        ("pass.call_p99={ us = 1 }", "`pass.call_p99`: expected a number, or a table"),
        ("pass.call_success=2", "`call_success` has the value 2"),
        ("duration_s", "expected KEY=VALUE"),
    ] {
        let message = format!("{:#}", Workload::parse(SMOKE, &[assignment]).unwrap_err());
        assert!(message.contains(expected), "--set {assignment}: {message}");
    }
}

#[test]
fn blob_needs_its_read_mode_and_one_fixed_length() {
    let toolchain = include_str!("../../../../workloads/toolchain.toml");
    for (assignments, expected) in [
        ("stampede.0.read_bytes={ uniform = [1, 2] }", "needs { fixed = N }"),
        ("stampede.0.read_bytes.fixed=0", "needs { fixed = N }"),
        ("stampede.0.read_mode=direct;stampede.0.blob=a", "`blob` has no effect"),
        ("stampede.0.blob=a;stampede.1.blob=a;stampede.0.scale=fleet;stampede.0.read_bytes.fixed=5", "differ in"),
    ] {
        let message = format!("{:#}", Workload::parse(toolchain, &Vec::from_iter(assignments.split(';'))).unwrap_err());
        assert!(message.contains(expected), "--set {assignments}: {message}");
    }
}

#[test]
fn shares_of_nodes_are_rounded_up() {
    assert_eq!([count_share(0.07, 100), count_share(0.01, 4), count_share(0.0, 4)], [7, 1, 0]);
}
