//! Planned restarts that overlap gifts, revocations and further processes.

use std::cell::Cell;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use futures_util::future::join_all;
use tercet::*;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{Instant, sleep};

use crate::host::*;

struct RecipientNode {
    node: Node,
    reference: RecipientRef,
    gifts: UnboundedReceiver<CounterRef>,
}

impl RecipientNode {
    async fn start(giver: &Node) -> Self {
        let builder = Node::builder().listen(([127, 0, 0, 1], 0).into()).config(giver.config().clone());
        let (node, (sender, gifts)) = (builder.start().await.unwrap(), unbounded_channel());
        let uri = node.publish("recipient", &RecipientRef::new(&node, sender)).unwrap();
        Self { reference: giver.connect(&uri).await.unwrap(), node, gifts }
    }

    async fn give_counter(&mut self, counter: CounterRef) -> CounterRef {
        self.reference.accept(counter).await.unwrap();
        self.gifts.recv().await.unwrap()
    }
}

/// Repeats one kind of gift of the counter with `key`, and checks that each call runs once and in order.
async fn give_until_ended(giver: Node, counter: CounterRef, key: u64, has_record: bool, has_ended: &Cell<bool>) {
    let (mut recipient, mut total) = (RecipientNode::start(&giver).await, 0);
    while !has_ended.get() {
        let source = if key % 8 < 2 { counter.open_sibling(key).pipeline() } else { counter.clone() };
        (0..3).for_each(|_| source.add(1).detach().unwrap());
        let (revocable, revoker) = source.revocable();
        let gift = match key % 8 {
            0 | 2 => recipient.give_counter(source).await,
            3 if has_record => recipient.give_counter(source.lazy()).await,
            4 => {
                let certificate = source.issue_certificate(recipient.node.id()).await.unwrap();
                let gifts: [CounterRef; 2] = [(); 2].map(|()| recipient.node.redeem(certificate.clone()));
                let results = join_all(gifts.iter().map(Remote::ready)).await;
                assert!(results[0].is_ok() != results[1].is_ok(), "{results:?}");
                gifts[usize::from(results[0].is_err())].clone()
            }
            _ => recipient.give_counter(revocable).await,
        };
        total += 4;
        assert_eq!(gift.add(1).await, Ok(total), "key {key}");
        if matches!(key % 8, 1 | 5 | 6) {
            assert_eq!(revoker.revoke().await, Ok(()), "key {key}");
            let result = gift.add(1000).await;
            assert!(matches!(result, Err(CallError::NotExecuted(_))), "key {key}: {result:?}");
        }
    }
    assert_eq!(counter.get().await, Ok(total), "key {key}");
}

async fn restart_during_gifts(has_record: bool) {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let open_counter = async |key| {
        let paths = if key < 8 { Paths::default() } else { Paths::TcpOnly };
        let giver = Node::builder().config(Config { paths, ..Config::default() }).start().await.unwrap();
        let counter = host.connect(&giver).await.open(key).await.unwrap();
        (giver, counter)
    };
    let (holders, has_ended) = (join_all((0..16).map(open_counter)).await, Cell::new(false));
    let loads = holders.into_iter().zip(0..);
    let loads = loads.map(|((giver, counter), key)| give_until_ended(giver, counter, key, has_record, &has_ended));
    let restarts = async {
        for index in 0..6 {
            sleep(Duration::from_millis(index % 3 * 50)).await;
            std::fs::write(host.get_path("config.toml"), format!("max_partitions = {}", 1 + index % 2)).unwrap();
            if has_record {
                host.take_over().await;
            } else {
                host.stop_for_restart().await;
                host.resume().await;
            }
        }
        has_ended.set(true);
    };
    tokio::join!(join_all(loads), restarts);
}

#[tokio::test]
async fn gifts_promises_and_revocations_continue_across_takeovers() {
    restart_during_gifts(true).await;
}

#[tokio::test]
async fn gifts_promises_and_revocations_continue_across_closed_ports() {
    restart_during_gifts(false).await;
}

#[tokio::test]
async fn successor_accepts_the_certificates_that_its_predecessor_has_issued_itself() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let (client, recipient) = (start_node().await, start_node().await);
    let store = host.connect(&client).await;
    let [used, unused] = [(); 2].map(|()| store.issue_gift(1, recipient.id()));
    let (used, unused) = (used.await.unwrap(), unused.await.unwrap());
    assert_eq!(recipient.redeem::<CounterRef>(used.clone()).add(1).await, Ok(1));
    host.take_over().await;
    assert_eq!(recipient.redeem::<CounterRef>(unused.clone()).add(1).await, Ok(2));
    for certificate in [used, unused] {
        recipient.redeem::<CounterRef>(certificate).ready().await.unwrap_err();
    }
}

#[tokio::test]
async fn concurrent_successors_take_over_in_turn() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    for _ in 0..3 {
        let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
        let mut successors = Vec::from_iter((0..3).map(|_| host.create_command("").spawn().unwrap()));
        for line in join_all(successors.iter_mut().map(read_line)).await {
            assert_eq!(line, host.uri.expose());
        }
        let id = recipient.redeem::<CounterRef>(certificate).get_process_id().await.unwrap();
        host.process = successors.into_iter().find(|successor| successor.id() == Some(id));
    }
}

#[tokio::test]
async fn silent_connections_do_not_delay_a_restart() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let (_holder, counter) = host.open_counter(1).await;
    let directory = std::fs::File::open(host.get_path("tercet")).unwrap();
    let path = format!("/proc/self/fd/{}/handover", directory.as_raw_fd());
    let _connections = [(); 8].map(|()| UnixStream::connect(&path).unwrap());
    let restart = async {
        host.stop_for_restart().await;
        host.resume().await;
    };
    assert_eq!(count_unknown_calls(&counter, restart).await, 0);
}

#[tokio::test]
async fn grant_keeps_its_methods_and_its_lifetime() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let restricted = counter.restrict(Grant::new().methods(["get"]).lifetime(Duration::from_secs(3)));
    let [early, late, expired] = [(); 3].map(|()| restricted.issue_certificate(recipient.id()));
    let (early, late, expired) = (early.await.unwrap(), late.await.unwrap(), expired.await.unwrap());
    let (start, early) = (Instant::now(), recipient.redeem::<CounterRef>(early));
    early.ready().await.unwrap();
    host.take_over().await;
    host.take_over().await;
    let gifts = [early, recipient.redeem(late)];
    for gift in &gifts {
        assert_eq!(gift.get().await, Ok(0));
        assert_matches!(gift.add(1).await, Err(CallError::NotExecuted(RejectReason::NotGranted { .. })));
    }
    host.take_over().await;
    tokio::time::sleep_until(start + Duration::from_millis(3050)).await;
    for gift in gifts.into_iter().chain([recipient.redeem(expired)]) {
        assert_matches!(gift.get().await, Err(CallError::NotExecuted(_)));
        assert_eq!(gift.closed().await, ReferenceError::GiftExpired);
    }
}

#[tokio::test]
async fn holder_that_shuts_down_during_the_pause_delivers_its_detached_calls_and_its_gift() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let (giver, counter) = host.open_counter(1).await;
    let mut recipient = RecipientNode::start(&giver).await;
    host.stop_for_restart().await;
    wait_for_state(&counter, ReferenceState::Restoring).await;
    (0..3).for_each(|_| counter.add(1).detach().unwrap());
    recipient.reference.accept(counter).detach().unwrap();
    let (report, ()) = tokio::join!(giver.shutdown_within(TIMEOUT), host.resume());
    assert!(report.is_clean(), "{report:?}");
    assert_eq!(recipient.gifts.recv().await.unwrap().add(1).await, Ok(4));
}

#[tokio::test]
async fn calls_and_gifts_behind_an_interrupted_handler_never_run() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let [(giver, awaited), (_holder, detached)] = [host.open_counter(1).await, host.open_counter(2).await];
    let mut recipient = RecipientNode::start(&giver).await;
    let calls = (awaited.sleep(TIMEOUT), awaited.add(1));
    let (gift, certificate) =
        (recipient.give_counter(awaited.clone()).await, awaited.issue_certificate(recipient.node.id()).await);
    let gift_call = gift.add(10);
    detached.hang().detach().unwrap();
    // A call that is still unsent at the suspension would run at the successor.
    wait_until(|| std::fs::read_to_string(host.get_path("2")).unwrap() == "100").await;
    host.take_over().await;
    assert_matches!((calls.0.await, calls.1.await), (Err(CallError::OutcomeUnknown(_)), Err(_)));
    gift_call.await.unwrap_err();
    gift.add(10).await.unwrap_err();
    recipient.node.redeem::<CounterRef>(certificate.unwrap()).add(10).await.unwrap_err();
    assert_matches!(detached.add(1).await, Err(CallError::NotExecuted(_)));
    assert_eq!((awaited.get().await, host.open_counter(2).await.1.get().await), (Ok(0), Ok(100)));
}

#[tokio::test]
async fn holder_that_is_paused_across_two_takeovers_continues_and_revokes() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let (uri, recipient) = (host.uri.clone(), start_node().await);
    let (certificate_sender, certificate) = tokio::sync::oneshot::channel();
    let ((resume_sender, resumption), recipient_id) = (std::sync::mpsc::channel(), recipient.id());
    let run_holder = async move {
        let counter = start_node().await.connect::<StoreRef>(&uri).await.unwrap().open(1).await.unwrap();
        assert_eq!(counter.add(1).await, Ok(1));
        let (revocable, revoker) = counter.revocable();
        certificate_sender.send(revocable.issue_certificate(recipient_id).await.unwrap()).unwrap();
        // This blocks the node's only thread.
        let () = resumption.recv().unwrap();
        revoker.revoke().await.unwrap();
        read_after_restart(&counter).await
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let holder = tokio::task::spawn_blocking(move || runtime.block_on(run_holder));
    let certificate = certificate.await.unwrap();
    host.take_over().await;
    host.take_over().await;
    let gift: CounterRef = recipient.redeem(certificate);
    assert_eq!(gift.add(1).await, Ok(2));
    resume_sender.send(()).unwrap();
    assert_eq!(holder.await.unwrap(), Ok(2));
    assert_eq!(gift.closed().await, ReferenceError::Revoked);
}
