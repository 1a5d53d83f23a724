//! The pool of references to blobs, and their gifts.

use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;

use tercet::{Reference, Remote};

use crate::process::*;
use crate::release;

const POOL_SIZE: usize = 4;

static POOL: Mutex<Vec<(u64, Reference)>> = Mutex::new(Vec::new());

pub fn keep_blob(id: u64, blob: Reference) {
    let mut pool = POOL.lock().unwrap();
    if !get_globals().is_stopping.load(SeqCst) {
        pool.push((id, blob));
    }
    let evicted = (pool.len() > POOL_SIZE).then(|| pool.remove(0));
    drop(pool);
    drop(evicted);
}

pub fn choose_blob() -> Option<(u64, Reference)> {
    fastrand::choice(POOL.lock().unwrap().iter()).cloned()
}

pub fn clear_pool() {
    let pool = std::mem::take(&mut *POOL.lock().unwrap());
    drop(pool);
}

pub fn create_blob_gift() -> Option<(u64, Reference)> {
    let ((parent_id, mut blob), id) = (choose_blob()?, allocate_id());
    let is_revocable = draw("revocable_blob");
    if is_revocable {
        let revoker;
        (blob, revoker) = blob.revocable();
        spawn_task(async move {
            sleep_between(1e4, 5e6).await;
            record!("blob_revoke", id, read_clock());
            if revoker.revoke().await.is_ok() {
                record!("blob_revoked", id, read_clock());
            }
        });
    }
    record!("blob_gift", id, parent_id, is_revocable);
    Some((id, blob))
}

pub fn receive_blob(id: u64, blob: Reference) {
    spawn_task(async move {
        if blob.ready().await.is_ok() {
            record!("blob_ready", id, read_clock());
            keep_blob(id, blob.clone());
            release::fetch_blob(id, blob).await;
        }
    });
}
