//! Runs a workload on complete nodes, with their drivers, on one thread with paused time and simulated sockets.

#[cfg(test)]
mod classes;
mod congestion;
#[cfg(test)]
mod cpu_overload;
mod disk;
#[cfg(test)]
mod expected_failures;
#[cfg(test)]
mod invariants;
#[cfg(test)]
mod kernel_pacing;
mod mailbox;
mod network;
#[cfg(test)]
mod network_queue;
#[cfg(test)]
mod partitions;
mod process;
mod queue;
#[cfg(test)]
mod restoration;
#[cfg(test)]
mod shutdown;
#[cfg(test)]
mod silent_peers;
#[cfg(test)]
mod standing_queue;
mod tcp;
mod testbed;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod timings;
mod udp;

use std::sync::Arc;

use parking_lot::Mutex;
use tercet::Node;
use tercet_check::NodeName;
use tokio::time::{Instant, sleep_until};

use self::network::Network;
use self::process::Process;
pub use self::testbed::Testbed;
use crate::workload::{Action, Environment, Observation, Plan, Recording, run_node};

/// Runs `plan` in a simulated cluster.
pub fn simulate_plan(plan: &Arc<Plan>) -> Recording {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O needs no resources").block_on(run_actions(plan))
}

async fn run_actions(plan: &Arc<Plan>) -> Recording {
    let (network, origin) = (Arc::new(Mutex::new(Network::new(plan))), Instant::now());
    let mut processes: Vec<Vec<Arc<Process>>> = vec![Vec::new(); plan.nodes.len()];
    let mut recording = Recording::default();
    for (time, node, action) in plan.list_actions() {
        sleep_until(origin + time).await;
        if let Action::Kill | Action::Pause(_) | Action::Isolate(_) = action {
            let steps = processes[node].iter().filter_map(|process| process.get_restart_step());
            let name = format!("{action:?}").split('(').next().unwrap_or_default().to_owned();
            let count_step = |step| Observation::Counter(format!("planned restarts: {name} while {step:?}"), 1);
            recording.observations.extend(steps.map(count_step));
        }
        match action {
            Action::Start { incarnation } => {
                let name = NodeName { identity: node as u32, incarnation };
                let process = Arc::new(Process::new(name, plan.nodes[node], network.clone(), origin));
                let platform = process.clone();
                let create_builder = move || Node::builder().platform(platform.clone());
                process.spawn_task(Box::pin(run_node(plan.clone(), name, create_builder, process.clone())));
                processes[node].push(process);
            }
            Action::Kill => {
                for (history, observations) in processes[node].drain(..).map(|process| process.kill()) {
                    recording.histories.push(history);
                    recording.observations.extend(observations);
                }
            }
            Action::DiscardUnsyncedWrites => {
                let stored_port = network.lock().lose_power(node);
                drop(stored_port);
            }
            Action::Pause(duration) => processes[node].iter().for_each(|process| process.pause(duration)),
            Action::Isolate(duration) => network.lock().isolate_machine(node, duration),
            Action::Resume => {}
        }
    }
    recording.observations.extend(network.lock().list_counters());
    recording
}
