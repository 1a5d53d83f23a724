//! The standard streams.

use std::fmt::Write as _;
use std::io::{self, Write as _};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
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

pub fn print_line(text: &str) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", escape_controls(text))?)
}

pub fn print_error_line(text: &str) -> Result<()> {
    Ok(writeln!(io::stderr(), "{}", escape_controls(text))?)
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
