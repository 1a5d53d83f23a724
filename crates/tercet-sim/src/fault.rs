//! Faults of processes, links and addresses. Faults of single datagrams are in [`crate::network`].

use std::time::Duration;

use crate::scenario::Profile;
use crate::simulation::Simulation;
use crate::timeline::Event;

/// A fault of one node, or of its relation to `peer`.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Isolation {
        duration: Duration,
    },
    EdgePartition {
        peer: usize,
        duration: Duration,
    },
    OneWayPartition {
        peer: usize,
        duration: Duration,
    },
    UdpBlock {
        peer: usize,
        duration: Duration,
    },
    TcpBlock {
        peer: usize,
        duration: Duration,
    },
    /// A firewall reports the node's port as closed, for datagrams and dials.
    Rejection {
        duration: Duration,
    },
    /// A pause in which the node receives nothing. Some hypervisors also stop its clock.
    Suspend {
        is_clock_stopped: bool,
        duration: Duration,
    },
    TcpReset,
    TcpCorruption,
    /// One connection is reset, or silently drops everything in one direction.
    ConnectionLoss {
        is_silent: bool,
    },
    Pause {
        duration: Duration,
    },
    Crash {
        is_power_loss: bool,
        duration: Duration,
    },
    /// The node runs the calls of the next first message, and restarts before it answers.
    CrashAfterHandshake,
    /// Both nodes restart, each at the other's address.
    AddressSwap {
        peer: usize,
    },
    Eviction {
        peer: usize,
    },
    GracefulRestart,
}

impl Simulation {
    pub fn inject_fault(&mut self) {
        let node = self.world.random.draw_integer(0..=self.processes.len() - 1);
        let fault = self.draw_fault(node);
        let world = &mut self.world;
        world.timeline.write_trace(node, format_args!("FAULT {fault:?}"));
        world.timeline.count_variant("fault", &fault);
        world.ledger.faulted_nodes.push(node);
        if let Fault::Isolation { duration } | Fault::OneWayPartition { duration, .. } | Fault::Rejection { duration } =
            fault
        {
            let [start_us, end_us] =
                [world.timeline.now, world.timeline.now + duration].map(|time| time.as_micros() as u64);
            world.ledger.outages.push(tercet_check::Outage { identity: node as u32, interval_us: start_us..end_us });
        }
        // Any fault can also change the routes of its node.
        world.network.links[node].iter_mut().for_each(|link| link.is_mtu_reduced ^= true);
        match fault {
            Fault::Isolation { duration } => {
                self.block_links((0..self.processes.len()).flat_map(|peer| [(node, peer), (peer, node)]), duration);
            }
            Fault::EdgePartition { peer, duration } => self.block_links([(node, peer), (peer, node)], duration),
            Fault::OneWayPartition { peer, duration } => self.block_links([(node, peer)], duration),
            Fault::UdpBlock { peer, duration } => {
                self.world.network.links[node][peer].udp_blocked_until = self.extend_fault_period(duration);
            }
            Fault::TcpBlock { peer, duration } => {
                self.world.network.links[node][peer].tcp_blocked_until = self.extend_fault_period(duration);
            }
            Fault::Rejection { duration } => {
                self.world.network.interfaces[node].rejects_until = self.extend_fault_period(duration);
            }
            Fault::Suspend { is_clock_stopped, duration } => {
                self.block_links((0..self.processes.len()).map(|peer| (peer, node)), duration);
                if let Some(process) = &mut self.processes[node] {
                    process.suspend(&mut self.world, duration, is_clock_stopped);
                }
            }
            Fault::TcpReset => world.network.reset_connections(&mut world.timeline, node),
            Fault::ConnectionLoss { is_silent } => world.network.break_connection(&mut world.timeline, is_silent),
            Fault::TcpCorruption => world.network.corrupt_connections(node),
            Fault::Pause { duration } => {
                let end = self.extend_fault_period(duration);
                if let Some(process) = &mut self.processes[node] {
                    process.pause_until(&mut self.world, end);
                }
            }
            Fault::Crash { is_power_loss, duration } => self.restart_node(node, is_power_loss, duration),
            Fault::CrashAfterHandshake => {
                self.processes[node]
                    .iter_mut()
                    .flat_map(|process| &mut process.partitions)
                    .for_each(|partition| partition.crashes_after_handshake = true);
            }
            Fault::AddressSwap { peer } => {
                let interfaces = &mut world.network.interfaces;
                (interfaces[node].address, interfaces[peer].address) =
                    (interfaces[peer].address, interfaces[node].address);
                self.restart_node(node, false, Duration::ZERO);
                self.restart_node(peer, false, Duration::ZERO);
            }
            Fault::Eviction { peer } => {
                if let Some(process) = self.processes[node].as_mut().and_then(|process| process.resume(world)) {
                    process.endpoints().for_each(|endpoint| _ = endpoint.evict(world.scenario.nodes[peer].key.id()));
                    self.wake_node(node);
                }
            }
            Fault::GracefulRestart => {
                let deadline = self.extend_fault_period(self.world.scenario.timeouts().shutdown_timeout);
                if let Some(process) = self.processes[node].as_mut().and_then(|process| process.resume(&mut self.world))
                {
                    process.start_shutdown(deadline);
                    self.wake_node(node);
                }
            }
        }
    }

    /// Terminates the process of `node`, and starts another after `downtime`.
    pub fn restart_node(&mut self, node: usize, is_power_loss: bool, downtime: Duration) {
        if let Some(process) = self.processes[node].take() {
            process.terminate(&mut self.world, is_power_loss);
            let start_time = self.extend_fault_period(downtime);
            self.world.timeline.schedule_event(start_time, Event::StartNode(node));
        }
    }

    fn draw_fault(&mut self, node: usize) -> Fault {
        let (random, node_count) = (&mut self.world.random, self.processes.len());
        let lease = self.world.scenario.timeouts().lease_duration;
        let peer = (node + random.draw_integer(1..=node_count - 1)) % node_count;
        let shortest = random.choose_item([Duration::from_millis(1), lease / 16]);
        let duration = random.draw_duration(shortest..=3 * lease);
        let is_power_loss = random.draw_bool(0.5);
        match self.world.scenario.profile {
            profile if self.has_concurrent_streams && profile.has_masked_faults() && random.draw_bool(0.6) => {
                Fault::ConnectionLoss { is_silent: random.draw_bool(0.5) }
            }
            Profile::MaskedFaults => {
                random.choose_item([Fault::TcpReset, Fault::TcpCorruption, Fault::UdpBlock { peer, duration }])
            }
            Profile::SingleFault | Profile::LargeReplies => {
                let duration = lease * random.choose_item([5, 30, 70, 90, 99]) / 100;
                let pause = Fault::Pause { duration };
                random.choose_item([
                    pause,
                    pause,
                    Fault::Crash { is_power_loss, duration: 2 * duration },
                    Fault::Isolation { duration },
                    Fault::OneWayPartition { peer, duration },
                    Fault::Rejection { duration },
                ])
            }
            _ => random.choose_item([
                Fault::Isolation { duration },
                Fault::EdgePartition { peer, duration },
                Fault::EdgePartition { peer, duration },
                Fault::OneWayPartition { peer, duration },
                Fault::OneWayPartition { peer, duration },
                Fault::OneWayPartition { peer, duration },
                Fault::UdpBlock { peer, duration },
                Fault::TcpBlock { peer, duration },
                Fault::Rejection { duration },
                Fault::Suspend { is_clock_stopped: is_power_loss, duration },
                Fault::TcpReset,
                Fault::TcpCorruption,
                Fault::Pause { duration },
                Fault::Pause { duration },
                Fault::Crash { is_power_loss, duration },
                Fault::Crash { is_power_loss, duration: Duration::ZERO },
                Fault::CrashAfterHandshake,
                Fault::CrashAfterHandshake,
                Fault::AddressSwap { peer },
                Fault::Eviction { peer },
                Fault::GracefulRestart,
            ]),
        }
    }

    fn block_links(&mut self, links: impl IntoIterator<Item = (usize, usize)>, duration: Duration) {
        let end = self.extend_fault_period(duration);
        for (sender, receiver) in links {
            let link = &mut self.world.network.links[sender][receiver];
            (link.udp_blocked_until, link.tcp_blocked_until) = (end, end);
        }
    }

    /// Returns the end of a fault that starts now and lasts for `duration`.
    fn extend_fault_period(&mut self, duration: Duration) -> Duration {
        let end = self.world.timeline.now + duration;
        self.world.ledger.fault_times.extend([self.world.timeline.now, end]);
        self.fault_period_end = self.fault_period_end.max(end);
        end
    }
}
