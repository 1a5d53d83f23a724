//! The two calls of `tercet call --then`.

use std::pin::pin;

use anyhow::{Context, Result};
use tercet::{Reference, Value};

use crate::arguments::check_argument_names;
use crate::client::Client;
use crate::exit::Failure;
use crate::result::is_application_error;
use crate::timings::TimingLog;

/// Larger arguments can become a large payload, whose progress extends only the timeout of its own call.
const MAX_PIPELINED_BYTES: usize = 16 * 1024;

/// Returns the result of the `second` call, or that of the `first` if it is an `Err`.
pub async fn call_in_sequence(
    target: &Reference,
    first: (&str, Value),
    second: (&str, Value),
    client: &Client,
    is_unchecked: bool,
    has_uploads: bool,
    timing_log: &TimingLog,
) -> Result<Value> {
    let is_pipelined = !has_uploads && estimate_bytes(&first.1) <= MAX_PIPELINED_BYTES;
    let (first_call, reference) = target.call_dynamic_pipelined(first.0, first.1);
    let mut first_call = pin!(timing_log.await_call(first.0, first_call.cancel_on_drop()));
    let reference = client.apply_call_options(&reference);
    let mut second_call = pin!(async {
        if !is_unchecked {
            check_argument_names(&reference, second.0, &second.1).await?;
        }
        anyhow::Ok(timing_log.await_call(second.0, reference.call_dynamic(second.0, second.1).cancel_on_drop()).await?)
    });
    let (first_result, second_result) = tokio::select! {
        biased;
        result = &mut second_call, if is_pipelined => (first_call.await?, Some(result)),
        result = &mut first_call => (result?, None),
    };
    if is_application_error(&first_result) {
        return Ok(first_result);
    }
    let second_result = if let Some(result) = second_result { result } else { second_call.await };
    // The first method has run, which the statuses of the second call's own errors would hide.
    second_result.context("--then").context(Failure::IncompleteResult)
}

fn estimate_bytes(value: &Value) -> usize {
    let content_bytes = match value {
        Value::String(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        Value::Array(elements) => elements.iter().map(estimate_bytes).sum(),
        Value::Map(entries) => entries.iter().map(|(key, value)| estimate_bytes(key) + estimate_bytes(value)).sum(),
        _ => 0,
    };
    size_of::<u64>() + content_bytes
}
