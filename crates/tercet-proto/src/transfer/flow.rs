//! The transfers of one session in one direction, and their priority.

use std::time::Duration;

use super::PacingSupport;
use super::exemption::{EXEMPTION_AGE, Exemption, MIN_EXEMPT_BYTES};
use super::lengths::RecentLengths;
use super::paced_grants::PacedGrant;
use super::pacer::PacerStatus;
use super::rate::MAX_QUEUE_DEPTH;
use crate::time::Timer;
use crate::{ClassId, Time};

/// A flow that is slower than this keeps the priority of a new one.
const TRICKLE_BYTES_PER_MILLISECOND: u64 = 64;
/// A flow that was unused for this long starts anew.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_LONG_BYTES: u64 = 256 << 10;
/// A shorter flow does not repay a dial and TCP's slow start.
const MIN_DIALING_BYTES: u64 = 2 << 20;
const INITIAL_PACED_BYTES: u64 = 64 << 10;
/// Somewhat less than TCP's shortest timeout.
const MIN_STALL: Duration = Duration::from_millis(150);
/// What two busy nodes add to the round trip of a paced grant.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(2);
/// A flow that has moved less, such as one that follows a log, takes too little CPU time to count as running.
const MIN_RUNNING_BYTES: u64 = 32 << 10;
/// A source that is pending for longer waits for something else than the CPU.
const MAX_RUNNING_PAUSE: Duration = Duration::from_millis(1);
const MIN_FLOW_LIMIT_BYTES: usize = 8 << 10;
/// On a long round trip, a flow with a known remainder keeps its priority until it has this share of the rate. Within the
/// limit of a short one, all flows would take turns.
const DISTANT_FLOW_SHARE: f64 = 0.15;
/// The rank of a flow that holds a chunk is halved for every this many queued ones. New sources would otherwise pass them all if
/// recent transfers were shorter than a chunk (`journal/bugs/transfer-scheduler/held-chunks.md`).
const HOLDERS_PER_HALVING: u32 = 4;
/// The oldest flow needs several times the limit on bytes in flight to use its share of the link.
pub(super) const MAX_SATURATION: u8 = 4;

#[derive(Default)]
pub(super) struct Flow {
    started_at: Time,
    /// Since when none of its transfers was about to end.
    pub passed_over_at: Time,
    active_at: Time,
    pub transferred_bytes: u64,
    /// The granted bytes that the session has not taken yet.
    pub allowance: usize,
    /// The bytes that it has taken and not transferred yet.
    pub prepaid_bytes: usize,
    pub in_flight_bytes: usize,
    /// The part of `in_flight_bytes` that is recent enough to occupy the node's link.
    pub charged_bytes: usize,
    /// What was charged since `timer` was armed.
    pub recent_bytes: usize,
    /// Its path has not sent all of its bytes.
    pub is_backlogged: bool,
    /// What it must still write before its sources hold no chunk.
    held_bytes: usize,
    pub last_grant: Grant,
    /// It counts toward the partition's running flows.
    pub was_running: bool,
    /// Present while it waits for a grant.
    pub request: Option<Request>,
    /// Its entry in the queue.
    pub priority: Option<Priority>,
    /// The same for further traffic classes. They end with `request`, and the session repeats them.
    pub other_requests: Vec<Request>,
    pub other_priorities: Vec<Priority>,
    pub round_trip: Duration,
    pub pacing: PacingSupport,
    /// The delivered bytes, which decay in two round trips.
    recently_delivered_bytes: usize,
    delivered_at: Time,
    /// When it last had no bytes in flight, or an exemption.
    resumed_at: Time,
    pub timer: Timer,
    /// While it is present, the flow is no part of the node's measurements and limits.
    pub exemption: Option<Box<Exemption>>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Grant {
    /// The part that was not refunded.
    pub byte_count: usize,
    /// The only class that may use `allowance`.
    pub class: ClassId,
    /// It came from the share of the oldest flows.
    pub is_by_age: bool,
    /// It continued the chunk that an earlier grant had begun.
    is_for_held_bytes: bool,
    time: Time,
    /// Until when the flow counts as running if it has bytes in flight.
    pub expiry: Time,
    pub paced: Option<PacedGrant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Request {
    /// The rest of the flow's shortest transfer.
    remaining_bytes: u64,
    pub is_predicted: bool,
    class: ClassId,
}

/// The lowest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    /// Its bytes in flight, in multiples of their limit. More would probably wait for the flow's path.
    pub saturation: u8,
    pub remaining_bytes: u64,
    started_at: Time,
    pub class: ClassId,
    pub holds_chunk: bool,
}

impl Flow {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, passed_over_at: now, active_at: now, ..Self::default() }
    }

    pub fn record_activity(&mut self, now: Time) {
        if self.in_flight_bytes == 0 || self.exemption.is_some() {
            self.resumed_at = now;
        }
        let elapsed = now - self.active_at;
        if self.request.is_some() {
            self.active_at = now;
        } else if elapsed >= IDLE_TIMEOUT && self.charged_bytes == 0 {
            (self.started_at, self.passed_over_at, self.active_at, self.transferred_bytes) = (now, now, now, 0);
            self.exemption = None;
        } else if let milliseconds @ 1.. = elapsed.as_millis() as u64 {
            self.transferred_bytes =
                self.transferred_bytes.saturating_sub(milliseconds * TRICKLE_BYTES_PER_MILLISECOND);
            self.active_at = now;
        }
    }

    pub fn count_allowance(&self, class: ClassId) -> usize {
        let allowance = if class == self.last_grant.class { self.allowance } else { 0 };
        allowance.saturating_add(self.exemption.as_ref().map_or(0, |exemption| exemption.allowance))
    }

    pub fn consume_allowance(&mut self, byte_count: usize) {
        if let Some(exemption) = &mut self.exemption {
            exemption.allowance = exemption.allowance.saturating_sub(byte_count.saturating_sub(self.allowance));
            // These bytes can begin another chunk.
            self.last_grant.is_for_held_bytes = false;
        }
        self.allowance = self.allowance.saturating_sub(byte_count);
        self.prepaid_bytes += byte_count;
        self.set_in_flight(self.in_flight_bytes + byte_count);
    }

    /// Whether it is new, and waits for more than a few grants.
    pub fn needs_exemption(&self, now: Time) -> bool {
        let is_long = |request: Request| request.is_predicted || request.remaining_bytes >= MIN_EXEMPT_BYTES;
        self.exemption.is_none() && now - self.started_at < EXEMPTION_AGE && self.request.is_some_and(is_long)
    }

    /// Returns how many of `byte_count` bytes were not prepaid.
    pub fn record_transfer(&mut self, byte_count: usize) -> usize {
        let prepaid_bytes = byte_count.min(self.prepaid_bytes);
        self.prepaid_bytes -= prepaid_bytes;
        self.transferred_bytes += byte_count as u64;
        self.held_bytes = self.held_bytes.saturating_sub(byte_count);
        byte_count - prepaid_bytes
    }

    /// Without `remaining_bytes`, the flow's priority follows the prediction of `lengths`.
    pub fn request_grant(&mut self, class: ClassId, remaining_bytes: Option<u64>, lengths: &RecentLengths) {
        self.select_request(class);
        let predicted = || lengths.compute_rank(self.transferred_bytes + self.prepaid_bytes as u64);
        let request = Request {
            remaining_bytes: remaining_bytes.unwrap_or_else(predicted),
            is_predicted: remaining_bytes.is_none(),
            class,
        };
        self.request =
            Some(self.request.filter(|earlier| !earlier.is_predicted).map_or(request, |earlier| earlier.min(request)));
    }

    /// Makes `request` the one of `class`.
    pub fn select_request(&mut self, class: ClassId) {
        if let Some(other) = self.request.take_if(|request| request.class != class) {
            let index = self.other_requests.iter().position(|request| request.class == class);
            self.request = index.map(|index| self.other_requests.swap_remove(index));
            self.other_requests.push(other);
        }
    }

    /// Ends its request. It counts as running for at most `lifetime` and two round trips.
    pub fn receive_grant(
        &mut self,
        now: Time,
        (byte_count, paced): (usize, Option<PacedGrant>),
        is_by_age: bool,
        lifetime: Duration,
    ) {
        let is_for_held_bytes = self.request.is_some_and(|request| self.is_finishing_chunk(request));
        self.last_grant = Grant {
            byte_count,
            class: self.request.map_or(ClassId::DEFAULT, |request| request.class),
            is_by_age: is_by_age || (is_for_held_bytes && self.last_grant.is_by_age),
            is_for_held_bytes,
            time: now,
            expiry: Time::ZERO,
            paced,
        };
        self.last_grant.expiry = self.compute_expiry(now, lifetime);
        // A session with a series of short transfers must not stay the oldest.
        if self.request.take().is_some_and(|request| request.ends_within(byte_count)) {
            self.passed_over_at = now;
        }
        // With a byte to spare, the source would produce another chunk.
        self.allowance = if is_for_held_bytes { byte_count.min(self.held_bytes) } else { byte_count };
    }

    /// Returns when bytes that are admitted `now` have been in flight for `lifetime` longer than their path needs.
    pub fn compute_expiry(&self, now: Time, lifetime: Duration) -> Time {
        now + lifetime
            + 2 * (self.round_trip + self.last_grant.paced.map_or(Duration::ZERO, PacedGrant::compute_duration))
    }

    /// Returns whether its connection had stalled on a paced grant.
    pub fn record_delivery(&mut self, now: Time, byte_count: usize) -> bool {
        let elapsed = now - std::mem::replace(&mut self.delivered_at, now);
        let period = 2 * (self.round_trip + ACKNOWLEDGEMENT_DELAY);
        let remaining_bytes = self.recently_delivered_bytes as f64 * (-elapsed.div_duration_f64(period)).exp();
        self.recently_delivered_bytes = (remaining_bytes as usize).saturating_add(byte_count);
        self.last_grant.paced.is_some() && self.is_late() && elapsed.min(now - self.resumed_at) > MIN_STALL + 2 * period
    }

    /// A new connection's window, or a slow peer, would hold a larger grant back.
    pub fn find_max_paced_bytes(&self) -> usize {
        self.transferred_bytes.max(INITIAL_PACED_BYTES).try_into().unwrap_or(usize::MAX)
    }

    /// Whether its next grant is a paced one.
    pub fn is_paceable(&self, status: &PacerStatus) -> bool {
        let is_worthwhile = match self.pacing {
            PacingSupport::Unavailable => false,
            PacingSupport::NeedsConnection => self.find_length() >= MIN_DIALING_BYTES,
            PacingSupport::Ready => self.is_long(),
        };
        is_worthwhile && status.allows_pacing
    }

    /// Whether it waits for a grant, and has no bytes on its path.
    pub fn is_waiting(&self) -> bool {
        self.request.is_some() && self.in_flight_bytes == 0
    }

    /// In the fallback a backlog is expected, unless it lasts. `holder_count` is the number of other queued flows that hold a chunk.
    pub fn compute_priority(&self, request: Request, status: &PacerStatus, holder_count: u32) -> Priority {
        let Request { remaining_bytes, is_predicted, class } = request;
        let mut max_charged_bytes = status.max_flow_bytes.max(MIN_FLOW_LIMIT_BYTES);
        if let Some(PacedGrant { byte_count, .. }) = self.last_grant.paced.filter(|_| !status.is_fallback) {
            // One grant, and what its own path delivers in one and a half round trips.
            max_charged_bytes += byte_count + self.recently_delivered_bytes / 4 * 3;
        } else if !is_predicted && !status.is_fallback {
            let seconds = self.round_trip.saturating_sub(MAX_QUEUE_DEPTH).as_secs_f64();
            max_charged_bytes += (DISTANT_FLOW_SHARE * status.rate * seconds) as usize;
        }
        let multiple = if self.is_backlogged && (!status.is_fallback || self.is_late()) {
            usize::MAX
        } else {
            self.charged_bytes / max_charged_bytes
        };
        let saturation = multiple.min(MAX_SATURATION.into()) as u8;
        let remaining_bytes = if self.is_finishing_chunk(request) { self.held_bytes as u64 } else { remaining_bytes };
        let holds_chunk = class == self.last_grant.class && self.held_bytes > 0;
        let remaining_bytes =
            remaining_bytes.unbounded_shr(if holds_chunk { holder_count / HOLDERS_PER_HALVING } else { 0 });
        Priority { saturation, remaining_bytes, started_at: self.started_at, class, holds_chunk }
    }

    /// Whether it ranks by the rest of its chunk, so that it holds no memory during a longer wait.
    fn is_finishing_chunk(&self, request: Request) -> bool {
        // The chunk of another class must not limit the grant.
        request.class == self.last_grant.class && (1..request.remaining_bytes).contains(&(self.held_bytes as u64))
    }

    /// A grant for held bytes earns no priority for further ones, which the session's other streams may have read.
    pub fn set_held_bytes(&mut self, byte_count: usize) {
        self.held_bytes = if self.last_grant.is_for_held_bytes { self.held_bytes.min(byte_count) } else { byte_count };
    }

    /// Whether it still uses its latest grant: for bytes in flight, or in a wait for its source or for credit.
    pub fn is_running(&self, now: Time) -> bool {
        now < self.find_running_end()
            && !self.is_waiting()
            && !(1..MIN_RUNNING_BYTES).contains(&(self.transferred_bytes + self.prepaid_bytes as u64))
    }

    pub fn find_running_end(&self) -> Time {
        let Grant { time, expiry, .. } = self.last_grant;
        if self.in_flight_bytes > 0 { expiry } else { expiry.min(time + MAX_RUNNING_PAUSE) }
    }

    /// Whether its transfers are worth a connection.
    pub fn is_long(&self) -> bool {
        self.find_length() > MIN_LONG_BYTES
    }

    /// Returns a lower bound of its length.
    fn find_length(&self) -> u64 {
        self.transferred_bytes.max(self.request.map_or(0, |request| request.remaining_bytes))
    }

    /// Whether most of its bytes in flight have waited for its path.
    pub fn is_late(&self) -> bool {
        self.in_flight_bytes > 2 * self.charged_bytes
    }

    pub fn set_in_flight(&mut self, byte_count: usize) {
        let previous = std::mem::replace(&mut self.in_flight_bytes, byte_count);
        self.charged_bytes =
            if self.exemption.is_some() { 0 } else { (self.charged_bytes + byte_count).saturating_sub(previous) };
        self.recent_bytes = (self.recent_bytes + byte_count.saturating_sub(previous)).min(self.charged_bytes);
    }
}

impl Request {
    pub fn ends_within(self, byte_count: usize) -> bool {
        !self.is_predicted && self.remaining_bytes <= byte_count as u64
    }
}

impl Priority {
    pub fn is_close_to(self, earlier: Self) -> bool {
        self.remaining_bytes - self.remaining_bytes / 8 <= earlier.remaining_bytes
    }
}
