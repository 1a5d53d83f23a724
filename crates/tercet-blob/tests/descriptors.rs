//! Fetches under a low descriptor limit, which applies to the whole process.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tercet::{Node, Remote};
use tercet_blob::{BlobConfig, Blobs, Misbehavior};

#[tokio::test]
async fn saves_beyond_the_descriptor_limit_wait() -> Result<()> {
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) })?;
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
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) })?;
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
