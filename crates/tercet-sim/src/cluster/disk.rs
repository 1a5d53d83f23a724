//! The state directories of a simulated machine.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::platform::{BoxFuture, StateDirectory};
use tercet_check::NodeName;
use tercet_proto::{FilePosition, StateFile};
use tokio::time::sleep;

use crate::random::Random;
use crate::workload::DiskSettings;

pub struct Disk {
    settings: DiskSettings,
    random: Random,
    directories: BTreeMap<PathBuf, Directory>,
}

#[derive(Default)]
struct Directory {
    /// What a process reads, and what a power loss leaves at least.
    cached: Option<Vec<u8>>,
    durable: Option<Vec<u8>>,
    /// `cached` is another file than `durable`.
    is_replaced: bool,
    /// It is durable.
    marker: Vec<u8>,
    owner: Option<NodeName>,
}

impl Disk {
    pub fn new(settings: DiskSettings, seed: u64) -> Self {
        Self { settings, random: Random::new(seed), directories: BTreeMap::new() }
    }

    pub fn copy_directory(&mut self, source: &Path, target: &Path) {
        let source = self.directories.get(source).map(|directory| (directory.cached.clone(), directory.marker.clone()));
        let (cached, marker) = source.unwrap_or_default();
        self.directories.entry(target.into()).or_insert(Directory {
            durable: cached.clone(),
            cached,
            marker,
            ..Directory::default()
        });
    }

    pub fn is_locked_by(&self, process: NodeName) -> bool {
        self.directories.values().any(|directory| directory.owner == Some(process))
    }

    pub fn release_locks(&mut self, process: NodeName) {
        self.directories.values_mut().for_each(|directory| _ = directory.owner.take_if(|owner| *owner == process));
    }

    /// Keeps or loses each unsynced replacement. An unsynced append keeps a prefix, and sometimes zeros after it.
    pub fn lose_power(&mut self) {
        for Directory { cached, durable, is_replaced, .. } in self.directories.values_mut() {
            let keeps_replacement = self.random.draw_bool(0.5);
            if std::mem::take(is_replaced) {
                *durable = if keeps_replacement { cached.take() } else { durable.take() };
            } else if let Some((cached, durable)) = cached.as_ref().zip(durable.as_mut()) {
                let appended = &cached[durable.len()..];
                durable.extend(&appended[..self.random.draw_integer(0..=appended.len())]);
                durable.resize(self.random.choose_item([durable.len(), cached.len()]), 0);
            }
            cached.clone_from(durable);
        }
    }
}

/// A locked directory.
#[derive(Clone)]
struct Handle {
    disk: Arc<Mutex<Disk>>,
    path: PathBuf,
    process: NodeName,
}

/// Releases the lock on drop.
struct OpenDirectory(Handle);

pub fn open_directory(disk: &Arc<Mutex<Disk>>, path: &Path, process: NodeName) -> io::Result<Box<dyn StateDirectory>> {
    match &mut disk.lock().directories.entry(path.into()).or_default().owner {
        Some(_) => return Err(io::ErrorKind::WouldBlock.into()),
        owner => *owner = Some(process),
    }
    Ok(Box::new(OpenDirectory(Handle { disk: disk.clone(), path: path.into(), process })))
}

impl Handle {
    /// Applies `change` after a random delay, unless the process has been killed.
    async fn access_directory<T>(&self, change: impl FnOnce(&mut Directory) -> T) -> io::Result<T> {
        let max_latency = self.disk.lock().settings.max_latency;
        let delay = self.disk.lock().random.draw_duration(Duration::from_millis(1)..=max_latency);
        sleep(delay).await;
        let directories = &mut self.disk.lock().directories;
        let directory = directories.get_mut(&self.path).filter(|directory| directory.owner == Some(self.process));
        Ok(change(directory.ok_or_else(|| io::Error::other("the directory is not locked"))?))
    }

    fn inject_error(&self) -> io::Result<()> {
        let Disk { settings, random, .. } = &mut *self.disk.lock();
        if random.draw_bool(settings.error_probability) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// Makes the file durable, and then applies `finish`.
    async fn sync_file(&self, finish: impl FnOnce(&mut Directory)) -> io::Result<()> {
        self.inject_error()?;
        self.access_directory(|directory| {
            (directory.durable, directory.is_replaced) = (directory.cached.clone(), false);
            finish(directory)
        })
        .await
    }

    fn get_identity(&self) -> &[u8] {
        self.path.as_os_str().as_encoded_bytes()
    }
}

impl StateDirectory for OpenDirectory {
    fn read(&self) -> BoxFuture<io::Result<Option<StateFile>>> {
        let (handle, identity) = (self.0.clone(), self.0.get_identity().into());
        let read_file = |Directory { cached, marker, .. }: &mut Directory| {
            Some(StateFile { bytes: cached.clone()?, marker: marker.clone(), identity })
        };
        Box::pin(async move { handle.access_directory(read_file).await })
    }

    /// It writes in two parts, so that a kill or an error can leave the first.
    fn append(&self, bytes: Vec<u8>, header: Vec<u8>, position: FilePosition) -> BoxFuture<io::Result<()>> {
        let handle = self.0.clone();
        Box::pin(async move {
            let first_length = handle.disk.lock().random.draw_integer(0..=bytes.len());
            for part in <[&[u8]; 2]>::from(bytes.split_at(first_length)) {
                handle.inject_error()?;
                handle.access_directory(|directory| directory.cached.get_or_insert_default().extend(part)).await?;
            }
            handle.sync_file(|_| {}).await?;
            let commit_block = |directory: &mut Directory| {
                directory.cached.get_or_insert_default()[..header.len()].copy_from_slice(&header);
                directory.durable.clone_from(&directory.cached);
                directory.marker = position.encode_marker(handle.get_identity());
            };
            handle.sync_file(commit_block).await
        })
    }

    fn replace(&self, mut bytes: Vec<u8>, position: FilePosition) -> BoxFuture<io::Result<()>> {
        tercet_proto::set_file_identity(&mut bytes, self.0.get_identity());
        let handle = self.0.clone();
        Box::pin(async move {
            handle.inject_error()?;
            handle
                .access_directory(|directory| (directory.cached, directory.is_replaced) = (Some(bytes), true))
                .await?;
            handle.sync_file(|directory| directory.marker = position.encode_marker(handle.get_identity())).await
        })
    }
}

impl Drop for OpenDirectory {
    fn drop(&mut self) {
        self.0.disk.lock().release_locks(self.0.process);
    }
}
