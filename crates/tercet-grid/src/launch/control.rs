//! The messages between the launcher and its child processes: JSON lines on the child's standard input and output.

use std::{
    io::{self, Write},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{fault::Cause, plan::NodeIndex, workload::RestartMode};

/// A message from the launcher to a node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Command {
    /// Every node of the machine is listening.
    Connect,
    /// The run starts, or started, when `CLOCK_MONOTONIC` reads `origin_ns`.
    Start { origin_ns: i64 },
    /// A rolling restart has reached the node.
    Restart { mode: RestartMode, grace_period: Duration },
    /// The drain is over.
    Stop,
}

/// A message from a node to the launcher. All nodes write to one pipe, where a write of this size is atomic.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Notification {
    pub node: NodeIndex,
    pub generation: u32,
    pub event: NodeEvent,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum NodeEvent {
    Reached(Phase),
    /// The process, which is not the node's first, answers calls.
    Serving,
    /// The process is about to kill itself.
    Crashing {
        cause: Cause,
        time: Duration,
        restart_delay: Duration,
    },
    /// The process asks to be stopped for `length`.
    Pausing {
        length: Duration,
    },
}

/// The progress of a node process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Phase {
    Spawned,
    Listening,
    Ready,
    Finished,
}

/// Writes `message` as one line, with one system call.
pub(super) fn write_message(mut writer: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    writer.write_all(&line)
}
