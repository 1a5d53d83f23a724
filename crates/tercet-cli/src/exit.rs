//! Exit statuses, which tell a script whether a call ran.

use std::process::ExitCode;
use std::{fmt, io};

use serde::Serialize;
use serde_json::json;
use tercet::{CallError, ReferenceError};

use crate::terminal::{Format, escape_controls};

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
}

impl From<Failure> for ExitCode {
    fn from(failure: Failure) -> Self {
        Self::from(match failure {
            Failure::ApplicationError | Failure::NotServing => 1,
            Failure::InvalidInput => 2,
            Failure::NotExecuted => 3,
            Failure::OutcomeUnknown => 4,
            Failure::IncompleteResult => 5,
        })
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
        })
    }
}

pub fn report_error(error: &anyhow::Error, format: Format) -> ExitCode {
    let failure = classify_error(error);
    let is_broken_pipe =
        error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
    // A reader such as `head` has all that it needs.
    if is_broken_pipe && matches!(failure, Failure::InvalidInput) {
        return ExitCode::SUCCESS;
    }
    let message = match format {
        Format::Text => format!("error: {}", format_error(error)),
        Format::Json => json!({ "error": failure, "message": format_error(error) }).to_string(),
    };
    eprintln!("{}", escape_controls(message.trim_end()));
    failure.into()
}

/// Joins the causes of `error`, except those that the message before them already includes.
pub fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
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
