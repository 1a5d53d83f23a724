//! Measures the checker on a generated history of 6,430 nodes. Needs about 8 GB of memory and 3 GB of disk.
//!
//! Usage: `cargo run --release -p tercet-check --example check_at_scale [FAILURE_SHARE]`

#[path = "../tests/checker/generator.rs"]
mod generator;

use std::error::Error;
use std::time::Instant;
use std::{env, fs};

use generator::{Workload, generate_histories};
use tercet_check::Options;

const WORKERS_PER_MACHINE: usize = 11;

fn main() -> Result<(), Box<dyn Error>> {
    let workload = Workload {
        scheduler_count: 30,
        shard_count: 400,
        worker_count: 6000,
        objects_per_shard: 1000,
        gift_count: 120_000,
        duration_us: 140_000_000,
        mean_burst_gap_us: 154_000,
        regift_share: 0.0,
        failure_share: env::args().nth(1).map_or(Ok(0.0), |share| share.parse())?,
    };
    let options = Options { fault_free: true, ..Options::default() };
    let histories = generate_histories(&workload, 1);

    let directory = tempfile::tempdir()?;
    histories.iter().try_for_each(|history| tercet_check::write_log(directory.path(), history))?;
    print_sizes("log", &tercet_check::list_logs(directory.path())?)?;
    let start = Instant::now();
    let report = tercet_check::check_directory(directory.path(), &options)?;
    println!("{report}\nfull check: {:?}", start.elapsed());

    let (schedulers, others) = histories.split_at(workload.scheduler_count);
    let (shards, workers) = others.split_at(workload.shard_count);
    let mut paths = Vec::new();
    for (role, nodes, node_count) in
        [("scheduler", schedulers, 1), ("shard", shards, 1), ("worker", workers, WORKERS_PER_MACHINE)]
    {
        let first_index = paths.len();
        for machine in nodes.chunks(node_count) {
            let machine_directory = tempfile::tempdir()?;
            machine.iter().try_for_each(|history| tercet_check::write_log(machine_directory.path(), history))?;
            let path = directory.path().join(format!("{}.compact", paths.len()));
            tercet_check::compact_directory(machine_directory.path(), &path, &options)?;
            paths.push(path);
        }
        print_sizes(role, &paths[first_index..])?;
    }
    let start = Instant::now();
    let report = tercet_check::check_compacted(&paths, &options)?;
    println!("{report}\ncompact check: {:?}", start.elapsed());
    Ok(())
}

fn print_sizes(label: &str, paths: &[std::path::PathBuf]) -> std::io::Result<()> {
    let mut sizes = paths.iter().map(|path| Ok(fs::metadata(path)?.len())).collect::<std::io::Result<Vec<_>>>()?;
    sizes.sort_unstable();
    let [median, largest, total] =
        [sizes[sizes.len() / 2], sizes[sizes.len() - 1], sizes.iter().sum()].map(|size| size.div_ceil(1024));
    println!("{} {label} files: median {median} KiB, largest {largest} KiB, total {total} KiB", sizes.len());
    Ok(())
}
