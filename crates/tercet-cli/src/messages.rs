//! Message streams from and to JSON Lines.

use std::io;
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tercet::{ByteStream, Bytes, MessageError, MessageStream, Value};
use tokio::io::AsyncBufReadExt;

use crate::arguments::expand_data_tags;
use crate::destination::Destination;
use crate::json::parse_value;
use crate::result::add_data_tags;
use crate::terminal::escape_controls;

/// Returns the frames of a message for each line of `input`. An invalid line fails the stream.
pub fn encode_lines(input: ByteStream, path: String) -> ByteStream {
    let messages = stream::unfold((input.lines(), 1), move |(mut lines, mut line_number)| {
        let path = path.clone();
        async move {
            let mut line = lines.next_line().await.transpose()?;
            while line.as_deref().is_ok_and(|line| trim_line(line).is_empty()) {
                (line, line_number) = (lines.next_line().await.transpose()?, line_number + 1);
            }
            let message = line.map_err(Into::into).and_then(|line| parse_message(&line)).map_err(|error| {
                let text = format!("line {line_number} of {path:?} is not a message: {error:#}");
                MessageError::<Value>::Stream(io::Error::other(text))
            });
            Some((message, (lines, line_number + 1)))
        }
    });
    MessageStream::create_frames(messages)
}

fn trim_line(line: &str) -> &str {
    line.trim_start_matches('\u{feff}').trim()
}

fn parse_message(line: &str) -> Result<Value> {
    let mut message = parse_value(trim_line(line))?;
    expand_data_tags(&mut message)?;
    Ok(message)
}

/// Writes each message as a line as soon as it arrives. Returns their number, and the sender's final error, after which
/// a regular file stays as it was.
pub async fn write_lines(frames: ByteStream, destination: Destination) -> Result<(u64, Option<Value>)> {
    let (is_replacement, progress) = (destination.is_replacement(), Arc::new(Mutex::new((0, None))));
    let (mut messages, shared_progress) = (MessageStream::<Value, Value>::from_frames(frames), progress.clone());
    let lines = stream::poll_fn(move |context| {
        let (message_count, last_error) = &mut *shared_progress.lock().expect("no holder panics");
        Poll::Ready(match ready!(messages.poll_next_unpin(context)) {
            Some(Ok(message)) => {
                *message_count += 1;
                Some(format_line(message))
            }
            // Any other destination still gets the lines before the error.
            Some(Err(error)) => {
                *last_error = Some(error);
                is_replacement.then(|| Err(io::ErrorKind::UnexpectedEof.into()))
            }
            None => None,
        })
    });
    let result = destination.write_stream(ByteStream::from_stream(lines)).await;
    let (message_count, last_error) = std::mem::take(&mut *progress.lock().expect("no holder panics"));
    if !(is_replacement && last_error.is_some()) {
        result?;
    }
    match last_error {
        Some(MessageError::Stream(error)) => Err(error.into()),
        Some(MessageError::Application(error)) => Ok((message_count, Some(add_data_tags(error)))),
        None => Ok((message_count, None)),
    }
}

fn format_line(message: Value) -> io::Result<Bytes> {
    Ok((escape_controls(&serde_json::to_string(&add_data_tags(message))?) + "\n").into())
}
