//! Typed message streams.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tercet::{ByteStream, Bytes, MessageError, MessageStream, Node, Remote};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Line {
    index: u64,
    text: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum LogError {
    Rotated,
}

#[tercet::interface]
trait Log {
    async fn tail(&self, line_count: u64) -> MessageStream<Line, LogError>;
    async fn sum(&self, numbers: MessageStream<u64>) -> u64;
}

#[tercet::interface]
trait Sequence {
    async fn count(&self) -> MessageStream<u64> {
        MessageStream::from_stream(stream::iter((0..).map(Ok)))
    }
}

impl Sequence for () {}

/// Counts the lines that it has produced.
struct Server(Arc<AtomicU64>);

impl Log for Server {
    async fn tail(&self, line_count: u64) -> MessageStream<Line, LogError> {
        let produced_count = self.0.clone();
        let lines = (0..line_count).map(move |_| Ok(create_line(produced_count.fetch_add(1, Relaxed))));
        MessageStream::from_stream(stream::iter(lines.chain([Err(LogError::Rotated), Ok(create_line(0))])))
    }

    async fn sum(&self, numbers: MessageStream<u64>) -> u64 {
        numbers.try_collect::<Vec<_>>().await.unwrap().iter().sum()
    }
}

fn create_line(index: u64) -> Line {
    Line { index, text: "x".repeat(index as usize % 2000) }
}

async fn connect_log() -> (Node, LogRef, Arc<AtomicU64>) {
    let host = Node::builder().listen("127.0.0.1:0".parse::<std::net::SocketAddr>().unwrap()).start().await.unwrap();
    let produced_count = Arc::<AtomicU64>::default();
    let uri = host.publish("log", &LogRef::new(&host, Server(produced_count.clone()))).unwrap();
    (host, Node::builder().start().await.unwrap().connect(&uri).await.unwrap(), produced_count)
}

#[tokio::test]
async fn messages_arrive_in_order_and_end_with_the_typed_error() {
    let (_host, log, _) = connect_log().await;
    let mut lines = log.tail(5000).await.unwrap();
    for index in 0..5000 {
        assert_eq!(lines.next_message().await.unwrap(), Some(create_line(index)));
    }
    assert!(matches!(lines.next().await, Some(Err(MessageError::Application(LogError::Rotated)))));
    assert!(lines.next().await.is_none());
    assert_eq!(log.sum(MessageStream::from_stream(stream::iter((1..=100).map(Ok)))).await.unwrap(), 5050);
}

#[tokio::test]
async fn stalled_reader_stops_the_source_and_dropping_it_releases_the_source() {
    let (_host, log, produced_count) = connect_log().await;
    let mut lines = log.tail(u64::MAX).await.unwrap();
    lines.next_message().await.unwrap();
    let mut previous_count = 0;
    while previous_count != produced_count.load(Relaxed) {
        previous_count = produced_count.load(Relaxed);
        assert!(previous_count < 20_000, "{previous_count} lines of 1 kB were produced for a stalled reader");
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(Arc::strong_count(&produced_count), 3);
    drop(lines);
    let wait_for_release = async {
        while Arc::strong_count(&produced_count) > 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(10), wait_for_release).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reader_that_slows_down_inside_a_chunk_does_not_time_out() {
    let host = crate::support::start_node().await;
    let sequence = SequenceRef::new(&host, ());
    let mut numbers = sequence.count().timeout(Duration::from_secs(2)).await.unwrap();
    // A chunk has about 8,000 messages.
    for index in 0..200_000 {
        assert_eq!(numbers.next_message().await.unwrap(), Some(index));
        if (2000..2050).contains(&index) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_that_blocks_its_thread_inside_a_chunk_does_not_time_out() {
    let (_host, sequence) = crate::support::host_remotely(|host| SequenceRef::new(host, ())).await;
    let mut numbers = sequence.count().timeout(Duration::from_secs(2)).await.unwrap();
    let read_numbers = async move {
        // After 256 fast reads, a timer task decides when to report progress.
        for index in 0..20_000 {
            assert_eq!(numbers.next_message().await.unwrap(), Some(index));
            if (300..330).contains(&index) {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
    };
    tokio::spawn(read_numbers).await.unwrap();
}

#[tokio::test]
async fn next_message_reports_no_end_after_an_error() {
    let mut numbers = MessageStream::<u8>::from_stream(stream::iter([Err("disk full".to_owned())]));
    assert!(matches!(numbers.next_message().await, Err(MessageError::Application(_))));
    assert!(matches!(numbers.next_message().await, Err(MessageError::Stream(_))));
}

#[tokio::test]
async fn stream_that_has_returned_its_error_cannot_be_passed_on() {
    let (_host, log, _) = connect_log().await;
    let mut numbers = MessageStream::from_stream(stream::iter([Ok(7), Err("disk full".to_owned())]));
    while numbers.next_message().await.is_ok() {}
    crate::support::assert_contains(log.sum(numbers).await.unwrap_err(), "cannot be passed on");
}

#[tokio::test]
async fn description_has_the_message_types() {
    let (_host, log, _) = connect_log().await;
    let types = log.as_reference().describe().await.unwrap().types;
    assert_eq!(Vec::from_iter(types.iter().map(|description| &description.name)), ["Line", "LogError"]);
}

#[tokio::test]
async fn reference_in_a_message_is_an_error() {
    let (_host, log, _) = connect_log().await;
    let mut messages = MessageStream::<_>::from_stream(stream::iter([Ok(None), Ok(Some(log))]));
    assert!(matches!(messages.next_message().await, Ok(Some(None))));
    assert!(messages.next_message().await.unwrap_err().to_string().contains("cannot contain a reference"));
}

#[tokio::test]
async fn malformed_frames_are_errors() {
    let cases: [(&[u8], _); 5] = [
        (&[0, 0, 0], "ended inside a message"),
        (&[0, 0, 0, 0, 2, 1], "ended inside a message"),
        (&[0, 255, 255, 255, 255], "exceeds the limit"),
        (&[9, 0, 0, 0, 1, 1], "unknown kind 9"),
        (&[0, 0, 0, 0, 0], "cannot decode"),
    ];
    for (frame, expected) in cases {
        let chunks = [&[0, 0, 0, 0, 1, 7], frame].concat().into_iter().map(|byte| Ok(Bytes::from(vec![byte])));
        let mut messages = MessageStream::<u8>::from_frames(ByteStream::from_stream(stream::iter(chunks)));
        assert_eq!(messages.next_message().await.unwrap(), Some(7));
        let error = messages.next_message().await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn messages_are_independent_of_chunk_boundaries() {
    let create_lines = || (0..30).map(create_line);
    let mut frames = MessageStream::<Line>::create_frames(stream::iter(create_lines().map(Ok)));
    let bytes = frames.chunk().await.unwrap().unwrap();
    for chunk_length in 1..120 {
        let chunks = Vec::from_iter(bytes.chunks(chunk_length).map(|chunk| Ok(bytes.slice_ref(chunk))));
        let lines = MessageStream::<Line>::from_frames(ByteStream::from_stream(stream::iter(chunks)));
        assert_eq!(lines.try_collect::<Vec<_>>().await.unwrap(), Vec::from_iter(create_lines()), "{chunk_length}");
    }
}
