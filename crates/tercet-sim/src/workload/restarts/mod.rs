//! The scenario in which the hosts of persistent objects restart every few seconds.

mod holder;
mod host;
mod plan;

pub use self::holder::{Pool, revoke_gift, run_holder};
pub use self::host::{Eviction, check_evictions, evict_peers, start_node, to_object_key};
pub use self::plan::{DiskSettings, RestartPlan};
