//! Executes a fetched file. Until its `exec`, the child would hold the ports and locks of any other test in this process.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use tercet::{ByteStream, Node, Remote};
use tercet_blob::{BlobConfig, Blobs};

#[tokio::test]
async fn saved_program_can_be_executed() -> Result<()> {
    let host = Blobs::new(&Node::bind("127.0.0.1:0").await?, BlobConfig::default());
    let worker = Blobs::new(&Node::bind("127.0.0.1:0").await?, BlobConfig::default());
    let (directory, mut program) = (tempfile::tempdir()?, b"#!/bin/sh\nexit\n".to_vec());
    program.resize(1 << 20, 0);
    let execute = |name: &str| {
        let path = directory.path().join(name);
        fs::set_permissions(&path, Permissions::from_mode(0o755))?;
        std::process::Command::new(path).status()
    };
    ByteStream::from(program.clone()).save(directory.path().join("control")).await?;
    execute("control").context("control")?;
    let blob = host.host_bytes(program).await?;
    let gift = worker.node().redeem(blob.issue_certificate(worker.node().id()).await?);
    worker.fetch(&gift).save(directory.path().join("tool")).await?;
    execute("tool").context("blob")?;
    Ok(())
}
