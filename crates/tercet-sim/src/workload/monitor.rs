//! Checks that a node's state is bounded in size and in time.

use std::time::Duration;

use super::plan::{Role, Scenario};
use super::{Application, Observation};

const INTERVAL: Duration = Duration::from_millis(500);
/// The most that a call may pin after its timeout, while its handler still runs.
const MAX_BYTES_PER_HUNG_CALL: usize = 4096;
const MAX_STAMPEDE_CONNECTIONS: usize = 256;

/// Returns at the end of the run.
pub async fn monitor_node(application: &Application) {
    let (Application { environment, node, .. }, end) = (application, application.plan.drain_end());
    let mut result = Ok(());
    while environment.elapsed() < end {
        result = result.and_then(|()| check_limits(application));
        environment.record_event(tercet_check::Event::Refuse { call_count: node.statistics().counters.calls_refused });
        tokio::time::sleep(INTERVAL).await;
    }
    if let Err(message) = result.and_then(|()| check_drained(application)) {
        application.record_violation(message);
    }
    let counters = node.statistics().counters;
    for (name, count) in [
        ("connections evicted", counters.connections_evicted),
        ("handshakes", counters.handshakes_completed),
        ("handshakes resumed", counters.handshakes_resumed),
        ("leases expired", counters.leases_expired),
        ("peers suspected", counters.peers_suspected),
        ("retransmissions", counters.retransmissions),
    ] {
        environment.record_observation(Observation::Counter(name.to_owned(), count));
    }
}

fn check_limits(Application { node, plan, .. }: &Application) -> Result<(), String> {
    node.audit()?;
    let config = node.config();
    check_gauge("buffered_bytes", node.statistics().buffered_bytes, config.max_buffered_bytes)?;
    if plan.scenario == Scenario::Stampede {
        check_gauge("connection_count", node.statistics().connection_count, MAX_STAMPEDE_CONNECTIONS)?;
    }
    // Calls and replies each have the limit.
    let limit = 2 * config.max_buffered_bytes_per_peer;
    node.peers().iter().try_for_each(|peer| check_gauge("a peer's buffered_bytes", peer.buffered_bytes, limit))
}

/// Only the published object and the running handlers of hung workers may remain.
fn check_drained(Application { node, plan, .. }: &Application) -> Result<(), String> {
    let statistics = node.statistics();
    let hung_count = plan.list_nodes(&[Role::HungWorker]).len() * plan.list_nodes(&[Role::Scheduler]).len();
    if plan.scenario == Scenario::Restarts {
        check_gauge("final restoring_reference_count", statistics.restoring_reference_count, 0)?;
        let describe_sessions = |message| format!("{message}: {:?}", node.peers());
        check_gauge("final session_count", statistics.session_count, 0).map_err(describe_sessions)?;
    }
    check_gauge("final object_count", statistics.object_count, 1)?;
    check_gauge("final stream_count", statistics.stream_count, 0)?;
    check_gauge("final retained_session_count", statistics.retained_session_count, 0)?;
    check_gauge("final certificate_record_count", statistics.certificate_record_count, 0)?;
    check_gauge("final incoming_call_count", statistics.incoming_call_count, hung_count)?;
    check_gauge("final outgoing_call_count", statistics.outgoing_call_count, hung_count)?;
    check_gauge("final buffered_bytes", statistics.buffered_bytes, hung_count * MAX_BYTES_PER_HUNG_CALL)
}

fn check_gauge(name: &str, value: usize, limit: usize) -> Result<(), String> {
    if value <= limit { Ok(()) } else { Err(format!("unbounded state: {name} is {value}; expected at most {limit}")) }
}
