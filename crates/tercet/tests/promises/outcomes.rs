//! A call runs at most once, in order, and its outcome is honest.

use std::time::Duration;

use tercet::CallError::{NotExecuted, OutcomeUnknown};
use tercet::{Config, NodeKey, Paths, ReferenceError, Remote, SessionError, UnknownReason};
use tokio::time::sleep;

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::{StoreRef, create_padding};

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);

#[tokio::test]
async fn calls_run_once_and_in_order_despite_loss_duplication_and_replay() {
    let [host, caller] = Peer::start_group().await;
    let jitter = Duration::from_millis(5);
    let conditions = Conditions { jitter, datagram_loss: 0.1, datagram_duplication: 0.3, ..Conditions::HEALTHY };
    caller.set_conditions_with(&host, conditions);
    let store = caller.connect_to(&host).await;
    let expected: Vec<u32> = (0..300).collect();
    for batch in expected.chunks(5) {
        // A large call travels over TCP, where the later datagrams can overtake it.
        let start_call =
            |&entry: &u32| store.append_padded(entry, create_padding(if entry % 101 == 100 { 500_000 } else { 600 }));
        futures_util::future::try_join_all(batch.iter().map(start_call)).await.unwrap();
    }
    caller.get_link_to(&host).replay_datagrams().await;
    host.assert_final_entries(&expected).await;
    store.append(0).await.unwrap();
}

#[tokio::test]
async fn lost_reply_is_unknown_and_the_call_is_not_repeated() {
    let [host, caller] = Peer::start_group().await;
    let store = caller.connect_to(&host).await;
    host.set_conditions_to(&caller, Conditions::CUT);
    let outcome = store.append(1).timeout(Duration::from_secs(1)).await;
    assert_matches!(outcome, Err(OutcomeUnknown(UnknownReason::Timeout { .. })));
    host.set_conditions_to(&caller, Conditions::HEALTHY);
    store.append(2).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2]);
}

#[tokio::test]
async fn received_calls_run_after_their_caller_is_killed() {
    let config = Config { lease_duration: Duration::from_secs(2), ..Config::default() };
    let [host, mut caller] = Peer::start_configured_group(config).await;
    let store = caller.connect_to(&host).await;
    let _calls = (store.wait_for_barrier(), store.append(1));
    wait_until("both calls arrive", || host.node.statistics().incoming_call_count == 2).await;
    caller.kill_node().await;
    wait_until("the lease ends", || host.node.statistics().session_count == 0).await;
    host.state.barrier.cancel();
    host.wait_for_entries(&[1]).await;
}

#[tokio::test]
async fn restarted_host_answers_for_nothing_of_its_earlier_incarnation() {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let [mut host, giver, recipient] = Peer::start_configured_group(Config { paths, ..Config::default() }).await;
        let store = giver.connect_to(&host).await;
        let certificate = store.issue_certificate(recipient.node.id()).await.unwrap();
        let restarted_host = host.restart_node().await;

        // The stateless reset ends the call before any timeout.
        let reset = ReferenceError::Session(SessionError::Reset);
        assert_eq!(store.append(1).await, Err(OutcomeUnknown(UnknownReason::BrokenReference(reset))));
        assert_matches!(store.append(2).await, Err(NotExecuted(_)));

        let new_store = giver.connect_to(&host).await;
        assert_ne!(new_store.object_id(), Some(certificate.object_id()));
        let gift: StoreRef = recipient.node.redeem(certificate);
        gift.append(3).await.unwrap_err();
        assert_eq!(gift.ready().await, Err(ReferenceError::HostRestarted));
        new_store.append(4).await.unwrap();
        if paths == Paths::Auto {
            giver.get_link_to(&restarted_host).replay_datagrams().await;
        }
        restarted_host.assert_final_entries(&[4]).await;
    }
}

#[tokio::test]
async fn refusal_by_a_restarted_host_does_not_prove_that_a_first_call_never_ran() {
    let [mut host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let call = recipient.run_unanswered_first_call(&host, &store).await;

    let restarted_host = host.restart_node().await;
    host.network.reset_connections();
    sleep(SHORT_TIMEOUT).await;
    restarted_host.set_conditions_to(&recipient, Conditions::HEALTHY);
    assert_matches!(call.await, Err(OutcomeUnknown(_)));
    restarted_host.assert_final_entries(&[]).await;
}

#[tokio::test]
async fn other_node_at_the_hosts_address_runs_nothing() {
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let [mut host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    let other_host = host.replace_node(NodeKey::generate()).await;
    let other_store = recipient.connect_to(&other_host).await;

    recipient.redeem_gift(&store).await.append(1).await.unwrap_err();
    store.append(2).timeout(SHORT_TIMEOUT).await.unwrap_err();
    other_store.append(3).await.unwrap();
    other_host.assert_final_entries(&[3]).await;
}

#[tokio::test]
async fn pauses_and_partitions_shorter_than_the_lease_lose_nothing() {
    let config = Config { lease_duration: Duration::from_secs(4), ..Config::default() };
    let [host, caller] = Peer::start_configured_group(config).await;
    let store = caller.connect_to(&host).await;
    let fault_duration = Duration::from_millis(2500);
    for (peer, entry) in [(&host, 1), (&caller, 2)] {
        let (pause, call) = (peer.pause_node().await, store.append(entry));
        sleep(fault_duration).await;
        drop(pause);
        call.await.unwrap();
    }
    caller.set_conditions_with(&host, Conditions::CUT);
    let call = store.append(3);
    sleep(fault_duration).await;
    caller.set_conditions_with(&host, Conditions::HEALTHY);
    call.await.unwrap();
    assert_eq!(host.get_entries(), [1, 2, 3]);
}

#[tokio::test]
async fn partition_longer_than_the_lease_breaks_references_permanently() {
    let config =
        Config { lease_duration: Duration::from_secs(2), certificate_ttl: Duration::from_secs(1), ..Config::default() };
    let [host, caller] = Peer::start_configured_group(config).await;
    let child = caller.connect_to(&host).await.create_child(1).await.unwrap();
    caller.set_conditions_to(&host, Conditions::HELD);
    assert_matches!(child.append(2).await, Err(OutcomeUnknown(UnknownReason::BrokenReference(_))));
    assert_matches!(wait_for("the reference breaks", child.closed()).await, ReferenceError::Session(_));
    wait_until("the child is dropped", || host.node.statistics().object_count == 1).await;

    caller.set_conditions_to(&host, Conditions::HEALTHY);
    assert_matches!(child.append(3).await, Err(NotExecuted(_)));
    host.assert_final_entries(&[1]).await;
}
