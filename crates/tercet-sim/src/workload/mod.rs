//! A small build grid on the public API, which records every operation. It runs both in the simulated cluster and on
//! real processes.

mod holder;
mod monitor;
mod plan;
mod program;
mod review;
mod service;
mod stampede;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tercet::platform::BoxFuture;
use tercet::{Node, NodeBuilder};
use tercet_check::{Event, NodeName};

pub use self::plan::{
    Action, Bottleneck, Firewall, LinkSettings, NodePlan, Plan, Scale, Scenario, find_node, to_address,
};
pub use self::review::{Observation, Recording};
use crate::random::Random;

const PUBLISHED_NAME: &str = "root";

/// What differs between a simulated process and a real one.
pub trait Environment: Send + Sync {
    /// Returns the time since the start of the run.
    fn elapsed(&self) -> Duration;
    fn spawn_task(&self, task: BoxFuture<()>);
    fn occupy_cpu(&self, duration: Duration);
    fn record_event(&self, event: Event);
    fn record_observation(&self, observation: Observation);
}

/// What the tasks of one process share.
struct Application {
    plan: Arc<Plan>,
    index: usize,
    node: Node,
    environment: Arc<dyn Environment>,
    roots: holder::Roots,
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

    async fn sleep_until(&self, time: Duration) {
        if let Some(duration) = time.checked_sub(self.environment.elapsed()) {
            tokio::time::sleep(duration).await;
        }
    }
}

/// Runs one process of `plan` until the end of the run.
pub async fn run_node(plan: Arc<Plan>, name: NodeName, builder: NodeBuilder, environment: Arc<dyn Environment>) {
    let index = name.identity as usize;
    let node = builder.key(plan::to_key(index)).listen(to_address(index)).start().await;
    // Decimal, so that an ID in a report shows its node.
    let first_id = (u64::from(name.identity) * 10_000 + u64::from(name.incarnation)) * 100_000_000;
    let application = Arc::new(Application {
        index,
        node: node.expect("the node's address is free"),
        environment,
        roots: holder::Roots::default(),
        random: Mutex::new(Random::new(plan.seed ^ first_id.rotate_left(20))),
        next_id: first_id.into(),
        plan,
    });
    let (root, _) = service::create_object(&application);
    application.node.publish(PUBLISHED_NAME, &root).expect("the object is local");
    application.spawn_task(program::generate_load(application.clone()));
    let application = scopeguard::guard(application, |application| application.roots.clear());
    monitor::monitor_node(&application).await;
    application.environment.record_event(Event::Exit);
    std::future::pending().await
}
