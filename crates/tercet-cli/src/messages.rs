//! Message streams from and to JSON Lines.

use std::io::{self, BufWriter, Write};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use futures_util::{FutureExt, stream};
use tercet::{ByteStream, MessageError, MessageStream, Value};
use tokio::io::AsyncBufReadExt;

use crate::arguments::expand_data_tags;
use crate::result::add_data_tags;
use crate::terminal::escape_controls;
use crate::transfer::Destination;

/// Returns the frames of a message for each line of `input`. An invalid line fails the stream, and sets `first_error`.
pub fn encode_lines(input: ByteStream, path: String, first_error: Arc<OnceLock<String>>) -> ByteStream {
    let messages = stream::unfold((input.lines(), 1), move |(mut lines, mut line_number)| {
        let (path, first_error) = (path.clone(), first_error.clone());
        async move {
            let mut line = lines.next_line().await.transpose()?;
            while line.as_ref().is_ok_and(|line| line.trim().is_empty()) {
                (line, line_number) = (lines.next_line().await.transpose()?, line_number + 1);
            }
            let message = line.map_err(Into::into).and_then(|line| parse_message(&line)).map_err(|error| {
                let text = format!("line {line_number} of {path:?} is not a message: {error:#}");
                MessageError::<Value>::Stream(io::Error::other(first_error.get_or_init(|| text).clone()))
            });
            Some((message, (lines, line_number + 1)))
        }
    });
    MessageStream::create_frames(messages)
}

fn parse_message(line: &str) -> Result<Value> {
    let mut message = serde_json::from_str(line)?;
    expand_data_tags(&mut message)?;
    Ok(message)
}

/// Writes each message as a line as soon as it arrives. Returns their number, and the sender's final error.
pub async fn write_lines(frames: ByteStream, destination: Destination) -> Result<(u64, Option<Value>)> {
    let write_error = || format!("cannot write {:?}", destination.name);
    let (mut messages, mut message_count) = (MessageStream::<Value, Value>::from_frames(frames), 0);
    let mut output = BufWriter::new(&destination.file);
    let final_error = loop {
        let result = match messages.next_message().now_or_never() {
            Some(result) => result,
            None => {
                output.flush().with_context(write_error)?;
                messages.next_message().await
            }
        };
        match result {
            Ok(Some(message)) => {
                let line = serde_json::to_string(&add_data_tags(message))?;
                writeln!(output, "{}", escape_controls(&line)).with_context(write_error)?;
                message_count += 1;
            }
            Ok(None) => break None,
            Err(MessageError::Application(error)) => break Some(add_data_tags(error)),
            Err(MessageError::Stream(error)) => return Err(error.into()),
        }
    };
    output.flush().with_context(write_error)?;
    drop(output);
    let write_error = write_error();
    destination.commit().context(write_error)?;
    Ok((message_count, final_error))
}
