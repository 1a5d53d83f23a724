//! What a caller has declared about a call after making it, as one state machine for the holder and the host.
//!
//! A call can leave before the program sets its timeout, polls it, detaches it or drops it. The holder passes each such
//! [`CallEvent`] to its [`CallTerms`], and sends the resulting [`CallUpdate`]. The host applies that update to its own copy.

#[cfg(test)]
mod tests;

use std::time::Duration;

use super::frame::{CallFlags, CallFrame, CallUpdate};
use super::ids::DependencyRelease;
use crate::Config;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CallTerms {
    caller_state: CallerState,
    cancellation: Cancellation,
    timeout: Duration,
    timeout_kind: TimeoutKind,
    transfer: Transfer,
}

/// Who reads the outcome, which decides whether later calls may run without the call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum CallerState {
    /// The program may still await or detach the call, so the host asks before it skips it.
    #[default]
    Undecided,
    /// The program awaits the call. Only the holder has this state; it is `Undecided` for the host.
    Polled,
    /// The program awaits the call, and the host may skip it without asking.
    Awaiting,
    /// Nobody reads the outcome, so the call is never skipped.
    Detached,
    /// Like `Detached`, but the program may wait again, so a large result is sent.
    Suspended,
    /// The program waits again, so a refusal does not break the reference. It is `Suspended` for the host.
    Resumed,
    /// The program has cancelled the call or read its error, so later calls and gifts do not depend on it.
    DependentsReleased(DependencyRelease),
}

/// Only advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cancellation {
    #[default]
    None,
    /// The handler is told. The call can start until its deadline.
    Cancelled,
    /// The deadline has passed at the holder, too.
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum TimeoutKind {
    #[default]
    Default,
    Explicit,
}

/// What the call sends or receives outside its frame, and whose progress can restart its timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Transfer {
    #[default]
    None,
    /// A large payload, or the streams of the result.
    Payload,
    /// The arguments have streams.
    Streams,
}

/// What happens to a call at its holder.
#[derive(Clone, Copy, Debug)]
pub(super) enum CallEvent {
    /// The program waits for the outcome. Telling the host costs a frame, unless the call is unsent.
    Poll {
        tells_host: bool,
    },
    Detach,
    /// Follows `Detach` if the program may wait again.
    KeepResult,
    SetTimeout(Duration),
    Cancel,
    /// The deadline has passed.
    Expire,
    /// The program has cancelled the call or read its error.
    ReleaseDependents(DependencyRelease),
}

/// The transitions.
impl CallTerms {
    /// Without a `timeout`, the call has `default_timeout`.
    pub fn new(timeout: Option<Duration>, default_timeout: Duration, transfer: Transfer) -> Self {
        let timeout_kind = if timeout.is_some() { TimeoutKind::Explicit } else { TimeoutKind::Default };
        Self { timeout: timeout.unwrap_or(default_timeout), timeout_kind, transfer, ..Self::default() }
    }

    /// Returns the update that a host which has the call needs.
    #[inline]
    pub fn apply_event(&mut self, event: CallEvent) -> Option<CallUpdate> {
        use CallerState::*;
        let (caller_state, update) = match (event, self.caller_state) {
            (CallEvent::Poll { tells_host: false }, Undecided) => (Some(Polled), None),
            (CallEvent::Poll { tells_host: true }, Undecided | Polled) => (None, Some(CallUpdate::Await)),
            (CallEvent::Poll { .. }, Detached) => (Some(Resumed), Some(CallUpdate::Await)),
            (CallEvent::Poll { .. }, Suspended) => (Some(Resumed), None),
            (CallEvent::Detach, Undecided | Polled) => (None, Some(CallUpdate::Detach)),
            (CallEvent::Detach, Awaiting) => (None, Some(CallUpdate::RetractSkip)),
            (CallEvent::Detach, Resumed) => (Some(Suspended), None),
            (CallEvent::KeepResult, Detached) => (None, Some(CallUpdate::Await)),
            (CallEvent::SetTimeout(timeout), _) => (None, Some(CallUpdate::SetTimeout(timeout))),
            (CallEvent::Cancel, _) => (None, Some(CallUpdate::Cancel)),
            (CallEvent::Expire, _) if !self.starts_timeout_with_handler() => (None, Some(CallUpdate::Expire)),
            (CallEvent::ReleaseDependents(dependency_release), _) if self.can_release_dependents() => {
                (None, Some(CallUpdate::ReleaseDependents(dependency_release)))
            }
            _ => (None, None),
        };
        update.into_iter().for_each(|update| self.apply_update(update));
        self.caller_state = caller_state.unwrap_or(self.caller_state);
        update
    }

    /// Accepts any sequence of updates, since a peer chooses them.
    #[inline]
    pub fn apply_update(&mut self, update: CallUpdate) {
        use CallerState::*;
        match (update, self.caller_state) {
            (CallUpdate::Await, Undecided | Polled) => self.caller_state = Awaiting,
            (CallUpdate::Await, Detached) => self.caller_state = Suspended,
            (CallUpdate::Detach | CallUpdate::RetractSkip, Undecided | Polled) => self.caller_state = Detached,
            (CallUpdate::Detach | CallUpdate::RetractSkip, Awaiting) => self.caller_state = Suspended,
            (CallUpdate::ReleaseDependents(dependency_release), _) => {
                self.caller_state = DependentsReleased(dependency_release)
            }
            (CallUpdate::SetTimeout(timeout), _) => {
                (self.timeout, self.timeout_kind) = (timeout, TimeoutKind::Explicit)
            }
            (CallUpdate::Cancel, _) => self.cancellation = self.cancellation.max(Cancellation::Cancelled),
            (CallUpdate::Expire, _) => self.cancellation = Cancellation::Expired,
            _ => {}
        }
    }

    /// At the holder: the result has a large payload or streams.
    pub fn record_result_transfer(&mut self) {
        self.transfer = self.transfer.max(Transfer::Payload);
    }

    /// At the host: the streams have all arrived and the caller is gone, so the timeout becomes a deadline.
    pub fn record_end_of_streams(&mut self) {
        self.transfer = Transfer::None;
    }

    /// At the host: the caller's advance decision to skip the call does not apply.
    pub fn require_decision(&mut self) {
        if self.caller_state == CallerState::Awaiting {
            self.caller_state = CallerState::Undecided;
        }
    }

    #[inline]
    pub fn decode_frame(frame: &CallFrame) -> Self {
        Self::decode_flags(frame.flags, frame.timeout, frame.message.stream_count > 0)
    }
}

/// The encoding in a call's frame.
impl CallTerms {
    /// Returns the flags, and an update that must follow the frame.
    #[inline]
    pub fn encode_flags(&self) -> (CallFlags, Option<CallUpdate>) {
        let (mut flags, update) = match self.caller_state {
            CallerState::Undecided | CallerState::Polled => (CallFlags::empty(), None),
            CallerState::Awaiting => (CallFlags::AWAITED, None),
            CallerState::Detached => (CallFlags::DETACHED, None),
            CallerState::Suspended | CallerState::Resumed => (CallFlags::DETACHED | CallFlags::AWAITED, None),
            CallerState::DependentsReleased(dependency_release) => {
                (CallFlags::empty(), Some(CallUpdate::ReleaseDependents(dependency_release)))
            }
        };
        flags.set(CallFlags::CANCELLED, self.is_cancelled());
        flags.set(CallFlags::COUNTS_PROGRESS, self.counts_progress());
        flags.set(CallFlags::HAS_DEFAULT_TIMEOUT, self.timeout_kind == TimeoutKind::Default);
        (flags, update)
    }

    #[inline]
    pub fn decode_flags(flags: CallFlags, timeout: Duration, has_streams: bool) -> Self {
        let caller_state = match (flags.contains(CallFlags::DETACHED), flags.contains(CallFlags::AWAITED)) {
            (false, false) => CallerState::Undecided,
            (false, true) => CallerState::Awaiting,
            (true, false) => CallerState::Detached,
            (true, true) => CallerState::Suspended,
        };
        let cancellation =
            if flags.contains(CallFlags::CANCELLED) { Cancellation::Cancelled } else { Cancellation::None };
        let explicit_timeout = (!flags.contains(CallFlags::HAS_DEFAULT_TIMEOUT)).then_some(timeout);
        let transfer = if has_streams { Transfer::Streams } else { Transfer::None };
        Self { caller_state, cancellation, ..Self::new(explicit_timeout, timeout, transfer) }
    }
}

/// What both ends derive.
impl CallTerms {
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn has_streams(&self) -> bool {
        self.transfer == Transfer::Streams
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation != Cancellation::None
    }

    pub fn is_expired(&self) -> bool {
        self.cancellation == Cancellation::Expired
    }

    /// Whether the call outlasts its deadline, and is never skipped.
    pub fn is_detached(&self) -> bool {
        matches!(self.caller_state, CallerState::Detached | CallerState::Suspended | CallerState::Resumed)
    }

    /// Whether the holder has decided in advance that later calls may run without this one.
    pub fn allows_skip(&self) -> bool {
        matches!(self.caller_state, CallerState::Awaiting | CallerState::DependentsReleased(_))
    }

    pub fn needs_result(&self) -> bool {
        self.caller_state != CallerState::Detached
    }

    /// Returns which gifts depend on the call.
    pub fn get_dependency_release(&self) -> DependencyRelease {
        if let CallerState::DependentsReleased(dependency_release) = self.caller_state {
            dependency_release
        } else {
            DependencyRelease::NONE
        }
    }

    /// Whether no timeout runs at the host until the handler starts, because nobody waits for the call or has chosen one.
    pub fn suspends_timeouts(&self) -> bool {
        self.is_detached() && self.timeout_kind == TimeoutKind::Default
    }

    /// Whether the handler's reports of progress restart the timeout.
    pub fn accepts_progress_reports(&self) -> bool {
        (self.timeout_kind == TimeoutKind::Default || self.has_streams()) && !self.is_cancelled()
    }

    /// Whether the call's own deadline counts from the start of its handler. A call with streams has only theirs.
    pub fn starts_timeout_with_handler(&self) -> bool {
        self.suspends_timeouts() && !self.has_streams()
    }
}

/// What only the holder derives.
impl CallTerms {
    pub fn has_transfer(&self) -> bool {
        self.transfer != Transfer::None
    }

    /// Whether the program awaits the call, and the host does not know it.
    pub fn is_polled(&self) -> bool {
        self.caller_state == CallerState::Polled
    }

    /// Whether the program would not see an error, so that a refusal must break the reference.
    pub fn is_ignored(&self) -> bool {
        matches!(self.caller_state, CallerState::Detached | CallerState::Suspended)
    }

    pub fn can_release_dependents(&self) -> bool {
        !self.is_ignored() && !matches!(self.caller_state, CallerState::DependentsReleased(_))
    }

    /// Whether only the host times out the call's streams.
    pub fn keeps_streams(&self) -> bool {
        self.suspends_timeouts() && self.is_ignored()
    }

    /// Whether the progress of the call's transfer restarts its timeout. A program waits for a payload no longer than it
    /// has chosen.
    pub fn counts_progress(&self) -> bool {
        match self.transfer {
            Transfer::None => false,
            _ if self.is_ignored() => true,
            Transfer::Payload => self.timeout_kind == TimeoutKind::Default && !self.is_expired(),
            Transfer::Streams => !self.is_expired(),
        }
    }
}

/// Returns how long a call that must not be dropped may make no progress before it breaks its reference. That
/// exceeds any pause which its session survives.
pub(super) fn compute_retention(config: &Config, timeout: Duration) -> Duration {
    timeout.max(config.call_timeout).saturating_add(crate::timers::compute_session_timeout(config.lease_duration))
}
