use std::collections::HashSet;

use itertools::Itertools;

use super::{machine::parse_machines, *};
use crate::workload::{
    ScaleName,
    tests::{load_all, load_smoke},
};

/// It leaves 4 of the smoke workload's workers to be residents.
const STAMPEDE: &str = "stampede=[{ at_s = 1, shard = 'fresh:hot', recipients = 20, window_ms = 1, givers = 1, objects = 1, \
         giver_calls = 0, read_bytes = { fixed = 0 }, hold_s = 1 }]";

/// Returns the manifest of a run of `workload` on one machine.
pub fn create_manifest(workload: Workload) -> Manifest {
    let machines = parse_machines("127.1.0.1").unwrap();
    Manifest {
        workload,
        scale_name: ScaleName::OneMachine,
        seed: None,
        baseline: None,
        machines,
        machine_index: 0,
        start_at: None,
    }
}

/// Returns the plan of the smoke workload with `overrides` applied.
pub fn plan_smoke(overrides: &[&str]) -> Plan {
    Plan::new(create_manifest(load_smoke(overrides))).unwrap()
}

pub fn plan_fleet(hosts: &str, overrides: &[&str]) -> Result<Plan> {
    Plan::new(Manifest {
        machines: parse_machines(hosts)?,
        start_at: Some(1),
        ..create_manifest(load_smoke(overrides))
    })
}

fn collect_addresses(plan: &Plan, run_time: Duration) -> HashSet<SocketAddr> {
    (0..plan.get_node_count()).map(|node| plan.get_address(node, run_time)).collect()
}

#[test]
fn every_workload_gives_the_same_plan_from_its_stored_manifest() {
    let directory = tempfile::tempdir().unwrap();
    for workload in load_all() {
        let manifest = create_manifest(workload);
        manifest.save(directory.path()).unwrap();
        let plan = Plan::new(manifest).unwrap();
        assert_eq!(format!("{:?}", Plan::load(directory.path()).unwrap()), format!("{plan:?}"));
        assert_eq!(collect_addresses(&plan, Duration::MAX).len(), plan.get_node_count() as usize);
    }
}

#[test]
fn residents_are_never_recipients() {
    let plan = plan_smoke(&[STAMPEDE, "fault.0.target=hot"]);
    let stampede = &plan.stampedes[0];
    let workers: HashSet<_> = stampede.residents.iter().chain(&stampede.recipients).collect();
    assert_eq!(workers.len(), 50 + 20);
    assert_eq!(plan.faults[0].targets, [stampede.shard]);
}

#[test]
fn later_link_replaces_the_earlier_for_its_share_and_racks_add_an_uplink() {
    let plan = plan_smoke(&["link=[{ target = 'workers', mbit_per_s = 100, queue_ms = 1 }, \
        { target = 'workers', mbit_per_s = 20, queue_ms = 1, share = 0.1 }, \
        { target = 'workers', mbit_per_s = 400, queue_ms = 1, group_size = 10 }, \
        { target = 'shards', mbit_per_s = 7, queue_ms = 1, external = true }, \
        { target = 'any', mbit_per_s = 1, queue_ms = 1, scale = 'fleet' }]"]);
    let rates = (0..plan.get_node_count()).map(|node| plan.get_link(node).map(|link| link.mbit_per_s as u32));
    assert_eq!(rates.counts(), [(None, 2), (Some(7), 4), (Some(20), 3), (Some(100), 21)].into());
    assert_eq!(plan.racks.iter().map(|rack| rack.nodes.len()).collect_vec(), [10, 10, 4]);
    assert_eq!([plan.shards.start, plan.workers.start + 10].map(|node| plan.get_rack(node)), [None, Some(1)]);
    assert_eq!(plan.list_emulated_links().len(), 24 + 3);
}

#[test]
fn added_residents_have_the_link_of_workers() {
    let plan = plan_smoke(&[STAMPEDE, "link=[{ target = 'workers', mbit_per_s = 100, queue_ms = 1 }]"]);
    let residents = &plan.stampedes[0].residents;
    assert!(residents.iter().any(|&node| !plan.is_base_node(node)));
    assert!(residents.iter().all(|&node| plan.get_link(node).is_some()));
}

#[test]
fn fleet_can_have_more_than_65536_workers() {
    let hosts: String = (1..=20).map(|index| format!("127.0.0.{index}\n")).collect();
    let plan = plan_fleet(&hosts, &["scale.one_machine.workers=100000"]).unwrap();
    assert_eq!(collect_addresses(&plan, Duration::ZERO).len(), 100_006);
}

#[test]
fn swapped_nodes_exchange_addresses() {
    let plan = plan_smoke(&["fault.0.kind=swap_addresses", "fault.0.target=shards", "fault.0.share=0.1"]);
    let fault = &plan.faults[0];
    let [first, second] = fault.targets[..] else { panic!("expected two targets") };
    assert_eq!(plan.get_address(first, fault.end), plan.get_address(second, Duration::ZERO));
    assert_eq!(plan.get_address(second, fault.end), plan.get_address(first, Duration::ZERO));
}

#[test]
fn placement_follows_machine_sizes_and_shard_ranks() {
    let hosts =
        "127.0.0.1 role=scheduler\n127.0.0.2 role=shard\n127.0.0.3 role=shard cores=4\n127.0.0.4\n127.0.0.5 cores=3";
    let plan = plan_fleet(hosts, &[]).unwrap();
    assert!(plan.schedulers.clone().all(|node| plan.get_machine(node) == 0));
    assert_eq!(plan.get_machine(plan.rank_shards(0)[0]), 2);
    let count_workers = |machine| plan.workers.clone().filter(|&node| plan.get_machine(node) == machine).count();
    assert_eq!([count_workers(3), count_workers(4)], [6, 18]);
    assert_eq!(collect_addresses(&plan, Duration::ZERO).len(), 30);
}

#[test]
fn every_machine_without_a_role_gets_nodes() {
    for machine_count in 1..=8 {
        let hosts: String = (1..=machine_count).map(|index| format!("127.0.0.{index} # comment\r\n")).collect();
        let plan = plan_fleet(&format!("\u{feff}{hosts}"), &[]).unwrap();
        let machines: HashSet<_> = (0..plan.get_node_count()).map(|node| plan.get_machine(node)).collect();
        assert_eq!(machines.len(), machine_count);
    }
}

#[test]
fn hosts_file_errors_name_the_cause() {
    for (hosts, expected) in [
        ("# empty", "found 0"),
        ("127.0.0.1\n127.0.0.1:7400", "line 2 repeats the address 127.0.0.1:7400"),
        ("127.0.0.1 cores=0", "line 1: `cores` is \"0\""),
        ("127.0.0.1 role=host", "`role` is \"host\""),
        ("127.0.0.1 4", "unknown option \"4\""),
        ("127.0.0.1:65530", "has addresses for 2 nodes, but would run 30"),
        ("127.0.0.1 role=worker\n127.0.0.2 role=shard", "no machine for role=scheduler"),
    ] {
        let message = format!("{:#}", plan_fleet(hosts, &[]).unwrap_err());
        assert!(message.contains(expected), "{hosts:?}: {message}");
    }
}
