//! Compares the compact check with the full check on randomly damaged histories.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use tercet_check::ViolationKind::*;
use tercet_check::{Event, History, ObjectId, Options, Outcome, Record, Verdict, check_histories};

use crate::generator::{Workload, generate_histories};
use crate::{check_as_fleet, get_kinds};

fn get_seeds() -> std::ops::Range<u64> {
    0..std::env::var("TERCET_MUTATION_SEEDS").map_or(600, |count| count.parse().unwrap())
}

fn create_options() -> Options {
    Options { fault_free: true, ..Options::default() }
}

/// Damages one event. Each type of event is equally likely, however rare it is.
fn mutate_histories(histories: &mut [History], random: &mut SmallRng) {
    let mut candidates: Vec<(_, Vec<_>)> = Vec::new();
    for (node_index, history) in histories.iter().enumerate() {
        for (index, record) in history.records.iter().enumerate().filter(|(_, record)| record.event != Event::Exit) {
            let event_type = std::mem::discriminant(&record.event);
            match candidates.iter_mut().find(|(other_type, _)| *other_type == event_type) {
                Some((_, indexes)) => indexes.push((node_index, index)),
                None => candidates.push((event_type, vec![(node_index, index)])),
            }
        }
    }
    let &(node_index, index) = candidates.choose(random).unwrap().1.choose(random).unwrap();
    let records = &mut histories[node_index].records;
    match random.random_range(0..6) {
        0 => drop(records.remove(index)),
        1 => records.insert(index, records[index]),
        2 | 3 => move_record(records, index, random),
        _ => alter_event(&mut records[index].event, random),
    }
}

fn move_record(records: &mut Vec<Record>, index: usize, random: &mut SmallRng) {
    let event = records.remove(index).event;
    let distance = 1 << random.random_range(0..9);
    let new_index = random.random_range(index.saturating_sub(distance)..records.len().min(index + distance + 1));
    records.insert(new_index, Record { event, ..records[new_index] });
}

fn alter_event(event: &mut Event, random: &mut SmallRng) {
    let bit = 1 << random.random_range(0..32);
    match (&mut *event, random.random()) {
        (Event::Send { digest, .. } | Event::Run { digest, .. }, true) => *digest ^= bit,
        (Event::End { outcome: Outcome::Result(digest), .. }, true) => *digest ^= bit,
        (Event::End { outcome, .. }, _) => *outcome = Outcome::NotExecuted,
        (Event::Send { method, .. }, _) => *method = 2,
        (Event::Run { call, .. }, _) => call.position += 100,
        (Event::Acquire { object, .. }, _) => *object = ObjectId(1),
        (Event::Give { recipient, .. }, _) => recipient.identity += 1,
        (Event::Settle { confirmed, .. }, _) => *confirmed = false,
        (Event::Restrict { methods, .. }, true) => *methods = 1,
        (Event::Restrict { onward_gifts, .. }, _) => *onward_gifts = false,
        (&mut Event::Release { reference }, _) => {
            *event = Event::Present { gift: tercet_check::GiftId(reference.0), accepted: true };
        }
        _ => {}
    }
}

/// Delays one run, and the later runs of its reference, to the end. Only the order between references changes.
fn delay_reference(histories: &mut [History], random: &mut SmallRng) {
    let records = &mut histories[1].records;
    let Event::Run { call: first_delayed, .. } = records.choose(random).unwrap().event else { return };
    records.sort_by_key(|record| match record.event {
        Event::Run { call, .. } => u8::from(call.reference == first_delayed.reference && call >= first_delayed),
        Event::Create { .. } => 0,
        _ => 2,
    });
}

#[test]
fn correct_histories_pass_both_checks() {
    for seed in 0..40 {
        let histories = generate_histories(&Workload { failure_share: 0.01, ..Workload::default() }, seed);
        let options = Options { shared_clock: seed % 2 == 0, ..create_options() };
        for report in [check_histories(&histories, &options), check_as_fleet(&histories, &options)] {
            assert_eq!(report.verdict, Verdict::Pass, "seed {seed}: {report}");
        }
    }
}

#[test]
fn compact_check_finds_what_the_full_check_finds() {
    let (mut detections, mut miss_count) = (BTreeMap::<_, u32>::new(), 0);
    for seed in get_seeds() {
        let failure_share = if seed % 2 == 0 { 0.0 } else { 0.01 };
        let mut histories = generate_histories(&Workload { failure_share, ..Workload::default() }, seed);
        let mutate = if seed % 10 < 2 { delay_reference } else { mutate_histories };
        mutate(&mut histories, &mut SmallRng::seed_from_u64(!seed));

        let expected = get_kinds(&check_histories(&histories, &create_options()));
        let compact_report = check_as_fleet(&histories, &create_options());
        let mut actual = get_kinds(&compact_report);
        // The documented limit: a reply in the same block as a call that ran with an unknown outcome.
        if failure_share > 0.0 && compact_report.counts.unverified_replies > 0 && expected.contains(&WrongReply) {
            miss_count += u32::from(actual.insert(WrongReply));
        }
        assert_eq!(actual, expected, "seed {seed}");
        expected.into_iter().for_each(|kind| *detections.entry(kind).or_default() += 1);
    }
    println!("detected {detections:?}; {miss_count} wrong replies were among the unverified ones");
    // The generator makes no pipelined reference; the mutations must produce each of the other 19 kinds.
    assert_eq!(detections.len(), 19, "{detections:?}");
}

#[test]
fn truncated_and_missing_histories_are_inconclusive() {
    for seed in get_seeds().step_by(3) {
        let mut random = SmallRng::seed_from_u64(!seed);
        let mut histories = generate_histories(&Workload { failure_share: 0.01, ..Workload::default() }, seed);
        if random.random() {
            histories.remove(random.random_range(0..histories.len()));
        }
        for _ in 0..random.random_range(1..4) {
            let history = histories.choose_mut(&mut random).unwrap();
            history.records.truncate(random.random_range(0..history.records.len().max(1)));
            history.truncated = true;
        }
        let options = Options { shared_clock: random.random(), ..create_options() };
        for report in [check_histories(&histories, &options), check_as_fleet(&histories, &options)] {
            assert_eq!(report.verdict, Verdict::Inconclusive, "seed {seed}: {report}");
        }
    }
}

/// Checks gift order and revocation by comparing execution indexes directly, without epochs or inheritance.
fn find_order_violations(histories: &[History]) -> BTreeSet<tercet_check::ViolationKind> {
    let (mut call_counts, mut gifts, mut revocations) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut runs = Vec::new();
    for record in histories.iter().flat_map(|history| &history.records) {
        match record.event {
            Event::Send { call, .. } => drop(call_counts.insert(call.reference, call.position + 1)),
            Event::Give { gift, reference, .. } => {
                gifts.insert(gift.0, (reference, *call_counts.entry(reference).or_default()));
            }
            Event::Revoke { gift } => drop(revocations.insert(gift.0, call_counts[&gifts[&gift.0].0])),
            Event::Run { call, .. } => runs.push(call),
            _ => {}
        }
    }
    let mut kinds = BTreeSet::new();
    for (index, run) in runs.iter().enumerate() {
        // The generator gives a gift and its reference the same number.
        let mut gift = run.reference.0;
        while let Some(&(parent, fence)) = gifts.get(&gift) {
            if runs[index..].iter().any(|call| call.reference == parent && call.position < fence) {
                kinds.insert(GiftOrder);
            }
            let marker_position = revocations.get(&gift).copied().unwrap_or(u32::MAX);
            if runs[..index].iter().any(|call| call.reference == parent && call.position >= marker_position) {
                kinds.insert(RunAfterRevoke);
            }
            gift = parent.0;
        }
    }
    kinds
}

#[test]
fn epochs_agree_with_execution_indexes() {
    let mut outcomes = BTreeSet::new();
    for seed in get_seeds().step_by(3) {
        let mut histories = generate_histories(&Workload { gift_count: 4, ..Workload::default() }, seed);
        delay_reference(&mut histories, &mut SmallRng::seed_from_u64(!seed));
        let expected = find_order_violations(&histories);
        assert_eq!(get_kinds(&check_histories(&histories, &Options::default())), expected, "seed {seed}");
        outcomes.insert(expected);
    }
    assert_eq!(outcomes.len(), 4, "expected neither, each and both of the violations: {outcomes:?}");
}
