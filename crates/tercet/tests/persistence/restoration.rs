//! The references, calls and gifts of holders whose host restarts.

use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;
use tercet::*;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::host::*;

const RESET: ReferenceError = ReferenceError::Session(SessionError::Reset);

/// Returns once the handler runs.
async fn start_hanging_call(host: &Host, counter: &CounterRef) -> Call<()> {
    let call = counter.hang();
    wait_until(|| std::fs::read_to_string(host.get_path("1")).unwrap() == "100").await;
    call
}

async fn kill_and_wait(host: &mut Host, counter: &CounterRef) {
    host.kill().await;
    let call = counter.get();
    wait_for_state(counter, ReferenceState::Restoring).await;
    call.cancel();
}

async fn connect_recipient(giver: &Node) -> (RecipientRef, UnboundedReceiver<CounterRef>, Node) {
    let (node, (sender, receiver)) = (Node::bind("127.0.0.1:0").await.unwrap(), unbounded_channel());
    let uri = node.publish("recipient", &RecipientRef::new(&node, sender)).unwrap();
    (giver.connect(&uri).await.unwrap(), receiver, node)
}

#[tokio::test]
async fn gift_survives_two_crashes_without_its_giver_and_an_ordinary_reference_does_not() {
    let mut host = Host::start("").await;
    let (giver, counter) = host.open_counter(1).await;
    let (_, ordinary) = give_counter(&host.connect(&giver).await.open_ordinary(2).await.unwrap()).await;
    let (_, gift) = give_counter(&counter).await;
    let id = gift.object_id();
    giver.shutdown().await;
    for total in 0..2 {
        host.restart().await;
        assert_eq!(read_after_restart(&gift).await, Ok(total));
        assert_eq!(gift.add(1).await, Ok(total + 1));
        assert_eq!((gift.state(), gift.object_id()), (ReferenceState::Healthy, id));
    }
    assert_eq!(read_after_restart(&ordinary).await, Err(RESET));
    assert_eq!(host.open_counter(1).await.1.object_id(), id);
    assert_ne!(host.open_counter(3).await.1.object_id(), id);
}

#[tokio::test]
async fn transmitted_call_is_unknown_and_later_calls_continue_in_order() {
    let mut host = Host::start("").await;
    let (_, counter) = host.open_counter(1).await;
    let hanging = start_hanging_call(&host, &counter).await;
    host.kill().await;
    assert_matches!(hanging.await, Err(CallError::OutcomeUnknown(_)));
    wait_for_state(&counter, ReferenceState::Restoring).await;
    counter.add(1).detach().unwrap();
    let calls = Vec::from_iter((0..50).map(|_| counter.add(1)));
    let expired = counter.add(1000).timeout(Duration::from_millis(50)).await;
    assert_matches!(expired, Err(CallError::NotExecuted(RejectReason::Expired { .. })));
    host.resume().await;
    assert_eq!(join_all(calls).await, Vec::from_iter((102..152).map(Ok)));
}

#[tokio::test]
async fn no_call_runs_behind_a_detached_one_whose_outcome_is_unknown() {
    let mut host = Host::start("").await;
    let (_, counter) = host.open_counter(1).await;
    start_hanging_call(&host, &counter).await.detach().unwrap();
    host.kill().await;
    wait_for_state(&counter, ReferenceState::Restoring).await;
    let later = counter.add(1);
    host.resume().await;
    assert_eq!(later.await, Err(CallError::NotExecuted(RejectReason::BrokenReference(RESET))));
}

#[tokio::test]
async fn dropping_an_unknown_call_unread_stops_later_calls() {
    let mut host = Host::start("").await;
    let (_, counter) = host.open_counter(1).await;
    let hanging = start_hanging_call(&host, &counter).await;
    host.restart().await;
    assert_eq!(read_after_restart(&counter).await, Ok(100));
    drop(hanging);
    assert_eq!(read_after_restart(&counter).await, Err(ReferenceError::CallDropped));
}

#[tokio::test]
async fn gift_during_an_outage_waits_unless_it_depends_on_an_unknown_call() {
    let mut host = Host::start("").await;
    let (giver, counter) = host.open_counter(1).await;
    let (recipient, mut gifts, _node) = connect_recipient(&giver).await;
    let hanging = start_hanging_call(&host, &counter).await;
    let stale = counter.issue_certificate(giver.id()).await.unwrap();
    host.kill().await;
    wait_for_state(&counter, ReferenceState::Restoring).await;
    recipient.accept(counter.clone()).await.unwrap();
    hanging.await.unwrap_err();
    let earlier_call = counter.add(1);
    recipient.accept(counter.clone()).await.unwrap();
    let (dependent, independent) = (gifts.recv().await.unwrap(), gifts.recv().await.unwrap());
    let later_call = independent.add(1);
    host.resume().await;
    assert_eq!(dependent.ready().await, Err(ReferenceError::CallDropped));
    assert_eq!((later_call.await, earlier_call.await), (Ok(102), Ok(101)));
    assert_eq!(giver.redeem::<CounterRef>(stale).ready().await, Err(ReferenceError::HostRestarted));
    host.restart().await;
    assert_eq!(read_after_restart(&independent).await, Ok(102));
}

#[tokio::test]
async fn giver_waits_for_a_restoration_no_longer_than_handoff_timeout() {
    let mut host = Host::start("").await;
    let config = Config { handoff_timeout: Duration::from_secs(1), ..Config::default() };
    let giver = Node::builder().config(config).start().await.unwrap();
    let counter = host.connect(&giver).await.open(1).await.unwrap();
    let (recipient, mut gifts, _node) = connect_recipient(&giver).await;
    counter.ready().await.unwrap();
    kill_and_wait(&mut host, &counter).await;
    recipient.accept(counter.clone()).await.unwrap();
    assert_matches!(gifts.recv().await.unwrap().ready().await, Err(ReferenceError::RestoreTimeout { .. }));
    assert_eq!(counter.state(), ReferenceState::Restoring);
}

#[tokio::test]
async fn reference_that_has_not_opened_is_not_restored() {
    let mut host = Host::start("").await;
    let (_, counter) = host.open_counter(1).await;
    let _hanging = start_hanging_call(&host, &counter).await;
    let node = start_node().await;
    let gift: CounterRef = node.redeem(counter.issue_certificate(node.id()).await.unwrap());
    gift.ready().await.unwrap();
    host.restart().await;
    assert_eq!(read_after_restart(&gift).await, Err(RESET));
}

#[tokio::test]
async fn reference_outlasts_a_shutdown_and_a_lease() {
    let mut host = Host::start("lease_duration = '600ms'").await;
    let (node, counter) = host.open_counter(1).await;
    host.shut_down().await;
    wait_for_state(&counter, ReferenceState::Restoring).await;
    let call = counter.add(1);
    host.resume().await;
    assert_eq!(call.await, Ok(1));
    let expiry_count = node.statistics().counters.leases_expired;
    host.kill().await;
    wait_until(|| node.statistics().counters.leases_expired > expiry_count).await;
    let call = counter.add(1);
    host.resume().await;
    assert_eq!(call.await, Ok(2));
}

#[tokio::test]
async fn process_that_answers_after_the_lease_refuses_its_own_token() {
    let host = Host::start("lease_duration = '600ms'").await;
    let (_, counter) = host.open_counter(1).await;
    host.send_signal(Signal::STOP);
    wait_for_state(&counter, ReferenceState::Restoring).await;
    host.send_signal(Signal::CONT);
    assert_matches!(counter.closed().await, ReferenceError::Session(SessionError::LeaseExpired { .. }));
}

#[tokio::test]
async fn token_is_renewed_while_its_host_runs_and_expires_while_it_is_down() {
    let mut host = Host::start("restore_token_lifetime = '3s'").await;
    let (_, counter) = host.open_counter(1).await;
    tokio::time::sleep(Duration::from_millis(3100)).await;
    host.restart().await;
    assert_eq!(read_after_restart(&counter).await, Ok(0));
    host.shut_down().await;
    assert_matches!(counter.closed().await, ReferenceError::RestoreTimeout { .. });
}

#[tokio::test]
async fn restored_gift_keeps_its_grant() {
    let mut host = Host::start("").await;
    let (_, counter) = host.open_counter(1).await;
    let (_, gift) = give_counter(&counter.restrict(Grant::new().methods(["get"]).no_onward_gifts())).await;
    let (_, expiring) = give_counter(&counter.restrict(Grant::new().lifetime(Duration::from_secs(2)))).await;
    host.restart().await;
    assert_eq!(read_after_restart(&gift).await, Ok(0));
    assert_matches!(gift.add(1).await, Err(CallError::NotExecuted(RejectReason::NotGranted { .. })));
    let node = start_node().await;
    let onward: CounterRef = node.redeem(gift.issue_certificate(node.id()).await.unwrap());
    assert_eq!(onward.ready().await, Err(ReferenceError::OnwardGiftForbidden));
    _ = read_after_restart(&expiring).await;
    assert_eq!(tokio::time::timeout(TIMEOUT, expiring.closed()).await, Ok(ReferenceError::GiftExpired));
}

#[tokio::test]
async fn holders_share_one_load_and_outlast_the_failure_of_another() {
    let mut host = Host::start("").await;
    let (node, counter) = host.open_counter(1).await;
    let gifts = join_all((0..20).map(|_| give_counter(&counter))).await;
    let [(_, deleted), (_, unreadable)] = [host.open_counter(2).await, host.open_counter(3).await];
    drop(counter);
    host.kill().await;
    for name in ["2", "3"] {
        std::fs::remove_file(host.get_path(name)).unwrap();
    }
    std::fs::create_dir(host.get_path("3")).unwrap();
    host.resume().await;
    assert_eq!(join_all(gifts.iter().map(|(_, gift)| read_after_restart(gift))).await, vec![Ok(0); 20]);
    assert_eq!(read_after_restart(&deleted).await, Err(ReferenceError::ObjectNotFound));
    let store = host.connect(&node).await;
    // One load for each of the three objects, and a second one for the unreadable one.
    while store.count_loads().await.unwrap() < 4 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(unreadable.state(), ReferenceState::Restoring);
    std::fs::remove_dir(host.get_path("3")).unwrap();
    std::fs::copy(host.get_path("1"), host.get_path("3")).unwrap();
    assert_eq!(read_after_restart(&unreadable).await, Ok(0));
}

#[tokio::test]
async fn shutdown_of_a_holder_ends_its_restoration() {
    let mut host = Host::start("").await;
    let (node, counter) = host.open_counter(1).await;
    host.shut_down().await;
    wait_for_state(&counter, ReferenceState::Restoring).await;
    let call = counter.add(1);
    node.shutdown_within(Duration::ZERO).await;
    let error = ReferenceError::Session(SessionError::LocalShutdown);
    assert_eq!(call.await, Err(CallError::NotExecuted(RejectReason::BrokenReference(error))));
}
