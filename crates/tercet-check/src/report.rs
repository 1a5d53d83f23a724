//! The result of a check.

use std::fmt;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

const MAX_LISTED_VIOLATIONS: usize = 1000;

/// The result of a check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Whether the guarantees held.
    pub verdict: Verdict,
    /// The first 1,000 violations.
    pub violations: Vec<Violation>,
    /// The number of violations, listed or not.
    pub violation_count: u64,
    /// What was checked, and what could not be.
    pub counts: Counts,
}

/// Whether the guarantees held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The histories are complete and show no violation.
    Pass,
    /// There is a violation, whatever any lost events were.
    Fail,
    /// There is no violation, but events were lost.
    #[default]
    Inconclusive,
}

/// One broken guarantee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The guarantee.
    pub kind: ViolationKind,
    /// The calls, gifts, objects and nodes involved.
    pub message: String,
}

/// The ways in which a history can break the guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A call ran more than once.
    DuplicateRun,
    /// A call returned a result but never ran.
    ResultWithoutRun,
    /// A call ran that its reference's holder never made.
    RunWithoutSend,
    /// A call that ended as not executed ran.
    NotExecutedRan,
    /// A call ran on an object that its reference does not name, or on a node that does not host it.
    WrongObject,
    /// A handler saw a different request than the caller sent.
    WrongRequest,
    /// A caller saw a different reply than the handler returned.
    WrongReply,
    /// A call did not end within its deadline.
    UnboundedCall,
    /// A call ran although an earlier call on its reference had not run, been refused or expired.
    ReferenceOrder,
    /// A call ran although a call made before a gift in its reference's chain had neither run nor been refused.
    GiftOrder,
    /// A handoff did not end within the handoff timeout.
    UnboundedHandoff,
    /// A reference returned a result although its handoff failed.
    ResultAfterFailedHandoff,
    /// A certificate worked more than once.
    CertificateReused,
    /// A certificate worked for a node other than its recipient.
    WrongRecipient,
    /// A call ran on a dropped object.
    RunAfterDrop,
    /// Without a fault, an object was dropped while a reference to it was held.
    DropWhileHeld,
    /// A call or an onward gift succeeded outside the grant of its reference.
    GrantExceeded,
    /// A call started after a gift in its reference's chain was revoked.
    RunAfterRevoke,
    /// A pipelined reference worked although its call returned no reference.
    PipelineWithoutResult,
    /// The application broke the recording rules, for example by reusing an ID.
    MalformedHistory,
    /// A call started after its holder was told that the handoff had failed.
    RunAfterFailedHandoff,
    /// No call started through a confirmed gift, although its holder and its host worked.
    StalledGift,
    /// A call was dropped as expired before its deadline.
    EarlyExpiry,
    /// A persistent object was loaded while another instance of it existed in that process, or ran calls in an earlier one.
    ConcurrentInstances,
}

macro_rules! define_counts {
    ($($(#[$documentation:meta])* $field:ident,)*) => {
        /// What a check covered.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Counts {
            $($(#[$documentation])* pub $field: u64,)*
        }

        impl AddAssign for Counts {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)*
            }
        }

        impl fmt::Display for Counts {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                $(writeln!(formatter, "{:<20}{:>12}", stringify!($field), self.$field)?;)*
                Ok(())
            }
        }
    };
}

define_counts! {
    /// Process starts.
    histories,
    /// Histories whose last events may have been lost.
    truncated_histories,
    /// Events of all kinds.
    events,
    /// Calls made.
    calls,
    /// Calls that ended with a result.
    results,
    /// Calls that ended as not executed.
    not_executed_calls,
    /// Of those, the calls that were dropped at their deadline.
    expired_calls,
    /// Calls that ended with an unknown outcome.
    unknown_calls,
    /// Calls whose caller's history stops before their end.
    unfinished_calls,
    /// Gifts made.
    gifts,
    /// Handoffs that were confirmed.
    confirmed_gifts,
    /// Handoffs that failed.
    failed_gifts,
    /// Gifts made while a call of the giver on that reference was unanswered.
    order_races,
    /// Repeated or improper presentations of certificates.
    presentations,
    /// Confirmed revocations.
    revocations,
    /// Calls whose `Send`, `Run` or `End` may be among lost events.
    inconclusive_calls,
    /// Received or accepted gifts whose `Give` is in no history.
    inconclusive_gifts,
    /// Results whose reply digest could not be compared, because a call in the same block has only one side.
    unverified_replies,
}

impl Report {
    pub(crate) fn add_violation(&mut self, kind: ViolationKind, message: fmt::Arguments<'_>) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation { kind, message: message.to_string() });
        }
    }

    pub(crate) fn add_report(&mut self, other: &Self) {
        let free_count = MAX_LISTED_VIOLATIONS - self.violations.len();
        self.violations.extend(other.violations.iter().take(free_count).cloned());
        self.violation_count += other.violation_count;
        self.counts += other.counts;
    }

    pub(crate) fn set_verdict(&mut self, missing_histories: bool) {
        let counts = &self.counts;
        let has_lost_events = counts.truncated_histories + counts.inconclusive_calls + counts.inconclusive_gifts > 0;
        self.verdict = if self.violation_count > 0 {
            Verdict::Fail
        } else if has_lost_events || missing_histories || counts.histories == 0 {
            Verdict::Inconclusive
        } else {
            Verdict::Pass
        };
    }
}

/// Adds a violation to a report: `add_violation!(report, Kind, "format", arguments...)`.
macro_rules! add_violation {
    ($report:expr, $kind:ident, $($message:tt)*) => {
        $report.add_violation($crate::ViolationKind::$kind, format_args!($($message)*))
    };
}
pub(crate) use add_violation;

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.message.escape_debug())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(formatter, "{violation}")?;
        }
        write!(formatter, "{}{:?}: {} violations", self.counts, self.verdict, self.violation_count)
    }
}
