//! Checks the record of a run: safety, isolation, and behavior in overload.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tercet::Config;
use tercet_check::{Event, History, Options, ReferenceId, Verdict};

use super::plan::{FaultKind, LOAD_START, Plan, Role, Scenario};
use super::program::CLIENT_TIMEOUT;
use super::restarts::{Eviction, check_evictions, check_operations};
use super::service::COMPUTE_DURATION;
use super::stampede::check_stampede;
use crate::Coverage;

/// The time after a fault in which operations of its node may still fail.
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// A caller notices a killed host, and suspects a silent one, within these times.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(2);
pub const MAX_SUSPICION_DELAY: Duration = Duration::from_secs(3);
const MAX_LIGHT_CLIENT_P99: Duration = Duration::from_millis(50);
/// The time that the supervisor of real processes may need to inject a fault.
const FAULT_DELAY: Duration = Duration::from_millis(200);
const MAX_LISTED_FAILURES: usize = 8;

/// What a process records besides its history.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Observation {
    Operation(Operation),
    Eviction(Eviction),
    Violation(String),
    Counter(String, u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    pub kind: OperationKind,
    pub reference: ReferenceId,
    pub dependencies: Dependencies,
    pub period: Range<Duration>,
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperationKind {
    Connect,
    Call,
    /// A stream, or a call with a large payload.
    Transfer,
    Handoff,
    Revocation,
    /// Succeeds if the reference of a call that is overdue is still healthy.
    StateQuery,
}

/// An operation must succeed if `nodes` are well-behaved, and have no fault between `since` and its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dependencies {
    pub nodes: Vec<usize>,
    pub since: Duration,
    pub is_restricted: bool,
    /// A grant in the chain lacks `create`, so an onward gift can follow a refused call.
    pub lacks_method: bool,
    /// The object is persistent if its host has a state directory.
    pub is_persistent: bool,
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, reference, dependencies: Dependencies { nodes, .. }, period, error } = self;
        write!(
            formatter,
            "{kind:?} on {reference} among {nodes:?} at {period:.3?}: {}",
            error.as_deref().unwrap_or("Ok")
        )
    }
}

impl Operation {
    fn duration(&self) -> Duration {
        self.period.end.saturating_sub(self.period.start)
    }

    fn has_role(&self, plan: &Plan, roles: &[Role]) -> bool {
        self.dependencies.nodes.iter().any(|&node| roles.contains(&plan.nodes[node].role))
    }

    fn is_affected(&self, plan: &Plan) -> bool {
        let Dependencies { nodes, since, .. } = &self.dependencies;
        // A session with a worker is idle between jobs, so only the next assignment finds that it has ended.
        let is_stale = !self.has_role(plan, &[Role::Shard]) && self.has_lost_session();
        let mut faults =
            plan.faults.iter().filter(|fault| nodes.contains(&fault.node) && fault.period.start <= self.period.end);
        faults.any(|fault| *since <= fault.period.end + RECOVERY_DURATION || (is_stale && fault.ends_sessions()))
            || self.has_role(plan, &[Role::HungWorker, Role::GreedyWorker, Role::HeavyClient])
    }

    pub(super) fn has_failed(&self) -> bool {
        // A restricted gift refuses `create`, and with it the calls on its pipelined result.
        let causes = ["revoked", "giftexpired", "lifetime", "onwardgiftforbidden", "notgranted", "pipelinefailed"];
        let is_restriction = |error: &str| causes.iter().any(|cause| error.to_lowercase().contains(cause));
        let Dependencies { is_restricted, lacks_method, .. } = self.dependencies;
        let is_expected =
            |error: &str| (is_restricted && is_restriction(error)) || (lacks_method && error.contains("CallDropped"));
        !self.error.as_deref().is_none_or(is_expected)
    }

    fn has_lost_session(&self) -> bool {
        self.error.as_ref().is_some_and(|error| error.contains("BrokenReference(Session("))
    }
}

/// Everything that the processes of one run recorded.
#[derive(Debug, Default, PartialEq)]
pub struct Recording {
    pub(crate) histories: Vec<History>,
    pub(crate) observations: Vec<Observation>,
}

impl Recording {
    /// Returns what was checked, and a description of the failures, if there are any.
    pub fn check(&self, plan: &Plan) -> (Coverage, Result<(), String>) {
        let mut review = Review { plan, coverage: Coverage::new(), failures: Vec::new() };
        review.check_histories(&self.histories);
        let (mut operations, mut evictions) = (Vec::new(), Vec::new());
        for observation in &self.observations {
            match observation {
                Observation::Operation(operation) => operations.push(operation),
                Observation::Eviction(eviction) => evictions.push(eviction),
                Observation::Violation(message) => review.failures.push(message.clone()),
                Observation::Counter(name, count) => review.add_count(name.clone(), *count),
            }
        }
        operations.sort_by_key(|operation| operation.period.start);
        plan.faults.iter().for_each(|fault| review.add_count(format!("fault: {:?}", fault.kind), 1));
        match plan.scenario {
            Scenario::Overload => review.check_overload(&operations),
            Scenario::Stampede => {
                review.failures.extend(check_stampede(plan, &operations, &mut review.coverage));
                review.check_light_client(&operations, Duration::ZERO);
            }
            Scenario::Restarts => {
                review.add_count("evictions".to_owned(), evictions.len() as u64);
                review.failures.extend(check_evictions(&evictions, &self.histories));
                if plan.restarts.is_faultless {
                    review.add_count("operations that no restart may fail".to_owned(), operations.len() as u64);
                    review.failures.extend(check_operations(&operations));
                }
                // Its programs break references on purpose, and check the others themselves.
                operations.clear();
            }
            Scenario::Isolation | Scenario::Faults => {}
        }
        for operation in operations {
            review.check_isolation(operation);
            review.check_detection(operation);
        }
        let Review { coverage, mut failures, .. } = review;
        if let Some(omitted_count @ 1..) = failures.len().checked_sub(MAX_LISTED_FAILURES) {
            failures.splice(MAX_LISTED_FAILURES.., [format!("and {omitted_count} more")]);
        }
        (coverage, if failures.is_empty() { Ok(()) } else { Err(failures.join("\n    ")) })
    }

    /// Returns a line for each node, fault, event and operation, in order of time.
    pub fn format_trace(&self, plan: &Plan) -> String {
        let mut lines: Vec<_> = plan
            .nodes
            .iter()
            .enumerate()
            .map(|(node, settings)| (Duration::ZERO, format!("n{node} {settings:?}")))
            .collect();
        lines.extend((plan.scenario == Scenario::Restarts).then(|| (Duration::ZERO, format!("{:?}", plan.restarts))));
        lines.extend(plan.faults.iter().map(|fault| (fault.period.start, format!("n{} {fault:?}", fault.node))));
        for History { node, records, .. } in &self.histories {
            lines.extend(
                records
                    .iter()
                    .map(|record| (Duration::from_micros(record.time_us), format!("{node} {:?}", record.event))),
            );
        }
        for observation in &self.observations {
            if let Observation::Operation(operation) = observation {
                lines.push((operation.period.end, operation.to_string()));
            }
        }
        lines.sort_by_key(|(time, _)| *time);
        lines.iter().map(|(time, text)| format!("{:>11.6} {text}\n", time.as_secs_f64())).collect()
    }
}

struct Review<'a> {
    plan: &'a Plan,
    coverage: Coverage,
    failures: Vec<String>,
}

impl Review<'_> {
    fn add_count(&mut self, name: String, count: u64) {
        *self.coverage.entry(name).or_default() += count;
    }

    fn check_histories(&mut self, histories: &[History]) {
        let mut histories = histories.to_vec();
        histories.iter_mut().for_each(|history| self.insert_pauses(history));
        let options = Options { shared_clock: true, slack: Duration::from_secs(1), ..Options::default() };
        let report = tercet_check::check_histories(&histories, &options);
        self.failures.extend(report.violations.iter().map(|violation| format!("history violation {violation}")));
        let has_exited = |history: &&History| history.records.iter().any(|record| record.event == Event::Exit);
        if report.verdict == Verdict::Inconclusive
            || histories.iter().filter(has_exited).count() != self.plan.nodes.len()
        {
            self.failures.push("a history is incomplete".to_owned());
        }
        let counts = report.counts;
        for (name, count) in [
            ("calls", counts.calls),
            ("calls expired", counts.expired_calls),
            ("calls not executed", counts.not_executed_calls),
            ("calls unknown", counts.unknown_calls),
            ("gifts", counts.gifts),
            ("gifts failed", counts.failed_gifts),
            ("order races", counts.order_races),
            ("improper presentations", counts.presentations),
            ("revocations", counts.revocations),
        ] {
            self.add_count(name.to_owned(), count);
        }
    }

    fn insert_pauses(&self, history: &mut History) {
        let faults = self.plan.faults.iter().filter(|fault| fault.node == history.node.identity as usize);
        for period in faults.filter(|fault| fault.kind == FaultKind::Pause).map(|fault| &fault.period) {
            let [time_us, duration_us] = [period.end, period.end - period.start].map(|time| time.as_micros() as u64);
            let index = history.records.partition_point(|record| record.time_us < time_us);
            if index < history.records.len() {
                history.records.insert(index, tercet_check::Record { time_us, event: Event::Pause { duration_us } });
            }
        }
    }

    /// Whatever other nodes do, an operation among healthy ones succeeds, and soon unless it is slow by itself.
    fn check_isolation(&mut self, operation: &Operation) {
        let is_affected = operation.is_affected(self.plan);
        self.add_count(format!("{:?}: {}", operation.kind, if is_affected { "affected" } else { "must succeed" }), 1);
        // Loss and firewalls cost retransmissions and fallbacks.
        let bound = Duration::from_secs(if self.plan.scenario == Scenario::Faults { 5 } else { 2 });
        // `check_stampede` bounds the time of transfers that wait for a link. They must stay healthy meanwhile.
        let is_slow = operation.has_role(self.plan, &[Role::SlowWorker])
            || (self.plan.scenario == Scenario::Stampede
                && matches!(operation.kind, OperationKind::Transfer | OperationKind::StateQuery));
        let is_late = operation.duration() > bound && !is_slow;
        if !is_affected && (operation.has_failed() || is_late) {
            self.failures.push(format!("isolation: {operation}"));
        }
    }

    /// Checks what a call on a confirmed reference learns about its host's faults.
    fn check_detection(&mut self, operation: &Operation) {
        let [holder, host] = operation.dependencies.nodes[..] else { return };
        let Range { start, end } = operation.period;
        let list_faults =
            |node| self.plan.faults.iter().filter(move |fault| fault.node == node && fault.period.start <= end);
        let faults: Vec<_> = list_faults(holder).chain(list_faults(host)).collect();
        let silence: Duration = faults.iter().map(|fault| fault.period.end - fault.period.start).sum();
        if !faults.is_empty()
            && silence < Config::default().lease_duration
            && !faults.iter().any(|fault| fault.ends_sessions())
        {
            self.check_rule(
                "an outage shorter than the lease breaks nothing",
                !operation.has_lost_session(),
                operation,
            );
        }
        if faults.iter().any(|fault| fault.node == holder && start <= fault.period.end + RECOVERY_DURATION) {
            return;
        }
        let Some(fault) = faults.iter().find(|fault| fault.node == host && start < fault.period.end) else { return };
        let deadline = start.max(fault.period.start) + MAX_DETECTION_DELAY;
        match operation.kind {
            OperationKind::StateQuery if fault.period.start + FAULT_DELAY <= start && end <= fault.period.end => {
                self.check_rule("a silent host is suspect", operation.error.is_some(), operation);
            }
            OperationKind::Call if fault.kind == FaultKind::Kill => {
                self.check_rule("a killed host is noticed", end <= deadline, operation);
            }
            _ => {}
        }
    }

    fn check_rule(&mut self, rule: &str, holds: bool, operation: &Operation) {
        self.add_count(format!("rule: {rule}"), 1);
        self.failures.extend((!holds).then(|| format!("expected that {rule}: {operation}")));
    }

    fn check_overload(&mut self, operations: &[&Operation]) {
        let Plan { load_end, overload_factor, .. } = *self.plan;
        let period = LOAD_START + 2 * CLIENT_TIMEOUT..load_end;
        let results =
            operations.iter().filter(|operation| operation.error.is_none() && period.contains(&operation.period.end));
        let goodput =
            (COMPUTE_DURATION * results.count() as u32).div_duration_f64(period.end.saturating_sub(period.start));
        let expected = if overload_factor <= 2 { 0.85 } else { 0.7 };
        if goodput < expected {
            self.failures.push(format!(
                "collapse: goodput is {goodput:.2} of capacity at {overload_factor}x; expected {expected}"
            ));
        }
        // Until each client has made some calls, the host cannot tell which one is light, and serves all in order.
        self.check_light_client(operations, COMPUTE_DURATION * self.plan.nodes.len() as u32);
    }

    /// Allows a call that starts within two `round`s of the load's onset to take one more.
    fn check_light_client(&mut self, operations: &[&Operation], round: Duration) {
        let light_calls = operations.iter().filter(|operation| operation.has_role(self.plan, &[Role::LightClient]));
        let compute_excess = |operation: &&Operation| {
            let is_at_onset = operation.period.start < LOAD_START + 2 * round;
            operation.duration().saturating_sub(if is_at_onset { round } else { Duration::ZERO })
        };
        let mut durations: Vec<_> = light_calls.map(compute_excess).collect();
        durations.sort();
        let p99 = durations.get(durations.len() * 99 / 100).copied().unwrap_or_default();
        self.add_count("light client: p99 ms".to_owned(), p99.as_millis() as u64);
        if p99 > MAX_LIGHT_CLIENT_P99 {
            self.failures.push(format!(
                "collapse: the light client's p99 is {p99:?}; expected at most {MAX_LIGHT_CLIENT_P99:?}"
            ));
        }
    }
}
