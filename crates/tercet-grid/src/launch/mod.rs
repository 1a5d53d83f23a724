//! Starts, supervises, samples and stops one process for each node of this machine.

mod arguments;
mod children;
mod clock;
mod control;
mod core_rate;
mod kernel_errors;
mod machine_sample;
mod output;
mod process;
mod record;
mod round_trip;
mod sampler;
mod supervisor;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anstream::eprintln;
use anyhow::{Result, ensure};

use crate::{fault::NetworkFaults, plan::Plan};
pub use arguments::RunArguments;
pub use clock::RunClock;
pub use core_rate::CoreRate;
pub use machine_sample::{MachineSample, read_machine_samples};
pub use process::{NodeArguments, NodeProcess, StopReason};
pub use record::{MachineRecord, Sample, read_machine_record, read_samples};

/// This machine's part of a run, with its input validated and its resources reserved.
pub struct Launch {
    pub plan: Arc<Plan>,
    pub directory: PathBuf,
    network: NetworkFaults,
    /// The record of an earlier launcher of the same run, which this one continues.
    previous_record: Option<MachineRecord>,
    _directory_lock: std::fs::File,
}

impl Launch {
    /// Validates `arguments` and prepares the output directory. It must be called before any thread is started.
    pub fn prepare(arguments: &RunArguments) -> Result<Self> {
        let mut manifest = arguments.build_manifest()?;
        crate::fault::enter_namespace(&Plan::new(manifest.clone())?)?;
        let directory = std::path::absolute(&arguments.output)?;
        let directory_lock = output::lock_directory(&directory)?;
        let address = &mut manifest.machines[manifest.machine_index].address;
        *address = round_trip::start_echo_server(manifest.start_at.map(|_| *address))?;
        let plan = Arc::new(Plan::new(manifest.clone())?);
        plan.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        let network = NetworkFaults::install(&plan)?;

        let previous_record = output::find_previous_record(&directory, &manifest);
        if previous_record.is_none() {
            if let Some(start_at) = manifest.start_at {
                let now = UNIX_EPOCH.elapsed()?;
                ensure!(
                    now < Duration::from_secs(start_at),
                    "--start-at is {start_at}, but the time is already {}",
                    now.as_secs()
                );
            }
            output::reset_directory(&directory, &manifest)?;
        }
        Ok(Self { plan, directory, network, previous_record, _directory_lock: directory_lock })
    }

    /// Runs this executable once for each local node, until the run ends or is interrupted.
    /// Returns whether this launcher ran from the start, so that no file can have lost data.
    pub fn run_nodes(&self) -> Result<bool> {
        let is_first_launch = self.previous_record.is_none();
        if !self.previous_record.as_ref().is_some_and(|record| record.completed) {
            supervisor::Supervisor::new(self)?.run()?;
        }
        Ok(is_first_launch)
    }
}
