//! Order, timeouts, cancellation and the handler's context.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{CallError, RejectReason, Remote, UnknownReason};

use crate::support::*;

test_matrix!(
    calls_run_in_call_order_not_poll_order,
    dropped_and_detached_calls_run,
    waiting_handler_blocks_only_its_reference,
    concurrent_methods_start_in_order_and_overlap,
    context_has_caller_and_deadline,
    timeout_is_unknown_and_signals_handler,
    cancel_signals_running_and_queued_handlers,
    calls_of_a_burst_can_be_changed_after_they_are_written,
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
    // On a busy machine, a short timeout can pass before the handler starts. The call is then dropped.
    for timeout in [50, 500, 5000].map(Duration::from_millis) {
        let result = host.service.wait_for_cancellation().timeout(timeout).await;
        let log = host.service.read_log().await?;
        if !log.is_empty() {
            assert_eq!((expect_unknown(result), log), (UnknownReason::Timeout { timeout }, vec![0, 1]));
            return Ok(());
        }
    }
    panic!("the handler did not start within any timeout");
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

/// Beyond 32 references, a node writes the oldest calls while the program makes further ones.
async fn calls_of_a_burst_can_be_changed_after_they_are_written() -> Result<()> {
    let (_client, host) = start_pair().await;
    let services = try_join_all((0..100).map(|_| host.service.create_child())).await?;
    let calls = Vec::from_iter(services.iter().map(|service| service.wait_for_cancellation()));
    // A host refuses a call that has waited for most of its timeout, and its caller then backs off.
    let (timeout, mut awaited_calls) = (Duration::from_secs(2), Vec::new());
    for (index, call) in calls.into_iter().enumerate() {
        match index % 3 {
            0 => awaited_calls.push((call.timeout(timeout), UnknownReason::Timeout { timeout })),
            1 => {
                call.cancel();
                awaited_calls.push((call, UnknownReason::Cancelled));
            }
            _ => drop(call.cancel_on_drop()),
        }
    }
    for (call, expected_reason) in awaited_calls {
        match call.await {
            Err(CallError::NotExecuted(RejectReason::Expired { .. }))
                if expected_reason != UnknownReason::Cancelled => {}
            result => assert_eq!(expect_unknown(result), expected_reason),
        }
    }
    // These time out unless each handler was signalled.
    let logs = try_join_all(services.iter().map(|service| service.read_log().timeout(Duration::from_secs(20)))).await?;
    for (index, log) in logs.iter().enumerate() {
        assert!(*log == [0, 1] || (index % 3 == 0 && log.is_empty()), "index={index} log={log:?}");
    }

    let calls =
        Vec::from_iter(services.iter().map(|service| (service.append(2), service.echo(generate_bytes(70_000)))));
    for (dropped_call, detached_call) in calls {
        drop(dropped_call);
        detached_call.detach()?;
    }
    let logs = try_join_all(services.iter().map(|service| service.read_log())).await?;
    assert!(logs.iter().all(|log| log.last() == Some(&2)), "{logs:?}");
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
