//! Standard output.

use std::fmt::Write as _;
use std::io::{self, Write as _};

use anyhow::Result;
use serde::Serialize;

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
