//! The JSON Lines form of histories: one object a line, in each node's own order.

mod export;
mod import;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

pub use export::{export_directory, export_history};
pub use import::import_histories;

#[derive(Serialize, Deserialize)]
struct Line {
    #[serde(flatten)]
    event: JsonEvent,
    node: String,
    time_ms: f64,
}

/// Digests are exported as hexadecimal strings; any JSON value is imported.
#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum JsonEvent {
    Create {
        object: String,
    },
    Load {
        object: String,
    },
    Drop {
        object: String,
    },
    Acquire {
        reference: String,
        object: String,
    },
    Give {
        gift: String,
        reference: String,
        recipient: String,
    },
    Receive {
        gift: String,
        reference: String,
    },
    Settle {
        gift: String,
        outcome: HandoffOutcome,
    },
    Present {
        gift: String,
        accepted: bool,
    },
    Release {
        reference: String,
    },
    Send {
        call: String,
        reference: String,
        digest: Value,
        deadline_ms: serde_json::Number,
        #[serde(default)]
        method: u8,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        streaming: bool,
    },
    Run {
        call: String,
        object: String,
        digest: Value,
        #[serde(default, deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
        reply_digest: Option<Value>,
    },
    End {
        call: String,
        outcome: CallOutcome,
        #[serde(skip_serializing_if = "Option::is_none")]
        reply_digest: Option<Value>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        expired: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        overloaded: bool,
    },
    Exit,
    Restrict {
        gift: String,
        methods: u64,
        lifetime_ms: Option<u32>,
        onward_gifts: bool,
    },
    Revoke {
        gift: String,
    },
    Pipeline {
        gift: String,
        reference: String,
        call: String,
    },
    Pause {
        duration_ms: f64,
    },
    Shorten {
        call: String,
        remaining_ms: f64,
    },
    Detach {
        call: String,
    },
    Abandon {
        call: String,
    },
    Refuse {
        call_count: u64,
    },
    /// The last line of a node whose later events may have been lost.
    Truncated,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum HandoffOutcome {
    Confirmed,
    Failed,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum CallOutcome {
    Result,
    NotExecuted,
    Unknown,
}

/// Distinguishes the value `null` from an omitted field.
fn deserialize_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Value>, D::Error> {
    Value::deserialize(deserializer).map(Some)
}
