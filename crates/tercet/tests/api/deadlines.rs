//! Deadlines and cancellation, also of nested calls.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{ByteStream, CallError, Context, NestedCallError, RejectReason, Remote, UnknownReason, Value};

use crate::support::*;

const LONG_TIMEOUT: Duration = Duration::from_secs(600);

test_matrix!(
    late_timeout_moves_the_deadlines_of_the_handler_and_its_nested_call,
    timeout_that_is_fixed_before_the_call_reaches_the_handler,
    call_that_is_never_polled_runs,
    dropping_cancels_only_on_request,
    nested_call_has_the_deadline_of_its_parent,
    cancellation_reaches_nested_call_and_stops_further_ones,
    nested_failure_is_a_result_of_the_outer_call,
    late_timeout_moves_the_deadline_of_a_nested_call_that_is_not_polled,
    nested_call_can_be_pipelined,
    pipelined_nested_call_that_expires_neither_runs_nor_breaks_its_reference,
    cancellation_reaches_a_nested_call_that_was_pipelined,
    cancellation_reaches_a_held_nested_call_but_no_detached_one,
    abandoned_wait_does_not_detach_a_pipelined_nested_call,
    gift_depends_on_a_held_nested_call_that_its_context_has_cancelled,
    cancelling_a_refused_call_lets_gifts_proceed,
    cancellation_ends_the_read_of_a_nested_result,
);

#[tercet::interface]
trait Relay {
    async fn read_deadline(&self, context: Context, target: ServiceRef, timeout: Option<Duration>) -> Option<Duration> {
        let call = target.with_context(&context).inspect_context();
        timeout.into_iter().fold(call, tercet::Call::timeout).await.unwrap().1
    }

    async fn wait_for_cancellation(&self, context: Context, target: ServiceRef) {
        let nested = target.with_context(&context);
        nested.wait_for_cancellation().await.unwrap_err();
        if nested.append(2).await == Err(CallError::NotExecuted(RejectReason::Cancelled)) {
            target.append(3).await.unwrap();
        }
    }

    /// Returns the remaining time when it starts, and after its deadline has passed `LONG_TIMEOUT / 2`.
    async fn wait_for_later_deadline(&self, context: Context, log: ServiceRef) -> [Option<Duration>; 2] {
        let get_remaining = || context.deadline().map(|deadline| deadline - Instant::now());
        let initial = get_remaining();
        log.append(1).await.unwrap();
        while get_remaining().is_some_and(|remaining| remaining < LONG_TIMEOUT / 2) && !context.is_cancelled() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        [initial, get_remaining()]
    }

    async fn forward_wait(&self, context: Context, next: RelayRef, log: ServiceRef) -> [Option<Duration>; 2] {
        next.with_context(&context).wait_for_later_deadline(log).await.unwrap()
    }

    async fn forward_wait_without_polling(
        &self,
        context: Context,
        next: RelayRef,
        log: ServiceRef,
    ) -> Option<Duration> {
        let call = next.with_context(&context).wait_for_later_deadline(log);
        next.as_reference().describe().timeout(LONG_TIMEOUT).await.unwrap();
        call.await.unwrap()[1]
    }

    async fn append_to_child(&self, context: Context, target: ServiceRef) -> Result<usize, NestedCallError> {
        let child = target.with_context(&context).create_child().pipeline();
        Ok(child.append(1).await?)
    }

    async fn return_after_cancellation(&self, context: Context, log: ServiceRef) -> ServiceRef {
        log.append(1).await.unwrap();
        context.cancelled().await;
        log.append(2).await.unwrap();
        log
    }

    async fn wait_for_pipeline(&self, context: Context, next: RelayRef, log: ServiceRef) {
        let pipelined = next.with_context(&context).return_after_cancellation(log).pipeline();
        _ = pipelined.ready().await;
    }

    /// Holds one nested call without polling it and detaches another. Logs 3 if the first cannot be detached later.
    async fn hold_nested_call(&self, context: Context, held: ServiceRef, detached: ServiceRef) {
        let call = held.with_context(&context).wait_for_cancellation();
        detached.with_context(&context).wait_for_cancellation().detach().unwrap();
        held.read_log().await.unwrap();
        if call.detach() == Err(CallError::OutcomeUnknown(UnknownReason::Cancelled)) {
            held.append(3).await.unwrap();
        }
    }

    /// Gives `target` away while it holds a cancelled call that has expired. Logs whether the gift worked to `barrier`.
    async fn give_behind_held_call(&self, context: Context, target: ServiceRef, barrier: ServiceRef) {
        target.append_after_permit(1).detach().unwrap();
        let _call = target.with_context(&context).with_timeout(Duration::from_millis(500)).append(2);
        barrier.append(7).await.unwrap();
        context.cancelled().await;
        barrier.append_after_permit(8).await.unwrap();
        let result = ServiceRef::new(context.node(), Server::default()).append_to(target, 3).await.unwrap();
        barrier.append(result.is_ok().into()).await.unwrap();
    }

    /// Returns the result of a call after the host has refused a pipelined one.
    async fn abandon_pipeline(&self, context: Context, target: ServiceRef) -> Result<usize, NestedCallError> {
        let nested = target.with_context(&context);
        let (mut call, _pipelined) = nested.as_reference().call_dynamic_pipelined("unknown", Value::Map(Vec::new()));
        call.abandon_wait();
        Ok(target.append(2).await?)
    }

    /// Returns the result of a call after the host has refused a pipelined one whose `Call` was dropped.
    async fn drop_pipeline(&self, context: Context, target: ServiceRef, has_context: bool) -> Option<usize> {
        let nested = if has_context { target.with_context(&context) } else { target };
        let (call, _pipelined) = nested.as_reference().call_dynamic_pipelined("unknown", Value::Map(Vec::new()));
        drop(call);
        nested.append(2).await.ok()
    }

    /// Drops two pipelined calls together, of which the host refuses the one at `refused_index`. Returns which later
    /// operations succeed: two calls and a gift with the context, and a call without it.
    async fn drop_pipelines(&self, context: Context, target: ServiceRef, refused_index: usize) -> [bool; 4] {
        let nested = target.with_context(&context);
        let start_call = |index| {
            let method = if index == refused_index { "unknown" } else { "$describe" };
            nested.as_reference().call_dynamic_pipelined(method, Value::Map(Vec::new()))
        };
        drop([0, 1].map(start_call));
        let (early_call, late_call) = (nested.append(1).await, nested.append(2).await);
        let gift = nested.issue_certificate(context.caller()).await;
        [early_call.is_ok(), late_call.is_ok(), gift.is_ok(), target.append(3).await.is_ok()]
    }

    /// Returns the result of a call after the pipelined reference has reported the refusal of its dropped call.
    async fn fall_back(&self, context: Context, target: ServiceRef, awaits_ready: bool) -> Option<usize> {
        let nested = target.with_context(&context);
        let pipelined = nested.as_reference().call_dynamic_pipelined("unknown", Value::Map(Vec::new())).1;
        match awaits_ready {
            true => _ = pipelined.ready().await.unwrap_err(),
            false => _ = pipelined.cast::<ServiceRef>().append(1).await.unwrap_err(),
        }
        nested.append(2).await.ok()
    }

    /// Never waits. Logs whether it has seen its cancellation within 20 s.
    async fn block_until_cancelled(&self, context: Context, log: ServiceRef) {
        let start = Instant::now();
        log.append(7).detach().unwrap();
        while !context.is_cancelled() && start.elapsed() < Duration::from_secs(20) {
            std::thread::sleep(Duration::from_millis(1));
        }
        log.append(context.is_cancelled().into()).detach().unwrap();
    }

    async fn open_quiet_stream(&self) -> ByteStream {
        ByteStream::from_stream(futures_util::stream::pending())
    }

    async fn read_quiet_stream(&self, context: Context, next: RelayRef, log: ServiceRef) {
        let stream = next.with_context(&context).open_quiet_stream().await.unwrap();
        log.append(1).await.unwrap();
        read_to_end(stream).await.unwrap_err();
        log.append(2).await.unwrap();
    }

    /// Returns the result of a call through a gift, after a pipelined call has expired behind a blocked one. The gift
    /// waits for a permit of `barrier`, since a host keeps a call that a redeemed gift waits for.
    async fn expire_pipeline(
        &self,
        context: Context,
        target: ServiceRef,
        barrier: ServiceRef,
        keeps_call: bool,
    ) -> Result<usize, NestedCallError> {
        target.append_after_permit(1).detach()?;
        let call = target.with_context(&context).with_timeout(Duration::from_millis(100)).take_reference();
        let (pipelined, call) = (call.pipeline(), keeps_call.then_some(call));
        pipelined.closed().await;
        drop(call);
        // This gift is usually made before the host reports the drop, so it needs the call's dependency release.
        let certificate = target.issue_certificate(context.node().id()).await.unwrap();
        barrier.append_after_permit(0).await?;
        context.node().redeem::<ServiceRef>(certificate).append(3).await?;
        Ok(ServiceRef::new(context.node(), Server::default()).append_to(target, 2).await?.unwrap())
    }

    async fn panic(&self, target: ServiceRef) -> Result<(), NestedCallError> {
        Ok(target.panic(false).await?)
    }
}

impl Relay for () {}

#[track_caller]
fn assert_near(remaining: Option<Duration>, timeout: Duration) {
    assert!(remaining.is_some_and(|remaining| (timeout / 2..=timeout).contains(&remaining)), "{remaining:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn handler_always_sees_a_deadline() -> Result<()> {
    let (client, host) = start_pair().await;
    let call_timeout = client.config().call_timeout;
    let call_count = if cfg!(debug_assertions) { 8_000 } else { 1_000_000 };
    let tasks = (0..16).map(|_| {
        let service = host.service.clone();
        tokio::spawn(async move {
            for _ in 0..call_count / 16 {
                let (_, remaining) = service.inspect_context().timeout(LONG_TIMEOUT).await.unwrap();
                assert_near(remaining, if remaining > Some(call_timeout) { LONG_TIMEOUT } else { call_timeout });
            }
        })
    });
    try_join_all(tasks).await?;
    Ok(())
}

async fn late_timeout_moves_the_deadlines_of_the_handler_and_its_nested_call() -> Result<()> {
    let (client, host) = start_pair().await;
    let relay = RelayRef::new(&client, ());
    let call = relay.forward_wait(RelayRef::new(&client, ()), host.service.clone());
    host.server.wait_for_log(&[1]).await;
    let [initial, last] = call.timeout(LONG_TIMEOUT).await?;
    assert_near(initial, client.config().call_timeout);
    assert_near(last, LONG_TIMEOUT);

    let call = relay.forward_wait(RelayRef::new(&client, ()), host.service.clone());
    host.server.wait_for_log(&[1, 1]).await;
    assert_eq!(call.timeout(Duration::MAX).await?[1], None);
    Ok(())
}

async fn timeout_that_is_fixed_before_the_call_reaches_the_handler() -> Result<()> {
    let (_client, host) = start_pair().await;
    let call = host.service.with_timeout(LONG_TIMEOUT).inspect_context();
    host.service.append(1).await?;
    assert_near(call.await?.1, LONG_TIMEOUT);
    assert_eq!(host.service.with_timeout(Duration::MAX).inspect_context().await?.1, None);
    Ok(())
}

async fn call_that_is_never_polled_runs() -> Result<()> {
    let (_client, host) = start_pair().await;
    let _call = host.service.wait_for_cancellation();
    host.server.wait_for_log(&[0]).await;
    Ok(())
}

async fn dropping_cancels_only_on_request() -> Result<()> {
    let (_client, host) = start_pair().await;
    let service = host.service.with_timeout(LONG_TIMEOUT);
    let call = service.wait_for_cancellation().cancel_on_drop();
    host.server.wait_for_log(&[0]).await;
    drop(call);
    assert_eq!(service.read_log().await?, [0, 1]);

    let child = service.create_child().await?;
    drop(service.wait_for_cancellation());
    host.server.wait_for_log(&[0, 1, 0]).await;
    child.append(1).await?;
    assert_eq!(*host.server.log.lock().unwrap(), [0, 1, 0]);
    Ok(())
}

async fn nested_call_has_the_deadline_of_its_parent() -> Result<()> {
    let (client, host) = start_pair().await;
    let relay = RelayRef::new(&client, ());
    for timeout in [None, Some(10 * LONG_TIMEOUT)] {
        assert_near(relay.with_timeout(LONG_TIMEOUT).read_deadline(host.service.clone(), timeout).await?, LONG_TIMEOUT);
    }
    assert_eq!(relay.with_timeout(Duration::MAX).read_deadline(host.service.clone(), None).await?, None);
    Ok(())
}

async fn cancellation_reaches_nested_call_and_stops_further_ones() -> Result<()> {
    let (client, host) = start_pair().await;
    let call = RelayRef::new(&client, ()).with_timeout(LONG_TIMEOUT).wait_for_cancellation(host.service.clone());
    host.server.wait_for_log(&[0]).await;
    call.cancel();
    host.server.wait_for_log(&[0, 1, 3]).await;
    Ok(())
}

async fn nested_failure_is_a_result_of_the_outer_call() -> Result<()> {
    let (client, host) = start_pair().await;
    let relay = RelayRef::new(&client, ());
    let error = relay.panic(host.service.clone()).await?.unwrap_err();
    assert!(error.may_have_executed() && !error.is_reference_broken(), "{error:?}");
    assert_contains(&error, "requested panic");
    assert!(!anyhow::Error::from(error).chain().any(|cause| cause.is::<CallError>()));

    let broken = host.service.take_reference().pipeline();
    broken.closed().await;
    let error = relay.panic(broken).await?.unwrap_err();
    assert!(!error.may_have_executed() && error.is_reference_broken(), "{error:?}");
    Ok(())
}

async fn late_timeout_moves_the_deadline_of_a_nested_call_that_is_not_polled() -> Result<()> {
    let (client, host) = start_pair().await;
    let call =
        RelayRef::new(&client, ()).forward_wait_without_polling(RelayRef::new(&client, ()), host.service.clone());
    host.server.wait_for_log(&[1]).await;
    assert_near(call.timeout(LONG_TIMEOUT).await?, LONG_TIMEOUT);
    Ok(())
}

async fn nested_call_can_be_pipelined() -> Result<()> {
    let (client, host) = start_pair().await;
    assert_eq!(RelayRef::new(&client, ()).append_to_child(host.service).await?, Ok(1));
    Ok(())
}

async fn cancellation_reaches_a_nested_call_that_was_pipelined() -> Result<()> {
    let (client, host) = start_pair().await;
    let relay = RelayRef::new(&client, ()).with_timeout(LONG_TIMEOUT);
    let call = relay.wait_for_pipeline(RelayRef::new(&client, ()), host.service.clone());
    host.server.wait_for_log(&[1]).await;
    assert_eq!(host.service.read_log().await?, [1]);
    call.cancel();
    host.server.wait_for_log(&[1, 2]).await;
    Ok(())
}

async fn cancellation_reaches_a_held_nested_call_but_no_detached_one() -> Result<()> {
    let (client, held, detached) = start_triple().await;
    let relay = RelayRef::new(&client, ()).with_timeout(LONG_TIMEOUT);
    let call = relay.hold_nested_call(held.service.clone(), detached.service.clone());
    held.server.wait_for_log(&[0]).await;
    detached.server.wait_for_log(&[0]).await;
    call.cancel();
    held.server.wait_for_log(&[0, 1, 3]).await;
    assert_eq!(*detached.server.log.lock().unwrap(), [0]);
    Ok(())
}

async fn abandoned_wait_does_not_detach_a_pipelined_nested_call() -> Result<()> {
    let (client, host) = start_pair().await;
    assert_eq!(RelayRef::new(&client, ()).abandon_pipeline(host.service.clone()).await?, Ok(1));
    Ok(())
}

#[tokio::test]
async fn dropped_nested_call_that_was_pipelined_is_not_skipped() {
    for has_context in [false, true] {
        let (client, host) = start_pair().await;
        let length = RelayRef::new(&client, ()).drop_pipeline(host.service, has_context).await.unwrap();
        assert_eq!(length, None, "a later call ran without the dropped call, has_context = {has_context}");
    }
}

async fn gift_depends_on_a_held_nested_call_that_its_context_has_cancelled() -> Result<()> {
    let (client, host, barrier) = start_triple().await;
    let call = RelayRef::new(&client, ()).give_behind_held_call(host.service.clone(), barrier.service.clone());
    barrier.server.wait_for_log(&[7]).await;
    call.cancel();
    wait_until(|| host.node.statistics().counters.calls_expired == 1).await;
    barrier.server.permits.add_permits(1);
    host.server.permits.add_permits(1);
    wait_until(|| barrier.server.log.lock().unwrap().len() == 3).await;
    assert_eq!(*barrier.server.log.lock().unwrap(), [7, 8, 0]);
    Ok(())
}

async fn cancelling_a_refused_call_lets_gifts_proceed() -> Result<()> {
    let (giver, host, recipient) = start_triple().await;
    let call = host.service.echo(generate_bytes(giver.config().max_message_bytes + 1));
    call.cancel();
    call.cancel();
    assert_eq!(recipient.service.append_to(host.service.clone(), 1).await?, Ok(1));
    drop(call);
    assert_eq!(host.service.append(2).await?, 2);
    Ok(())
}

async fn cancellation_ends_the_read_of_a_nested_result() -> Result<()> {
    let (client, host) = start_pair().await;
    let relay = RelayRef::new(&client, ()).with_timeout(Duration::MAX);
    let call = relay.read_quiet_stream(RelayRef::new(&client, ()), host.service.clone());
    host.server.wait_for_log(&[1]).await;
    call.cancel();
    host.server.wait_for_log(&[1, 2]).await;
    Ok(())
}

async fn pipelined_nested_call_that_expires_neither_runs_nor_breaks_its_reference() -> Result<()> {
    for keeps_call in [false, true] {
        let (client, host) = start_pair().await;
        host.service.store_reference(host.service.clone()).await?;
        let barrier = std::sync::Arc::new(Server::default());
        let barrier_reference = ServiceRef::new(&client, barrier.clone());
        let call = RelayRef::new(&client, ()).expire_pipeline(host.service.clone(), barrier_reference, keeps_call);
        wait_until(|| host.node.statistics().counters.calls_expired == 1).await;
        barrier.permits.add_permits(1);
        host.server.permits.add_permits(1);
        assert_eq!(call.await?, Ok(3));
        assert!(host.server.stored.lock().unwrap().is_some(), "keeps_call = {keeps_call}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn handler_sees_its_cancellation_before_its_first_wait() -> Result<()> {
    let (client, host) = start_pair().await;
    let call = RelayRef::new(&client, ()).block_until_cancelled(host.service.clone());
    host.server.wait_for_log(&[7]).await;
    call.cancel();
    wait_until(|| host.server.log.lock().unwrap().len() == 2).await;
    assert_eq!(*host.server.log.lock().unwrap(), [7, 1]);
    Ok(())
}

#[tokio::test]
async fn dropped_nested_call_that_was_pipelined_stops_only_the_later_calls_of_its_handler() {
    let (client, host) = start_pair().await;
    let (relay, failed) = (RelayRef::new(&client, ()), [false, false, false, true]);
    for (refused_index, expected) in [(0, failed), (1, failed), (2, [true; 4])] {
        let outcomes = relay.drop_pipelines(host.service.clone(), refused_index).await;
        assert_eq!(outcomes, Ok(expected), "refused_index = {refused_index}");
    }
}

#[tokio::test]
async fn nested_calls_proceed_once_the_pipelined_reference_has_reported_its_failure() {
    for awaits_ready in [false, true] {
        let (client, host) = start_pair().await;
        assert_eq!(RelayRef::new(&client, ()).fall_back(host.service, awaits_ready).await, Ok(Some(1)));
    }
}
