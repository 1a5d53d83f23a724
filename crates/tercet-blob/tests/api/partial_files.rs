//! Partial files that cannot be trusted, and directories that cannot have any.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{chown, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tercet_blob::BlobError;

use crate::resumption::{LENGTH, complete_fetch, interrupt_fetch};
use crate::support::*;

fn get_partial_directory(directory: &Path) -> PathBuf {
    directory.join(format!(".tercet-partial-{}", rustix::process::geteuid().as_raw()))
}

#[tokio::test]
async fn save_into_a_linked_copy_of_a_directory_leaves_the_original_file() -> Result<()> {
    let (original, copy, content) = (tempfile::tempdir()?, tempfile::tempdir()?, create_content(0, LENGTH));
    interrupt_fetch(&start_node().await?, &content, &original.path().join("blob")).await?;
    fs::create_dir(get_partial_directory(copy.path()))?;
    for entry in get_partial_directory(original.path()).read_dir()? {
        let entry = entry?;
        fs::hard_link(entry.path(), get_partial_directory(copy.path()).join(entry.file_name()))?;
    }
    complete_fetch(&content, &original.path().join("blob")).await?;
    complete_fetch(&create_content(1, LENGTH), &copy.path().join("blob")).await?;
    assert!(fs::read(original.path().join("blob"))? == content);
    Ok(())
}

#[tokio::test]
async fn partial_directory_of_another_user_is_neither_used_nor_an_obstacle() -> Result<()> {
    let (directory, target, content) = (tempfile::tempdir()?, tempfile::tempdir()?, create_content(0, LENGTH));
    let (node, path) = (start_node().await?, directory.path().join("blob"));
    if rustix::process::geteuid().is_root() {
        interrupt_fetch(&node, &content, &path).await?;
        chown(get_partial_directory(directory.path()), Some(4242), None)?;
        assert_eq!(complete_fetch(&content, &path).await?, LENGTH as u64);
    }
    symlink(&target, get_partial_directory(directory.path()))?;
    let verified_bytes = interrupt_fetch(&node, &content, &path).await?;
    assert_eq!(target.path().read_dir()?.count(), 0);
    let recipient = start_node().await?;
    recipient.fetch(&recipient.host_bytes(content.clone()).await?).save(&path).await?;
    assert!(fs::read(path)? == content && recipient.statistics().received_bytes <= LENGTH as u64 - verified_bytes);
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the save has started again")]
async fn save_continues_the_files_of_a_killed_process_whose_child_has_their_descriptors() {
    let save_beside_locks = async {
        let (directory, content) = (tempfile::tempdir()?, create_content(0, LENGTH));
        interrupt_fetch(&start_node().await?, &content, &directory.path().join("blob")).await?;
        let mut inherited_files = Vec::new();
        for extension in ["data", "tree"] {
            let file = fs::File::open(find_partial_file(directory.path(), extension).context("no file")?)?;
            wait_until(|| file.try_lock().is_ok()).await?;
            inherited_files.push(file);
        }
        complete_fetch(&content, &directory.path().join("blob")).await
    };
    assert!(save_beside_locks.await.unwrap() < LENGTH as u64, "the save has started again");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn save_into_a_removed_directory_that_still_has_a_path_fails() -> Result<()> {
    let (node, directory) = (start_node().await?, tempfile::tempdir()?);
    let open_directory = fs::File::open(&directory)?;
    directory.close()?;
    let path = PathBuf::from(format!("/proc/self/fd/{}/blob", open_directory.as_raw_fd()));
    let result = RunningSave::start(node.fetch(&node.host_bytes(create_content(0, MIB)).await?), &path).join().await?;
    let error = result.err().context("the save has succeeded")?;
    assert!(matches!(&error, BlobError::Io(error) if error.kind() == std::io::ErrorKind::NotFound), "{error}");
    Ok(())
}
