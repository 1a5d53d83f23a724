//! The scenario in which the hosts of persistent objects restart every few seconds.

mod faultless;
mod holder;
mod host;
mod plan;

use std::sync::Arc;

pub use self::faultless::check_operations;
pub use self::holder::{Pool, revoke_gift};
pub use self::host::{Eviction, check_evictions, start_node, to_object_key};
pub use self::plan::{DiskSettings, RestartPlan};
use super::Application;
use super::plan::Role;

pub async fn run_program(application: Arc<Application>) {
    let (plan, is_host) = (&application.plan.restarts, application.plan.nodes[application.index].role == Role::Shard);
    if is_host && plan.has_evictions {
        application.spawn_task(host::evict_peers(application.clone()));
    }
    if !is_host || plan.has_holding_hosts {
        holder::run_holder(application).await;
    }
}
