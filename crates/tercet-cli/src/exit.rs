//! Exit statuses, which tell a script whether a call ran.

use std::fmt;
use std::process::ExitCode;

use regex_lite::Regex;
use serde::Serialize;
use serde_json::json;
use tercet::{CallError, ReferenceError};

use crate::terminal::{ClosedOutput, Format, print_error_line};

pub const HELP: &str = "\
Exit status:
  0  Success
  1  The method ran and returned Err, or the node is not serving
  2  Invalid input or a local failure; no call was made
  3  The call was not executed; repeating it is safe
  4  The call's outcome is unknown; it ran at most once
  5  The method ran, but its result was not delivered in full";

/// The class of a failure. As the context of an error, it overrides the class that the error's type implies.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    ApplicationError,
    NotServing,
    InvalidInput,
    NotExecuted,
    OutcomeUnknown,
    IncompleteResult,
    InvalidBlob,
    HostUnavailable,
    IncompleteFetch,
}

impl Failure {
    pub fn get_exit_status(self) -> u8 {
        match self {
            Self::ApplicationError | Self::NotServing | Self::InvalidBlob => 1,
            Self::InvalidInput => 2,
            Self::NotExecuted | Self::HostUnavailable => 3,
            Self::OutcomeUnknown => 4,
            Self::IncompleteResult | Self::IncompleteFetch => 5,
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ApplicationError => "the method returned Err",
            Self::NotServing => "the node is not serving",
            Self::InvalidInput => "invalid input",
            Self::NotExecuted => "call was not executed",
            Self::OutcomeUnknown => "call outcome is unknown",
            Self::IncompleteResult => "the method ran, but its result is incomplete",
            Self::InvalidBlob => "the blob was not stored",
            Self::HostUnavailable => "the fetch has not started",
            Self::IncompleteFetch => "the fetch is incomplete; repeat the command to continue it",
        })
    }
}

pub fn get_exit_status(error: &anyhow::Error) -> u8 {
    // A reader such as `head` has all the text that it needs.
    if error.is::<ClosedOutput>() && !error.is::<Failure>() { 0 } else { classify_error(error).get_exit_status() }
}

pub fn report_error(error: &anyhow::Error, format: Format) -> ExitCode {
    let (failure, exit_status) = (classify_error(error), get_exit_status(error));
    if exit_status == 0 {
        return ExitCode::SUCCESS;
    }
    let message = match format {
        Format::Text => format!("error: {}", format_error(error)),
        Format::Json => json!({ "error": failure, "message": format_error(error) }).to_string(),
    };
    _ = print_error_line(message.trim_end());
    exit_status.into()
}

/// Joins the causes of `error`, except those that the message before them already includes.
pub fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    let join_cause = |text: String, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") };
    redact_secrets(&causes.fold(error.to_string(), join_cause))
}

/// An error can quote a misplaced argument, such as a URI in place of a file's name.
pub fn redact_secrets(text: &str) -> String {
    let pattern = Regex::new(r"(tercet(?:\d+://|-key\d+:))[a-z2-7]{16,}").expect("the pattern is valid");
    pattern.replace_all(text, "${1}REDACTED").into_owned()
}

fn classify_error(error: &anyhow::Error) -> Failure {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(failure), _) => *failure,
        (_, Some(CallError::NotExecuted(_))) => Failure::NotExecuted,
        (_, Some(CallError::OutcomeUnknown(_))) => Failure::OutcomeUnknown,
        _ if error.is::<ReferenceError>() => Failure::NotExecuted,
        _ => Failure::InvalidInput,
    }
}
