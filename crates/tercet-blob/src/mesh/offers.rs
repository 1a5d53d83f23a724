//! Which request a source answers next.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tercet::NodeId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::window::{Distance, Flight, Windows};
use crate::layout::Layout;
use crate::piece_set::PieceSet;
use crate::protocol::EndedOffer;

const QUEUE_DURATION: Duration = Duration::from_millis(80);
/// A window is divided into this many offers if it has the callers. Fewer leave the link idle, because each transfer pauses
/// for its negotiation and its losses.
const OFFERS_PER_WINDOW: usize = 8;
/// With the number of reads for each source, this bounds what an interrupted transfer repeats.
const MAX_OFFER_BYTES: u64 = 16 << 20;
/// A caller with an overdue offer gets no other one for this long, unless it is the only one.
const OVERDUE_PENALTY: Duration = Duration::from_secs(2);
/// The open offers of one node, which can run several fetches of the blob. The oldest is forgotten first.
const MAX_OFFERS_PER_CALLER: usize = 16;
/// A request precedes those that arrived this much earlier, if it is an import or its caller lacks every available piece.
const PRIORITY_DURATION: Duration = Duration::from_millis(400);

/// Bandwidth for `piece_count` pieces.
pub(super) struct Reservation {
    pub id: u64,
    pub piece_count: usize,
    pub proposed: Option<PieceSet>,
}

pub(super) struct OfferQueue {
    windows: Windows,
    max_piece_count: usize,
    requests: Vec<Request>,
    offers: Vec<OpenOffer>,
    next_offer_id: u64,
    min_latencies: FxHashMap<NodeId, Option<Duration>>,
    /// At the blob's host, how often each piece was proposed or sent.
    send_counts: Option<Vec<u8>>,
}

struct Request {
    caller: NodeId,
    missing: PieceSet,
    is_import: bool,
    distance: Distance,
    arrived_at: Instant,
    reply: oneshot::Sender<Reservation>,
}

struct OpenOffer {
    id: u64,
    caller: NodeId,
    distance: Distance,
    flight: Flight,
    /// What it has added to `send_counts`.
    counted_pieces: PieceSet,
}

impl OfferQueue {
    pub fn new(layout: Layout, is_host: bool) -> Self {
        Self {
            windows: Windows::new(QUEUE_DURATION),
            max_piece_count: (MAX_OFFER_BYTES / layout.piece_bytes()).max(1) as usize,
            requests: Vec::new(),
            offers: Vec::new(),
            next_offer_id: 0,
            min_latencies: FxHashMap::default(),
            send_counts: is_host.then(|| vec![0; layout.piece_count()]),
        }
    }

    /// Returns whether a request may be waiting for an offer to become overdue.
    pub fn awaits_offers(&self) -> bool {
        !self.requests.is_empty() && !self.offers.is_empty()
    }

    /// Returns whether `caller` has a waiting request.
    pub fn has_caller(&self, caller: NodeId) -> bool {
        self.requests.iter().any(|request| request.caller == caller && !request.reply.is_closed())
    }

    /// Dropping the receiver withdraws the request.
    pub fn add_request(
        &mut self,
        now: Instant,
        caller: NodeId,
        missing: PieceSet,
        is_import: bool,
    ) -> oneshot::Receiver<Reservation> {
        let (reply, receiver) = oneshot::channel();
        // The host has only one link for all callers.
        let distance = if is_import && self.send_counts.is_none() { Distance::Far } else { Distance::Near };
        self.requests.push(Request { caller, missing, is_import, distance, arrived_at: now, reply });
        receiver
    }

    /// Answers requests for the `available` pieces while the window has room.
    pub fn make_offers(&mut self, now: Instant, available: &PieceSet) {
        self.requests.retain(|request| !request.reply.is_closed());
        for distance in [Distance::Far, Distance::Near] {
            while self.make_offer(now, available, distance).is_some() {}
        }
    }

    fn make_offer(&mut self, now: Instant, available: &PieceSet, distance: Distance) -> Option<()> {
        let window = &self.windows[distance];
        let flights = self.offers.iter().filter(|offer| offer.distance == distance).map(|offer| &offer.flight);
        if window.count_in_flight(now, flights.clone()) >= window.size() {
            return None;
        }
        let index = self.find_next_request(now, available, distance)?;
        let request_count = self.requests.iter().filter(|request| request.distance == distance).count();
        let offer_count = (flights.count() + request_count).clamp(2, OFFERS_PER_WINDOW);
        let share = (window.size() / offer_count).clamp(1, self.max_piece_count);
        let Request { caller, missing, reply, .. } = self.requests.swap_remove(index);
        let piece_count = share.min(missing.intersection_count(available));
        let proposed = self.send_counts.as_ref().map(|counts| missing.select_lowest(piece_count, counts, 0));
        let id = self.open_offer(now, caller, distance, piece_count, proposed.clone().unwrap_or_default());
        _ = reply.send(Reservation { id, piece_count, proposed });
        Some(())
    }

    /// Replaces what the offer has reserved with what its caller reads.
    pub fn record_read(&mut self, caller: NodeId, offer_id: u64, pieces: &PieceSet) {
        let Some(index) = self.find_offer(caller, offer_id) else { return };
        let offer = &mut self.offers[index];
        offer.flight.piece_count = offer.flight.piece_count.min(pieces.count_ones(..));
        let proposed = std::mem::replace(&mut offer.counted_pieces, pieces.clone());
        self.add_send_counts(&proposed, -1);
        self.add_send_counts(pieces, 1);
    }

    pub fn end_offer(&mut self, now: Instant, caller: NodeId, ended: EndedOffer) {
        let Some(index) = self.find_offer(caller, ended.id) else { return };
        let offer = self.offers.remove(index);
        match ended.is_delivered {
            true => self.windows[offer.distance].record_delivery(
                now,
                offer.flight,
                self.min_latencies.entry(caller).or_default(),
            ),
            false => self.add_send_counts(&offer.counted_pieces, -1),
        }
    }

    pub fn remove_caller(&mut self, caller: NodeId) {
        self.requests.retain(|request| request.caller != caller);
        self.offers.retain(|offer| offer.caller != caller);
        self.min_latencies.remove(&caller);
    }

    fn find_next_request(&self, now: Instant, available: &PieceSet, distance: Distance) -> Option<usize> {
        let overdue_age = self.windows[distance].overdue_age();
        let penalized_ages = overdue_age..overdue_age + OVERDUE_PENALTY;
        let is_penalized = |caller| {
            if self.requests.iter().all(|request| request.caller == caller) && self.min_latencies.len() <= 1 {
                return false;
            }
            let mut offers = self.offers.iter().filter(|offer| offer.caller == caller);
            offers.any(|offer| penalized_ages.contains(&(now - offer.flight.started_at)))
        };
        let available_count = available.count_ones(..) as f64;
        let compute_priority = |request: &Request| {
            let useful_count = request.missing.intersection_count(available);
            (useful_count > 0 && !is_penalized(request.caller)).then(|| {
                let weight = if request.is_import { 1.0 } else { useful_count as f64 / available_count };
                now - request.arrived_at + PRIORITY_DURATION.mul_f64(weight)
            })
        };
        let priorities = self.requests.iter().enumerate().filter(|(_, request)| request.distance == distance);
        priorities
            .filter_map(|(index, request)| Some((compute_priority(request)?, index)))
            .max()
            .map(|(_, index)| index)
    }

    fn open_offer(
        &mut self,
        now: Instant,
        caller: NodeId,
        distance: Distance,
        piece_count: usize,
        counted_pieces: PieceSet,
    ) -> u64 {
        let indices = Vec::from_iter((0..self.offers.len()).filter(|&index| self.offers[index].caller == caller));
        if indices.len() >= MAX_OFFERS_PER_CALLER {
            self.offers.remove(indices[0]);
        }
        self.next_offer_id += 1;
        self.add_send_counts(&counted_pieces, 1);
        let flight = self.windows[distance].start_flight(now, piece_count);
        self.offers.push(OpenOffer { id: self.next_offer_id, caller, distance, flight, counted_pieces });
        self.next_offer_id
    }

    fn find_offer(&self, caller: NodeId, id: u64) -> Option<usize> {
        self.offers.iter().position(|offer| offer.id == id && offer.caller == caller)
    }

    fn add_send_counts(&mut self, pieces: &PieceSet, change: i8) {
        if let Some(counts) = &mut self.send_counts {
            pieces.ones().for_each(|index| counts[index] = counts[index].saturating_add_signed(change));
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet::NodeKey;

    use super::*;

    const PIECE_COUNT: usize = 64;

    fn create_queue() -> OfferQueue {
        OfferQueue::new(Layout::new(PIECE_COUNT as u64 * (128 << 10)).expect("the length is valid"), true)
    }

    fn request_offer(queue: &mut OfferQueue, now: Instant, caller: NodeId) -> oneshot::Receiver<Reservation> {
        let receiver = queue.add_request(now, caller, PieceSet::full(PIECE_COUNT), false);
        queue.make_offers(now, &PieceSet::full(PIECE_COUNT));
        receiver
    }

    #[test]
    fn host_proposes_each_piece_once_before_any_twice_unless_it_was_declined() {
        let (mut queue, now, mut proposal_counts) = (create_queue(), Instant::now(), [0; PIECE_COUNT]);
        for is_delivered in [true, false].into_iter().cycle() {
            let caller = NodeKey::generate().id();
            let Reservation { id, proposed, .. } = request_offer(&mut queue, now, caller).try_recv().expect("an offer");
            queue.end_offer(now + QUEUE_DURATION, caller, EndedOffer { id, is_delivered });
            proposed.expect("a proposal").ones().for_each(|index| proposal_counts[index] += u8::from(is_delivered));
            if proposal_counts.iter().sum::<u8>() >= PIECE_COUNT as u8 {
                break;
            }
        }
        assert!(!proposal_counts.contains(&0), "{proposal_counts:?}");
    }

    #[test]
    fn caller_that_never_ends_its_offers_holds_the_window_only_until_they_are_overdue() {
        let (mut queue, start) = (create_queue(), Instant::now());
        let [greedy_id, other_id] = [(); 2].map(|()| NodeKey::generate().id());
        let _greedy_requests = Vec::from_iter((0..12).map(|_| request_offer(&mut queue, start, greedy_id)));
        let mut receiver = request_offer(&mut queue, start + Duration::from_millis(1), other_id);
        assert!(receiver.try_recv().is_err());
        queue.make_offers(start + queue.windows[Distance::Near].overdue_age(), &PieceSet::full(PIECE_COUNT));
        assert!(receiver.try_recv().is_ok());
    }
}
