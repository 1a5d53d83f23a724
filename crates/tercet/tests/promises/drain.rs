//! A host that drains and then shuts down fails no gift that was made before, and loses no reply in silence.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use tercet::{Node, Remote};
use tokio::time::sleep;

use crate::network::Conditions;
use crate::peer::{Peer, publish_store, wait_for};
use crate::store::StoreRef;

const RECIPIENT_COUNT: usize = 4;
const ROUND_COUNT: usize = if cfg!(debug_assertions) { 100 } else { 500 };

#[tercet::interface]
trait Recipient {
    /// Returns whether a call through `store` succeeds. A call in the first message would delay the drain by itself.
    #[concurrent]
    async fn use_gift(&self, store: StoreRef) -> bool {
        store.ready().await.is_ok() && store.append(1).await.is_ok()
    }
}

impl Recipient for () {}

async fn start_node() -> Node {
    Node::builder().listen(([127, 0, 0, 1], 0).into()).start().await.unwrap()
}

/// `select_gift` makes a gift from the giver's reference. Returns the number of failed gifts.
async fn count_failed_gifts(select_gift: fn(&StoreRef) -> StoreRef) -> usize {
    let (giver, recipients) = (start_node().await, join_all([(); RECIPIENT_COUNT].map(|()| start_node())).await);
    let uris: Vec<_> = recipients
        .iter()
        .map(|recipient| recipient.publish("recipient", &RecipientRef::new(recipient, ())).unwrap())
        .collect();
    let inboxes: Vec<RecipientRef> = try_join_all(uris.iter().map(|uri| giver.connect(uri))).await.unwrap();
    let mut failure_count = 0;
    for round in 0..ROUND_COUNT {
        let host = start_node().await;
        let store: StoreRef = giver.connect(&publish_store(&host).0).await.unwrap();
        let inboxes = &inboxes[..=round % RECIPIENT_COUNT];
        let calls: Vec<_> = inboxes.iter().map(|inbox| inbox.use_gift(select_gift(&store))).collect();
        // Without a wake-up to wait for, the shutdown follows the first moment at which the host seems drained.
        let drain = async {
            while host.drain().now_or_never().is_none() {
                tokio::task::yield_now().await;
            }
        };
        wait_for("the host drains", drain).await;
        host.shutdown().await;
        failure_count += try_join_all(calls).await.unwrap().into_iter().filter(|has_run| !has_run).count();
    }
    failure_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn drain_waits_for_the_redemption_of_earlier_gifts() {
    assert_eq!(count_failed_gifts(StoreRef::clone).await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn drain_waits_for_earlier_gifts_of_promises() {
    assert_eq!(count_failed_gifts(|store| store.create_child(0).pipeline()).await, 0);
}

#[tokio::test]
async fn shutdown_reports_a_reply_that_was_not_acknowledged() {
    let [caller, host] = Peer::start_group().await;
    let store = caller.connect_to(&host).await;
    host.set_conditions_to(&caller, Conditions::CUT);
    let call = store.append(1);
    host.wait_for_entries(&[1]).await;
    assert!(!host.node.shutdown_within(Duration::from_millis(200)).await.is_clean());
    drop(call);
}

#[tokio::test]
async fn drain_waits_for_earlier_replies_but_not_for_a_gap_between_later_ones() {
    let [caller, host] = Peer::start_group().await;
    let store = caller.connect_to(&host).await;
    wait_for("the holder reports its certificates", host.node.drain()).await;
    host.set_conditions_to(&caller, Conditions::HELD);
    let call = store.append(0);
    host.wait_for_entries(&[0]).await;
    assert!(tokio::time::timeout(Duration::from_millis(200), host.node.drain()).await.is_err());

    host.set_conditions_with(&caller, Conditions { delay: Duration::from_millis(200), ..Conditions::HEALTHY });
    let call_steadily = async {
        loop {
            store.append(1).detach().unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = wait_for("the host drains", sleep(Duration::from_secs(1)).then(|()| host.node.drain())) => call.await.unwrap(),
        () = call_steadily => {}
    }
}
