//! Order, timeouts, cancellation and the handler's context.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{RejectReason, Remote, UnknownReason};

use crate::support::*;

test_matrix!(
    calls_run_in_call_order_not_poll_order,
    dropped_and_detached_calls_run,
    waiting_handler_blocks_only_its_reference,
    concurrent_methods_start_in_order_and_overlap,
    context_has_caller_and_deadline,
    timeout_is_unknown_and_signals_handler,
    cancel_signals_running_and_queued_handlers,
    messages_of_all_sizes_arrive_intact,
    full_queue_refuses_until_writable,
    many_tasks_share_one_reference,
    calls_start_on_threads_outside_the_runtime,
);

async fn calls_run_in_call_order_not_poll_order() -> Result<()> {
    let (client, host) = start_pair().await;
    for service in [host.service, ServiceRef::new(&client, Server::default())] {
        let calls: Vec<_> = (0..500).map(|entry| service.clone().append(entry)).collect();
        for (index, call) in calls.into_iter().enumerate().rev() {
            assert_eq!(call.await?, index + 1);
        }
        assert_eq!(service.read_log().await?, Vec::from_iter(0..500));
    }
    Ok(())
}

async fn dropped_and_detached_calls_run() -> Result<()> {
    let (_client, host) = start_pair().await;
    drop(host.service.append(1));
    host.service.append(2).detach()?;
    assert_eq!(host.service.read_log().await?, [1, 2]);
    Ok(())
}

async fn waiting_handler_blocks_only_its_reference() -> Result<()> {
    let (client, host) = start_pair().await;
    let other = connect(&client, &host.node, &ServiceRef::new(&host.node, host.server.clone())).await;
    host.service.append_after_permit(1).detach()?;
    let blocked = host.service.append(2);
    other.append(3).await?;
    host.server.permits.add_permits(1);
    blocked.await?;
    assert_eq!(other.read_log().await?, [3, 1, 2]);
    Ok(())
}

async fn concurrent_methods_start_in_order_and_overlap() -> Result<()> {
    let (_client, host) = start_pair().await;
    let calls: Vec<_> = (0..100).map(|entry| host.service.append_then_wait(entry)).collect();
    assert_eq!(host.service.read_log().await?, Vec::from_iter(0..100));
    host.server.permits.add_permits(100);
    try_join_all(calls).await?;
    Ok(())
}

async fn context_has_caller_and_deadline() -> Result<()> {
    let (client, host) = start_pair().await;
    let (caller, remaining) = host.service.inspect_context().await?;
    assert_eq!(caller, client.id());
    assert!((1..=30).contains(&remaining.unwrap().as_secs()), "{remaining:?}");
    Ok(())
}

async fn timeout_is_unknown_and_signals_handler() -> Result<()> {
    let (_client, host) = start_pair().await;
    let timeout = Duration::from_millis(50);
    let result = host.service.wait_for_cancellation().timeout(timeout).await;
    assert_eq!(expect_unknown(result), UnknownReason::Timeout { timeout });
    assert_eq!(host.service.read_log().await?, [0, 1]);
    Ok(())
}

async fn cancel_signals_running_and_queued_handlers() -> Result<()> {
    let (_client, host) = start_pair().await;
    let running = host.service.wait_for_cancellation();
    let queued = host.service.wait_for_cancellation();
    host.server.wait_for_log(&[0]).await;
    for call in [queued, running] {
        call.cancel();
        assert_eq!(expect_unknown(call.await), UnknownReason::Cancelled);
    }
    assert_eq!(host.service.read_log().timeout(Duration::from_secs(20)).await?, [0, 1, 0, 1]);
    Ok(())
}

async fn messages_of_all_sizes_arrive_intact() -> Result<()> {
    let (_client, host) = start_pair().await;
    for length in [0, 1, 1_100, 1_500, 20_000, 300_000, 15_000_000] {
        let data = generate_bytes(length);
        assert!(host.service.echo(data.clone()).await? == data, "length = {length}");
    }
    Ok(())
}

async fn full_queue_refuses_until_writable() -> Result<()> {
    let (_client, host) = start_pair().await;
    host.service.append_after_permit(1).detach()?;
    let data = generate_bytes(1 << 20);
    let refusal = (0..100).try_for_each(|_| host.service.echo(data.clone()).detach());
    assert!(matches!(expect_not_executed(refusal), RejectReason::Limit(_)));
    host.server.permits.add_permits(1);
    host.service.writable().await;
    assert!(host.service.echo(data.clone()).await? == data);
    Ok(())
}

async fn many_tasks_share_one_reference() -> Result<()> {
    let (_client, host) = start_pair().await;
    let tasks = (0..32).map(|task_index| {
        let service = host.service.clone();
        tokio::spawn(async move {
            for call_index in 0..100 {
                service.append(task_index * 100 + call_index).await.unwrap();
            }
        })
    });
    try_join_all(tasks).await?;
    let mut log = host.service.read_log().await?;
    log.sort_by_key(|entry| entry / 100);
    assert_eq!(log, Vec::from_iter(0..3200));
    Ok(())
}

async fn calls_start_on_threads_outside_the_runtime() -> Result<()> {
    let (_client, host) = start_pair().await;
    let service = host.service;
    let start_upload = move || service.upload(tercet::ByteStream::from_reader(&b"data"[..]));
    assert_eq!(std::thread::spawn(start_upload).join().unwrap().await?.unwrap(), "data");
    Ok(())
}
