//! Streams that declare their length, a range of a file, or that their file is immutable.

use std::fs::{self, File};
use std::io::{ErrorKind, Seek};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use futures_util::{FutureExt, future};
use tempfile::NamedTempFile;
use tercet::{ByteStream, Bytes, Config, FileOptions};
use tercet_proto::Features;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

const FILE_BYTES: usize = 700_000;

fn create_file() -> Result<NamedTempFile> {
    let file = NamedTempFile::new()?;
    fs::write(&file, generate_bytes(FILE_BYTES))?;
    file.as_file().set_modified(SystemTime::UNIX_EPOCH)?;
    Ok(file)
}

#[tokio::test]
async fn stream_fails_unless_its_source_has_the_declared_length() -> Result<()> {
    let (_client, host) = start_pair().await;
    for (actual, declared) in
        [(0, 0), (0, 1), (1, 0), (9, 9), (300_000, 300_000), (300_000, 299_999), (300_000, 300_001)]
    {
        let data = generate_bytes(actual);
        for stream in [ByteStream::from(data.clone()), ByteStream::from_reader(std::io::Cursor::new(data.clone()))] {
            match host.service.upload(stream.with_length(declared as u64)).await? {
                Ok(received) => assert!(received == data && actual == declared, "{actual} bytes, declared {declared}"),
                Err(error) => {
                    assert!(actual != declared && error.contains(&format!("length is {declared} ")), "{error}")
                }
            }
        }
    }
    Ok(())
}

#[tercet::interface]
trait Mirror {
    /// Returns the lengths of `streams`, and relays of them that declare the same.
    async fn mirror(&self, streams: Vec<ByteStream>, _padding: Bytes) -> (Vec<Option<u64>>, Vec<ByteStream>) {
        let relay_stream = |stream: ByteStream| match (stream.length(), ByteStream::from_stream(stream)) {
            (Some(length), relay) => relay.with_length(length),
            (None, relay) => relay,
        };
        (streams.iter().map(ByteStream::length).collect(), streams.into_iter().map(relay_stream).collect())
    }
}

impl Mirror for () {}

#[tokio::test]
async fn receiver_has_each_declared_length_unless_its_peer_lacks_the_feature() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    let old_host = start_node_with(Config { masked_features: Features::STREAM_LENGTHS, ..create_config() }).await;
    let data = generate_bytes(FILE_BYTES);
    for (host, has_feature) in [(&host, true), (&client, true), (&old_host, false)] {
        let mirror = connect(&client, host, &MirrorRef::new(host, ())).await;
        for padding in [Bytes::new(), data.clone(), Bytes::new()] {
            let create_reader = || ByteStream::from_reader(std::io::Cursor::new(data.clone()));
            let streams = vec![
                create_reader(),
                create_reader().with_length(FILE_BYTES as u64),
                data.slice(..5).into(),
                Vec::new().into(),
            ];
            let expected =
                [None, Some(FILE_BYTES as u64), Some(5), Some(0)].map(|length| length.filter(|_| has_feature));
            let (lengths, streams) = mirror.mirror(streams, padding).await?;
            assert_eq!(lengths, expected);
            assert_eq!(Vec::from_iter(streams.iter().map(ByteStream::length)), expected);
            let contents = future::try_join_all(streams.into_iter().map(read_to_end)).await?;
            assert!(contents == [&data[..], &data[..], &data[..5], &[]]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn last_declared_byte_waits_for_the_end_of_the_source() -> Result<()> {
    let (mut writer, stream) = ByteStream::pipe();
    let mut stream = stream.with_length(3);
    writer.write_all(b"abc").await?;
    assert!(stream.chunk().now_or_never().is_none());
    writer.shutdown().await?;
    assert_eq!(read_to_end(stream).await?, "abc");
    Ok(())
}

#[tokio::test]
async fn declared_length_does_not_let_a_received_stream_be_relayed() -> Result<()> {
    let (_client, host) = start_pair().await;
    let stream = host.service.download(10).await?.with_length(10);
    assert_contains(host.service.upload(stream).await.unwrap_err(), "cannot be passed on");
    Ok(())
}

#[tokio::test]
async fn range_has_its_bytes_and_declares_its_length_if_that_is_fixed() -> Result<()> {
    let ((_client, host), file, data) = (start_pair().await, create_file()?, generate_bytes(FILE_BYTES));
    for is_immutable in [false, true] {
        for (start, end) in [(0, None), (7, None), (FILE_BYTES, None), (5, Some(5)), (5, Some(6)), (3, Some(600_001))] {
            let (options, expected) =
                (FileOptions::new().immutable(is_immutable), data.slice(start..end.unwrap_or(FILE_BYTES)));
            let options = end.map_or(options.range(start as u64..), |end| options.range(start as u64..end as u64));
            let stream = options.open(&file).await?;
            assert_eq!(
                stream.length(),
                (is_immutable || end.is_some()).then_some(expected.len() as u64),
                "{options:?}"
            );
            assert!(host.service.upload(stream).await? == Ok(expected), "{options:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn range_outside_the_file_or_of_a_device_is_refused() -> Result<()> {
    let (file, options, length) = (create_file()?, FileOptions::new(), FILE_BYTES as u64);
    for options in
        [options.range(..=length), options.range(length + 1..), options.range(length..7), options.range(..=u64::MAX)]
    {
        assert_contains(options.open(&file).await.unwrap_err(), "is not within the file's 700000 bytes");
    }
    assert_eq!(options.immutable(true).open("/dev/zero").await.unwrap_err().kind(), ErrorKind::InvalidInput);
    Ok(())
}

#[tokio::test]
async fn ranges_share_a_descriptor_without_moving_its_position() -> Result<()> {
    let file = Arc::new(File::open(create_file()?)?);
    let streams = [0..300_000, 300_000..FILE_BYTES as u64]
        .map(|range| FileOptions::new().range(range).create_stream(file.clone()));
    let parts = future::try_join_all(streams.map(async |stream| read_to_end(stream?).await)).await?;
    assert!(parts.concat() == generate_bytes(FILE_BYTES));
    assert_eq!((&*file).stream_position()?, 0);
    Ok(())
}

/// The times are restored, as a write through `mmap` leaves them.
#[tokio::test]
async fn only_a_file_that_is_not_declared_immutable_is_read_again() -> Result<()> {
    for is_immutable in [false, true] {
        let file = create_file()?;
        let mut stream = FileOptions::new().range(10..500_000).immutable(is_immutable).open(&file).await?;
        stream.read_exact(&mut [0; 100]).await?;
        file.as_file().write_all_at(&[255], 50)?;
        file.as_file().set_modified(SystemTime::UNIX_EPOCH)?;
        let result = stream.read_exact(&mut vec![0; 499_890]).await;
        assert_eq!(result.is_ok(), is_immutable, "{result:?}");
    }
    Ok(())
}

#[tokio::test]
async fn immutable_file_that_is_truncated_fails_its_stream() -> Result<()> {
    let file = create_file()?;
    let stream = FileOptions::new().immutable(true).open(&file).await?;
    file.as_file().set_len(1000)?;
    assert_contains(read_to_end(stream).await.unwrap_err(), "ended after 1000");
    Ok(())
}
