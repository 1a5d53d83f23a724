//! Byte streams in arguments and results.

use std::fs::File;
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream;
use tercet::{ByteStream, Bytes, Node, Remote, StreamError};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;

use crate::support::*;

test_matrix!(
    streams_arrive_intact_in_both_directions,
    source_is_read_only_as_fast_as_receiver_reads,
    source_failure_is_an_error_at_the_receiver,
    failed_stream_never_reports_end_of_file,
    pipe_is_interactive_and_ignores_empty_writes,
    writer_fails_after_receiver_drops_stream,
    timeout_does_not_limit_a_stream_that_progresses,
    stalled_stream_times_out,
    timeout_that_is_set_after_the_reply_applies_to_streams,
    received_stream_is_not_relayed_implicitly,
    owner_of_a_chunk_may_use_the_node_when_it_is_dropped,
    files_are_sent_and_saved_intact,
    failed_stream_leaves_the_saved_file_unchanged,
);

#[tercet::interface]
trait Relay {
    async fn deliver(&self, data: ByteStream);

    async fn return_implicitly(&self, data: ByteStream) -> ByteStream {
        data
    }

    async fn return_explicitly(&self, data: ByteStream) -> ByteStream {
        ByteStream::from_stream(data)
    }
}

impl Relay for mpsc::UnboundedSender<ByteStream> {
    async fn deliver(&self, data: ByteStream) {
        self.send(data).unwrap();
    }
}

struct RelayHost {
    node: Node,
    relay: RelayRef,
    delivered: mpsc::UnboundedReceiver<ByteStream>,
}

impl RelayHost {
    async fn start() -> Self {
        let (sender, delivered) = mpsc::unbounded_channel();
        let (node, relay) = host_remotely(|node| RelayRef::new(node, sender)).await;
        Self { node, relay, delivered }
    }

    /// Sends `stream`, and returns the receiving end.
    async fn transfer_stream(&mut self, stream: ByteStream) -> ByteStream {
        self.relay.deliver(stream).await.unwrap();
        self.delivered.recv().await.unwrap()
    }
}

fn extract_stream_error(error: io::Error) -> StreamError {
    error.downcast().unwrap()
}

async fn streams_arrive_intact_in_both_directions() -> Result<()> {
    let (client, host) = start_pair().await;
    for service in [host.service, ServiceRef::new(&client, Server::default())] {
        for length in [0, 1, 5_000, 100_000, 10_000_000] {
            let expected = generate_bytes(length);
            assert!(service.upload(expected.clone().into()).await?.unwrap() == expected, "length = {length}");
            assert!(read_to_end(service.download(length).await?).await? == expected, "length = {length}");
        }
    }
    Ok(())
}

async fn source_is_read_only_as_fast_as_receiver_reads() -> Result<()> {
    let mut host = RelayHost::start().await;
    let produced_bytes = Arc::new(AtomicUsize::new(0));
    let counter = produced_bytes.clone();
    let chunk = generate_bytes(1 << 16);
    let source = stream::repeat_with(move || {
        counter.fetch_add(chunk.len(), Relaxed);
        Ok(chunk.clone())
    });
    let mut received = host.transfer_stream(ByteStream::from_stream(source)).await;
    let consumed_bytes = received.chunk().await?.unwrap().len();
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(produced_bytes.load(Relaxed) - consumed_bytes <= host.node.config().max_stream_window_bytes);

    drop(received);
    wait_until(|| Arc::strong_count(&produced_bytes) == 1).await;
    Ok(())
}

#[tokio::test]
async fn pending_source_is_dropped_once_its_stream_ends() -> Result<()> {
    let (node, (sender, mut delivered)) = (start_node().await, mpsc::unbounded_channel());
    let marker = Arc::new(());
    let source_marker = marker.clone();
    let source = stream::poll_fn(move |context| {
        let _marker = &source_marker;
        drop(delivered.poll_recv(context));
        std::task::Poll::<Option<io::Result<Bytes>>>::Pending
    });
    RelayRef::new(&node, sender).deliver(ByteStream::from_stream(source)).await?;
    wait_until(|| Arc::strong_count(&marker) == 1).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn chunks_arrive_while_their_source_blocks_its_thread() -> Result<()> {
    const CHUNK_BYTES: usize = 256 << 10;
    let (mut host, (sender, receiver)) = (RelayHost::start().await, std::sync::mpsc::channel());
    let mut received = host.transfer_stream(ByteStream::from_stream(stream::iter(receiver))).await;
    let (expected, mut chunk) = (generate_bytes(CHUNK_BYTES), vec![0; CHUNK_BYTES]);
    for _ in 0..12 {
        sender.send(Ok(expected.clone()))?;
        tokio::io::AsyncReadExt::read_exact(&mut received, &mut chunk).await?;
        assert!(chunk == expected);
    }
    Ok(())
}

async fn source_failure_is_an_error_at_the_receiver() -> Result<()> {
    let (_client, host) = start_pair().await;
    let failing = stream::iter([Ok(Bytes::from("partial")), Err(io::Error::other("disk failure"))]);
    assert_contains(host.service.upload(ByteStream::from_stream(failing)).await?.unwrap_err(), "disk failure");

    let panicking = stream::repeat_with(|| panic!("requested panic"));
    assert_contains(host.service.upload(ByteStream::from_stream(panicking)).await?.unwrap_err(), "aborted");

    let (mut writer, unfinished) = ByteStream::pipe();
    writer.write_all(b"partial").await?;
    drop(writer);
    assert_contains(host.service.upload(unfinished).await?.unwrap_err(), "dropped before `shutdown`");
    Ok(())
}

async fn failed_stream_never_reports_end_of_file() -> Result<()> {
    let mut host = RelayHost::start().await;
    let create_stream = || ByteStream::from_stream(stream::iter([Err(io::Error::other("disk failure"))]));
    for mut stream in [create_stream(), host.transfer_stream(create_stream()).await] {
        assert!(stream.chunk().await.is_err());
        assert!(stream.chunk().await.is_err());
    }
    Ok(())
}

async fn pipe_is_interactive_and_ignores_empty_writes() -> Result<()> {
    let host = RelayHost::start().await;
    let (mut writer, stream) = ByteStream::pipe();
    let mut echo = host.relay.return_explicitly(stream).await?;
    for byte in 0..10 {
        writer.write_chunk(Bytes::new()).await?;
        writer.write_u8(byte).await?;
        assert_eq!(echo.chunk().await?.unwrap()[..], [byte]);
    }
    writer.shutdown().await?;
    assert_eq!(echo.chunk().await?, None);
    assert_eq!(echo.chunk().await?, None);
    Ok(())
}

async fn writer_fails_after_receiver_drops_stream() -> Result<()> {
    let mut host = RelayHost::start().await;
    let (mut writer, stream) = ByteStream::pipe();
    drop(host.transfer_stream(stream).await);
    let error = tokio::io::copy(&mut tokio::io::repeat(0), &mut writer).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::BrokenPipe);
    Ok(())
}

async fn timeout_does_not_limit_a_stream_that_progresses() -> Result<()> {
    let (_client, host) = start_pair().await;
    let (mut writer, stream) = ByteStream::pipe();
    let call = host.service.upload(stream).timeout(Duration::from_secs(2));
    for _ in 0..30 {
        writer.write_all(b"x").await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    writer.shutdown().await?;
    assert_eq!(call.await?.unwrap().len(), 30);
    Ok(())
}

async fn stalled_stream_times_out() -> Result<()> {
    let mut host = RelayHost::start().await;
    let (_writer, stream) = ByteStream::pipe();
    let timeout = Duration::from_millis(200);
    host.relay.deliver(stream).timeout(timeout).detach()?;
    let error = read_to_end(host.delivered.recv().await.unwrap()).await.unwrap_err();
    assert_eq!(extract_stream_error(error), StreamError::Timeout { timeout });
    Ok(())
}

async fn timeout_that_is_set_after_the_reply_applies_to_streams() -> Result<()> {
    let mut host = RelayHost::start().await;
    let (_writer, stream) = ByteStream::pipe();
    let timeout = Duration::from_millis(200);
    let call = host.relay.deliver(stream);
    host.relay.as_reference().describe().await?;
    call.timeout(timeout).await?;
    let error = read_to_end(host.delivered.recv().await.unwrap()).await.unwrap_err();
    assert_eq!(extract_stream_error(error), StreamError::Timeout { timeout });
    Ok(())
}

async fn received_stream_is_not_relayed_implicitly() -> Result<()> {
    let host = RelayHost::start().await;
    let result = host.relay.return_implicitly(generate_bytes(10).into()).await;
    assert_contains(expect_unknown(result), "cannot be passed on");
    let received = host.relay.return_explicitly(generate_bytes(10).into()).await?;
    assert_contains(expect_not_executed(host.relay.deliver(received).await), "cannot be passed on");
    Ok(())
}

/// Its drop releases a reference, which takes the node's lock.
struct ChunkOwner {
    content: Bytes,
    _reference: ServiceRef,
    drop_count: Arc<AtomicUsize>,
}

impl ChunkOwner {
    fn create_chunk(node: &Node, length: usize, drop_count: &Arc<AtomicUsize>) -> Bytes {
        Bytes::from_owner(Self {
            content: generate_bytes(length),
            _reference: ServiceRef::new(node, Server::default()),
            drop_count: drop_count.clone(),
        })
    }
}

impl AsRef<[u8]> for ChunkOwner {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl Drop for ChunkOwner {
    fn drop(&mut self) {
        self.drop_count.fetch_add(1, Relaxed);
    }
}

async fn owner_of_a_chunk_may_use_the_node_when_it_is_dropped() -> Result<()> {
    let (client, host) = start_pair().await;
    let drop_count = Arc::default();
    for service in [host.service, ServiceRef::new(&client, Server::default())] {
        for length in [0, 100, 40_000, 3_000_000] {
            let create_chunk = || ChunkOwner::create_chunk(&client, length, &drop_count);
            for stream in [create_chunk().into(), ByteStream::from_stream(stream::iter([Ok(create_chunk())]))] {
                assert_eq!(service.upload(stream).await?.unwrap().len(), length);
            }
            service.upload(create_chunk().into()).cancel();
        }
    }
    wait_until(|| drop_count.load(Relaxed) == 24).await;
    Ok(())
}

#[test]
fn owner_of_an_unread_chunk_is_dropped_after_its_runtime() {
    let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let drop_count = Arc::default();
    create_runtime().block_on(async {
        let node = Node::builder().start().await.unwrap();
        let chunk = ChunkOwner::create_chunk(&node, 40_000, &drop_count);
        let (sender, mut delivered) = mpsc::unbounded_channel();
        RelayRef::new(&node, sender).deliver(chunk.into()).await.unwrap();
        wait_until(|| node.statistics().buffered_bytes >= 40_000).await;
        delivered.recv().await
    });
    create_runtime().block_on(wait_until(|| drop_count.load(Relaxed) == 1));
}

async fn files_are_sent_and_saved_intact() -> Result<()> {
    let (mut host, directory) = (RelayHost::start().await, tempfile::tempdir()?);
    let [input, output] = ["input", "output"].map(|name| directory.path().join(name));
    let error = ByteStream::open(&input).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::NotFound);
    assert_contains(error, "input");
    for length in [0, 1, 3_000_001] {
        std::fs::write(&input, generate_bytes(length))?;
        let received = host.transfer_stream(ByteStream::open(&input).await?).await;
        assert_eq!(received.save(&output).await?, length as u64);
        assert!(std::fs::read(&output)? == generate_bytes(length), "length = {length}");
    }

    let mut file = File::open(&input)?;
    file.seek(io::SeekFrom::End(-1000))?;
    let (file, length) = ByteStream::from_file(file).write_to_file(File::options().append(true).open(&output)?).await?;
    assert_eq!((length, file.metadata()?.len()), (1000, 3_001_001));
    Ok(())
}

async fn failed_stream_leaves_the_saved_file_unchanged() -> Result<()> {
    let (mut host, directory) = (RelayHost::start().await, tempfile::tempdir()?);
    let path = directory.path().join("artifact");
    std::fs::write(&path, "earlier")?;
    let failing = stream::iter([Ok(generate_bytes(100_000)), Err(io::Error::other("disk failure"))]);
    let received = host.transfer_stream(ByteStream::from_stream(failing)).await;
    assert_contains(received.save(&path).await.unwrap_err(), "disk failure");
    assert_eq!((std::fs::read_to_string(&path)?.as_str(), directory.path().read_dir()?.count()), ("earlier", 1));
    Ok(())
}

#[tokio::test]
async fn save_keeps_a_file_private_and_replaces_only_regular_files() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (private_file, socket_path) = (tempfile::NamedTempFile::new_in(&directory)?, directory.path().join("socket"));
    ByteStream::from(vec![1]).save(&private_file).await?;
    assert_eq!(private_file.path().metadata()?.mode() & 0o777, 0o600);

    let _socket = UnixDatagram::bind(&socket_path)?;
    assert_contains(ByteStream::from(vec![1]).save(&socket_path).await.unwrap_err(), "not a regular file");
    assert!(!socket_path.is_file());
    Ok(())
}

#[tokio::test]
async fn stream_that_was_read_cannot_be_sent() -> Result<()> {
    let (_client, host) = start_pair().await;
    let mut stream = ByteStream::from(vec![1; 100]);
    stream.chunk().await?;
    assert_contains(expect_not_executed(host.service.upload(stream).await), "cannot be passed on");
    Ok(())
}
