//! Streams that carry the messages or bytes of a received stream.

use std::io::Read;
use std::os::fd::OwnedFd;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tercet::{ByteStream, Context, MessageStream, Node, Remote};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Relay {
    Messages,
    Bytes,
    /// A task copies to a pipe, and is suspended between each read and its write.
    Pipe,
    /// A task reads two upstream calls for each write to a pipe.
    JoinedPipe,
    /// Two upstream calls, which are polled with wakers of their own.
    Merge,
    /// It takes the first message, and relays the others with a far greater length.
    Expansion,
    /// A task passes the messages to a channel of the program.
    Channel,
    /// It repeats the first message five times at this interval, and reads no other one meanwhile.
    Paced(Duration),
}

#[tercet::interface]
trait JobList {
    async fn list_jobs(&self) -> MessageStream<String>;

    async fn relay_jobs(&self, upstream: JobListRef, relays: Vec<Relay>) -> MessageStream<String> {
        let (&relay, rest) = relays.split_first().unwrap();
        let call_upstream = async || {
            let call =
                if rest.is_empty() { upstream.list_jobs() } else { upstream.relay_jobs(upstream.clone(), rest.into()) };
            call.await.unwrap().map_err(|error| error.to_string())
        };
        let mut messages = call_upstream().await;
        match relay {
            Relay::Messages => MessageStream::from_stream(messages),
            Relay::Bytes => MessageStream::from_frames(ByteStream::from_stream(encode_frames(messages))),
            Relay::Pipe | Relay::JoinedPipe => {
                let messages = match relay {
                    Relay::Pipe => messages.left_stream(),
                    _ => messages.zip(call_upstream().await).map(|(left, right)| left.and(right)).right_stream(),
                };
                let (mut frames, (mut writer, output)) = (encode_frames(messages), ByteStream::pipe());
                tokio::spawn(async move {
                    while let Some(chunk) = frames.chunk().await.unwrap() {
                        sleep(Duration::from_millis(1)).await;
                        writer.write_chunk(chunk).await?;
                    }
                    writer.shutdown().await
                });
                MessageStream::from_frames(output)
            }
            Relay::Merge => MessageStream::from_stream(stream::select_all([messages, call_upstream().await])),
            Relay::Channel => {
                let (sender, mut receiver) = mpsc::channel(1);
                tokio::spawn(async move {
                    while let Some(message) = messages.next().await
                        && sender.send(message).await.is_ok()
                    {}
                });
                MessageStream::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)))
            }
            Relay::Paced(interval) => {
                let mut repeat_counts = [5].into_iter();
                MessageStream::from_stream(messages.flat_map(move |job| match repeat_counts.next() {
                    Some(count) => {
                        let delayed = stream::repeat(job).then(move |job| sleep(interval).map(|()| job));
                        delayed.take(count).left_stream()
                    }
                    None => stream::iter([job]).right_stream(),
                }))
            }
            Relay::Expansion => {
                messages.next().await.unwrap().unwrap();
                MessageStream::from_stream(messages.flat_map(|job| stream::repeat(job).take(300)))
            }
        }
    }

    async fn echo_bytes(&self, data: ByteStream) -> ByteStream {
        ByteStream::from_stream(data)
    }

    /// Relays the stream of a nested call that it makes after `delay`.
    async fn relay_late(&self, context: Context, upstream: JobListRef, delay: Duration) -> ByteStream {
        sleep(delay).await;
        ByteStream::from_stream(upstream.with_context(&context).send_after_gap().await.unwrap())
    }

    async fn send_after_gap(&self) -> ByteStream {
        ByteStream::from_stream(stream::once(sleep(Duration::from_secs(5)).map(|()| Ok("late".into()))))
    }

    /// Merges the jobs with a stream that has none.
    async fn merge_jobs(&self, upstream: JobListRef, quiet: MessageStream<String>) -> MessageStream<String> {
        let messages = stream::select_all([upstream.list_jobs().await.unwrap(), quiet]);
        MessageStream::from_stream(messages.map_err(|error| error.to_string()))
    }
}

fn encode_frames(messages: impl Stream<Item = Result<String, String>> + Send + 'static) -> ByteStream {
    MessageStream::create_frames(messages.map_err(tercet::MessageError::Application))
}

/// Each of its sources holds a clone of the sender.
struct Server(mpsc::Sender<()>);

impl JobList for Server {
    async fn list_jobs(&self) -> MessageStream<String> {
        let sender = self.0.clone();
        MessageStream::from_stream(stream::repeat(Ok("j".repeat(100))).inspect(move |_| _ = &sender))
    }
}

async fn start_servers() -> (JobListRef, JobListRef, mpsc::Receiver<()>) {
    let (node, (sender, receiver)) = (Node::builder().start().await.unwrap(), mpsc::channel(1));
    (JobListRef::new(&node, Server(sender.clone())), JobListRef::new(&node, Server(sender)), receiver)
}

/// Reads five messages a second for two minutes.
async fn read_slowly(messages: &mut MessageStream<String>) {
    for _ in 0..600 {
        messages.next_message().await.expect("the stream of a reader that makes progress has failed").unwrap();
        sleep(Duration::from_millis(200)).await;
    }
}

/// After the slow reads, it takes more than any window holds.
async fn assert_stream_survives(relays: &[Relay]) {
    let (source, relay, _) = start_servers().await;
    let call = if relays.is_empty() { source.list_jobs() } else { relay.relay_jobs(source, relays.into()) };
    let mut messages = call.await.unwrap();
    read_slowly(&mut messages).await;
    for _ in 0..200_000 {
        messages.next_message().await.expect("the stream of a reader that makes progress has failed").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn slow_reader_keeps_its_stream() {
    assert_stream_survives(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn slow_reader_keeps_the_stream_behind_a_relay() {
    assert_stream_survives(&[Relay::Messages]).await;
}

#[tokio::test(start_paused = true)]
async fn slow_reader_keeps_the_streams_behind_a_chain_of_relays() {
    assert_stream_survives(&[Relay::Bytes, Relay::Merge]).await;
}

#[tokio::test(start_paused = true)]
async fn slow_readers_keep_the_streams_behind_pipes() {
    join_all([(); 2].map(|()| assert_stream_survives(&[Relay::Pipe]))).await;
}

#[tokio::test(start_paused = true)]
async fn slow_reader_keeps_a_stream_that_is_relayed_from_inside_a_chunk() {
    assert_stream_survives(&[Relay::Expansion]).await;
}

/// The reader waits for each message, so every poll of the relay's sender ends with a pending source.
#[tokio::test(start_paused = true)]
async fn relay_that_produces_slowly_keeps_its_upstream() {
    for interval_seconds in [7, 29] {
        assert_stream_survives(&[Relay::Paced(Duration::from_secs(interval_seconds))]).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no progress within its timeout")]
async fn slow_reader_keeps_the_stream_behind_a_channel() {
    assert_stream_survives(&[Relay::Channel]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no progress within its timeout")]
async fn slow_reader_keeps_both_streams_behind_a_pipe() {
    assert_stream_survives(&[Relay::JoinedPipe]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the stream has failed, delay = 27s")]
async fn stream_of_a_late_nested_call_has_the_whole_timeout() {
    for delay in [0, 27].map(Duration::from_secs) {
        let (source, relay, _) = start_servers().await;
        let result = relay.relay_late(source, delay).await.unwrap().chunk().await;
        assert!(result.is_ok(), "the stream has failed, delay = {delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_reader_releases_the_source_behind_a_relay() {
    let (source, relay, receiver) = start_servers().await;
    let call = relay.relay_jobs(source, vec![Relay::Messages]).timeout(Duration::MAX);
    let mut messages = call.await.unwrap();
    read_slowly(&mut messages).await;
    let sender_count = receiver.sender_strong_count();
    sleep(Duration::from_secs(35)).await;
    assert_eq!(receiver.sender_strong_count(), sender_count - 1);
}

#[tokio::test(start_paused = true)]
async fn quiet_source_behind_a_relay_times_out_while_the_reader_makes_progress() {
    let (source, relay, _) = start_servers().await;
    let (start, (sender, mut receiver)) = (Instant::now(), mpsc::channel(1));
    let quiet = MessageStream::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)));
    let mut messages = relay.merge_jobs(source, quiet).await.unwrap();
    tokio::select! {
        () = read_slowly(&mut messages) => {}
        () = sender.closed() => {}
    }
    assert_eq!(start.elapsed().as_secs(), 30);
}

#[tokio::test(start_paused = true)]
async fn idle_relay_does_not_poll_its_source() {
    let ((_, relay, _), (mut writer, data)) = (start_servers().await, ByteStream::pipe());
    let mut echo = relay.echo_bytes(data).await.unwrap();
    let (poll_sender, poll_receiver) = mpsc::unbounded_channel();
    let source = stream::poll_fn(move |context| {
        _ = poll_sender.send(());
        echo.poll_next_unpin(context)
    });
    let mut second_echo = relay.echo_bytes(ByteStream::from_stream(source)).await.unwrap();
    writer.write_all(b"first").await.unwrap();
    second_echo.chunk().await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let poll_count = poll_receiver.len();
    sleep(Duration::from_secs(20)).await;
    assert_eq!(poll_receiver.len(), poll_count);
}

/// The caller stops reading the echo, so each end is a relay that waits for the other.
#[tokio::test(start_paused = true)]
async fn relays_that_block_each_other_time_out() {
    let (_, relay, _) = start_servers().await;
    let (mut writer, data) = ByteStream::pipe();
    let mut echo = relay.echo_bytes(data).await.unwrap();
    writer.write_all(b"first").await.unwrap();
    echo.chunk().await.unwrap();
    let mut source = tokio::io::repeat(0);
    let copy = tokio::time::timeout(Duration::from_secs(35), tokio::io::copy(&mut source, &mut writer));
    copy.await.expect("the relays keep each other open").unwrap_err();
}

/// The reader takes less than a page of the pipe in each timeout, and then whole pages, but less than its capacity.
#[tokio::test]
async fn slow_reader_of_a_pipe_keeps_the_stream_that_is_written_to_it() {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let copy_slowly = async |read_length: usize| {
        let (_client, host) = crate::support::start_pair().await;
        let stream = host.service.download(8 << 20).timeout(TIMEOUT).await.unwrap();
        let (mut reader, writer) = std::io::pipe().unwrap();
        let read = tokio::task::spawn_blocking(move || {
            for _ in 0..20 {
                reader.read_exact(&mut vec![0; read_length]).unwrap();
                std::thread::sleep(TIMEOUT / 10);
            }
            20 * read_length as u64 + std::io::copy(&mut reader, &mut std::io::sink()).unwrap()
        });
        let stream = ByteStream::from_stream(stream);
        stream.write_to_file(OwnedFd::from(writer).into()).await.unwrap();
        assert_eq!(read.await.unwrap(), 8 << 20);
    };
    join_all([100, 4096].map(copy_slowly)).await;
}

/// Neither file is ever reported as writable.
#[tokio::test]
async fn write_does_not_wait_for_a_device_or_the_read_end_of_a_pipe() {
    let (reader, _writer) = std::io::pipe().unwrap();
    let device = std::fs::File::options().write(true).open("/dev/random").unwrap();
    for (file, is_valid) in [(OwnedFd::from(reader).into(), false), (device, true)] {
        let write = ByteStream::from(vec![0]).write_to_file(file);
        assert_eq!(tokio::time::timeout(Duration::from_secs(20), write).await.unwrap().is_ok(), is_valid);
    }
}
