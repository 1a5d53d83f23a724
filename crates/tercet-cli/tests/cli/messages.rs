//! Message streams in `tercet call` and `tercet describe`.

use std::io::{BufRead, BufReader, Write};

use futures_util::{TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tercet::{MessageStream, Value};

use crate::fixture::{Fixture, Output};

#[derive(Serialize, Deserialize)]
struct Line {
    index: u32,
}

#[derive(Serialize, Deserialize)]
enum LogError {
    Rotated,
}

#[tercet::interface]
trait Log {
    async fn tail(&self) -> Result<MessageStream<Line, LogError>, String> {
        Ok(MessageStream::from_stream(stream::iter([
            Ok(Line { index: 0 }),
            Ok(Line { index: 1 }),
            Err(LogError::Rotated),
        ])))
    }

    async fn echo(&self, messages: MessageStream<Value>) -> MessageStream<Value> {
        MessageStream::from_stream(messages.map_err(|error| error.to_string()))
    }
}

impl Log for () {}

const ECHO_INPUT: [&str; 4] = ["call", "@log.uri", "echo", r#"{"messages": {"$messages": "-"}}"#];

fn start_log() -> Fixture {
    let fixture = Fixture::start();
    fixture.write_file("log.uri", fixture.node.publish("log", &LogRef::new(&fixture.node, ())).unwrap().expose());
    fixture
}

#[test]
fn print_messages_as_lines_and_report_the_final_error() {
    let (fixture, expected) = (start_log(), "{\"index\":0}\n{\"index\":1}\n");
    let output = fixture.run_command(&["call", "@log.uri", "tail"]).expect_failure(1, r#""error": "Rotated""#);
    assert_eq!(output.stdout, expected);

    fixture.write_file("log.jsonl", "original");
    let output = fixture.run_command(&["call", "@log.uri", "tail", "-o", "log.jsonl"]).expect_failure(1, "Err");
    let summary = json!({ "Ok": { "$messages": { "path": "log.jsonl", "count": 2, "error": "Rotated" } } });
    assert_eq!(serde_json::from_str::<serde_json::Value>(&output.stdout).unwrap(), summary);
    assert_eq!(fixture.read_file("log.jsonl"), "original");
}

#[test]
fn copy_messages_between_files() {
    let fixture = start_log();
    fixture.write_file("input.jsonl", "\u{feff}1\r\n18446744073709551617\r\n");
    let arguments = r#"{"messages": {"$messages": "input.jsonl"}}"#;
    fixture.run_command(&["call", "@log.uri", "echo", arguments, "-o", "output.jsonl"]).expect_json();
    assert_eq!(fixture.read_file("output.jsonl"), "1\n18446744073709551617\n");
}

#[test]
fn pass_each_line_on_before_the_next_one_exists() {
    let fixture = start_log();
    let mut child = fixture.spawn_command(&ECHO_INPUT);
    let (mut input, mut lines) = (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()).lines());
    for line in ["null", r#"{"$bytes":"AAE="}"#, r#""\u001b[2J\u009b""#, r#"{"$map":[["$file","host.key"]]}"#] {
        writeln!(input, "{line}\n").unwrap();
        assert_eq!(lines.next().unwrap().unwrap(), line);
    }
    drop(input);
    assert!(lines.next().is_none());
    assert_eq!(Output::wait_for(child).status, Some(0));
}

#[test]
fn fail_the_stream_at_an_invalid_line() {
    let fixture = start_log();
    fixture.run_with_input(&ECHO_INPUT, "1\n\n{\n2\n").expect_failure(5, r#"line 3 of "-" is not a message"#);
    fixture.run_with_input(&ECHO_INPUT, r#"[{"$file": "host.key"}]"#).expect_failure(5, "cannot contain $file");
}

#[test]
fn describe_the_types_of_messages() {
    let text = start_log().run_command(&["describe", "@log.uri"]).expect_text();
    assert!(text.contains("tail() -> Result<MessageStream<Line, LogError>, String>"), "{text}");
    assert!(text.ends_with("}\n\nstruct Line { index: u32 }\n\nenum LogError {\n    Rotated,\n}\n"), "{text}");
}
