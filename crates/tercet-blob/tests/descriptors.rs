//! Fetches under a low descriptor limit, which applies to the whole process.

use anyhow::Result;
use futures_util::future::try_join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tercet::Node;
use tercet_blob::{BlobConfig, Blobs};

#[tokio::test]
async fn saves_beyond_the_descriptor_limit_wait() -> Result<()> {
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) })?;
    let (blobs, directory) = (Blobs::new(&Node::builder().start().await?, BlobConfig::default()), tempfile::tempdir()?);
    let blob = blobs.host_bytes(vec![7; 300_000]).await?;
    try_join_all((0..80).map(|index| blobs.fetch(&blob).save(directory.path().join(index.to_string())))).await?;
    assert_eq!(directory.path().read_dir()?.count(), 80);
    Ok(())
}
