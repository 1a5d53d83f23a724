//! Draws the assignments of one scheduler.

use std::{iter, time::Duration};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    Activity, Assignment, Handoff, Job,
    intensity::{Intensity, compute_rate_factors},
};
use crate::{
    measure::Class,
    plan::{NodeIndex, Plan},
    workload::Zipf,
};

/// Draws the base and stampede assignments of `scheduler` on demand, in order of time.
pub fn draw_assignments(plan: &Plan, scheduler: NodeIndex) -> impl Iterator<Item = Assignment> + Send {
    let mut generator = plan.schedulers.contains(&scheduler).then(|| BaseGenerator::new(plan, scheduler));
    iter::from_fn(move || generator.as_mut()?.draw_assignment())
        .merge_by(draw_stampedes(plan, scheduler), |a, b| a.job.start_us <= b.job.start_us)
        .take_while(|assignment| assignment.job.start() < plan.workload.get_scored_range().end)
}

struct BaseGenerator<'a> {
    plan: &'a Plan,
    rng: SmallRng,
    intensity: Intensity,
    time_s: f64,
    workers: Vec<NodeIndex>,
    shard_ranks: Zipf,
    object_ranks: Zipf,
    hot_set: HotSet,
}

impl<'a> BaseGenerator<'a> {
    fn new(plan: &'a Plan, scheduler: NodeIndex) -> Self {
        let jobs = &plan.workload.jobs;
        let rank = (scheduler - plan.schedulers.start) as usize;
        let share = Zipf::new(plan.schedulers.len(), jobs.scheduler_zipf).get_share(rank);
        let rate = share * plan.scale.handoffs_per_min / 60.0 / jobs.refs.get_integer_mean();
        Self {
            plan,
            rng: SmallRng::from_rng(&mut plan.create_rng("assignments", scheduler.into())),
            intensity: Intensity::from_rates(compute_rate_factors(plan).iter().map(|factors| rate * factors.handoffs)),
            time_s: 0.0,
            workers: plan.get_scheduler_workers(scheduler),
            shard_ranks: Zipf::new(plan.shards.len(), jobs.shard_zipf),
            object_ranks: Zipf::new(jobs.objects_per_shard as usize, jobs.object_zipf),
            hot_set: HotSet::new(plan, 0),
        }
    }

    fn draw_assignment(&mut self) -> Option<Assignment> {
        let (jobs, rng) = (&self.plan.workload.jobs, &mut self.rng);
        self.time_s = self.intensity.draw_next_time(self.time_s, 1.0, rng)?;
        let epoch = self.plan.get_hot_set_epoch(Duration::from_secs_f64(self.time_s));
        if epoch != self.hot_set.epoch {
            self.hot_set = HotSet::new(self.plan, epoch);
        }
        let id = rng.random();
        let job = Job {
            id,
            class: self.plan.workload.select_class(id).map_or(Class::Base, |index| Class::Weighted(index as u32)),
            start_us: (self.time_s * 1e6) as u64,
            duration_us: (jobs.duration_s.sample(rng) * 1e6) as u64,
            activity: if rng.random_bool(jobs.idle_job_share) { Activity::Idle } else { Activity::Busy },
        };
        let worker = *self.workers.choose(rng)?;
        let handoffs = (0..jobs.refs.sample_integer(rng)).map(|_| self.draw_handoff()).collect();
        Some(Assignment { job, worker, handoffs })
    }

    fn draw_handoff(&mut self) -> Handoff {
        let (jobs, rng) = (&self.plan.workload.jobs, &mut self.rng);
        let object_index =
            (self.object_ranks.sample(rng) as u32 + self.hot_set.hottest_object) % jobs.objects_per_shard;
        Handoff {
            shard: self.hot_set.shards[self.shard_ranks.sample(rng)],
            object_index: (!rng.random_bool(jobs.fresh_object_share)).then_some(object_index),
            is_used: !rng.random_bool(jobs.unused_ref_share),
            giver_call_count: jobs.giver_calls.sample_integer(rng) as u32,
        }
    }
}

/// The ranks of shards and objects during one epoch, on which all schedulers agree.
struct HotSet {
    epoch: u64,
    shards: Vec<NodeIndex>,
    /// The index of the object of rank 0 on each shard.
    hottest_object: u32,
}

impl HotSet {
    fn new(plan: &Plan, epoch: u64) -> Self {
        let object_count = plan.workload.jobs.objects_per_shard;
        let hottest_object = plan.create_rng("object ranks", epoch).random_range(0..object_count);
        Self { epoch, shards: plan.rank_shards(epoch), hottest_object }
    }
}

/// Draws the stampede gifts of `scheduler` in order of time. The givers of a stampede take its recipients in turn.
fn draw_stampedes(plan: &Plan, scheduler: NodeIndex) -> Vec<Assignment> {
    let (rng, mut assignments) = (&mut plan.create_rng("stampede gifts", scheduler.into()), Vec::new());
    for (stampede, index) in plan.stampedes.iter().zip(0..) {
        let (spec, turns) = (&stampede.spec, stampede.recipients.iter().zip(stampede.givers.iter().cycle()));
        for (&worker, _) in turns.filter(|&(_, &giver)| giver == scheduler) {
            let job = Job {
                id: rng.random(),
                class: Class::Stampede(index),
                start_us: stampede.start.as_micros() as u64 + (rng.random::<f64>() * spec.window_ms * 1e3) as u64,
                duration_us: (spec.hold_s * 1e6) as u64,
                activity: Activity::Transfer {
                    read_bytes: spec.read_bytes.sample_integer(rng),
                    write_bytes: spec.write_bytes.sample_integer(rng),
                },
            };
            let (object_index, giver_call_count) = (Some(rng.random_range(0..spec.objects)), spec.giver_calls);
            let handoffs = vec![Handoff { shard: stampede.shard, object_index, is_used: true, giver_call_count }];
            assignments.push(Assignment { job, worker, handoffs });
        }
    }
    assignments.sort_by_key(|assignment| assignment.job.start_us);
    assignments
}
