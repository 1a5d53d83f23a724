//! The `tercet-check` command.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::generator::{Workload, generate_histories};
use crate::store_histories;

const FOREIGN_HISTORY: &str = r#"
{"event":"create","node":"shard","time_ms":0,"object":"cache"}
{"event":"run","node":"shard","time_ms":2,"call":"get","object":"cache","digest":"abc","reply_digest":17}
{"event":"acquire","node":"worker","time_ms":0,"reference":"root","object":"cache"}
{"event":"send","node":"worker","time_ms":1,"call":"get","reference":"root","digest":"abc","deadline_ms":50}
{"event":"end","node":"worker","time_ms":3.5,"call":"get","outcome":"result","reply_digest":17}
{"event":"exit","node":"worker","time_ms":4}
"#;

/// Returns the exit status and the output.
fn run_command(directory: &Path, arguments: &str) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tercet-check"));
    let output = command.current_dir(directory).args(arguments.split(' ')).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn exit_status_reflects_the_verdict() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        (FOREIGN_HISTORY.to_owned(), 0, "Pass"),
        (format!("\u{feff}{}", FOREIGN_HISTORY.replace('\n', " \r\n")), 0, "Pass"),
        (FOREIGN_HISTORY.replacen("17", "18", 1), 1, "WrongReply"),
        (FOREIGN_HISTORY.replacen("17", "null", 1), 1, "WrongReply"),
        (FOREIGN_HISTORY.replace("17", "null"), 0, "Pass"),
        (FOREIGN_HISTORY.replacen("17", "null", 1).replace(":50", r#":50,"streaming":true"#), 0, "Pass"),
        (FOREIGN_HISTORY.replace("result", "success"), 2, "line 6: unknown variant `success`"),
        (FOREIGN_HISTORY.replace(r#","deadline_ms":50"#, ""), 2, "line 5: missing field `deadline_ms`"),
        (FOREIGN_HISTORY.replace("exit", "truncated"), 3, "Inconclusive"),
    ];
    for (text, expected_status, expected_output) in cases {
        fs::write(directory.path().join("history.jsonl"), text).unwrap();
        let (status, output) = run_command(directory.path(), "check history.jsonl");
        assert!(status == expected_status && output.contains(expected_output), "{status}: {output}");
    }
    assert_eq!(run_command(directory.path(), "check ."), (2, "error: \".\": contains no *.history file\n".into()));
}

#[test]
fn logs_export_and_compact_file_give_the_same_report() {
    let directory = store_histories(&generate_histories(&Workload::default(), 4));
    let directory = directory.path();
    fs::write(directory.join("export.jsonl"), run_command(directory, "export .").1).unwrap();
    assert_eq!(run_command(directory, "compact . --output machine.compact"), (0, String::new()));

    let expected = run_command(directory, "check . --json");
    assert!(expected.1.contains(r#""verdict": "pass""#), "{expected:?}");
    assert_eq!(run_command(directory, "check export.jsonl --json"), expected);
    assert_eq!(run_command(directory, "merge machine.compact --json"), expected);
}

#[test]
fn bound_on_a_gifts_delay_needs_a_shared_clock() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("history.jsonl"), FOREIGN_HISTORY).unwrap();
    let command = "check history.jsonl --max-gift-delay-ms 1000";
    let (status, output) = run_command(directory.path(), command);
    assert!(status == 2 && output.contains("--shared-clock"), "{status}: {output}");
    assert_eq!(run_command(directory.path(), &format!("{command} --shared-clock")).0, 0);
}
