//! A semaphore of which no peer can take every permit.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::NodeId;

/// A peer gets a permit while it holds fewer than this many times the free ones: two thirds of all, if it is alone.
const SHARE_FACTOR: usize = 2;

/// `None` stands for the local program.
pub(super) type Peer = Option<NodeId>;
/// Tells the calls of one peer apart.
type RequestKey = u64;

/// Serves the waiting peers round-robin, and the waiters of each peer in order.
#[derive(Default)]
pub struct PeerSemaphore(Mutex<State>);

#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub peer: Peer,
    /// The call that may hold this permit while it waits for another.
    pub request: Option<RequestKey>,
    pub count: usize,
}

/// Releases its permits, or leaves the queue, on drop.
pub(super) struct Permit {
    semaphore: &'static PeerSemaphore,
    demand: Demand,
    ticket: u64,
}

#[derive(Default)]
struct State {
    capacity: usize,
    /// Excludes borrowed permits.
    held_count: usize,
    next_ticket: u64,
    accounts: FxHashMap<Peer, Account>,
    /// The peers whose account `is_queued`.
    queue: VecDeque<Peer>,
}

#[derive(Default)]
struct Account {
    held_count: usize,
    /// The part of `held_count` that is beyond the capacity. It is returned first.
    borrowed_count: usize,
    /// How many more permits it may borrow.
    credit: usize,
    /// Whether it has released a permit since the latest search for a stalled peer.
    has_released: bool,
    /// The searches that have found it stalled since its latest release.
    stall_count: u32,
    held_counts_by_request: FxHashMap<RequestKey, usize>,
    /// The one call that may exceed the share. Calls that each hold a permit and need another would otherwise deadlock.
    exempt_request: Option<RequestKey>,
    /// In ascending order of their tickets.
    waiters: VecDeque<Waiter>,
    is_queued: bool,
}

struct Waiter {
    ticket: u64,
    demand: Demand,
    sender: oneshot::Sender<()>,
}

impl PeerSemaphore {
    /// Waits until the share of `demand.peer` in `capacity` has room. `capacity` replaces that of earlier calls.
    pub(super) async fn acquire(&'static self, capacity: usize, demand: Demand) -> Permit {
        let (sender, receiver) = oneshot::channel();
        let permit = {
            let state = &mut *self.0.lock();
            (state.capacity, state.next_ticket) = (capacity, state.next_ticket + 1);
            let (ticket, account) = (state.next_ticket, state.accounts.entry(demand.peer).or_default());
            account.waiters.push_back(Waiter { ticket, demand, sender });
            if !std::mem::replace(&mut account.is_queued, true) {
                state.queue.push_back(demand.peer);
            }
            state.grant_permits(demand.peer);
            Permit { semaphore: self, demand, ticket }
        };
        _ = receiver.await;
        permit
    }

    /// Like `acquire`, for one permit. Dropping the result releases it.
    pub async fn acquire_one(&'static self, capacity: usize, peer: Option<NodeId>) -> impl Send + Sync {
        self.acquire(capacity, Demand { peer, request: None, count: 1 }).await
    }

    /// Returns whether any peer waits for a permit.
    pub fn has_waiters(&self) -> bool {
        self.0.lock().accounts.values().any(|account| !account.waiters.is_empty())
    }

    /// Lends up to `count_available()` permits beyond the capacity to one peer that holds permits, waits, and has released none
    /// since the previous call. A peer whose waiters need more gets none, since it would stall again.
    pub(super) fn lend_to_stalled_peer(&self, count_available: impl FnOnce() -> usize) {
        let available_count = self.0.lock().accounts.values().any(Account::is_stalled).then(count_available);
        let state = &mut *self.0.lock();
        let stalled_accounts = state.accounts.iter().filter(|(_, account)| account.is_stalled());
        let demands = stalled_accounts.map(|(peer, account)| (account.count_demand(), *peer));
        if let (Some((demand, peer)), Some(credit)) = (demands.min_by_key(|(demand, _)| *demand), available_count)
            && demand <= credit
        {
            for (other_peer, account) in &mut state.accounts {
                account.credit = if *other_peer == peer { credit } else { 0 };
            }
            state.grant_permits(peer);
        }
        for account in state.accounts.values_mut() {
            (account.stall_count, account.has_released) =
                (account.stall_count + u32::from(account.is_stalled()), false);
        }
    }

    /// Returns the peers that `min_count` calls of `lend_to_stalled_peer` have left stalled since their latest release.
    pub(super) fn list_stalled_peers(&self, min_count: u32) -> Vec<Peer> {
        let state = self.0.lock();
        let accounts =
            state.accounts.iter().filter(|(_, account)| account.is_stalled() && account.stall_count >= min_count);
        accounts.map(|(peer, _)| *peer).collect()
    }
}

impl Permit {
    pub(super) fn belongs_to(&self, semaphore: &PeerSemaphore) -> bool {
        std::ptr::eq(self.semaphore, semaphore)
    }

    /// Whether at most half of the capacity is in use.
    pub(super) fn is_spare(&self) -> bool {
        let state = self.semaphore.0.lock();
        state.held_count <= state.capacity / 2
    }

    /// Whether its call holds no other permit.
    pub(super) fn is_only_one_of_request(&self) -> bool {
        let (state, Demand { peer, request, count }) = (self.semaphore.0.lock(), self.demand);
        request.is_none_or(|request| state.accounts[&peer].held_counts_by_request[&request] == count)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (state, peer) = (&mut *self.semaphore.0.lock(), self.demand.peer);
        let account = state.accounts.get_mut(&peer).expect("an account outlives its permits and waiters");
        match account.waiters.binary_search_by_key(&self.ticket, |waiter| waiter.ticket) {
            Ok(index) => drop(account.waiters.remove(index)),
            Err(_) => state.held_count -= account.release(self.demand),
        }
        if account.held_count == 0 && !account.is_queued {
            state.accounts.remove(&peer);
        }
        state.grant_permits(peer);
    }
}

impl State {
    fn grant_permits(&mut self, changed_peer: Peer) {
        let mut refusal_count = 0;
        while refusal_count < self.queue.len()
            && let free_count @ 1.. = self.capacity.saturating_sub(self.held_count)
            && let Some(peer) = self.queue.pop_front()
        {
            let account = self.accounts.get_mut(&peer).expect("a queued peer has an account");
            let granted_count = if account.held_count < SHARE_FACTOR * free_count { account.grant(0) } else { None };
            self.held_count += granted_count.unwrap_or(0);
            account.is_queued = !account.waiters.is_empty();
            if granted_count.is_some() && peer != changed_peer {
                self.held_count += account.grant_to_exempt_request();
            }
            if account.is_queued {
                self.queue.push_back(peer);
                refusal_count = if granted_count.is_some() { 0 } else { refusal_count + 1 };
            } else if account.held_count == 0 {
                self.accounts.remove(&peer);
            }
        }
        if let Some(account) = self.accounts.get_mut(&changed_peer) {
            account.grant_on_credit();
            self.held_count += account.grant_to_exempt_request();
        }
    }
}

impl Account {
    fn is_stalled(&self) -> bool {
        self.held_count > 0 && !self.waiters.is_empty() && !self.has_released
    }

    fn count_demand(&self) -> usize {
        self.waiters.iter().map(|waiter| waiter.demand.count).sum()
    }

    fn grant_on_credit(&mut self) {
        while self.waiters.front().is_some_and(|waiter| waiter.demand.count <= self.credit)
            && let Some(count) = self.grant(0)
        {
            (self.credit, self.borrowed_count) = (self.credit - count, self.borrowed_count + count);
        }
    }

    /// Returns the number of permits that the waiter at `index` has received.
    fn grant(&mut self, index: usize) -> Option<usize> {
        let Waiter { demand, sender, .. } = self.waiters.remove(index)?;
        self.held_count += demand.count;
        if let Some(request) = demand.request {
            *self.held_counts_by_request.entry(request).or_default() += demand.count;
        }
        _ = sender.send(());
        Some(demand.count)
    }

    /// Returns the number of permits granted. If no call is exempt, the first that holds a permit and waits becomes so.
    fn grant_to_exempt_request(&mut self) -> usize {
        let mut granted_count = 0;
        while !self.held_counts_by_request.is_empty()
            && let Some(index) = self.waiters.iter().position(|waiter| self.may_exceed_share(waiter.demand.request))
        {
            self.exempt_request = self.waiters[index].demand.request;
            granted_count += self.grant(index).unwrap_or(0);
        }
        granted_count
    }

    fn may_exceed_share(&self, request: Option<RequestKey>) -> bool {
        match self.exempt_request {
            Some(_) => request == self.exempt_request,
            None => request.is_some_and(|request| self.held_counts_by_request.contains_key(&request)),
        }
    }

    /// Returns the number of permits that were not borrowed.
    fn release(&mut self, demand: Demand) -> usize {
        let repaid_count = demand.count.min(self.borrowed_count);
        (self.held_count, self.borrowed_count) = (self.held_count - demand.count, self.borrowed_count - repaid_count);
        (self.has_released, self.stall_count) = (true, 0);
        demand.request.inspect(|&request| self.release_from_request(request, demand.count));
        demand.count - repaid_count
    }

    fn release_from_request(&mut self, request: RequestKey, count: usize) {
        let held_count = self.held_counts_by_request.get_mut(&request).expect("a granted permit is counted");
        *held_count -= count;
        if *held_count == 0 {
            self.held_counts_by_request.remove(&request);
            self.exempt_request.take_if(|exempt_request| *exempt_request == request);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::{BoxFuture, MaybeDone, maybe_done};

    use super::*;
    use crate::NodeKey;

    const CAPACITY: usize = 9;

    type Acquisition = MaybeDone<BoxFuture<'static, Permit>>;

    fn start_acquisitions(
        semaphore: &'static PeerSemaphore,
        peer: Peer,
        request_numbers: impl IntoIterator<Item = u64>,
    ) -> Vec<Acquisition> {
        let start_acquisition = |number| {
            let demand = Demand { peer, request: Some(number), count: 1 };
            maybe_done(semaphore.acquire(CAPACITY, demand).boxed())
        };
        let mut acquisitions = Vec::from_iter(request_numbers.into_iter().map(start_acquisition));
        count_granted(&mut acquisitions);
        acquisitions
    }

    fn count_granted(acquisitions: &mut [Acquisition]) -> usize {
        acquisitions.iter_mut().filter_map(FutureExt::now_or_never).count()
    }

    fn create_semaphore_and_peers() -> (&'static PeerSemaphore, [Peer; 4]) {
        (Box::leak(Box::default()), std::array::from_fn(|_| Some(NodeKey::generate().id())))
    }

    #[test]
    fn greedy_peers_leave_permits_and_a_release_goes_to_the_peer_within_its_share() {
        let (semaphore, peers) = create_semaphore_and_peers();
        let mut acquisitions = peers.map(|peer| start_acquisitions(semaphore, peer, 0..100));
        assert_eq!(acquisitions.each_mut().map(|own| count_granted(own)), [6, 2, 1, 0]);
        acquisitions[0].drain(..2);
        assert_eq!(acquisitions.each_mut().map(|own| count_granted(own)).iter().sum::<usize>(), CAPACITY);
        assert_eq!((count_granted(&mut acquisitions[0]), count_granted(&mut acquisitions[3])), (4, 1));
        drop(acquisitions);
        let state = semaphore.0.lock();
        assert_eq!((state.held_count, state.accounts.len(), state.queue.len()), (0, 0, 0));
    }

    #[test]
    fn stalled_peer_borrows_only_if_all_its_waiters_fit_and_leaves_the_shares_of_others() {
        let (semaphore, [peer, other_peer, ..]) = create_semaphore_and_peers();
        let mut acquisitions = start_acquisitions(semaphore, peer, 0..17);
        acquisitions.remove(0);
        // It has just released a permit, then its waiters do not fit, and then they do.
        for (available_count, expected_count) in [(100, 6), (9, 6), (12, 16)] {
            semaphore.lend_to_stalled_peer(|| available_count);
            assert_eq!(count_granted(&mut acquisitions), expected_count, "available_count={available_count}");
        }
        assert_eq!(count_granted(&mut start_acquisitions(semaphore, peer, 20..30)), 2);
        assert_eq!(count_granted(&mut start_acquisitions(semaphore, other_peer, 0..10)), 2);
        drop(acquisitions);
        let state = semaphore.0.lock();
        assert_eq!((state.held_count, state.accounts.len(), state.queue.len()), (0, 0, 0));
    }

    #[test]
    fn one_call_at_a_time_exceeds_the_share_if_calls_hold_permits_and_wait() {
        let (semaphore, [peer, ..]) = create_semaphore_and_peers();
        let mut first_permits = start_acquisitions(semaphore, peer, 0..7);
        let mut further_permits = [0, 1, 6].map(|number| start_acquisitions(semaphore, peer, [number; 20]));
        assert_eq!(further_permits.each_mut().map(|own| count_granted(own)), [20, 0, 0]);
        further_permits[0].clear();
        first_permits.remove(0);
        assert_eq!(further_permits.each_mut().map(|own| count_granted(own)), [0, 20, 0]);
    }
}
