//! The shares of sessions, the minimums of pools, and the order of waiters.

use super::*;
use crate::config::{KIB, MIB};
use crate::io::SessionKey;
use crate::memory::quota::tests::create_node_id;
use crate::{Config, Limit, Time};

/// Returns an account that has grown in steps of `step_bytes` until it was refused or held 32 MiB.
fn fill_account(quota: &Quota, step_bytes: usize) -> MemoryAccount {
    let mut account = MemoryAccount::new(quota);
    while account.total() < 32 * MIB && account.check(step_bytes).is_ok() {
        account.add(Category::IncomingCalls, step_bytes);
    }
    account
}

#[test]
fn admit_a_session_within_its_share_while_another_exceeds_the_limit() {
    let root = Quota::new(&Config::default());
    let (mut dead, healthy) = (MemoryAccount::new(&root), MemoryAccount::new(&root));
    dead.set(Category::SendStreams, 1221 * MIB);
    assert_eq!(dead.check(1).unwrap_err().limit, Limit::BufferedBytes);
    assert_eq!(healthy.check(16 * MIB), Ok(()));
    assert!(healthy.compute_stream_share() >= 16 * MIB);
}

#[test]
fn stay_within_the_limit_and_refuse_the_largest_holder_first() {
    let root = Quota::new(&Config::default());
    let accounts: Vec<_> = (0..1000).map(|_| fill_account(&root, 16 * KIB)).collect();
    assert!(root.usage(Resource::Bytes) <= 1024 * MIB, "usage = {}", root.usage(Resource::Bytes));
    assert!(accounts[0].check(1).is_err());
    assert_eq!(MemoryAccount::new(&root).check(32 * KIB), Ok(()));
    drop(accounts);
    assert_eq!(root.count_committed_bytes(), 0);
}

#[test]
fn keep_the_share_of_a_recipient_whose_sibling_invents_identities() {
    let scheduler = Quota::new(&Config::default()).open_child(create_node_id(0));
    let hostile_worker = scheduler.open_child(create_node_id(1));
    let identities = (10..3000).map(|index| hostile_worker.open_child(create_node_id(index)));
    let _accounts: Vec<_> = identities.map(|identity| fill_account(&identity, 8 * KIB)).collect();
    let worker = MemoryAccount::new(&scheduler.open_child(create_node_id(2)));
    assert_eq!(worker.check(32 * MIB), Ok(()));
    assert!(worker.compute_stream_share() >= 16 * MIB);
}

#[test]
fn let_promises_limit_windows_but_not_calls() {
    let root = Quota::new(&Config::default());
    let mut accounts: Vec<_> = (0..5000).map(|_| MemoryAccount::new(&root)).collect();
    for account in &mut accounts {
        account.set_promised_bytes(account.compute_stream_share().min(2 * MIB));
    }
    assert!(root.count_committed_bytes() < 896 * MIB, "committed = {}", root.count_committed_bytes());
    assert_eq!(accounts[0].check(512 * MIB), Ok(()));
}

#[test]
fn let_one_session_use_the_stream_memory_that_small_holders_leave() {
    let root = Quota::new(&Config::default());
    let mut accounts: Vec<_> = (0..6000).map(|_| MemoryAccount::new(&root)).collect();
    accounts.iter_mut().for_each(|account| account.set(Category::Frames, 8 * KIB));
    assert!(accounts[0].compute_stream_share() >= 16 * MIB);
}

#[test]
fn move_the_charge_with_the_account() {
    let root = Quota::new(&Config::default());
    let (mut account, branch) = (MemoryAccount::new(&root), root.open_child(create_node_id(0)));
    account.set(Category::Frames, MIB);
    account.set_quota(&branch);
    assert_eq!([&root, &branch].map(|quota| quota.usage(Resource::Bytes)), [MIB; 2]);
}

/// A session that takes memory from the pools. Its index is its partition.
struct Receiver {
    account: MemoryAccount,
    waiter: Option<Waiter>,
    index: u8,
}

impl Receiver {
    fn new(root: &Quota, index: u8) -> Self {
        Self { account: MemoryAccount::new(root), waiter: None, index }
    }

    fn acquire(&mut self, pool: Pool, byte_count: usize) -> bool {
        let session = (self.index, SessionKey::LOOPBACK);
        self.account.acquire(Time::ZERO, (pool, byte_count), session, &mut self.waiter).is_ok()
    }
}

/// Returns a node of the default size, and accounts that leave `free_bytes` of what pools can borrow.
fn create_full_node(category: Category, free_bytes: usize) -> (Quota, Vec<MemoryAccount>) {
    let root = Quota::new(&Config::default());
    // Many holders make the guaranteed share small.
    let mut accounts: Vec<_> = (0..896).map(|_| MemoryAccount::new(&root)).collect();
    accounts[free_bytes / MIB..].iter_mut().for_each(|account| account.set(category, MIB));
    (root, accounts)
}

fn select_waiter(root: &Quota) -> Option<u8> {
    root.is_wake_due().then(|| root.select_waiters()[Pool::Arguments as usize])?.map(|(index, _)| index)
}

#[test]
fn keep_the_minimum_of_each_pool_within_the_limit_of_a_full_node() {
    let (root, _accounts) = create_full_node(Category::SendStreams, 0);
    let mut receivers = Vec::new();
    for pool in [Pool::Arguments, Pool::Results] {
        let admissions = [0, 1, 2, 3].map(|index| {
            let mut receiver = Receiver::new(&root, index);
            let is_admitted = receiver.acquire(pool, 16 * MIB);
            receivers.push(receiver);
            is_admitted
        });
        assert_eq!(admissions, [true, true, true, false], "pool={pool:?}");
    }
    assert_eq!(root.usage(Resource::Bytes), 992 * MIB);
    assert!(MemoryAccount::new(&root).check_pool(Pool::Outgoing, MIB).is_err());
}

#[test]
fn wake_one_waiter_at_a_time_in_order_and_let_no_newcomer_pass() {
    let (root, mut accounts) = create_full_node(Category::IncomingCalls, 0);
    let mut receivers = [0, 1, 2].map(|index| Receiver::new(&root, index));
    assert!(!receivers[0].acquire(Pool::Arguments, MIB) && !receivers[1].acquire(Pool::Arguments, MIB));
    assert_eq!(select_waiter(&root), None);
    accounts.truncate(894);
    assert!(!receivers[2].acquire(Pool::Arguments, MIB));
    for index in [0, 1] {
        assert_eq!([select_waiter(&root), select_waiter(&root)], [Some(index), None]);
        assert!(receivers[usize::from(index)].acquire(Pool::Arguments, MIB));
    }
    assert_eq!(select_waiter(&root), None);
}

#[test]
fn serve_small_demands_first_without_starving_a_large_one() {
    let (root, mut accounts) = create_full_node(Category::IncomingCalls, MIB);
    let mut large = Receiver::new(&root, 0);
    assert!(!large.acquire(Pool::Arguments, 16 * MIB));
    let passes = || Receiver::new(&root, 1).acquire(Pool::Arguments, MIB);
    let pass_count = std::iter::repeat_with(passes).take(100).take_while(|&has_passed| has_passed).count();
    assert_eq!(pass_count, 30);
    accounts.truncate(881);
    assert_eq!(select_waiter(&root), Some(0));
}

#[test]
fn let_no_waiter_delay_others_because_of_what_it_holds() {
    let (root, _accounts) = create_full_node(Category::IncomingCalls, 64 * MIB);
    let mut greedy = Receiver::new(&root, 0);
    greedy.account.set(Category::IncomingCalls, 32 * MIB);
    assert!(!greedy.acquire(Pool::Arguments, 16 * MIB));
    assert!((0..100).all(|_| Receiver::new(&root, 1).acquire(Pool::Arguments, 16 * MIB)));
}
