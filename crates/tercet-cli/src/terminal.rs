//! The standard streams.

use std::fmt::{self, Write as _};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, anyhow, ensure};
use serde::Serialize;

/// The path that stands for standard input or output.
pub const STANDARD_STREAM: &str = "-";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn print(self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        print_line(&match self {
            Self::Text => text(),
            Self::Json => serde_json::to_string(value)?,
        })
    }
}

/// The reader of the command's text has closed its pipe. That of an `--output` is an ordinary I/O error.
#[derive(Debug)]
pub struct ClosedOutput;

impl fmt::Display for ClosedOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the reader of the command's output has closed its pipe")
    }
}

pub fn print_line(text: &str) -> Result<()> {
    write_line(io::stdout(), text)
}

pub fn print_error_line(text: &str) -> Result<()> {
    write_line(io::stderr(), text)
}

fn write_line(mut output: impl io::Write, text: &str) -> Result<()> {
    match writeln!(output, "{}", escape_controls(text)) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(anyhow!(ClosedOutput)),
        result => Ok(result?),
    }
}

/// Fails the second time, since a second reader would find no input.
pub fn claim_standard_input() -> Result<io::Stdin> {
    static IS_CLAIMED: AtomicBool = AtomicBool::new(false);
    ensure!(!IS_CLAIMED.swap(true, Ordering::Relaxed), "only one @-, $file or $messages can be standard input");
    Ok(io::stdin())
}

/// Escapes the characters with which a peer's text could control the terminal. JSON stays valid and equivalent.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidirectional_control = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_bidirectional_control || (character.is_control() && !matches!(character, '\n' | '\t')) {
            write!(escaped, "\\u{:04x}", u32::from(character)).expect("writing to a String cannot fail");
        } else {
            escaped.push(character);
        }
    }
    escaped
}
