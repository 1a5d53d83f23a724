//! Streams of `tercet call`.

use serde_json::json;

use crate::fixture::{Fixture, wait_until};

const FILE_ARGUMENT: &str = r#"{"data": {"$file": "input.txt"}}"#;

#[test]
fn upload_and_download_files() {
    let fixture = Fixture::start();
    for line_count in [0, 1, 500_000] {
        let text: String = (0..line_count).map(|number| format!("{number}\n")).collect();
        fixture.write_file("input.txt", &text);
        let result = fixture.call_service(&["echo_stream", FILE_ARGUMENT, "--output", "output.txt"]).expect_json();
        assert_eq!(result, json!({ "$stream": { "path": "output.txt", "bytes": text.len() } }));
        assert!(fixture.read_file("output.txt") == text, "line_count = {line_count}");
    }
}

#[test]
fn stream_from_standard_input_to_standard_output() {
    let command = ["call", "@service.uri", "echo_stream", r#"{"data": {"$file": "-"}}"#, "--output", "-"];
    assert_eq!(Fixture::start().run_with_input(&command, "raw\u{1b}\0").expect_text(), "raw\u{1b}\0");
}

#[test]
fn finish_an_upload_that_outlasts_its_call() {
    let fixture = Fixture::start();
    fixture.write_file("input.txt", vec![b'x'; 5_000_000]);
    fixture.call_service(&["count_in_background", FILE_ARGUMENT]).expect_json();
    wait_until(|| fixture.get_total() == 5_000_000);
}

#[test]
fn match_outputs_to_streams_in_order() {
    let fixture = Fixture::start();
    fixture.call_service(&["get_two_streams", "-o", "a", "-o", "b"]).expect_json();
    assert_eq!([fixture.read_file("a"), fixture.read_file("b")], ["first", "second"]);
    fixture.call_service(&["get_two_streams"]).expect_failure(5, "--output");
    fixture.call_service(&["add", r#"{"amount": 1}"#, "-o", "c"]).expect_failure(5, "no stream");
}

#[test]
fn keep_the_existing_file_if_a_download_fails() {
    let fixture = Fixture::start();
    fixture.write_file("output.txt", "original");
    let file_count = fixture.count_files();
    fixture.call_service(&["get_failing_stream", "--output", "output.txt"]).expect_failure(5, "disk failure");
    assert_eq!((fixture.read_file("output.txt").as_str(), fixture.count_files()), ("original", file_count));
}
