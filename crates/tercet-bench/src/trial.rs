//! One run: starts a fresh host and its load generators, and measures the host from outside.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{
    assignments::Assignments,
    handoff::{self, Handoff},
    load::{Generator, Load, Report, Schedule},
    path::Link,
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
    Assignments(Assignments),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Trial {
    pub host: Host,
    pub host_core_count: usize,
    /// The host processes, which share their cores. Each generator has clients of all.
    pub host_count: usize,
    /// If set, this many generators share the other cores. Otherwise each has one core.
    pub generator_count: Option<usize>,
    pub generator_thread_count: usize,
    /// Puts each process behind a link. The case must run on `Path::Private`.
    pub links: Option<LinkRates>,
    pub load: Load,
    /// A second load on the same host, reported separately.
    pub resident_load: Option<Load>,
    pub background: Option<Background>,
    /// Whether the measured process only forwards the load to a second host.
    pub is_relayed: bool,
}

/// In Mbit/s; `None` is unlimited, as the link of the residents always is.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LinkRates {
    pub host: Option<u64>,
    pub generator: Option<u64>,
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
    /// CPU time of the hosts or of the scheduler, user and kernel.
    pub cpu_time: Duration,
    /// Growth of the host's resident memory during the load.
    pub memory_growth_bytes: u64,
    /// The sum of the rates of the hosts' links.
    pub link_mbit_per_s: u64,
    /// The datagrams that all processes of a private network sent, and those that a full socket dropped.
    pub datagram_count: u64,
    pub dropped_datagram_count: u64,
    pub report: Report,
    pub resident_report: Report,
}

impl Task {
    pub fn measure(self, network: Network, cores: &[usize]) -> Result<Measurement> {
        match self {
            Self::Trial(trial) => trial.measure(network, cores),
            Self::Handoffs { handoff, count } => process::block_on(1, handoff.measure(network, count)),
            Self::Assignments(assignments) => assignments.measure(cores),
            Self::IssueCertificates(system) => process::block_on(1, handoff::measure_certificates(system)),
        }
    }
}

impl Trial {
    pub fn new(system: System, load: Load) -> Self {
        Self {
            host: Host::new(system),
            host_core_count: 1,
            host_count: 1,
            generator_count: None,
            generator_thread_count: 1,
            links: None,
            load,
            resident_load: None,
            background: None,
            is_relayed: false,
        }
    }

    fn measure(mut self, network: Network, cores: &[usize]) -> Result<Measurement> {
        let (other_cores, host_cores) = process::reserve_cores(cores, self.host_core_count);
        let client_count = if self.host.layout.has_one_client() { 1 } else { self.load.peer_count };
        let generator_count = other_cores.len().min(GENERATORS_PER_HOST_CORE * self.host_core_count).min(client_count);
        let mut free_cores = other_cores.rchunks(1).cycle();
        let (rates, mut link_indexes) = (self.links.unwrap_or_default(), 0..=u8::MAX);
        let mut create_link = |mbit_per_s| self.links.and(link_indexes.next()).map(|index| Link { index, mbit_per_s });

        let has_tls_tickets = matches!(self.load.schedule, Schedule::RepeatedContact { .. });
        self.host.network = Network { has_tls_tickets, ..network };
        let mut backend = None;
        if self.is_relayed {
            let child = backend.insert(Child::spawn(Role::Host(self.host.clone().into()), &other_cores[..1])?);
            self.host.relay_target = Some(child.receive()?);
        }
        let spawn_host = |_| {
            let link = create_link(rates.host);
            let host = Host { network: link.map_or(self.host.network, Link::get_network), ..self.host.clone() };
            Child::spawn_behind_link(Role::Host(host.into()), host_cores, link)
        };
        let mut hosts = (0..self.host_count).map(spawn_host).collect::<Result<Vec<_>>>()?;
        let target = Target::merge(hosts.iter_mut().map(Child::receive).collect::<Result<_>>()?)?;
        let create_generator = |load| Generator {
            load,
            target: target.clone(),
            thread_count: 1,
            peer_indexes: Vec::new(),
            is_background: false,
        };
        let mut residents = match self.resident_load {
            Some(load) => start_generators(
                create_generator(load),
                Vec::from_iter(free_cores.next().zip(Some(create_link(None)))),
            )?,
            None => Vec::new(),
        };
        let background_cores = self.background.and_then(|_| free_cores.next());
        let core_sets = match self.generator_count {
            Some(count) => vec![&other_cores[..other_cores.len().saturating_sub(residents.len()).max(1)]; count],
            None => free_cores.take(generator_count).collect(),
        };
        let placements = core_sets.into_iter().map(|cores| (cores, create_link(rates.generator))).collect();
        let generator = Generator { thread_count: self.generator_thread_count, ..create_generator(self.load) };
        let mut generators = start_generators(generator, placements)?;
        let start_background = |(background, cores): (Background, _)| {
            let generator = Generator { is_background: true, ..create_generator(background.load) };
            background.start(&hosts[0], start_generators(generator, vec![(cores, create_link(None))])?)
        };
        let _background = self.background.zip(background_cores).map(start_background).transpose()?;

        let read_cpu_time = || hosts.iter().map(Child::read_cpu_time).sum::<Result<Duration>>();
        let initial_memory_bytes = hosts[0].read_resident_bytes()?;
        let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time()?);
        residents.iter_mut().chain(&mut generators).try_for_each(|generator| generator.send(&()))?;
        let report = collect_reports(&mut generators)?;
        Ok(Measurement {
            cpu_time: read_cpu_time()? - start_cpu_time,
            wall_time: start_time.elapsed(),
            memory_growth_bytes: hosts[0].read_resident_bytes()?.saturating_sub(initial_memory_bytes),
            link_mbit_per_s: rates.host.unwrap_or(0) * self.host_count as u64,
            report,
            resident_report: collect_reports(&mut residents)?,
            ..Measurement::default()
        })
    }
}

impl Background {
    fn start(self, host: &Child, mut generators: Vec<Child>) -> Result<Vec<Child>> {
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

/// Divides the peers of `template` among one generator for each of `placements`, and waits until all are prepared.
fn start_generators(template: Generator, placements: Vec<(&[usize], Option<Link>)>) -> Result<Vec<Child>> {
    let spawn_generator = |(index, &(cores, link))| {
        let peer_indexes = (index..template.load.peer_count).step_by(placements.len()).collect();
        Child::spawn_behind_link(Role::Generator(Generator { peer_indexes, ..template.clone() }.into()), cores, link)
    };
    let mut generators = placements.iter().enumerate().map(spawn_generator).collect::<Result<Vec<_>>>()?;
    generators.iter_mut().try_for_each(Child::receive::<()>)?;
    Ok(generators)
}

fn collect_reports(generators: &mut [Child]) -> Result<Report> {
    generators.iter_mut().try_fold(Report::default(), |total, generator| Ok(total.merge(generator.receive()?)))
}
