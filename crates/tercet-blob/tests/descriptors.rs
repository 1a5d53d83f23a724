//! Fetches under a low descriptor limit, which applies to the whole process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tercet::{ByteStream, Config, Context, Node, Remote};
use tercet_blob::protocol::{Blob, Joined, OpenedBlob, SourceRef};
use tercet_blob::{BlobConfig, BlobError, BlobRef, Blobs, Description, Location, Misbehavior};
use tokio::sync::{Semaphore, SetOnce};

/// Limits the process to four saves at once, and keeps other tests from using those until the result is dropped.
async fn reserve_permits() -> Result<impl Drop> {
    static LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) })?;
    Ok(LOCK.lock().await)
}

#[tokio::test]
async fn saves_beyond_the_descriptor_limit_wait() -> Result<()> {
    let _guard = reserve_permits().await?;
    let (blobs, directory) = (Blobs::new(&Node::builder().start().await?, BlobConfig::default()), tempfile::tempdir()?);
    for (length, count) in [(300_000, 80), (1000, 300)] {
        let blob = blobs.host_bytes(vec![7; length]).await?;
        try_join_all((0..count).map(|index| blobs.fetch(&blob).save(directory.path().join(index.to_string())))).await?;
        assert_eq!(directory.path().read_dir()?.count(), count);
    }
    Ok(())
}

#[tokio::test]
async fn host_that_sends_nothing_leaves_saves_for_other_hosts() -> Result<()> {
    let _guard = reserve_permits().await?;
    let (blobs, directory) = (Blobs::new(&Node::builder().start().await?, BlobConfig::default()), tempfile::tempdir()?);
    let config = BlobConfig { misbehavior: Some(Misbehavior::ServeNothing), ..BlobConfig::default() };
    let silent_blob = Blobs::new(&Node::bind("127.0.0.1:0").await?, config).host_bytes(vec![7; 300_000]).await?;
    let gift = blobs.node().redeem(silent_blob.issue_certificate(blobs.node().id()).await?);
    let stalled_saves =
        try_join_all((0..8).map(|index| blobs.fetch(&gift).save(directory.path().join(index.to_string()))));
    let save = async {
        while directory.path().read_dir()?.next().is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(blobs.fetch(&blobs.host_bytes(vec![8; 300_000]).await?).save(directory.path().join("other")).await?)
    };
    tokio::select! {
        result = stalled_saves => panic!("the saves from the silent host have ended: {result:?}"),
        result = tokio::time::timeout(Duration::from_secs(60), save) => assert_eq!(result??.length, 300_000),
    }
    Ok(())
}

/// Returns two hosts, and the number of saves with which each takes its share of the four permits.
async fn start_hosts() -> Result<[(Node, usize); 2]> {
    Ok([(Node::bind("127.0.0.1:0").await?, 3), (Node::bind("127.0.0.1:0").await?, 1)])
}

/// Adds a permit to `requests` for each `open_blob`, and answers it only once `gate` is set.
#[derive(Clone)]
struct GatedBlob {
    blob: BlobRef,
    requests: Arc<Semaphore>,
    gate: Arc<SetOnce<()>>,
}

impl Blob for GatedBlob {
    async fn get_description(&self, _: Context) -> Description {
        self.blob.get_description().await.unwrap()
    }

    async fn open_blob(&self, _: Context) -> OpenedBlob {
        self.requests.add_permits(1);
        self.gate.wait().await;
        let opened = self.blob.open_blob().await.unwrap();
        OpenedBlob { content: opened.content.map(ByteStream::from_stream), ..opened }
    }

    async fn join(&self, _: Context, _: Location, _: Option<SourceRef>) -> Result<Joined, String> {
        Err("the blob is inline".into())
    }
}

#[tokio::test]
async fn saves_whose_hosts_do_not_answer_release_their_permits_and_overwrite_no_later_save() -> Result<()> {
    const TIMEOUT: Duration = Duration::from_secs(120);
    let _guard = reserve_permits().await?;
    let node = Node::builder().config(Config { call_timeout: 2 * TIMEOUT, ..Config::default() }).start().await?;
    let (blobs, directory) = (Blobs::new(&node, BlobConfig::default()), tempfile::tempdir()?);
    let (gate, mut saves) = (Arc::new(SetOnce::new()), Vec::new());
    let hosts = start_hosts().await?;
    let save_later_blob = async {
        for (host, save_count) in &hosts {
            let host = Blobs::new(host, BlobConfig::default());
            for _ in 0..*save_count {
                let requests = Arc::new(Semaphore::new(0));
                let object = GatedBlob {
                    blob: host.host_bytes("earlier").await?,
                    requests: requests.clone(),
                    gate: gate.clone(),
                };
                let gift = node.redeem(BlobRef::new(host.node(), object).issue_certificate(node.id()).await?);
                saves.push(tokio::spawn(blobs.fetch(&gift).save(directory.path().join(saves.len().to_string()))));
                requests.acquire().await?.forget();
            }
        }
        anyhow::Ok(blobs.fetch(&blobs.host_bytes("later").await?).save(directory.path().join("0")).await?)
    };
    tokio::time::timeout(TIMEOUT, save_later_blob).await??;
    gate.set(())?;
    for (index, result) in try_join_all(saves).await?.into_iter().enumerate() {
        let content = std::fs::read_to_string(directory.path().join(index.to_string()))?;
        match (index, result) {
            (0, Err(BlobError::Superseded)) => assert_eq!(content, "later"),
            (1.., Ok(_)) => assert_eq!(content, "earlier"),
            (_, result) => panic!("save {index} has ended with {result:?}"),
        }
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the save has got no permit")]
async fn saves_that_stall_during_their_transfer_release_their_permits() {
    let save_beside_stalled_saves = async {
        let _guard = reserve_permits().await?;
        let (blobs, directory) =
            (Blobs::new(&Node::builder().start().await?, BlobConfig::default()), tempfile::tempdir()?);
        let hosts = start_hosts().await?;
        for (host_index, (host, save_count)) in hosts.iter().enumerate() {
            let config = BlobConfig { misbehavior: Some(Misbehavior::ServeNothing), ..BlobConfig::default() };
            let blob = Blobs::new(host, config).host_bytes(vec![7; 300_000]).await?;
            let gift = blobs.node().redeem(blob.issue_certificate(blobs.node().id()).await?);
            for index in 0..*save_count {
                let (sender, mut progress) = tokio::sync::watch::channel(());
                let fetch = blobs.fetch(&gift).on_progress(move |_| sender.send_replace(()));
                tokio::spawn(fetch.save(directory.path().join(format!("{host_index}-{index}"))));
                progress.changed().await?;
            }
        }
        let save = blobs.fetch(&blobs.host_bytes("content").await?).save(directory.path().join("other"));
        anyhow::Ok(tokio::time::timeout(Duration::from_secs(6), save).await)
    };
    save_beside_stalled_saves.await.unwrap().expect("the save has got no permit").unwrap();
}
