//! The shares of sessions, the minimums of pools, and the order of waiters.

use super::*;
use crate::config::{KIB, MIB};
use crate::memory::quota::tests::create_node_id;
use crate::{Config, Limit};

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
