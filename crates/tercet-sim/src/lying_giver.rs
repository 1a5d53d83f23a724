//! Givers that resolve the gift of a promise with a false answer while its calls are on their way to the callee.

use std::task::Poll;

use tercet_check::ViolationKind;
use tercet_proto::fuzzing::{expect_hosted_results, has_promise_gifts, resolve_promise_gifts};

use crate::simulation::Simulation;

/// A giver chooses its gift's object, fence and grant, so only these checks apply once it has lied.
pub const CHECKS_DESPITE_LIES: [ViolationKind; 7] = [
    ViolationKind::DuplicateRun,
    ViolationKind::NotExecutedRan,
    ViolationKind::ResultWithoutRun,
    ViolationKind::WrongRequest,
    ViolationKind::WrongReply,
    ViolationKind::UnboundedCall,
    ViolationKind::UnboundedHandoff,
];

impl Simulation {
    /// Sometimes answers the promise gifts of `node` with a genuine certificate for an arbitrary object.
    pub fn inject_false_resolution(&mut self, node: usize) -> Option<()> {
        let world = &mut self.world;
        self.processes[node].as_mut()?.resume(world)?.endpoints().for_each(expect_hosted_results);
        self.processes[node].as_mut()?.endpoints().find(|endpoint| has_promise_gifts(endpoint))?;
        let issuer = world.random.draw_index(2 * self.processes.len())?;
        let application = &mut self.processes.get_mut(issuer)?.as_mut()?.resume(world)?.partitions[0].application;
        let gift = application.choose_confirmed_reference(world)?.into();
        let recipient = world.scenario.nodes[node].key.id();
        let Poll::Ready(Ok(certificate)) = application.endpoint.issue_certificate(&gift, recipient) else {
            return None;
        };
        let is_placeholder = world.random.draw_bool(0.5);
        world.timeline.write_trace(node, format_args!("LIE with a certificate of n{issuer}"));
        world
            .timeline
            .count_variant("lie", &format_args!("{}", if is_placeholder { "Placeholder" } else { "Certificate" }));
        for endpoint in self.processes[node].as_mut()?.endpoints() {
            resolve_promise_gifts(endpoint, &certificate, is_placeholder);
        }
        self.wake_node(issuer);
        self.wake_node(node);
        Some(())
    }
}
