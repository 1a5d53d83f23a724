//! Starts, supervises, samples and stops one process for each node of this machine.

mod clock;
mod control;
mod process;
mod record;
mod storage;

pub use clock::RunClock;
pub use process::{NodeArguments, NodeProcess};
pub use record::{MachineRecord, Sample, read_machine_record, read_samples};
pub use storage::{Log, save_json};
