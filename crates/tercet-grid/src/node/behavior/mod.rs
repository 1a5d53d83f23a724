//! The workers of `[[recipients]]`, which are slow, unreliable or misuse their gifts.
//!
//! They send only to the addresses of the run's own shards.

mod handshake;
mod ignored_replies;
mod presentation;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tercet::{Certificate, NodeId, Remote};
use tercet_check::{GiftId, NodeName};
use tokio::sync::OnceCell;
use tokio_util::task::TaskTracker;

use self::presentation::Accomplice;
use super::{
    interface::{Capability, Gift},
    reference::ScoredReference,
};
use crate::{
    harness::{driver::Driver, history::record_object_event, schedule::Job},
    measure::ObjectEvent,
    plan::{NodeIndex, Plan},
    workload::{Behavior, Recipients},
};

const CRASH_RESTART_DELAY: Duration = Duration::from_secs(20);
const ASSIGNMENTS_PER_PAUSE: u64 = 5;
/// A certificate is kept for this many times its TTL, so that it is also presented after its expiry.
const RETAINED_TTL_COUNT: u32 = 2;

/// Returns whether `worker` must get certificates, because the library would redeem references correctly for it.
pub fn needs_certificates(plan: &Plan, worker: NodeIndex) -> bool {
    use Behavior::*;
    let behavior = plan.get_behavior(worker).map(|spec| spec.behavior);
    matches!(behavior, Some(DelayedRedeem | NeverRedeem | Replay | WrongRecipient | Mutate | HalfOpen | IgnoreReplies))
}

/// The behavior of one worker process.
pub struct Misbehavior {
    driver: &'static Driver,
    spec: &'static Recipients,
    accomplice: OnceCell<Accomplice>,
    /// The jobs among which `ignore_replies` divides its rate.
    raw_jobs: TaskTracker,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    assignment_count: u64,
    earliest_pause_start: Duration,
    /// With their times of arrival, oldest first.
    certificates: Vec<(Duration, GiftCertificate)>,
    references: Vec<Arc<ScoredReference>>,
}

#[derive(Clone)]
struct GiftCertificate {
    gift: GiftId,
    host: NodeIndex,
    certificate: Certificate,
}

impl Misbehavior {
    /// Starts this worker's behavior, if it has one.
    pub fn start(driver: &'static Driver) -> Option<&'static Self> {
        let spec = driver.plan().get_behavior(driver.index())?;
        let (accomplice, raw_jobs, state) = Default::default();
        let misbehavior: &Self = Box::leak(Box::new(Self { driver, spec, accomplice, raw_jobs, state }));
        if let Some(rate_per_s) = spec.rate_per_s.filter(|_| spec.behavior != Behavior::IgnoreReplies) {
            driver.spawn(misbehavior.repeat_action(Duration::from_secs_f64(rate_per_s.recip())));
        }
        Some(misbehavior)
    }

    /// Acts on the arrival of `job`. Returns `gifts` if the worker is to run the job as usual.
    pub async fn intercept_job(&'static self, job: Job, gifts: Vec<Gift>) -> Option<Vec<Gift>> {
        let (driver, rng) = (self.driver, &mut job.create_rng("behavior"));
        let (delay, certificates) = (self.spec.draw_delay(rng), extract_certificates(driver, &gifts));
        match self.spec.behavior {
            Behavior::SlowReader | Behavior::StopReading | Behavior::NeverRelease | Behavior::GiftFlood => {}
            Behavior::CorruptRanges | Behavior::ServeNothing => {}
            Behavior::NeverRedeem => return None,
            Behavior::DelayedRedeem => driver.sleep_within_load(delay).await?,
            Behavior::Crash => self.schedule_crash(delay),
            Behavior::Pause => self.count_assignment(delay),
            Behavior::Replay => self.spawn_action(async move {
                // This task runs after the job has started its own redemptions, and before they are confirmed.
                join_all(certificates.iter().map(|used| presentation::present_again(driver, used))).await;
                self.retain_certificates(certificates);
                Ok(())
            }),
            Behavior::WrongRecipient => {
                let accomplice = self.accomplice.get_or_try_init(|| Accomplice::start(driver)).await;
                let accomplice = accomplice.inspect_err(|error| self.log_error(error)).ok()?;
                join_all(certificates.iter().map(|unused| accomplice.present(unused))).await;
            }
            Behavior::Mutate => {
                self.retain_certificates(certificates.clone());
                // Until the job redeems a certificate, only its MAC can make the host refuse an altered copy.
                presentation::present_altered_first(driver, &certificates, rng).await;
            }
            Behavior::HalfOpen => {
                self.retain_certificates(certificates.clone());
                certificates
                    .into_iter()
                    .for_each(|unused| self.spawn_action(handshake::abandon_redemption(driver, unused)));
                return None;
            }
            Behavior::IgnoreReplies => {
                let get_rate = || self.spec.rate_per_s.unwrap_or(1.0) / self.raw_jobs.len() as f64;
                self.spawn_action(
                    self.raw_jobs.track_future(ignored_replies::ignore_replies(driver, job, gifts, get_rate)),
                );
                return None;
            }
        }
        Some(gifts)
    }

    /// Keeps the `references` of a new job beyond its end, if the behavior does so.
    pub fn retain_references<'a>(&self, references: impl Iterator<Item = &'a Arc<ScoredReference>>) {
        match self.spec.behavior {
            Behavior::NeverRelease => self.state.lock().references.extend(references.cloned()),
            Behavior::GiftFlood => self.state.lock().references = references.cloned().collect(),
            _ => {}
        }
    }

    fn retain_certificates(&self, certificates: Vec<GiftCertificate>) {
        let (retained, now) = (&mut self.state.lock().certificates, self.driver.now());
        retained.retain(|(arrival_time, old)| now < *arrival_time + old.certificate.ttl() * RETAINED_TTL_COUNT);
        retained.extend(certificates.into_iter().map(|certificate| (now, certificate)));
    }

    fn schedule_crash(&self, delay: Duration) {
        let driver = self.driver;
        driver.spawn(async move {
            if driver.sleep_within_load(delay).await.is_some() {
                driver.process.crash(CRASH_RESTART_DELAY);
            }
        });
    }

    fn count_assignment(&self, pause_length: Duration) {
        let (driver, mut state) = (self.driver, self.state.lock());
        state.assignment_count += 1;
        let start = driver.now().max(state.earliest_pause_start);
        if state.assignment_count.is_multiple_of(ASSIGNMENTS_PER_PAUSE) && start < driver.load_end() {
            state.earliest_pause_start = start + pause_length;
            driver.spawn(driver.sleep_until(start).map(move |()| driver.process.pause(pause_length)));
        }
    }

    /// Performs the behavior's action once every `gap` while there is load.
    async fn repeat_action(&'static self, gap: Duration) {
        let (driver, rng) = (self.driver, &mut self.driver.create_rng("behavior"));
        let mut time = driver.wait_for_start().await.now() + gap.mul_f64(rng.random());
        while time < driver.load_end() {
            driver.sleep_until(time).await;
            match self.spec.behavior {
                Behavior::GiftFlood => self.give_to_invented_node(rng).await,
                _ => self.misuse_certificate(SmallRng::from_rng(rng)),
            }
            time += gap;
        }
        if self.spec.behavior == Behavior::GiftFlood {
            self.state.lock().references.clear();
        }
    }

    fn misuse_certificate(&'static self, mut rng: SmallRng) {
        let Some((_, used)) = self.state.lock().certificates.choose(&mut rng).cloned() else { return };
        let driver = self.driver;
        match (self.spec.behavior, rng.random_ratio(1, 4)) {
            (Behavior::Replay, true) => self.spawn_action(presentation::present_in_new_session(driver, used)),
            (Behavior::Replay, false) => drop(driver.spawn(presentation::present_again(driver, &used))),
            (Behavior::Mutate, true) => self.spawn_action(handshake::send_damaged_redemption(driver, used, rng)),
            (Behavior::Mutate, false) if rng.random_ratio(1, 16) => {
                self.spawn_action(presentation::present_altered_group(driver, used, rng))
            }
            (Behavior::Mutate, false) => drop(driver.spawn(presentation::present_altered(driver, &used, &mut rng))),
            (Behavior::HalfOpen, true) => self.spawn_action(handshake::abandon_connection(driver, used.host)),
            (Behavior::HalfOpen, false) => self.spawn_action(handshake::abandon_lookup(driver, used.host, rng)),
            _ => {}
        }
    }

    async fn give_to_invented_node(&self, rng: &mut SmallRng) {
        let Some(reference) = self.state.lock().references.choose(rng).cloned() else { return };
        reference.recorded.history.record_give(NodeName { identity: u32::MAX, incarnation: 0 });
        // Nobody has the key of this ID. A broken reference gives no certificate, which is equally unredeemed.
        let _ = reference.recorded.remote.issue_certificate(NodeId::from_bytes(rng.random())).await;
    }

    fn spawn_action(&'static self, action: impl Future<Output = Result<()>> + Send + 'static) {
        self.driver.spawn(async move { action.await.unwrap_or_else(|error| self.log_error(&error)) });
    }

    fn log_error(&self, error: &anyhow::Error) {
        self.driver.log(format_args!("an action of the behavior `{}` failed: {error:#}", self.spec.behavior));
    }
}

/// Returns the certificates in `gifts`. For `reclaim_s`, each counts as abandoned until it is redeemed.
fn extract_certificates(driver: &Driver, gifts: &[Gift]) -> Vec<GiftCertificate> {
    let mut certificates = Vec::new();
    for gift in gifts {
        if let Capability::Certificate(certificate) = &gift.capability {
            record_object_event(driver, gift.object, ObjectEvent::Held);
            record_object_event(driver, gift.object, ObjectEvent::Released);
            certificates.push(GiftCertificate {
                gift: gift.id,
                host: gift.object.host,
                certificate: *certificate.clone(),
            });
        }
    }
    certificates
}
