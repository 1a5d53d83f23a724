//! The program of a holder: random operations on a few long-lived references.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::{Grant, ReferenceState, Revoker};
use tercet_check::{Event, GiftId};
use tokio::time::sleep;

use crate::content::KIB;
use crate::workload::Application;
use crate::workload::holder::{GiftKind, Holder};
use crate::workload::plan::{LOAD_START, Role};
use crate::workload::program::{choose_node, transfer_stream};
use crate::workload::service::{ObjectKind, Work};

const MAX_POOL_LENGTH: usize = 12;
/// The time after the last fault in which every holder has restored its references.
const RECOVERY_DURATION: Duration = Duration::from_secs(15);

/// The references that a process keeps.
#[derive(Default)]
pub struct Pool(Mutex<Vec<Arc<Holder>>>);

impl Pool {
    pub fn add_holder(&self, holder: Arc<Holder>) {
        let Application { plan, environment, .. } = &*holder.application;
        if environment.elapsed() < plan.load_end {
            let index = holder.application.random().draw_integer(0..=MAX_POOL_LENGTH);
            let mut holders = self.0.lock();
            match holders.len() > MAX_POOL_LENGTH {
                true => holders[index] = holder,
                false => holders.push(holder),
            }
        }
    }

    pub fn take_holders(&self) -> Vec<Arc<Holder>> {
        std::mem::take(&mut self.0.lock())
    }

    fn choose_holder(&self, application: &Application) -> Option<Arc<Holder>> {
        let mut holders = self.0.lock();
        let index = application.random().draw_index(holders.len())?;
        let has_ended = matches!(holders[index].get_state(), ReferenceState::Broken(_) | ReferenceState::Failed(_));
        // An ended reference is used once more.
        Some(if has_ended { holders.swap_remove(index) } else { holders[index].clone() })
    }
}

pub async fn run_holder(application: Arc<Application>) {
    let Application { plan, environment, pool, .. } = &*application;
    application.sleep_until(LOAD_START / 2).await;
    let max_gaps_ms = if plan.restarts.is_faultless { [30, 300] } else { [300, 1000] };
    let max_gap = Duration::from_millis(application.random().choose_item(max_gaps_ms));
    while environment.elapsed() < plan.load_end {
        match pool.choose_holder(&application) {
            Some(holder) if application.random().draw_bool(0.93) => {
                check_survival(&holder);
                let step_count = application.random().choose_item([1, 1, 2, 4]);
                (0..step_count).for_each(|_| run_step(&holder));
            }
            _ => application.spawn_task(acquire_root(application.clone())),
        }
        let gap = application.random().draw_duration(Duration::from_millis(2)..=max_gap);
        sleep(gap).await;
    }
    application.sleep_until(plan.fault_end() + RECOVERY_DURATION).await;
    for holder in pool.take_holders() {
        let must_succeed = check_survival(&holder);
        let call = holder.start_call(16, Work::Reply { length: 8 }, None);
        application.spawn_task(async move {
            if call.await.is_none() && must_succeed && check_survival(&holder) {
                holder.application.record_violation(format!("LostReference: the last call on {holder} failed"));
            }
        });
    }
    // A session that remained would have its renewed tokens in flight at the final check.
    sleep(application.node.config().call_timeout).await;
    application.roots.clear();
}

/// Returns whether the reference must work once its host does.
fn check_survival(holder: &Holder) -> bool {
    if !holder.application.plan.restarts.is_benign || !holder.is_restorable() {
        return false;
    }
    holder.application.count_event("references that must survive");
    let (ReferenceState::Broken(error) | ReferenceState::Failed(error)) = holder.get_state() else { return true };
    if !["Revoked", "GiftExpired"].iter().any(|cause| format!("{error:?}").starts_with(cause)) {
        holder.application.record_violation(format!("LostReference: {holder} broke with {error:?}"));
    }
    false
}

async fn acquire_root(application: Arc<Application>) -> Option<()> {
    application
        .pool
        .add_holder(application.roots.connect(&application, choose_node(&application, &[Role::Shard])).await?);
    Some(())
}

fn run_step(holder: &Arc<Holder>) {
    let application = &holder.application;
    if holder.get_state() == ReferenceState::Restoring {
        application.count_event("steps on restoring references");
    }
    if application.plan.restarts.is_faultless {
        return super::faultless::run_step(holder);
    }
    let mut random = application.random();
    let (choice, delay) = (random.draw_integer(0..=99), random.draw_delay(Duration::from_secs(2)));
    let length = if random.draw_bool(0.02) { 100 * KIB } else { random.choose_item([16, 16, 600, 3 * KIB]) };
    let work = if random.draw_bool(0.15) { Work::Sleep(delay / 2) } else { Work::Reply { length } };
    let timeout = random.choose_item([None, None, Some(200), Some(3000)]).map(Duration::from_millis);
    let kind =
        random.choose_item([ObjectKind::Persistent, ObjectKind::Persistent, ObjectKind::Shared, ObjectKind::Transient]);
    let is_revocable = !application.plan.restarts.is_benign && random.draw_bool(0.1);
    drop(random);
    // The checker allows a call to be read 1 s after its timeout.
    let delay = delay.min(timeout.unwrap_or(delay) + Duration::from_millis(500));
    match choice {
        0..48 => application.spawn_task(holder.start_call(length, work, timeout)),
        48..50 => application.spawn_task(holder.cancel_call(length, delay)),
        50..62 => {
            let call = holder.start_call(length, work, timeout);
            application.spawn_task(async move { (sleep(delay).await, call.await) });
        }
        62..66 => holder.detach_call(length, work),
        66..68 => application.spawn_task(holder.abandon_call(length, work, timeout, delay)),
        68..70 => application.spawn_task(transfer_stream(holder.clone(), 40 * KIB, 0)),
        70..76 => {
            let result = holder.create_object(kind, is_revocable);
            run_step(&result);
            application.pool.add_holder(result);
        }
        _ => pass_gift(holder),
    }
}

/// The gift is made at once if the recipient is connected, so that it races with the reference's earlier steps.
pub(super) fn pass_gift(holder: &Arc<Holder>) {
    let (application, holder) = (holder.application.clone(), holder.clone());
    let roles =
        if application.plan.restarts.has_holding_hosts { &[Role::Worker, Role::Shard][..] } else { &[Role::Worker] };
    let recipient = choose_node(&application, roles);
    let Some(worker) = application.roots.find_holder(recipient) else {
        return holder.application.spawn_task(async move { application.roots.connect(&application, recipient).await });
    };
    // A step of the wall clock changes the lifetime of a restored grant.
    let has_lifetimes = !application.plan.restarts.has_clock_steps();
    let choice = application.random().draw_integer(0..=19);
    let restarts = &application.plan.restarts;
    let kind = match choice {
        10 if restarts.is_faultless && !restarts.delays_certificates() => GiftKind::Plain,
        12..14 if restarts.delays_certificates() => GiftKind::Lazy,
        14..17 if restarts.has_planned_restarts && recipient != application.index => GiftKind::Certificate,
        0..8 => GiftKind::Revocable,
        8 if has_lifetimes => GiftKind::Restricted(Grant::new().lifetime(Duration::from_secs(4))),
        9 => GiftKind::Restricted(Grant::new().no_onward_gifts()),
        10 => GiftKind::Lazy,
        11 if recipient != application.index => GiftKind::Certificate,
        _ => GiftKind::Plain,
    };
    let (gift, revoker) = holder.create_gift(recipient, kind);
    if let Some(revoker) = revoker {
        // Some revokers outlive their references.
        let holder = application.random().draw_bool(0.5).then_some(holder);
        let revocation = revoke_gift(application.clone(), gift.id, revoker);
        application.spawn_task(async { (revocation.await, drop(holder)) });
    }
    application.spawn_task(worker.start_call(100, Work::Assign(vec![gift]), None));
}

/// Revokes after a delay, sometimes with a second request while the first is pending, and repeats after an error.
pub async fn revoke_gift(application: Arc<Application>, gift: GiftId, revoker: Revoker) {
    let delay = application.random().draw_duration(Duration::from_millis(100)..=Duration::from_secs(12));
    sleep(delay).await;
    if application.random().draw_bool(0.2) {
        drop(revoker.revoke());
        sleep(delay / 100).await;
    }
    for _ in 0..3 {
        if revoker.revoke().await.is_ok() {
            return application.environment.record_event(Event::Revoke { gift });
        }
        application.count_event("revocation errors");
        sleep(delay / 4).await;
    }
}
