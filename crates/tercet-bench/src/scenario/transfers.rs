//! The scenarios in which every process is behind a link.

use std::time::Duration;

use super::{MAIN_VARIANT, Plan, SECOND, create_stampede};
use crate::{
    load::{Load, Schedule},
    metric::Metric::*,
    systems::{Operation, System},
    trial::{LinkRates, Trial},
};

const SYSTEMS: [System; 2] = [System::Tercet, System::TcpFloor];
const HOST_CORE_COUNT: usize = 4;
const MB: u64 = 1_000_000;

impl Plan {
    pub(super) fn add_links(&mut self) {
        let create_downloads = |peer_count, byte_count, duration| Load {
            peer_count,
            operation: Operation::Download { byte_count },
            schedule: Schedule::Truncated { duration },
        };
        let window = self.duration * 3;
        for system in SYSTEMS {
            let load = create_downloads(30, 1000 * MB, self.duration * 2);
            let trial = Trial { generator_count: Some(30), ..create_trial(system, load, Some(25_000), Some(1000)) };
            self.add_trial("slower_peers", trial, &[LinkUse, GbPerCpuS]);
            // The residents are new peers. They arrive in the first half, so that a slow one also ends under load.
            let downloads = Load { operation: Operation::Download { byte_count: MB }, ..create_stampede(24, window) };
            for (variant, peer_count, mbit_per_s, resident_load) in
                [("short_download", 1000, 1000, downloads), ("first_call", 200, 10_000, create_stampede(150, window))]
            {
                let load = create_downloads(peer_count, 100 * MB, window * 2);
                let trial =
                    Trial { resident_load: Some(resident_load), ..create_trial(system, load, Some(mbit_per_s), None) };
                self.add_trial(variant, trial, &[ResidentP99Ms, LinkUse, GbPerCpuS]);
            }
        }
    }

    /// The variants with `buffer` have streams of known length, which only Tercet tells apart.
    pub(super) fn add_medium_streams(&mut self) {
        for (size, byte_count, host_core_count, peer_count, mbit_per_s) in [
            ("16kb", 16_000, 1, 16, None),
            ("100kb", 100_000, 1, 16, None),
            ("16kb_link", 16_000, HOST_CORE_COUNT, 64, Some(10_000)),
        ] {
            let all_systems = [System::Tercet, System::Tonic, System::TcpFloor];
            for (name, operation, systems) in [
                ("download", Operation::Download { byte_count }, &all_systems[..]),
                ("upload", Operation::Upload { byte_count }, &all_systems),
                ("download_buffer", Operation::DownloadBuffer { byte_count }, &[System::Tercet]),
                ("upload_buffer", Operation::UploadBuffer { byte_count }, &[System::Tercet]),
            ] {
                let load = Load { peer_count, ..self.create_sequential_load(operation) };
                for &system in systems {
                    let trial = Trial { host_core_count, ..create_trial(system, load, mbit_per_s, None) };
                    self.add_trial(&format!("{name}_{size}"), trial, &[OpsPerS, CpuUsPerOp]);
                }
            }
        }
    }

    pub(super) fn add_mesh(&mut self) {
        let (worker_count, host_count, concurrency) = (32, 4, 8);
        let load = Load {
            peer_count: worker_count * host_count * concurrency,
            operation: Operation::Download { byte_count: 100 * MB / self.divisor as u64 },
            schedule: Schedule::Mesh { host_count, transfer_count: 12 },
        };
        for system in SYSTEMS {
            let trial = create_trial(system, load, Some(10_000), Some(1000));
            let trial = Trial { host_count, generator_count: Some(worker_count), ..trial };
            self.add_trial(MAIN_VARIANT, trial, &[WallTimeS, P50Ms, GbPerCpuS]);
        }
    }

    pub(super) fn add_long_streams(&mut self) {
        let (stream_count, gigabyte) = (4, 1000 * MB / self.divisor as u64);
        for system in SYSTEMS {
            // The floor has a connection and a process for each stream.
            let peer_count = if matches!(system, System::Tercet) { 1 } else { stream_count };
            let concurrency = stream_count / peer_count;
            let create_peers = |load: Load| Trial {
                generator_count: Some(load.peer_count),
                generator_thread_count: concurrency,
                ..create_trial(system, load, None, None)
            };
            let schedule = Schedule::ClosedLoop { concurrency, duration: Duration::ZERO, busy_poll: false };
            let load = Load { peer_count, operation: Operation::Download { byte_count: gigabyte }, schedule };
            self.add_trial("concurrent", create_peers(load), &[GbPerS]);
            let byte_count = 2 * gigabyte;
            for (variant, operation) in [
                ("from_file", Operation::UploadFile { byte_count }),
                ("to_file", Operation::SaveDownload { byte_count }),
            ] {
                self.add_trial(variant, create_peers(Load { operation, ..create_stampede(1, SECOND) }), &[P50Ms]);
            }
        }
    }
}

fn create_trial(system: System, load: Load, host: Option<u64>, generator: Option<u64>) -> Trial {
    Trial { host_core_count: HOST_CORE_COUNT, links: Some(LinkRates { host, generator }), ..Trial::new(system, load) }
}
