//! Peers that ask a host for more files than it has descriptors. The test lowers the limit of its process.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tercet::{ByteStream, Bytes, FileOptions, Node, Uri};

const DESCRIPTOR_LIMIT: usize = 120;
const CALL_COUNT: usize = 2 * DESCRIPTOR_LIMIT;
/// More than a stream may send without credit, so its file stays open until it is read.
const FILE_BYTES: u64 = 300_000;

#[tercet::interface(concurrent)]
trait Store {
    async fn open(&self, file_count: usize, is_immutable: bool) -> Result<Vec<ByteStream>, String>;
    async fn save(&self, name: String, data: ByteStream) -> Result<u64, String>;
}

struct FileStore(PathBuf);

impl Store for FileStore {
    async fn open(&self, file_count: usize, is_immutable: bool) -> Result<Vec<ByteStream>, String> {
        let mut streams = Vec::new();
        for _ in 0..file_count {
            let stream = FileOptions::new().immutable(is_immutable).open(self.0.join("artifact")).await;
            streams.push(stream.map_err(|error| error.to_string())?);
        }
        Ok(streams)
    }

    async fn save(&self, name: String, data: ByteStream) -> Result<u64, String> {
        data.save(self.0.join(name)).await.map_err(|error| error.to_string())
    }
}

async fn connect_store(uri: &Uri) -> Result<StoreRef> {
    Ok(Node::builder().start().await?.connect(uri).await?)
}

async fn read_streams(streams: Result<Vec<ByteStream>, String>) -> Result<()> {
    for mut stream in streams.map_err(anyhow::Error::msg)? {
        assert_eq!(tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await?, FILE_BYTES);
    }
    Ok(())
}

async fn download_files(store: &StoreRef, call_count: usize, file_count: usize) -> Result<()> {
    try_join_all((0..call_count).map(async |_| read_streams(store.open(file_count, false).await?).await))
        .await
        .map(drop)
}

/// The cases share the process's limit, so they run in one test.
#[tokio::test]
async fn peer_that_asks_for_more_files_than_there_are_descriptors_waits() -> Result<()> {
    let directory = tempfile::tempdir()?;
    File::create(directory.path().join("artifact"))?.set_len(FILE_BYTES)?;
    setrlimit(Resource::Nofile, Rlimit { current: Some(DESCRIPTOR_LIMIT as u64), ..getrlimit(Resource::Nofile) })?;
    let host = Node::bind("127.0.0.1:0").await?;
    let uri = host.publish("store", &StoreRef::new(&host, FileStore(directory.path().into())))?;
    let (greedy_store, other_store) = (connect_store(&uri).await?, connect_store(&uri).await?);

    read_last_of_many_streams(&greedy_store).await.context("reads beside unread streams of an immutable file")?;

    // Unread streams leave descriptors to another peer.
    let mut calls = Vec::from_iter((0..CALL_COUNT).map(|_| greedy_store.open(1, false)));
    let first_result = calls.remove(0).await?;
    download_files(&other_store, 5, 1).await?;
    read_streams(first_result).await?;
    try_join_all(calls.into_iter().map(async |call| read_streams(call.await?).await)).await?;

    // Calls that each need several files, and one that needs more than its peer's share.
    download_files(&greedy_store, DESCRIPTOR_LIMIT / 2, 4).await?;
    download_files(&greedy_store, 1, DESCRIPTOR_LIMIT * 2 / 3).await?;

    // The application has most descriptors.
    let files = std::iter::repeat_with(|| File::open("/dev/null"))
        .take(DESCRIPTOR_LIMIT * 2 / 3)
        .collect::<Result<Vec<_>, _>>()?;
    download_files(&greedy_store, DESCRIPTOR_LIMIT, 1).await?;
    drop(files);

    // Streams of an immutable file all exist at once.
    for streams in try_join_all((0..CALL_COUNT).map(|_| greedy_store.open(1, true))).await? {
        read_streams(streams).await?;
    }

    // Each upload stays open until all have started.
    let (end_sender, end) = tokio::sync::oneshot::channel::<()>();
    let end = end.shared();
    let uploads = Vec::from_iter((0..CALL_COUNT).map(|index| {
        let data = stream::once(end.clone()).map(|_| Ok(Bytes::from("data")));
        greedy_store.save(index.to_string(), ByteStream::from_stream(data))
    }));
    while host.statistics().incoming_call_count < DESCRIPTOR_LIMIT {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    download_files(&other_store, 5, 1).await?;
    drop(end_sender);
    assert_eq!(try_join_all(uploads).await?, vec![Ok(4); CALL_COUNT]);

    replace_closed_file(directory.path()).await?;
    copy_immutable_files(&greedy_store).await.context("saves of immutable files")?;
    open_files_before_reading(&greedy_store, &other_store).await.context("results before reads")?;

    // The caller needs more files than the process has descriptors before it reads any.
    let results = try_join_all((0..CALL_COUNT).map(|_| greedy_store.open(1, false))).await?;
    download_files(&other_store, 5, 1).await?;
    try_join_all(results.into_iter().map(read_streams)).await.map(drop)
}

/// Most file systems give the new file the inode number of the removed one.
async fn replace_closed_file(directory: &Path) -> Result<()> {
    let (options, path) = (FileOptions::new().immutable(true), directory.join("replaced"));
    let _open_streams = try_join_all((0..DESCRIPTOR_LIMIT).map(|_| options.open(directory.join("artifact")))).await?;
    fs::write(&path, "old")?;
    let mut stream = options.open(&path).await?;
    // The clock of a file's times can be coarse.
    tokio::time::sleep(Duration::from_millis(30)).await;
    fs::remove_file(&path)?;
    fs::write(&path, "new")?;
    assert!(stream.chunk().await.unwrap_err().to_string().contains("was replaced"));
    Ok(())
}

/// The other streams lose their initial credit while their first reads are pending, and must still release those reads' permits.
async fn read_last_of_many_streams(store: &StoreRef) -> Result<()> {
    let mut results = try_join_all((0..CALL_COUNT).map(|_| store.open(1, true))).await?;
    try_join_all(results.drain(CALL_COUNT - 9..).rev().map(read_streams)).await.map(drop)
}

/// The saves take their peer's whole share, and wait for files that must be opened again.
async fn copy_immutable_files(store: &StoreRef) -> Result<()> {
    let mut streams = Vec::new();
    for result in try_join_all((0..CALL_COUNT).map(|_| store.open(1, true))).await? {
        streams.extend(result.map_err(anyhow::Error::msg)?);
    }
    let uploads = streams.into_iter().rev().map(|stream| store.save("copy".into(), ByteStream::from_stream(stream)));
    assert_eq!(try_join_all(uploads).await?, vec![Ok(FILE_BYTES); CALL_COUNT]);
    Ok(())
}

/// The caller needs more than its share before it reads, but the process has that many descriptors.
async fn open_files_before_reading(store: &StoreRef, other_store: &StoreRef) -> Result<()> {
    const FILE_COUNT: usize = DESCRIPTOR_LIMIT * 3 / 5;
    for concurrency in [FILE_COUNT, 1] {
        let calls = stream::iter(0..FILE_COUNT).map(|_| store.open(1, false)).buffered(concurrency);
        let results: Vec<_> = calls.try_collect().await?;
        download_files(other_store, 5, 1).await?;
        try_join_all(results.into_iter().map(read_streams)).await?;
    }
    Ok(())
}
