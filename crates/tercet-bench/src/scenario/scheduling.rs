//! The scenarios with tens of thousands of workers, or with jobs of many references.

use super::{MAIN_VARIANT, Plan, SECOND, create_stampede};
use crate::{
    assignments::{Action, Assignments, Pace},
    load::{Load, Schedule},
    metric::Metric::{self, *},
    path::Path,
    systems::System,
    trial::{Task, Trial},
};

const BASE: Assignments = Assignments {
    system: System::Tercet,
    worker_count: 2000,
    shard_count: 1,
    shard_core_count: 1,
    scheduler_core_count: 1,
    width: 1,
    action: Action::Drop,
    pace: Pace::Spread { window: SECOND },
    is_warm: false,
};

impl Plan {
    pub(super) fn add_large_stampedes(&mut self) {
        let new_peers = create_stampede(50_000 / self.divisor, SECOND);
        let returning_peers = Load { schedule: Schedule::RepeatedContact { window: SECOND }, ..new_peers };
        for (variant, host_core_count, load) in
            [(MAIN_VARIANT, 1, new_peers), ("cores_4", 4, new_peers), ("returning_cores_4", 4, returning_peers)]
        {
            let trial = Trial { host_core_count, ..Trial::new(System::Tercet, load) };
            self.add_trial(variant, trial, &[P50Ms, P99Ms, CpuUsPerOp]).path = Some(Path::Private);
        }
    }

    pub(super) fn add_scheduler_loads(&mut self) {
        let stampede = Assignments { worker_count: 50_000 / self.divisor, ..BASE };
        self.add_assignments("stampede", stampede, &[P99Ms, DatagramsPerOp, DroppedDatagrams]);
        let pace = Pace::ClosedLoop { concurrency: 256, duration: self.duration };
        for (width, scheduler_core_count) in [(1, 1), (1, 4), (32, 1), (32, 4)] {
            let assignments =
                Assignments { shard_count: 400, scheduler_core_count, width, pace, is_warm: true, ..BASE };
            self.add_assignments(
                &format!("width_{width}_cores_{scheduler_core_count}"),
                assignments,
                &[OpsPerS, BusyCores],
            );
        }
        let (action, pace) = (Action::Wait(self.duration * 10), Pace::Pending { window: self.duration * 5 / 2 });
        self.add_assignments(
            "pending",
            Assignments { worker_count: 60_000 / self.divisor, width: 0, action, pace, ..BASE },
            &[BusyCores],
        );
    }

    pub(super) fn add_wide_jobs(&mut self) {
        for (width, shard_count) in [(32, 32), (400, 400), (4000, 400)] {
            for (state, is_warm) in [("cold", false), ("warm", true)] {
                for system in [System::Tercet, System::UdpFloor] {
                    let (action, pace) = (Action::Call, Pace::Sequential);
                    let assignments = Assignments {
                        system,
                        worker_count: 20,
                        shard_count,
                        shard_core_count: 5,
                        width,
                        action,
                        pace,
                        is_warm,
                        ..BASE
                    };
                    self.add_assignments(&format!("{state}_{width}"), assignments, &[P50Ms]);
                }
            }
        }
    }

    fn add_assignments(&mut self, variant: &str, assignments: Assignments, metrics: &'static [Metric]) {
        self.add_case(variant, assignments.system, Task::Assignments(assignments), metrics).path = Some(Path::Private);
    }
}
