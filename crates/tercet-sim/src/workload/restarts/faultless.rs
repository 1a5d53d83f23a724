//! The runs whose only events are planned restarts, in which no call and no gift may fail.

use std::sync::Arc;
use std::time::Duration;

use super::holder::pass_gift;
use crate::content::KIB;
use crate::workload::holder::Holder;
use crate::workload::review::{Operation, OperationKind};
use crate::workload::service::{ObjectKind, Work};

/// Handlers and loads end well within the host's wait for them.
pub(super) const MAX_WORK_DURATION: Duration = Duration::from_millis(20);

/// Makes no call that can fail by itself, and no stream, which a restart interrupts.
pub(super) fn run_step(holder: &Arc<Holder>) {
    let application = &holder.application;
    let mut random = application.random();
    let (choice, delay) = (random.draw_integer(0..=99), random.draw_delay(MAX_WORK_DURATION));
    let length = if random.draw_bool(0.03) { 100 * KIB } else { random.choose_item([16, 16, 600, 3 * KIB]) };
    let work = if random.draw_bool(0.15) { Work::Sleep(delay) } else { Work::Reply { length } };
    let kind = random.choose_item([ObjectKind::Persistent, ObjectKind::Shared]);
    drop(random);
    match choice {
        0..45 => application.spawn_task(holder.start_call(length, work, None)),
        45..55 => holder.detach_call(length, work),
        55..62 => {
            let result = holder.create_object(kind, false);
            run_step(&result);
            application.pool.add_holder(result);
        }
        _ => pass_gift(holder),
    }
}

/// Describes each operation that has failed, other than by its grant. A lookup fails if it finds the port closed.
pub fn check_operations(operations: &[&Operation]) -> Vec<String> {
    let is_checked = |kind| !matches!(kind, OperationKind::Connect | OperationKind::StateQuery);
    let failures = operations.iter().filter(|operation| is_checked(operation.kind) && operation.has_failed());
    failures.map(|operation| format!("FailedByRestart: {operation}")).collect()
}
