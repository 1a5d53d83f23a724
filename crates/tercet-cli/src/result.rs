//! Conversion of a call's result to JSON.

use anyhow::{Context, Result, bail, ensure};
use data_encoding::BASE64;
use futures_util::future::{FutureExt, try_join, try_join_all};
use tercet::{NodeId, Remote, Value};
use tercet_blob::Description;

use crate::blob::download::is_blob;
use crate::destination::Destination;
use crate::json;
use crate::messages::write_lines;
use crate::terminal::STANDARD_STREAM;
use crate::transfer::Transfers;

/// What happened to the streams of a call.
pub struct Delivery {
    pub uses_standard_output: bool,
    /// The sender of a message stream ended it with an error.
    pub has_final_error: bool,
    /// See [`Transfers::wait_for_uploads`].
    pub uploads: Result<Result<()>>,
}

/// Rewrites `result` to a value that JSON can represent. Its streams go to `destinations`, in order, and so do its blobs
/// while there are more of those than streams. Its other references become certificates for `recipient` or else object
/// IDs. Without `destinations`, a message stream goes to standard output.
pub async fn export_result(
    result: &mut Value,
    mut destinations: Vec<Destination>,
    recipient: Option<NodeId>,
    transfers: Transfers,
) -> Result<Delivery> {
    let mut attachments = Vec::new();
    add_tags(result, &mut attachments);
    if destinations.is_empty() && attachments.iter().any(|value| is_message_stream(value)) {
        destinations.push(Destination::open(STANDARD_STREAM.as_ref()).await?);
    }
    let (downloads, mut references) = select_downloads(attachments, destinations.len()).await?;
    ensure!(downloads.len() <= destinations.len(), "pass --output FILE for each stream in the result");
    let uses_standard_output = destinations.iter().any(|destination| destination.is_standard_output);
    let mut destinations = destinations.into_iter();
    // Streams are read concurrently, because a sender may not finish one before another makes progress.
    let downloads = downloads
        .into_iter()
        .zip(&mut destinations)
        .map(|(value, destination)| export_download(value, destination, &transfers));
    // An object ID stays true although its reference may break during the transfers.
    let ids = references.extract_if(.., |_| recipient.is_none()).map(|value| export_reference(value, None));
    let (final_errors, id_result) = try_join(try_join_all(downloads), try_join_all(ids).map(Ok)).await?;
    let has_final_error = final_errors.contains(&true);
    let uploads = transfers.wait_for_uploads().await;
    // A broken reference does not end the transfers.
    id_result?;
    // A certificate expires, so it is issued last.
    try_join_all(references.into_iter().map(|value| export_reference(value, recipient))).await?;
    match destinations.next() {
        Some(unused) if !is_application_error(result) => bail!("it has no stream or blob for --output {}", unused.name),
        _ => Ok(Delivery { uses_standard_output, has_final_error, uploads }),
    }
}

/// Returns the attachments that need a destination, and the other references.
async fn select_downloads(
    attachments: Vec<&mut Value>,
    destination_count: usize,
) -> Result<(Vec<&mut Value>, Vec<&mut Value>)> {
    let stream_count = attachments.iter().filter(|value| !matches!(value, Value::Reference(_))).count();
    let mut spare_count = destination_count.saturating_sub(stream_count);
    let (mut downloads, mut references) = (Vec::new(), Vec::new());
    for value in attachments {
        match &*value {
            Value::Reference(reference) if spare_count > 0 && is_blob(reference).await? => {
                spare_count -= 1;
                downloads.push(value);
            }
            Value::Reference(_) => references.push(value),
            _ => downloads.push(value),
        }
    }
    Ok((downloads, references))
}

/// Returns whether `value` was a message stream with a final error.
async fn export_download(value: &mut Value, destination: Destination, transfers: &Transfers) -> Result<bool> {
    let path = ("path", destination.name.clone().into());
    let (content, is_message_stream) = match std::mem::take(value) {
        Value::Reference(blob) => {
            let Description { hash, length } = transfers.download_blob(&blob, destination).await?;
            let fields = [path, ("bytes", length.into()), ("hash", hash.to_string().into())];
            *value = tag_value(json::BLOB, Value::from_fields(fields));
            return Ok(false);
        }
        Value::Map(mut entries) => (entries.remove(0).1, true),
        content => (content, false),
    };
    let Value::Stream(stream) = content else { unreachable!("an attachment is a reference or a stream") };
    transfers.timing_log.track_stream("download", &destination.name, &stream);
    *value = if is_message_stream {
        let (count, error) = write_lines(transfers.blob_uploads.limit_download(stream), destination).await?;
        let fields = [path, ("count", count.into())].into_iter().chain(error.map(|error| ("error", error)));
        tag_value(json::MESSAGES, Value::from_fields(fields))
    } else {
        let byte_count = transfers.download_stream(stream, destination).await?;
        tag_value(json::STREAM, Value::from_fields([path, ("bytes", byte_count.into())]))
    };
    Ok(value.get(json::MESSAGES).is_some_and(|summary| summary.get("error").is_some()))
}

/// Tags a value that has no references or streams.
pub fn add_data_tags(mut value: Value) -> Value {
    add_tags(&mut value, &mut Vec::new());
    value
}

fn is_message_stream(value: &Value) -> bool {
    matches!(value, Value::Map(entries) if entries.len() == 1)
        && matches!(value.get(json::MESSAGES), Some(Value::Stream(_)))
}

pub fn is_application_error(result: &Value) -> bool {
    matches!(result, Value::Map(entries) if entries.len() == 1) && result.get("Err").is_some()
}

async fn export_reference(value: &mut Value, recipient: Option<NodeId>) -> Result<()> {
    let Value::Reference(reference) = &*value else { unreachable!("`value` is a reference") };
    reference.ready().await?;
    let text = match recipient {
        Some(recipient) => reference.issue_certificate(recipient).await?.to_string(),
        None => reference.object_id().context("the reference has no object ID")?.to_string(),
    };
    *value = tag_value(json::REFERENCE, text);
    Ok(())
}

/// Tags data in place, and appends references and streams to `attachments`.
fn add_tags<'a>(value: &'a mut Value, attachments: &mut Vec<&'a mut Value>) {
    if is_message_stream(value) {
        return attachments.push(value);
    }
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
