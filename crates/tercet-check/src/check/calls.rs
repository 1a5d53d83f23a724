//! Compares the outcome and digests of each call of a reference with what its host ran.

use std::ops::Range;

use super::index::JoinedReference;
use super::lineage::Lineage;
use super::restarts::Host;
use crate::Report;
use crate::report::add_violation;
use crate::summary::{BlockHash, HeldReference, ListedCall};

/// What a caller knows about one of its calls.
#[derive(Clone, Copy)]
enum CallStatus<'a> {
    Ordinary,
    NotExecuted,
    Listed(&'a ListedCall),
}

/// What the host's hashes of a block must be.
struct ExpectedBlock {
    hash: BlockHash,
    /// The number of results whose reply digest both sides recorded.
    reply_count: u64,
    are_requests_comparable: bool,
    are_replies_comparable: bool,
}

struct CallChecker<'a> {
    reference: &'a JoinedReference<'a>,
    host: Option<&'a Host<'a>>,
    report: &'a mut Report,
}

pub(super) fn check_calls(
    reference: &JoinedReference<'_>,
    lineage: &Lineage,
    host: Option<&Host<'_>>,
    report: &mut Report,
) {
    let mut checker = CallChecker { reference, host, report };
    checker.check_blocks();
    checker.check_methods(lineage);
}

impl CallChecker<'_> {
    fn check_blocks(&mut self) {
        let JoinedReference { holder, held, execution } = *self.reference;
        let mut run_positions = execution.into_iter().flat_map(|execution| execution.iter_positions()).peekable();
        let mut host_hashes = execution.into_iter().flat_map(|execution| &execution.blocks);
        for (start, &hash) in (0..held.call_count).step_by(holder.block_size as usize).zip(&held.blocks) {
            let block = start..start.saturating_add(holder.block_size);
            let has_run = run_positions.peek().is_some_and(|position| block.contains(position));
            let positions = start..block.end.min(held.call_count);
            let mut expected =
                ExpectedBlock { hash, reply_count: 0, are_requests_comparable: true, are_replies_comparable: true };
            for position in positions.clone() {
                match run_positions.next_if_eq(&position) {
                    Some(_) => self.check_executed_call(position, &mut expected),
                    None => self.check_unexecuted_call(position, &mut expected),
                }
            }
            let has_unsent_run = run_positions.peek().is_some_and(|position| block.contains(position));
            expected.are_requests_comparable &= !has_unsent_run && execution.is_none_or(|run| !run.has_invalid_blocks);
            if has_run && let Some(actual) = host_hashes.next() {
                self.compare_hashes(positions, &expected, actual);
            }
        }
        for call in run_positions.map(|position| self.reference.get_call(position)) {
            if holder.truncated {
                self.report.counts.inconclusive_calls += 1;
            } else {
                add_violation!(self.report, RunWithoutSend, "call {call} ran, but {} never made it", holder.node);
            }
        }
    }

    fn check_executed_call(&mut self, position: u32, expected: &mut ExpectedBlock) {
        let omitted_replies = self.reference.execution.map_or(&[][..], |execution| &execution.omitted_replies);
        let host_has_reply = omitted_replies.binary_search(&position).is_err();
        match get_status(self.reference.held, position) {
            CallStatus::Ordinary => {
                expected.reply_count += 1;
                expected.are_replies_comparable &= host_has_reply;
            }
            CallStatus::Listed(call) => {
                let reply_digest = call.reply_digest.filter(|_| host_has_reply);
                expected.hash.add_call(position, call.digest, reply_digest);
                expected.reply_count += u64::from(reply_digest.is_some());
                expected.are_replies_comparable &= reply_digest.is_some() == host_has_reply;
                self.report.counts.inconclusive_calls += u64::from(self.may_have_lost_end(call));
            }
            CallStatus::NotExecuted => {
                expected.are_requests_comparable = false;
                let call = self.reference.get_call(position);
                add_violation!(self.report, NotExecutedRan, "call {call} ended as not executed, but ran");
            }
        }
    }

    fn check_unexecuted_call(&mut self, position: u32, expected: &mut ExpectedBlock) {
        let (has_result, may_have_lost_end) = match get_status(self.reference.held, position) {
            CallStatus::Ordinary => (true, false),
            CallStatus::Listed(call) => (call.reply_digest.is_some(), self.may_have_lost_end(call)),
            CallStatus::NotExecuted => (false, false),
        };
        // An object that no history creates may never have existed, unless it returned a result.
        let may_have_lost_run = self.host.map_or(has_result, Host::is_truncated);
        expected.are_requests_comparable &= !has_result;
        if may_have_lost_run || may_have_lost_end {
            self.report.counts.inconclusive_calls += 1;
        } else if has_result {
            let call = self.reference.get_call(position);
            add_violation!(self.report, ResultWithoutRun, "call {call} returned a result, but never ran");
        }
    }

    fn may_have_lost_end(&self, call: &ListedCall) -> bool {
        self.reference.holder.truncated && call.reply_digest.is_none()
    }

    fn compare_hashes(&mut self, positions: Range<u32>, expected: &ExpectedBlock, actual: &BlockHash) {
        let id = self.reference.held.id;
        if expected.are_requests_comparable && expected.hash.requests != actual.requests {
            add_violation!(self.report, WrongRequest, "a request digest differs on {id} at positions {positions:?}");
        }
        if !(expected.are_requests_comparable && expected.are_replies_comparable) {
            self.report.counts.unverified_replies += expected.reply_count;
        } else if expected.hash.replies != actual.replies {
            add_violation!(self.report, WrongReply, "a reply digest differs on {id} at positions {positions:?}");
        }
    }

    fn check_methods(&mut self, lineage: &Lineage) {
        let held = self.reference.held;
        let executed_calls = held.listed_calls.iter().filter(|call| self.reference.has_run(call.position));
        let methods = executed_calls.fold(held.methods, |methods, call| methods | (1 << call.method));
        let forbidden_methods = methods & !lineage.grant.methods;
        if forbidden_methods != 0 {
            let method = forbidden_methods.trailing_zeros();
            add_violation!(self.report, GrantExceeded, "method {method} ran through {}, outside its grant", held.id);
        }
    }
}

fn get_status(held: &HeldReference, position: u32) -> CallStatus<'_> {
    if let Ok(index) = held.listed_calls.binary_search_by_key(&position, |call| call.position) {
        return CallStatus::Listed(&held.listed_calls[index]);
    }
    match held.not_executed.get(held.not_executed.partition_point(|range| range.end <= position)) {
        Some(range) if range.contains(&position) => CallStatus::NotExecuted,
        _ => CallStatus::Ordinary,
    }
}
