//! Records histories of calls and handoffs, and checks them against Tercet's guarantees.
//!
//! The application records what it does and sees, with IDs of its own. This crate shares no code with the library
//! that it judges.
//!
//! A check has two stages. Each node's history is reduced to a summary, by itself and in parallel; then the
//! summaries are joined. [`compact_directory`] and [`check_compacted`] run the stages on different machines.
//!
//! ```
//! use tercet_check::*;
//!
//! let (object, reference) = (ObjectId(1), ReferenceId(1));
//! let call = CallId { reference, position: 0 };
//! let mut history = History::new(NodeName::default());
//! history.push(0, Event::Create { object });
//! history.push(1, Event::Acquire { reference, object });
//! history.push(2, Event::Send { call, method: 0, digest: 7, deadline_ms: 100, streaming: false });
//! history.push(3, Event::Run { call, object, digest: 7, reply_digest: Some(8) });
//! history.push(4, Event::End { call, outcome: Outcome::NotExecuted });
//!
//! let report = check_histories(&[history], &Options::default());
//! assert_eq!(report.violations[0].kind, ViolationKind::NotExecutedRan);
//! ```

mod check;
mod directory;
mod error;
mod event;
mod json;
pub mod log;
mod options;
mod recorder;
mod report;
mod seal;
mod summary;

pub use directory::{check_compacted, check_directory, compact_directory, list_logs, read_log, seal_directory};
pub use error::Error;
pub use event::{CallId, Digest, Event, GiftId, History, NodeName, ObjectId, Outcome, Record, ReferenceId};
pub use json::{export_directory, export_history, import_histories};
pub use options::{Options, Outage};
pub use recorder::{HEARTBEAT_INTERVAL, Recorder, write_log};
pub use report::{Counts, Report, Verdict, Violation, ViolationKind};

/// Checks histories that are in memory, on the calling thread.
pub fn check_histories(histories: &[History], options: &Options) -> Report {
    let summarize_history = |history: &History| {
        let mut summarizer = summary::Summarizer::new(history.node, summary::FULL_BLOCK_SIZE, options);
        history.records.iter().for_each(|&record| summarizer.add_record(record));
        summarizer.finish(history.truncated)
    };
    check::check_summaries(&histories.iter().map(summarize_history).collect::<Vec<_>>(), options)
}
