//! The first stage of a check: reduces one node's history to what the second stage needs, and reports the
//! violations that this history shows by itself.

mod holder;
mod host;
mod timing;
mod waits;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use holder::{CallDetails, GivenGift, Grant, HeldReference, ListedCall, Origin, UnansweredCall};
pub(crate) use host::{ExecutedCall, Execution, FirstLoad, HostedObject, RefusalPeriod};

use crate::{Digest, Event, GiftId, NodeName, ObjectId, Options, Record, Report};
use holder::HolderSummarizer;
use host::HostSummarizer;

/// The block size at which each call's digests are compared separately.
pub(crate) const FULL_BLOCK_SIZE: u32 = 1;
/// The block size of summaries that are copied between machines.
pub(crate) const COMPACT_BLOCK_SIZE: u32 = 64;

/// What remains of one history.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub node: NodeName,
    pub truncated: bool,
    /// The number of consecutive positions of a reference that share a [`BlockHash`].
    pub block_size: u32,
    /// The counts and violations of this history alone.
    pub report: Report,
    /// The latest time at which the node is known to have been in service.
    pub last_active_us: u64,
    pub pauses: Vec<Range<u64>>,
    pub references: Vec<HeldReference>,
    pub gifts: Vec<GivenGift>,
    pub accepted_presentations: Vec<GiftId>,
    pub objects: Vec<HostedObject>,
    /// Sorted by object.
    pub executions: Vec<Execution>,
    /// In order of time. Stored in [`Supplement`].
    #[serde(skip)]
    pub refusals: Vec<RefusalPeriod>,
    /// The persistent objects, which `objects` omits, sorted. Stored after the supplements.
    #[serde(skip)]
    pub loads: Vec<FirstLoad>,
}

/// The fields of a summary that compact format 2 lacks. They follow the summaries, so one decoder reads both formats.
#[derive(Serialize, Deserialize)]
pub(crate) struct Supplement {
    refusals: Vec<RefusalPeriod>,
    /// One for each unanswered call.
    call_details: Vec<CallDetails>,
    /// One list for each reference.
    overloaded_calls: Vec<Vec<Range<u64>>>,
}

impl Summary {
    pub fn find_load_time_us(&self, object: ObjectId) -> Option<u64> {
        self.loads.binary_search_by_key(&object, |load| load.object).ok().map(|index| self.loads[index].time_us)
    }

    pub fn list_executions(&self, object: ObjectId) -> &[Execution] {
        let rest = &self.executions[self.executions.partition_point(|execution| execution.object < object)..];
        &rest[..rest.partition_point(|execution| execution.object == object)]
    }

    pub fn create_supplement(&self) -> Supplement {
        let calls = self.references.iter().flat_map(|held| &held.unanswered_calls);
        let overloaded_calls = self.references.iter().map(|held| held.overloaded_calls.clone()).collect();
        Supplement {
            refusals: self.refusals.clone(),
            overloaded_calls,
            call_details: calls.map(|call| call.details).collect(),
        }
    }

    pub fn apply_supplement(&mut self, supplement: Supplement) {
        let calls = self.references.iter_mut().flat_map(|held| &mut held.unanswered_calls);
        calls.zip(supplement.call_details).for_each(|(call, details)| call.details = details);
        self.references
            .iter_mut()
            .zip(supplement.overloaded_calls)
            .for_each(|(held, calls)| held.overloaded_calls = calls);
        self.refusals = supplement.refusals;
    }
}

/// The sums of the hashes of a block's calls. Sums let the second stage add the calls that only it knows have run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BlockHash {
    #[serde(with = "postcard::fixint::le")]
    pub requests: u32,
    #[serde(with = "postcard::fixint::le")]
    pub replies: u32,
}

impl BlockHash {
    pub fn add_hash(&mut self, other: Self) {
        self.requests = self.requests.wrapping_add(other.requests);
        self.replies = self.replies.wrapping_add(other.replies);
    }

    pub fn add_call(&mut self, position: u32, digest: Digest, reply_digest: Option<Digest>) {
        let hash_digest = |digest: Digest| mix_bits(digest ^ mix_bits(!position));
        self.requests = self.requests.wrapping_add(hash_digest(digest));
        self.replies = self.replies.wrapping_add(reply_digest.map_or(0, hash_digest));
    }
}

/// The finalizer of MurmurHash3. It is a bijection, so a single wrong digest always changes its block's sum.
fn mix_bits(mut value: u32) -> u32 {
    value = (value ^ (value >> 16)).wrapping_mul(0x85eb_ca6b);
    value = (value ^ (value >> 13)).wrapping_mul(0xc2b2_ae35);
    value ^ (value >> 16)
}

/// Builds a [`Summary`] in one pass.
pub(crate) struct Summarizer<'a> {
    summary: Summary,
    holder: HolderSummarizer<'a>,
    host: HostSummarizer,
}

impl<'a> Summarizer<'a> {
    pub fn new(node: NodeName, block_size: u32, options: &'a Options) -> Self {
        Self {
            summary: Summary { node, block_size, ..Summary::default() },
            holder: HolderSummarizer::new(block_size, options),
            host: HostSummarizer::default(),
        }
    }

    pub fn add_record(&mut self, record: Record) {
        let report = &mut self.summary.report;
        report.counts.events += 1;
        if let Event::Present { gift, accepted } = record.event {
            report.counts.presentations += 1;
            self.summary.accepted_presentations.extend(accepted.then_some(gift));
        }
        self.host.add_record(record, report);
        self.holder.add_record(record, report);
    }

    pub fn finish(self, truncated: bool) -> Summary {
        let mut summary = Summary { truncated, ..self.summary };
        self.holder.finish(&mut summary);
        self.host.finish(&mut summary);
        summary.report.counts.histories = 1;
        summary.report.counts.truncated_histories = truncated.into();
        for violation in &mut summary.report.violations {
            violation.message = format!("on {}, {}", summary.node, violation.message);
        }
        summary
    }
}
