//! A partition's part in the node's memory pools.

use super::Partition;
use crate::Features;
use crate::memory::{Category, GRANULE_BYTES, Pool};
use crate::rpc::audit::compare_counts;
use crate::rpc::tables::Task;

impl Partition {
    /// Wakes the sessions of any partition for which memory has become free.
    #[cold]
    pub fn wake_memory_waiters(&mut self) {
        for (partition, key) in self.tables.node.quota.select_waiters().into_iter().flatten() {
            self.tables.outbox.send(partition, Task::WakeSession(key));
        }
    }

    /// Checks that the incoming bytes of the sessions are within their pools, and that the pools count them.
    ///
    /// The first two granules of a session are exempt, and so is a peer that cannot repeat a payload on its initial credit.
    pub fn audit_pools(&mut self) -> Result<(), String> {
        let (mut held_bytes, mut limited_bytes, mut blocked_bytes) = ([0; 2], [0; 2], 0);
        for key in self.sessions.list_keys() {
            self.with_session(key, |session| {
                blocked_bytes += session.exports.count_blocked_bytes();
                let context = &session.context;
                let [arguments, results] = context.streams.count_partial_bytes();
                let call_bytes = context.peer.account.get(Category::IncomingCalls) / GRANULE_BYTES * GRANULE_BYTES;
                for (index, byte_count) in [call_bytes + arguments, results].into_iter().enumerate() {
                    held_bytes[index] += byte_count;
                    if context.link.get_features().contains(Features::PREEMPTION) {
                        limited_bytes[index] += byte_count.saturating_sub(2 * GRANULE_BYTES);
                    }
                }
            });
        }
        let (quota, maximum) = (&self.tables.node.quota, self.tables.config.max_buffered_bytes);
        for (index, pool) in [Pool::Arguments, Pool::Results].into_iter().enumerate() {
            let (counted, held, limited) = (quota.count_pool_bytes(pool), held_bytes[index], limited_bytes[index]);
            if limited > maximum {
                return Err(format!("the pool {pool:?} holds {limited} bytes; expected at most {maximum}"));
            }
            if counted < held || (counted > held && self.tables.outbox.partition_count == 1) {
                return Err(format!("the pool {pool:?} counts {counted} bytes, but its sessions hold {held}"));
            }
        }
        if self.tables.outbox.partition_count == 1 {
            compare_counts("blocked_bytes", quota.count_blocked_bytes(), blocked_bytes)?;
        }
        quota.audit_queues()
    }
}
