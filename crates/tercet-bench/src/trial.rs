//! One run: starts a fresh host and its load generators, and measures the host from outside.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{
    handoff::{self, Handoff},
    load::{Generator, Load, Report, Schedule},
    process::{self, Child, Role},
    systems::{Host, Network, System, Target},
};

/// Generator processes for each core of the host, where the machine has that many cores.
const GENERATORS_PER_HOST_CORE: usize = 8;
const SETTLING_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SETTLING_TIME: Duration = Duration::from_secs(20);
const BACKGROUND_LEAD_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    Trial(Box<Trial>),
    Handoffs { handoff: Handoff, count: usize },
    IssueCertificates(System),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Trial {
    pub host: Host,
    pub host_core_count: usize,
    pub load: Load,
    /// A second load on the same host, reported separately.
    pub resident_load: Option<Load>,
    pub background: Option<Background>,
    /// Whether the measured process only forwards the load to a second host.
    pub is_relayed: bool,
}

/// A load that starts before the measured one, and is not reported.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Background {
    pub load: Load,
    /// Whether its process is stopped before the measurement.
    pub is_paused: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Measurement {
    pub wall_time: Duration,
    /// CPU time of the host, user and kernel.
    pub cpu_time: Duration,
    /// Growth of the host's resident memory during the load.
    pub memory_growth_bytes: u64,
    pub link_drop_share: f64,
    pub report: Report,
    pub resident_report: Report,
}

impl Task {
    pub fn measure(self, network: Network, cores: &[usize]) -> Result<Measurement> {
        match self {
            Self::Trial(trial) => trial.measure(network, cores),
            Self::Handoffs { handoff, count } => process::block_on(1, handoff.measure(network, count)),
            Self::IssueCertificates(system) => process::block_on(1, handoff::measure_certificates(system)),
        }
    }
}

impl Trial {
    pub fn new(system: System, load: Load) -> Self {
        Self {
            host: Host::new(system),
            host_core_count: 1,
            load,
            resident_load: None,
            background: None,
            is_relayed: false,
        }
    }

    fn measure(mut self, network: Network, cores: &[usize]) -> Result<Measurement> {
        let (other_cores, host_cores) = cores.split_at(cores.len() - self.host_core_count);
        let other_cores = if other_cores.is_empty() { cores } else { other_cores };
        let client_count = if self.host.layout.has_one_client() { 1 } else { self.load.peer_count };
        let generator_count = other_cores.len().min(GENERATORS_PER_HOST_CORE * self.host_core_count).min(client_count);
        let mut free_cores = other_cores.iter().copied().rev().cycle();

        self.host.network =
            Network { has_tls_tickets: matches!(self.load.schedule, Schedule::RepeatedContact { .. }), ..network };
        let mut backend = None;
        if self.is_relayed {
            let child = backend.insert(Child::spawn(Role::Host(self.host.clone().into()), &other_cores[..1])?);
            self.host.relay_target = Some(child.receive()?);
        }
        let mut host = Child::spawn(Role::Host(self.host.into()), host_cores)?;
        let target: Target = host.receive()?;
        let mut residents = match &self.resident_load {
            Some(load) => start_generators(load, &target, free_cores.by_ref().take(1).collect(), false)?,
            None => Vec::new(),
        };
        let background_cores = free_cores.by_ref().take(self.background.iter().len()).collect();
        let mut generators = start_generators(&self.load, &target, free_cores.take(generator_count).collect(), false)?;
        let _background =
            self.background.map(|background| background.start(&host, &target, background_cores)).transpose()?;

        let initial_memory_bytes = host.read_resident_bytes()?;
        let (start_time, start_cpu_time) = (Instant::now(), host.read_cpu_time()?);
        residents.iter_mut().chain(&mut generators).try_for_each(|generator| generator.send(&()))?;
        let report = collect_reports(&mut generators)?;
        Ok(Measurement {
            cpu_time: host.read_cpu_time()? - start_cpu_time,
            wall_time: start_time.elapsed(),
            memory_growth_bytes: host.read_resident_bytes()?.saturating_sub(initial_memory_bytes),
            report,
            resident_report: collect_reports(&mut residents)?,
            ..Measurement::default()
        })
    }
}

impl Background {
    fn start(self, host: &Child, target: &Target, cores: Vec<usize>) -> Result<Vec<Child>> {
        let mut generators = start_generators(&self.load, target, cores, true)?;
        generators.iter_mut().try_for_each(|generator| generator.send(&()))?;
        std::thread::sleep(BACKGROUND_LEAD_TIME);
        if self.is_paused {
            generators.iter().try_for_each(Child::pause)?;
        }
        // The host first fills the buffers of these peers, which is not the steady state.
        for _ in 0..MAX_SETTLING_TIME.div_duration_f64(SETTLING_INTERVAL) as u32 {
            let cpu_time = host.read_cpu_time()?;
            std::thread::sleep(SETTLING_INTERVAL);
            if host.read_cpu_time()? - cpu_time < SETTLING_INTERVAL / 2 {
                break;
            }
        }
        Ok(generators)
    }
}

/// Divides the peers of `load` among one generator for each of `cores`, and waits until all are prepared.
fn start_generators(load: &Load, target: &Target, cores: Vec<usize>, is_background: bool) -> Result<Vec<Child>> {
    let spawn_generator = |(index, &core)| {
        let peer_indexes = (index..load.peer_count).step_by(cores.len()).collect();
        let generator = Generator { load: *load, target: target.clone(), peer_indexes, is_background };
        Child::spawn(Role::Generator(generator.into()), &[core])
    };
    let mut generators = cores.iter().enumerate().map(spawn_generator).collect::<Result<Vec<_>>>()?;
    generators.iter_mut().try_for_each(Child::receive::<()>)?;
    Ok(generators)
}

fn collect_reports(generators: &mut [Child]) -> Result<Report> {
    generators.iter_mut().try_fold(Report::default(), |total, generator| Ok(total.merge(generator.receive()?)))
}
