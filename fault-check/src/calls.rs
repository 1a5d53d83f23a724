//! Random calls, which are awaited, detached, dropped or cancelled.

use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use serde_json::json;
use tercet::*;

use crate::attachments::{create_attachments, receive_attachments};
use crate::object::{Attachments, NewerRef, Reply, Request};
use crate::process::*;
use crate::references::{Held, RECENT, adopt_reference, choose_reference};

pub type Completion = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Polls `call`, and returns its outcome with the time before the poll that delivered it.
pub async fn await_call<T: serde::de::DeserializeOwned>(call: &mut Call<T>) -> (u64, Result<T, CallError>) {
    std::future::poll_fn(|context| {
        let start = read_clock();
        Pin::new(&mut *call).poll(context).map(|result| (start, result))
    })
    .await
}

pub fn release_call<T>(id: u64, call: Call<T>, mode: &str) {
    let start = read_clock();
    record!("releasing", id, start, mode);
    let error = if mode == "detach" {
        call.detach().err().map(|error| format_error(&error))
    } else {
        drop(call);
        None
    };
    record!("released", id, start, read_clock(), mode, error);
}

/// Ends `call` in a random way.
pub fn complete_call<T: serde::de::DeserializeOwned + Send + 'static>(
    id: u64,
    mut call: Call<T>,
    is_nested: bool,
    handle_result: impl FnOnce(T) -> Completion + Send + 'static,
) -> Completion {
    let choose_mode = || if fastrand::bool() { "detach" } else { "drop" };
    if !is_nested && draw("detach") {
        release_call(id, call, choose_mode());
        return Box::pin(async {});
    }
    Box::pin(async move {
        if !is_nested && draw("late_poll") {
            sleep_between(1e2, 5e5).await;
        }
        let mut outcome = None;
        if !is_nested && draw("abandon") {
            if fastrand::u8(..3) > 0 {
                record!("poll", id, read_clock());
                tokio::select! {
                    biased;
                    result = await_call(&mut call) => outcome = Some(result),
                    _ = sleep_between(1e2, 1e5) => {}
                }
            }
            if outcome.is_none() {
                match fastrand::u8(..4) {
                    0 => return release_call(id, call.cancel_on_drop(), "cancel"),
                    1 => {
                        let start = read_clock();
                        record!("releasing", id, start, "cancel");
                        call.cancel();
                        record!("released", id, start, read_clock(), "cancel", null);
                    }
                    _ => return release_call(id, call, choose_mode()),
                }
            }
        }
        let (start, result) = match outcome {
            Some(outcome) => outcome,
            None => {
                record!("poll", id, read_clock());
                // The read is recorded before anything that depends on it, except across a kill.
                await_call(&mut call).await
            }
        };
        record!("outcome", id, start, read_clock(), result.as_ref().err().map(format_error));
        drop(call);
        if let Ok(value) = result {
            handle_result(value).await;
        }
    })
}

pub fn make_call(held: &Held, depth: u32, is_nested: bool) -> Completion {
    make_call_with_id(allocate_id(), held, depth, is_nested, None)
}

pub fn make_call_with_id(
    id: u64,
    held: &Held,
    depth: u32,
    is_nested: bool,
    certificate: Option<(u64, String)>,
) -> Completion {
    let mut target = held.target.clone();
    let (attachments, mut details) = create_attachments(id, NODE.get().unwrap(), false, depth);
    let mut request = Request { id, attachments: Attachments { certificate, ..attachments }, ..Request::default() };
    if draw("sleep") {
        request.sleep_us = draw_between(5e2, get_setting("sleep_us"));
    }
    request.panics = draw("panic");
    let mut method = match draw("open") && depth < 3 {
        true => ["open", "open", "open_parallel"][fastrand::usize(..3)],
        false => ["serial", "serial", "extra", "parallel"][fastrand::usize(..4)],
    };
    if draw("metadata") {
        target = target.with_metadata("padding", "x".repeat(draw_between(1.0, 8000.0) as usize));
    }
    if draw("refuse") {
        let refusal = ["caller", "host", "host", "missing"][fastrand::usize(..4)];
        details["refusal"] = json!(refusal);
        if refusal == "missing" { method = refusal } else { target = target.with_metadata("refuse", refusal) }
    }
    let timeout = draw("timeout").then(|| Duration::from_micros(draw_between(1e2, 2e6)));
    let timeout =
        timeout.or(draw("no_timeout").then_some(Duration::MAX)).or(draw("extreme").then(draw_extreme_duration));
    let late_timeout = timeout.filter(|_| fastrand::bool());
    if let (Some(timeout), None) = (timeout, late_timeout) {
        target = target.with_timeout(timeout);
    }
    if let Some(timeout) = timeout {
        (details["timeout"], details["late"]) =
            (json!(timeout.as_micros().min(1 << 60) as u64), json!(late_timeout.is_some()));
    }
    if method.starts_with("open") {
        (request.result_id, request.made_at) = (allocate_id(), read_clock());
        details["result"] = json!(request.result_id);
    }
    (details["sleep"], details["panics"], details["nested"]) =
        (json!(request.sleep_us), json!(request.panics), json!(is_nested));
    record!("call", id, read_clock(), held.id, method, details);
    let completion = if method.starts_with("open") {
        let result_id = request.result_id;
        let mut call = if method == "open" { target.open(request) } else { target.open_parallel(request) };
        record!("queued", id, read_clock());
        if let Some(timeout) = late_timeout {
            call = call.timeout(timeout);
        }
        let is_pipelined = draw("pipeline");
        if is_pipelined {
            record!("pipeline", result_id, read_clock());
            adopt_reference(Held::new(result_id, call.pipeline()), depth);
        }
        complete_call(id, call, is_nested, move |result| {
            if let Some((id, target)) = result.map(|target| Some((result_id, target))).unwrap_or_else(|other| other) {
                record!("receive", id, read_clock());
                adopt_reference(Held::new(id, target), 1);
            }
            Box::pin(async {})
        })
    } else {
        let mut call = match method {
            "serial" => target.serial(request),
            "extra" => target.extra(request),
            "parallel" => target.parallel(request),
            _ => target.as_reference().cast::<NewerRef>().missing(request),
        };
        record!("queued", id, read_clock());
        if let Some(timeout) = late_timeout {
            call = call.timeout(timeout);
        }
        complete_call(id, call, is_nested, move |reply: Reply| {
            record!("result", id, reply.id, reply.object);
            Box::pin(async move { drop(receive_attachments(id, reply.attachments, None).await) })
        })
    };
    let pending_count = held.pending_count.clone();
    pending_count.fetch_add(1, SeqCst);
    Box::pin(async move {
        completion.await;
        pending_count.fetch_sub(1, SeqCst);
    })
}

pub fn make_burst(held: &Held, depth: u32) {
    let globals = get_globals();
    if held.pending_count.load(SeqCst) > get_setting("reference_calls") as i64
        || globals.task_count.load(SeqCst) > get_setting("max_tasks") as i64
        || globals.is_stopping.load(SeqCst)
    {
        return;
    }
    RECENT.with_borrow_mut(|recent| recent.push(held.clone()));
    for _ in 0..draw_between(1.0, if depth == 0 { get_setting("burst") } else { 3.0 }) {
        spawn_task(make_call(held, depth, false));
    }
    // Another call that may carry the reference which was just called.
    if let Some(other) = choose_reference().filter(|_| depth < 2 && draw("gift")) {
        spawn_task(make_call(&other, depth + 1, false));
    }
    drop(RECENT.with_borrow_mut(Vec::pop));
}
