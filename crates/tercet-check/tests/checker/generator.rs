//! Generates correct histories of a build grid from a seed.

use std::collections::HashMap;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tercet_check::{CallId, Event, GiftId, History, NodeName, ObjectId, Outcome, ReferenceId};

/// Each bucket is a weight and a log-uniform range.
type Buckets = [(f64, f64, f64); 3];
const JOB_DURATION_S: Buckets = [(0.3, 0.05, 1.0), (0.6, 1.0, 15.0), (0.1, 15.0, 120.0)];
const BURST_LENGTH: Buckets = [(0.5, 1.0, 1.0), (0.4, 2.0, 16.0), (0.1, 16.0, 64.0)];

pub struct Workload {
    pub scheduler_count: usize,
    pub shard_count: usize,
    pub worker_count: usize,
    pub objects_per_shard: usize,
    pub gift_count: u64,
    pub duration_us: u64,
    pub mean_burst_gap_us: u64,
    /// The share of references that are passed on, narrowed and revoked.
    pub regift_share: f64,
    /// The share of calls that are refused, and the share that time out.
    pub failure_share: f64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            scheduler_count: 1,
            shard_count: 2,
            worker_count: 3,
            objects_per_shard: 2,
            gift_count: 12,
            duration_us: 3_000_000,
            mean_burst_gap_us: 150_000,
            regift_share: 0.4,
            failure_share: 0.0,
        }
    }
}

/// One reference, while its calls are generated.
#[derive(Clone, Copy)]
struct Queue {
    next_call: CallId,
    object: ObjectId,
    holder: usize,
    host: usize,
    /// The time of the holder's latest action.
    time_us: u64,
    last_run_us: u64,
}

struct Generator<'a> {
    workload: &'a Workload,
    random: SmallRng,
    histories: Vec<History>,
    id_count: u64,
}

/// Returns the histories of the schedulers, the shards and the workers, in that order, on one clock.
pub fn generate_histories(workload: &Workload, seed: u64) -> Vec<History> {
    let node_count = workload.scheduler_count + workload.shard_count + workload.worker_count;
    let histories = (0..node_count as u32).map(|identity| History::new(NodeName { identity, incarnation: 0 }));
    let mut generator =
        Generator { workload, random: SmallRng::seed_from_u64(seed), histories: histories.collect(), id_count: 0 };
    generator.generate_assignments();
    for history in &mut generator.histories {
        history.records.sort_by_key(|record| record.time_us);
        history.push(2 * workload.duration_us, Event::Exit);
    }
    generator.histories
}

fn create_zipf(count: usize, exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-exponent))).unwrap()
}

impl Generator<'_> {
    fn generate_assignments(&mut self) {
        let workload = self.workload;
        let schedulers = create_zipf(workload.scheduler_count, 0.5);
        let shards = create_zipf(workload.shard_count, 0.8);
        let objects = create_zipf(workload.objects_per_shard, 1.0);
        let (mut shared_objects, mut queues) = (HashMap::new(), HashMap::new());
        for index in 0..workload.gift_count {
            let time_us = index * workload.duration_us / workload.gift_count;
            let holder = self.random.sample(&schedulers);
            let host = workload.scheduler_count + self.random.sample(&shards);
            if self.random.random_bool(0.3) {
                let object = self.create_object(host, time_us);
                let mut queue = self.acquire_reference(holder, host, object, time_us);
                let (_, end_us) = self.give_reference(&mut queue);
                self.histories[holder].push(time_us, Event::Release { reference: queue.next_call.reference });
                self.histories[host].push(end_us, Event::Drop { object });
            } else {
                let key = (host, self.random.sample(&objects));
                let object = *shared_objects.entry(key).or_insert_with(|| self.create_object(host, time_us));
                let acquire_reference = || self.acquire_reference(holder, host, object, time_us);
                let queue = queues.entry((holder, object)).or_insert_with(acquire_reference);
                queue.time_us = time_us;
                self.give_reference(queue);
            }
        }
    }

    fn allocate_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }

    fn create_object(&mut self, host: usize, time_us: u64) -> ObjectId {
        let object = ObjectId(self.allocate_id());
        self.histories[host].push(time_us, Event::Create { object });
        object
    }

    fn acquire_reference(&mut self, holder: usize, host: usize, object: ObjectId, time_us: u64) -> Queue {
        let reference = ReferenceId(self.allocate_id());
        self.histories[holder].push(time_us, Event::Acquire { reference, object });
        Queue { next_call: CallId { reference, position: 0 }, object, holder, host, time_us, last_run_us: time_us }
    }

    /// Generates a gift and its recipient's job. Returns the gift and the time at which the job has ended.
    fn give_reference(&mut self, giver: &mut Queue) -> (GiftId, u64) {
        for _ in 0..self.random.random_range(0..3) {
            self.make_call(giver);
        }
        let holder = self.histories.len() - self.random.random_range(1..=self.workload.worker_count);
        let id = self.allocate_id();
        let (gift, reference, recipient) = (GiftId(id), ReferenceId(id), self.histories[holder].node);
        let event = Event::Give { gift, reference: giver.next_call.reference, recipient };
        self.histories[giver.holder].push(giver.time_us, event);

        let time_us = giver.time_us + self.sample_delay_us();
        self.histories[holder].push(time_us, Event::Receive { gift, reference });
        self.histories[holder].push(time_us + 100, Event::Settle { gift, confirmed: true });
        (gift, self.run_job(Queue { next_call: CallId { reference, position: 0 }, holder, time_us, ..*giver }))
    }

    fn run_job(&mut self, mut queue: Queue) -> u64 {
        let duration_us = (self.sample_buckets(JOB_DURATION_S) * 1e6) as u64;
        let deadline_us = self.workload.duration_us.min(queue.time_us + duration_us);
        self.make_call(&mut queue);
        while queue.time_us < deadline_us {
            queue.time_us += self.random.random_range(0..2 * self.workload.mean_burst_gap_us);
            for _ in 0..self.sample_buckets(BURST_LENGTH) as u32 {
                self.make_call(&mut queue);
            }
        }
        if self.random.random_bool(self.workload.regift_share) {
            let (gift, end_us) = self.give_reference(&mut queue);
            let event = Event::Restrict { gift, methods: 0b11, lifetime_ms: None, onward_gifts: true };
            self.histories[queue.holder].push(queue.time_us, event);
            queue.time_us = end_us;
            self.histories[queue.holder].push(end_us, Event::Revoke { gift });
            self.make_call(&mut queue);
        }
        self.histories[queue.holder].push(queue.time_us, Event::Release { reference: queue.next_call.reference });
        queue.time_us.max(queue.last_run_us) + self.sample_delay_us()
    }

    fn make_call(&mut self, queue: &mut Queue) {
        let call = queue.next_call;
        queue.next_call.position += 1;
        let (digest, reply_digest) = self.random.random();
        let (method, streaming) = (self.random.random_range(0..2), self.random.random_bool(0.002));
        let event = Event::Send { call, method, digest, deadline_ms: 15_000, streaming };
        self.histories[queue.holder].push(queue.time_us, event);

        queue.last_run_us = (queue.last_run_us + 1).max(queue.time_us + self.sample_delay_us());
        let outcome = match self.random.random::<f64>() / self.workload.failure_share {
            ..1.0 => Outcome::NotExecuted,
            ..2.0 => Outcome::Unknown,
            _ => Outcome::Result(reply_digest),
        };
        if outcome != Outcome::NotExecuted {
            let (object, reply_digest) = (queue.object, (!streaming).then_some(reply_digest));
            self.histories[queue.host].push(queue.last_run_us, Event::Run { call, object, digest, reply_digest });
        }
        // A gift may pass only a refusal that its giver has read.
        let end_us =
            if outcome == Outcome::NotExecuted { queue.time_us } else { queue.last_run_us + self.sample_delay_us() };
        self.histories[queue.holder].push(end_us, Event::End { call, outcome });
    }

    fn sample_delay_us(&mut self) -> u64 {
        self.random.random_range(50..500)
    }

    fn sample_buckets(&mut self, buckets: Buckets) -> f64 {
        let (_, low, high) = buckets[self.random.sample(WeightedIndex::new(buckets.map(|bucket| bucket.0)).unwrap())];
        low * (high / low).powf(self.random.random())
    }
}
