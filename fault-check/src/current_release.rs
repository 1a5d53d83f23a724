//! Persistent objects, planned restarts and blobs.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use tercet::{Node, NodeBuilder, NodeId, ObjectKey, Reference, Remote, RestartReport};
use tercet_blob::{BlobConfig, BlobError, BlobHash, BlobRef, Blobs};

use crate::blobs::{choose_blob, keep_blob};
use crate::node::exit_process;
use crate::object::{TargetRef, create_instance};
use crate::process::*;

const GRACE_PERIOD: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_FETCHES: usize = 6;

static BLOBS: OnceLock<Blobs> = OnceLock::new();
/// The gifts through which a fetch is running.
static FETCHING_IDS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

fn get_blobs(node: &Node) -> &'static Blobs {
    let source_lifetime = Duration::from_secs(3);
    BLOBS.get_or_init(|| {
        Blobs::new(node, BlobConfig { source_lifetime, serve_timeout: source_lifetime, ..BlobConfig::default() })
    })
}

/// A key is `ID` for an object, and `ID/LENGTH` for a blob.
async fn load_object(node: Node, key: ObjectKey) -> Result<Option<Reference>, BlobError> {
    // A restored reference can be called before `start` has returned.
    NODE.get_or_init(|| node.clone());
    if draw("slow_load") {
        sleep_between(1e3, 2e5).await;
    }
    let key = str::from_utf8(key.as_bytes()).unwrap();
    Ok(Some(match key.split_once('/') {
        None => create_instance(&node, key.parse().unwrap()).as_reference().clone(),
        Some((id, length)) => {
            let content = get_pattern(id.parse().unwrap(), 0, length.parse().unwrap());
            get_blobs(&node).host_bytes(content).await?.as_reference().clone()
        }
    }))
}

pub fn configure_node(builder: NodeBuilder) -> NodeBuilder {
    builder.state_directory(get_globals().settings.directory.join("state")).object_loader(load_object)
}

/// Also returns whether the object is persistent. A node that is stopping hosts no further persistent object.
pub fn host_object(node: &Node, id: u64, target: TargetRef) -> (TargetRef, bool) {
    let key = ObjectKey::new(id.to_string()).unwrap();
    match draw("persistent").then(|| node.host_persistent(key, target.clone())) {
        Some(Ok(persistent)) => (persistent, true),
        _ => (target, false),
    }
}

pub fn start_tasks(node: &Node) {
    let directory = get_globals().settings.directory.join("files");
    std::fs::create_dir_all(&directory).unwrap();
    let restarting_node = node.clone();
    tokio::spawn(async move {
        let report = restarting_node.shutdown_for_successor(GRACE_PERIOD).await;
        // It is zero after a plain shutdown, whose command exits later.
        if !report.suspension_duration.is_zero() {
            exit_with_report(report)
        }
    });
    if get_setting("blob") > 0.0 {
        spawn_task(host_and_fetch_blobs(node.clone()));
    }
}

async fn host_and_fetch_blobs(node: Node) {
    while !get_globals().is_stopping.load(SeqCst) {
        let (id, length) = (allocate_id(), draw_between(5e4, get_setting("blob_bytes")) as usize);
        let key = ObjectKey::new(format!("{id}/{length}")).unwrap();
        record!("blob", id, BlobHash::compute(&get_pattern(id, 0, length)));
        if let Ok(blob) = node.load_persistent::<Reference>(key).await {
            keep_blob(id, blob);
        }
        for _ in 0..4 {
            sleep_between(1e5, 1e6).await;
            if let Some((id, blob)) = choose_blob() {
                spawn_task(fetch_blob(id, blob));
            }
        }
    }
}

/// Records the hash of what the fetch delivered, and whether a failed `save` left a file.
pub async fn fetch_blob(gift_id: u64, blob: Reference) {
    {
        let mut fetching_ids = FETCHING_IDS.lock().unwrap();
        if fetching_ids.len() == MAX_CONCURRENT_FETCHES || !fetching_ids.insert(gift_id) {
            return;
        }
    }
    let (id, globals) = (allocate_id(), get_globals());
    let path = globals.settings.directory.join(format!("files/{gift_id}"));
    record!("fetch", id, read_clock(), gift_id);
    let fetch = get_blobs(NODE.get().unwrap()).fetch(&blob.cast::<BlobRef>());
    let result = match fastrand::bool() {
        true => fetch.save(&path).await.map(|_| std::fs::read(&path).unwrap().into()),
        false => fetch.to_bytes().await,
    };
    let has_file = std::fs::remove_file(&path).is_ok();
    let hash = result.as_ref().ok().map(|content| BlobHash::compute(content));
    record!("fetched", id, read_clock(), hash, has_file, result.err().map(|error| format_error(&error)));
    FETCHING_IDS.lock().unwrap().remove(&gift_id);
}

pub fn stop_serving() {
    BLOBS.get().into_iter().for_each(Blobs::stop_serving);
}

/// Returns whether the eviction is durable.
pub async fn evict_peer(node: &Node, peer: NodeId) -> bool {
    node.evict_durably(peer).await.is_ok()
}

pub async fn restart_node(node: &Node) -> ! {
    exit_with_report(node.shutdown_for_restart(GRACE_PERIOD).await)
}

fn exit_with_report(report: RestartReport) -> ! {
    let durations = [report.suspension_duration, report.stop_duration, report.start_duration];
    let durations = durations.map(|duration| duration.as_micros() as u64);
    record!("restart", read_clock(), report.is_handed_over, report.interrupted.incoming_call_count, durations);
    exit_process()
}
