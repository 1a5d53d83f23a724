//! A small build grid on the public API, which records every operation. It runs both in the simulated cluster and on
//! real processes.

mod holder;
mod monitor;
mod plan;
mod program;
mod restarts;
mod review;
mod service;
mod stampede;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tercet::platform::BoxFuture;
use tercet::{Node, NodeBuilder};
use tercet_check::{Event, NodeName};
use tokio::sync::SetOnce;

use self::plan::FaultKind;
pub use self::plan::{
    Action, Bottleneck, Firewall, LinkSettings, NodePlan, Plan, Scale, Scenario, find_node, to_address,
};
pub use self::restarts::{DiskSettings, RestartPlan};
pub use self::review::{Observation, Recording};
use crate::random::Random;

const PUBLISHED_NAME: &str = "root";
/// Handlers can still run for this long after a shutdown.
const EXIT_DELAY: Duration = Duration::from_millis(900);
const GRACE_PERIOD: Duration = Duration::from_millis(50);
/// Decimal, so that an ID in a report shows its node and its process.
const IDS_PER_PROCESS: u64 = 100_000_000;
const IDS_PER_NODE: u64 = 10_000 * IDS_PER_PROCESS;

/// What differs between a simulated process and a real one.
pub trait Environment: Send + Sync {
    /// Returns the time since the start of the run.
    fn elapsed(&self) -> Duration;
    fn spawn_task(&self, task: BoxFuture<()>);
    fn occupy_cpu(&self, duration: Duration);
    fn record_event(&self, event: Event);
    fn record_observation(&self, observation: Observation);
    /// Returns the path of the state directory `name`. A new one is empty, or a copy of `source`.
    fn prepare_directory(&self, name: &str, source: Option<&str>) -> PathBuf;
    /// Returns false if the process is known not to hold the lock of a state directory.
    fn may_hold_lock(&self) -> bool;
    /// Completes once a planned restart of `node` would find a recipient for its record, if it `has_record`.
    fn prepare_restart(&self, node: &Node, has_record: bool) -> BoxFuture<()>;
    fn exit_process(&self);
}

/// What the tasks of one process share.
struct Application {
    plan: Arc<Plan>,
    name: NodeName,
    index: usize,
    node: Node,
    environment: Arc<dyn Environment>,
    roots: holder::Roots,
    pool: restarts::Pool,
    has_state_directory: bool,
    random: Mutex<Random>,
    next_id: AtomicU64,
}

impl Application {
    fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    fn random(&self) -> MutexGuard<'_, Random> {
        self.random.lock()
    }

    fn spawn_task(&self, task: impl Future<Output: Send> + Send + 'static) {
        self.environment.spawn_task(Box::pin(async { _ = task.await }));
    }

    fn record_violation(&self, message: String) {
        self.environment.record_observation(Observation::Violation(format!("n{}: {message}", self.index)));
    }

    fn count_event(&self, name: &str) {
        self.environment.record_observation(Observation::Counter(name.to_owned(), 1));
    }

    async fn sleep_until(&self, time: Duration) {
        if let Some(duration) = time.checked_sub(self.environment.elapsed()) {
            tokio::time::sleep(duration).await;
        }
    }
}

/// Runs one process of `plan` until the end of the run, or until its shutdown.
pub async fn run_node(
    plan: Arc<Plan>,
    name: NodeName,
    create_builder: impl Fn() -> NodeBuilder,
    environment: Arc<dyn Environment>,
) {
    let (shutdown, started) = (plan.find_shutdown(name), Arc::new(SetOnce::new()));
    let delay = shutdown.map_or(Duration::MAX, |(time, _)| time.saturating_sub(environment.elapsed()));
    let mut node = None;
    let serve = async {
        let application = start_application(plan, name, create_builder, environment.clone(), &started).await;
        node = Some(application.node.clone());
        run_application(application).await
    };
    _ = tokio::time::timeout(delay, serve).await;
    if let Some(node) = node {
        if let Some((_, FaultKind::Restart { has_record })) = shutdown {
            environment.prepare_restart(&node, has_record).await;
            let report = node.shutdown_for_restart(GRACE_PERIOD).await;
            let outcome = if report.interrupted.incoming_call_count > 0 { "with calls" } else { "in time" };
            environment.record_observation(Observation::Counter(format!("planned restarts: stopped {outcome}"), 1));
        } else {
            node.shutdown().await;
        }
        tokio::time::sleep(EXIT_DELAY).await;
    }
    environment.exit_process();
}

async fn start_application(
    plan: Arc<Plan>,
    name: NodeName,
    create_builder: impl Fn() -> NodeBuilder,
    environment: Arc<dyn Environment>,
    started: &Arc<SetOnce<Weak<Application>>>,
) -> Arc<Application> {
    let index = name.identity as usize;
    let first_id = u64::from(name.identity) * IDS_PER_NODE + u64::from(name.incarnation) * IDS_PER_PROCESS;
    let mut random = Random::new(plan.seed ^ first_id.rotate_left(20));
    let create_builder = || create_builder().key(plan::to_key(index)).listen(to_address(index));
    let (node, has_state_directory) = match plan.scenario {
        Scenario::Restarts => {
            restarts::start_node(&plan, name, create_builder, &*environment, started, &mut random).await
        }
        _ => (create_builder().start().await.expect("the node's address is free"), false),
    };
    let (roots, pool, random, next_id) = (Default::default(), Default::default(), random.into(), first_id.into());
    let application = Arc::new(Application {
        plan,
        name,
        index,
        node,
        environment,
        roots,
        pool,
        has_state_directory,
        random,
        next_id,
    });
    _ = started.set(Arc::downgrade(&application));
    application
}

async fn run_application(application: Arc<Application>) {
    let application = scopeguard::guard(application, |application| {
        application.roots.clear();
        application.pool.take_holders();
    });
    let root = loop {
        if let Some((root, _)) = service::create_object(&application, service::ObjectKind::Root).await {
            break root;
        }
    };
    application.node.publish(PUBLISHED_NAME, &root).expect("the object is local");
    application.spawn_task(program::generate_load(application.clone()));
    monitor::monitor_node(&application).await;
    application.environment.record_event(Event::Exit);
    std::future::pending().await
}
