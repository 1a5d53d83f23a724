//! Conversion of JSON to the arguments of a call.

use anyhow::{Context, Result, bail};
use data_encoding::BASE64;
use tercet::{
    CallError, InterfaceDescription, Node, Reference, ReferenceState, RejectReason, Remote, UnknownReason, Value,
};

use crate::exit::Failure;
use crate::json;
use crate::target::{Target, read_argument};
use crate::transfer::{Transfers, Upload};

/// Parses a JSON object, opens its files and obtains its references.
pub async fn build_arguments(source: Option<&String>, node: &Node, transfers: &mut Transfers) -> Result<Value> {
    let Some(source) = source else { return Ok(Value::Map(Vec::new())) };
    let mut arguments = json::parse_value(&read_argument(source)?)
        .context(r#"the arguments are not a JSON object such as '{"job_id": 7}'"#)?;
    if !matches!(&arguments, Value::Map(entries) if !json::is_tagged(entries)) {
        bail!(r#"the arguments must be a JSON object by parameter name, such as '{{"job_id": 7}}'"#);
    }
    let (mut references, mut blobs) = (Vec::new(), Vec::new());
    expand_tags(&mut arguments, &mut |value, tag, content| {
        match (tag, content) {
            (json::FILE, content) => *value = transfers.open_upload(Upload::parse(content)?)?.into(),
            (json::MESSAGES, Value::String(path)) => {
                *value = Value::from_fields([(tag, transfers.open_messages(path)?.into())]);
            }
            (json::BLOB, Value::String(path)) => blobs.push((value, path)),
            (_, Value::String(source)) => {
                references.push((value, Target::parse(&read_argument(&source)?).context(json::REFERENCE)?));
            }
            _ => bail!("invalid {tag:?} object: expected a string"),
        }
        Ok(())
    })?;
    for (value, path) in blobs {
        *value = transfers.host_blob(&path).await?.into();
    }
    for (value, target) in references {
        *value = target.acquire_reference(node).await?.into();
    }
    Ok(arguments)
}

/// Rejects an argument that `method` does not declare. The host would ignore it, even if it is a misspelled option.
pub async fn check_argument_names(target: &Reference, method: &str, arguments: &Value) -> Result<()> {
    let entries = match arguments {
        Value::Map(entries) if !entries.is_empty() => entries,
        _ => return Ok(()),
    };
    let interface = match describe_object(target).await {
        Err(CallError::NotExecuted(RejectReason::NotGranted { .. } | RejectReason::Refused(_))) => return Ok(()),
        result => result.context("cannot describe the object").context(Failure::NotExecuted)?,
    };
    let Some(description) = interface.methods.iter().find(|candidate| candidate.name == method) else { return Ok(()) };
    let parameters: Vec<_> = description.parameters.iter().map(|parameter| &parameter.name).collect();
    // An empty name stands for the fields of a flattened parameter, which the description does not list.
    if parameters.iter().any(|name| name.is_empty()) {
        return Ok(());
    }
    for (key, _) in entries {
        if let Value::String(name) = key
            && !parameters.contains(&name)
        {
            bail!("{method} has no parameter {name:?}, only {parameters:?}; --unchecked sends it anyway");
        }
    }
    Ok(())
}

/// A description has no effects, so it is requested again if a restart of the host has lost it.
async fn describe_object(target: &Reference) -> Result<InterfaceDescription, CallError> {
    loop {
        match target.describe().await {
            Err(CallError::OutcomeUnknown(UnknownReason::SessionEnded(_))) => {}
            Err(CallError::OutcomeUnknown(UnknownReason::PortClosed(_)))
                if target.state() == ReferenceState::Restoring => {}
            result => return result,
        }
    }
}

/// Replaces the tagged values of a message in place.
pub fn expand_data_tags(value: &mut Value) -> Result<()> {
    expand_tags(value, &mut |_, tag, _| bail!("a message cannot contain {tag}; pass it in a call"))
}

/// Replaces tagged data in place, and passes each stream or reference, its tag and its source to `expand_attachment`.
fn expand_tags<'a>(
    value: &'a mut Value,
    expand_attachment: &mut impl FnMut(&'a mut Value, &str, Value) -> Result<()>,
) -> Result<()> {
    if let Some((tag, content)) = take_tag(value) {
        *value = match (tag.as_str(), content) {
            (json::BYTES, Value::String(text)) => {
                BASE64.decode(text.as_bytes()).context("$bytes is not base64")?.into()
            }
            (json::FLOAT, Value::String(text)) => Value::Float(text.parse().context("$float is not a number")?),
            (json::MAP, Value::Array(pairs)) => Value::Map(pairs.into_iter().map(split_pair).collect::<Result<_>>()?),
            (json::FILE | json::BLOB | json::MESSAGES | json::REFERENCE, content) => {
                return expand_attachment(value, &tag, content);
            }
            _ => bail!(
                "invalid {tag:?} object: expected $file, $blob, $messages, $reference, $bytes or $float with a string, or $map"
            ),
        };
    }
    let mut expand = |value| expand_tags(value, expand_attachment);
    match value {
        Value::Array(elements) => elements.iter_mut().try_for_each(expand),
        Value::Map(entries) => entries.iter_mut().try_for_each(|(key, value)| expand(key).and_then(|()| expand(value))),
        _ => Ok(()),
    }
}

fn take_tag(value: &mut Value) -> Option<(String, Value)> {
    if let Value::Map(entries) = value
        && json::is_tagged(entries)
        && let Some((Value::String(tag), content)) = entries.pop()
    {
        return Some((tag, content));
    }
    None
}

fn split_pair(pair: Value) -> Result<(Value, Value)> {
    if let Value::Array(pair) = pair
        && let Ok([key, value]) = <[Value; 2]>::try_from(pair)
    {
        return Ok((key, value));
    }
    bail!("each element of $map must be [key, value]")
}
