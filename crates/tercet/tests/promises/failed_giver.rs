//! A confirmed gift does not wait for a giver that has died or paused.

use std::time::Duration;

use tercet::{ByteStream, Config, Remote};

use crate::network::Conditions;
use crate::peer::{Peer, wait_until};
use crate::store::{MIB, StoreRef};

/// Lets `make_calls` call the host, which answers nothing, and gives the reference. Then pauses the giver, and requires
/// that a call through the gift succeeds long before the giver's lease or calls time out.
async fn check_gift_behind<T>(config: Config, make_calls: impl AsyncFnOnce(&Peer, &StoreRef) -> T) -> Peer {
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    host.set_conditions_to(&giver, Conditions::CUT);
    let _calls = make_calls(&giver, &store).await;
    let gift = recipient.redeem_gift(&store).await;
    gift.ready().await.unwrap();
    let _pause = giver.pause_node().await;
    gift.append(1).timeout(Duration::from_secs(15)).await.unwrap();
    host
}

#[tokio::test]
async fn detached_calls_with_large_results() {
    let make_calls = async |_: &Peer, store: &StoreRef| [(); 48].map(|()| store.read_bytes(MIB as u32).detach());
    let host = check_gift_behind(Config::default(), make_calls).await;
    assert_eq!(host.get_entries(), [&[MIB as u32; 48][..], &[1]].concat());
}

#[tokio::test]
async fn unacknowledged_results_beyond_the_limit() {
    let make_calls = async |_: &Peer, store: &StoreRef| [(); 100].map(|()| store.read_bytes(MIB as u32));
    let host = check_gift_behind(Config::default(), make_calls).await;
    assert_eq!(host.get_entries().len(), 101);
    let limit = host.node.config().max_buffered_bytes_per_peer + MIB as usize;
    wait_until("the excess is freed", || host.node.statistics().buffered_bytes <= limit).await;
}

#[tokio::test]
async fn concurrent_calls_at_their_limit() {
    let config = Config { max_concurrent_calls_per_peer: 2, ..Config::default() };
    check_gift_behind(config, async |_, store| [(); 4].map(|()| store.read_bytes_after_barrier(0))).await;
}

#[tokio::test]
async fn several_open_uploads() {
    let start_upload = |store: &StoreRef| {
        let (writer, stream) = ByteStream::pipe();
        (writer, store.upload(stream))
    };
    let host = check_gift_behind(Config::default(), async |_, store| [store; 8].map(start_upload)).await;
    assert_eq!(host.state.upload_results.lock().iter().filter(|result| result.is_err()).count(), 8);
}

#[tokio::test]
async fn handler_that_calls_the_giver_back() {
    let make_call = async |giver: &Peer, store: &StoreRef| [store.append_through(giver.connect_to(giver).await, 2)];
    check_gift_behind(Config::default(), make_call).await;
}

#[tokio::test]
async fn handler_that_waits_for_the_givers_cancellation() {
    check_gift_behind(Config::default(), async |_, store| [store.wait_for_cancellation()]).await;
}
