//! What schedulers, workers and clients do.

use std::sync::Arc;
use std::time::Duration;

use tercet::{ByteStream, Grant, Revoker};
use tercet_check::{Event, GiftId};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::holder::{Gift, GiftKind, Holder, finish_operation};
use super::plan::{LOAD_START, Role, Scenario};
use super::review::OperationKind;
use super::service::{COMPUTE_DURATION, ObjectKind, Work, verify_stream};
use super::{Application, restarts, stampede};
use crate::content::{KIB, slice_content};

/// A certificate can outlast two planned restarts.
const MAX_REDEMPTION_DELAY: Duration = Duration::from_secs(8);
/// The mean time between two jobs of a worker.
const JOB_INTERVAL: Duration = Duration::from_secs(3);
/// The timeout of a client's calls.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(1);
const SLOW_STREAM_SECONDS: usize = 20;
const WORKER_ROLES: [Role; 4] = [Role::Worker, Role::SlowWorker, Role::HungWorker, Role::GreedyWorker];

/// Starts the operations of a scheduler or a client at fixed times, whatever happens to earlier ones.
pub async fn generate_load(application: Arc<Application>) {
    let (plan, role) = (&application.plan, application.plan.nodes[application.index].role);
    let count_nodes = |roles| plan.list_nodes(roles).len() as u32;
    let interval = match role {
        _ if plan.scenario == Scenario::Restarts => return restarts::run_program(application).await,
        Role::Scheduler if plan.scenario == Scenario::Stampede => return stampede::assign_jobs(application).await,
        Role::Scheduler => {
            JOB_INTERVAL * count_nodes(&[Role::Scheduler]) / count_nodes(&WORKER_ROLES) / plan.rate_factor
        }
        Role::HeavyClient => COMPUTE_DURATION * count_nodes(&[Role::HeavyClient]) / plan.overload_factor,
        Role::LightClient => Duration::from_millis(100).max(4 * COMPUTE_DURATION * count_nodes(&[Role::HeavyClient])),
        _ => return,
    };
    if role != Role::Scheduler {
        application.sleep_until(LOAD_START / 2).await;
        application.roots.connect(&application, 0).await;
    }
    // The light client also observes the recovery.
    let end = plan.load_end + if role == Role::LightClient { 3 * CLIENT_TIMEOUT } else { Duration::ZERO };
    let offset = interval * application.random().draw_integer(0..=999) as u32 / 1000;
    let mut time = LOAD_START.max(application.environment.elapsed()) + offset;
    while time < end && application.environment.elapsed() < end {
        application.sleep_until(time).await;
        if role == Role::Scheduler {
            application.spawn_task(assign_job(application.clone()));
            // A scheduler skips the jobs that were due during a pause.
            time = time.max(application.environment.elapsed().saturating_sub(Duration::from_millis(100)));
        } else if let Some(host) = application.roots.connect(&application, 0).await {
            application.spawn_task(host.start_call(16, Work::Compute, Some(CLIENT_TIMEOUT)));
        }
        time += interval;
    }
}

async fn assign_job(application: Arc<Application>) -> Option<()> {
    let recipient = choose_node(&application, &WORKER_ROLES);
    let worker = application.roots.connect(&application, recipient).await?;
    let (mut shards, shard_count) = (Vec::new(), application.random().draw_integer(1..=3));
    for _ in 0..shard_count {
        shards.extend(application.roots.connect(&application, choose_node(&application, &[Role::Shard])).await);
    }
    // A reference can break while the job waits for another shard.
    shards.retain(|shard| !shard.is_broken());
    let prepare_gift = |shard: Arc<Holder>| {
        let is_fresh = application.random().draw_bool(0.3);
        create_gift(&if is_fresh { shard.create_object(ObjectKind::Transient, false) } else { shard }, recipient)
    };
    worker.start_call(100, Work::Assign(shards.into_iter().map(prepare_gift).collect()), None).await.map(drop)
}

/// Makes a gift behind calls that have no result yet, and sometimes revokes it later.
fn create_gift(holder: &Arc<Holder>, recipient: usize) -> Gift {
    let application = &holder.application;
    let call_count = application.random().choose_item([0, 0, 1, 3]);
    (0..call_count).for_each(|_| application.spawn_task(start_random_call(holder, Duration::ZERO)));
    let kind = match application.random().draw_integer(0..=19) {
        0 | 1 => GiftKind::Revocable,
        2 => GiftKind::Restricted(Grant::new().lifetime(Duration::from_millis(500))),
        3 => GiftKind::Restricted(Grant::new().no_onward_gifts()),
        4 => GiftKind::Lazy,
        5 if recipient != application.index => GiftKind::Certificate,
        _ => GiftKind::Plain,
    };
    let (gift, revoker) = holder.create_gift(recipient, kind);
    if let Some(revoker) = revoker {
        application.spawn_task(revoke_gift(holder.clone(), gift.id, revoker));
    }
    gift
}

async fn revoke_gift(holder: Arc<Holder>, gift: GiftId, revoker: Revoker) {
    let application = &holder.application;
    let mut operation = holder.start_operation(OperationKind::Revocation);
    let delay = application.random().draw_delay(Duration::from_secs(1));
    sleep(delay).await;
    operation.period.start += delay;
    if finish_operation(application, operation, revoker.revoke().await).is_some() {
        application.environment.record_event(Event::Revoke { gift });
    }
}

/// Starts to use a gift, before its confirmation.
pub fn start_job(application: &Arc<Application>, gift: Gift) {
    if gift.is_certificate() && application.plan.restarts.delays_certificates() {
        let (delay, job) = (application.random().draw_delay(MAX_REDEMPTION_DELAY), application.clone());
        return application.spawn_task(async move { (sleep(delay).await, receive_job(&job, gift)) });
    }
    receive_job(application, gift);
}

fn receive_job(application: &Arc<Application>, gift: Gift) {
    let holder = Holder::receive(application, gift);
    match application.plan.nodes[application.index].role {
        _ if application.plan.scenario == Scenario::Stampede => application.spawn_task(stampede::run_job(holder)),
        _ if application.plan.scenario == Scenario::Restarts => {
            application.spawn_task(start_random_call(&holder, Duration::ZERO));
            application.pool.add_holder(holder);
        }
        Role::SlowWorker => application.spawn_task(transfer_stream(holder, 1024 * KIB, SLOW_STREAM_SECONDS)),
        Role::GreedyWorker => {
            for _ in 0..40 {
                application.spawn_task(holder.start_call(16, Work::Reply { length: 1024 * KIB }, None));
                let download = holder.start_call(16, Work::Download { length: 1024 * KIB }, None);
                application.spawn_task(async { (download.await, sleep(Duration::from_secs(10)).await) });
            }
        }
        _ => application.spawn_task(run_job(holder)),
    }
}

async fn run_job(holder: Arc<Holder>) -> Option<()> {
    let application = &holder.application;
    let first_call = start_random_call(&holder, Duration::ZERO);
    if application.random().draw_bool(0.15) {
        application.spawn_task(pass_gift(holder.clone()));
    }
    if application.random().draw_bool(0.1) {
        application.spawn_task(start_random_call(&holder.create_object(ObjectKind::Transient, false), Duration::ZERO));
    }
    first_call.await?;
    let (call_count, delay, length) = {
        let mut random = application.random();
        let length =
            random.choose_item([None, None, None, None, Some(10), Some(20 * KIB), Some(200 * KIB), Some(1500 * KIB)]);
        (random.draw_integer(0..=8), random.draw_delay(Duration::from_secs(2)), length)
    };
    (0..call_count).for_each(|_| application.spawn_task(start_random_call(&holder, Duration::from_millis(10))));
    if let Some(length) = length {
        transfer_stream(holder.clone(), length, 0).await?;
    }
    sleep(delay).await;
    start_random_call(&holder, Duration::ZERO).await.map(drop)
}

async fn pass_gift(holder: Arc<Holder>) -> Option<()> {
    let recipient = choose_node(&holder.application, &[Role::Worker]);
    let worker = holder.application.roots.connect(&holder.application, recipient).await?;
    let call = worker.start_call(100, Work::Assign(vec![create_gift(&holder, recipient)]), None);
    // The session closes when it is idle, so that a later one is resumed.
    holder.application.roots.clear();
    drop(holder);
    call.await.map(drop)
}

fn start_random_call(
    holder: &Arc<Holder>,
    handler_duration: Duration,
) -> impl Future<Output = Option<impl Send + use<>>> + use<> {
    let mut random = holder.application.random();
    let max_length = if random.draw_bool(0.03) { 150 * KIB } else { random.choose_item([64, 64, 600, 3 * KIB]) };
    let work = match !handler_duration.is_zero() && random.draw_bool(0.3) {
        true => Work::Sleep(handler_duration),
        false => Work::Reply { length: random.draw_integer(8..=max_length) },
    };
    let timeout = random.choose_item([None, None, None, Some(6), Some(40)]).map(Duration::from_secs);
    holder.start_call(random.draw_integer(8..=max_length), work, timeout)
}

/// Uploads or downloads `length` bytes, almost none of them during `slow_seconds`.
pub async fn transfer_stream(holder: Arc<Holder>, length: usize, slow_seconds: usize) -> Option<()> {
    let is_download = holder.application.random().draw_bool(0.5);
    match is_download {
        true => download_stream(holder, length, slow_seconds).await,
        false => upload_stream(holder, length, slow_seconds).await,
    }
}

pub async fn download_stream(holder: Arc<Holder>, length: usize, slow_seconds: usize) -> Option<()> {
    let (application, operation) = (&holder.application, holder.start_operation(OperationKind::Transfer));
    let stream = holder.start_call(16, Work::Download { length }, None).await?.stream?;
    let delay = Duration::from_secs(slow_seconds as u64);
    finish_operation(
        application,
        operation,
        verify_stream(application, stream, slice_content(length, length), delay).await,
    )
}

pub async fn upload_stream(holder: Arc<Holder>, length: usize, slow_seconds: usize) -> Option<()> {
    let (application, mut content) = (&holder.application, slice_content(length, length));
    let (mut writer, stream) = ByteStream::pipe();
    application.spawn_task(async move {
        writer.write_chunk(content.split_to(length / 2)).await?;
        for _ in 0..10 * slow_seconds {
            writer.write_chunk(content.split_to(10)).await?;
            sleep(Duration::from_millis(100)).await;
        }
        writer.write_chunk(content).await?;
        writer.shutdown().await
    });
    holder.start_call(16, Work::Upload { stream, length }, None).await.map(drop)
}

pub fn choose_node(application: &Application, roles: &[Role]) -> usize {
    let nodes = application.plan.list_nodes(roles);
    nodes[application.random().draw_integer(0..=nodes.len() - 1)]
}
