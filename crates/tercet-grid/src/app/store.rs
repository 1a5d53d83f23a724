//! A directory of artifacts, each named by its digest.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tercet::ByteStream;
use tokio::{
    fs::{self, File},
    io::AsyncWriteExt,
};

use super::Digest;

/// The prefix of the name of a file that is still being written.
const UPLOAD_PREFIX: &str = "upload-";

/// Stores artifacts durably.
pub struct Store {
    directory: PathBuf,
}

impl Store {
    /// Opens or creates the store in `directory`, and removes the uploads that a crash interrupted.
    pub async fn open(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory).await.with_context(|| format!("cannot create {directory:?}"))?;
        File::open(directory.join("..")).await?.sync_all().await?;
        let mut entries = fs::read_dir(directory).await?;
        while let Some(entry) = entries.next_entry().await? {
            if entry.file_name().to_string_lossy().starts_with(UPLOAD_PREFIX) {
                fs::remove_file(entry.path()).await?;
            }
        }
        Ok(Self { directory: directory.to_owned() })
    }

    /// Stores `data`. Once this returns, the artifact survives a power loss. A failed stream stores nothing.
    pub async fn write_artifact(&self, mut data: ByteStream) -> Result<Digest> {
        let (file, upload_path) = tempfile::NamedTempFile::with_prefix_in(UPLOAD_PREFIX, &self.directory)?.into_parts();
        let (mut file, mut hasher) = (File::from_std(file), blake3::Hasher::new());
        while let Some(chunk) = data.chunk().await? {
            hasher.update(&chunk);
            file.write_all(&chunk).await?;
        }
        let digest = hasher.finalize();
        // `flush` reports an error of the last write; `sync_all` does not.
        file.flush().await?;
        file.sync_all().await?;
        upload_path.persist(self.get_path(digest))?;
        File::open(&self.directory).await?.sync_all().await?;
        Ok(digest)
    }

    /// Returns the content of the artifact `digest`.
    pub async fn read_artifact(&self, digest: Digest) -> Result<ByteStream> {
        let file = File::open(self.get_path(digest)).await.with_context(|| format!("cannot open artifact {digest}"))?;
        Ok(ByteStream::from_reader(file))
    }

    fn get_path(&self, digest: Digest) -> PathBuf {
        self.directory.join(digest.to_hex().as_str())
    }
}
