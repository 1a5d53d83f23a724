//! Conversion of a call's result to JSON.

use anyhow::{Context, Result};
use data_encoding::BASE64;
use futures_util::future::try_join_all;
use tercet::{NodeId, Reference, Remote, Value};

use crate::json;
use crate::transfer::{Destination, Transfers};

/// Rewrites `result` to a value that JSON can represent. Its streams go to `destinations`, in order, and its references
/// become certificates for `recipient` or else object IDs.
pub async fn export_result(
    result: &mut Value,
    destinations: Vec<Destination>,
    recipient: Option<NodeId>,
    transfers: &Transfers,
) -> Result<()> {
    let mut attachments = Vec::new();
    add_tags(result, &mut attachments);
    let mut destinations = destinations.into_iter();
    // Streams are read concurrently, because a sender may not finish one before another makes progress.
    try_join_all(attachments.into_iter().map(|value| {
        let destination = if matches!(value, Value::Stream(_)) { destinations.next() } else { None };
        async move {
            *value = match (std::mem::take(value), destination) {
                (Value::Reference(reference), _) => {
                    tag_value(json::REFERENCE, export_reference(&reference, recipient).await?)
                }
                (Value::Stream(stream), Some(destination)) => {
                    let path = destination.name.clone();
                    let byte_count = transfers.download_stream(stream, destination).await?;
                    tag_value(json::STREAM, Value::from_fields([("path", path.into()), ("bytes", byte_count.into())]))
                }
                _ => anyhow::bail!("pass --output FILE for each stream in the result"),
            };
            Ok(())
        }
    }))
    .await?;
    match destinations.next() {
        Some(unused) if !is_application_error(result) => anyhow::bail!("it has no stream for --output {}", unused.name),
        _ => Ok(()),
    }
}

pub fn is_application_error(result: &Value) -> bool {
    matches!(result, Value::Map(entries) if entries.len() == 1) && result.get("Err").is_some()
}

async fn export_reference(reference: &Reference, recipient: Option<NodeId>) -> Result<String> {
    reference.ready().await?;
    Ok(match recipient {
        Some(recipient) => reference.issue_certificate(recipient).await?.to_string(),
        None => reference.object_id().context("the reference has no object ID")?.to_string(),
    })
}

/// Tags data in place, and appends references and streams to `attachments`.
fn add_tags<'a>(value: &'a mut Value, attachments: &mut Vec<&'a mut Value>) {
    match value {
        Value::Bytes(data) => *value = tag_value(json::BYTES, BASE64.encode(data)),
        Value::Float(number) if !number.is_finite() => *value = tag_value(json::FLOAT, number.to_string()),
        // Otherwise a result of `{"$file": PATH}`, used as the argument of another call, would upload that file.
        Value::Map(entries) if json::is_tagged(entries) || !has_string_keys(entries) => {
            let pairs: Vec<_> = entries.drain(..).map(|(key, value)| Value::Array(vec![key, value])).collect();
            *value = tag_value(json::MAP, pairs);
        }
        _ => {}
    }
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(|element| add_tags(element, attachments)),
        Value::Map(entries) => entries.iter_mut().for_each(|(_, value)| add_tags(value, attachments)),
        Value::Reference(_) | Value::Stream(_) => attachments.push(value),
        _ => {}
    }
}

fn has_string_keys(entries: &[(Value, Value)]) -> bool {
    entries.iter().all(|(key, _)| matches!(key, Value::String(_)))
}

fn tag_value(name: &str, content: impl Into<Value>) -> Value {
    Value::from_fields([(name, content.into())])
}
