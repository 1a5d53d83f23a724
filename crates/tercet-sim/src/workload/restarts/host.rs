//! A host of persistent objects: its start, its loader and its evictions.

use std::io::ErrorKind::{StorageFull, WouldBlock};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tercet::{Node, NodeBuilder, ObjectKey, StartError};
use tercet_check::{Event, History, NodeName, ObjectId};
use tercet_proto::Features;
use tokio::sync::SetOnce;
use tokio::time::sleep;

use super::faultless::MAX_WORK_DURATION;
use super::plan::Directory;
use crate::random::Random;
use crate::workload::plan::{Plan, Role, to_key};
use crate::workload::service::{ServiceRef, create_instance};
use crate::workload::{Application, Environment, IDS_PER_NODE, Observation};

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// An eviction that its host has confirmed as durable.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Eviction {
    host: NodeName,
    peer: usize,
    start: Duration,
}

/// Returns the node, and whether it has a state directory. Like a supervisor, it repeats a start that fails.
pub async fn start_node(
    plan: &Plan,
    name: NodeName,
    create_builder: impl Fn() -> NodeBuilder,
    environment: &dyn Environment,
    application: &Arc<SetOnce<Weak<Application>>>,
    random: &mut Random,
) -> (Node, bool) {
    let config = plan.restarts.draw_config(random);
    let original = format!("state-n{}", name.identity);
    let prepare_copy = |number| environment.prepare_directory(&format!("copy-{number}"), Some(&original));
    let path = match plan.restarts.find_directory(name) {
        _ if plan.nodes[name.identity as usize].role != Role::Shard => None,
        // An earlier release knows no state directory.
        _ if config.masked_features.contains(Features::RESTORATION) => None,
        Directory::Original => Some(environment.prepare_directory(&original, None)),
        Directory::Empty(number) => Some(environment.prepare_directory(&format!("empty-{number}"), None)),
        Directory::Copy(number) => Some(prepare_copy(number)),
        Directory::Absent => None,
    };
    loop {
        let mut builder = create_builder().config(config.clone());
        if let Some(path) = &path {
            let application = application.clone();
            builder = builder.state_directory(path).object_loader(move |_, key| run_loader(application.clone(), key));
        }
        match builder.start().await {
            Ok(node) => {
                // The successor's copy lacks what this process logs.
                let next_directory =
                    plan.find_restart(name).map(|(_, successor)| plan.restarts.find_directory(successor));
                if let Some(Directory::Copy(number)) = next_directory {
                    prepare_copy(number);
                }
                return (node, path.is_some());
            }
            Err(StartError::StateDirectory { cause, .. }) if matches!(cause.kind(), StorageFull | WouldBlock) => {}
            Err(StartError::Bind { .. }) => {}
            Err(error) => panic!("the start failed: {error}"),
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn run_loader(
    application: Arc<SetOnce<Weak<Application>>>,
    key: ObjectKey,
) -> Result<Option<ServiceRef>, String> {
    let application = application.wait().await.upgrade().ok_or("the process has ended")?;
    let max_delay = if application.plan.restarts.is_faultless { MAX_WORK_DURATION } else { Duration::from_millis(500) };
    let delay = application.random().draw_delay(max_delay);
    sleep(delay).await;
    application.count_event("objects loaded");
    let mut random = application.random();
    if application.plan.restarts.has_loader_errors && random.draw_bool(0.1) {
        return if random.draw_bool(0.5) { Ok(None) } else { Err("injected error".to_owned()) };
    }
    let id = str::from_utf8(key.as_bytes()).ok().and_then(|text| text.parse().ok()).expect("the key is an object ID");
    Ok(Some(create_instance(&application, ObjectId(id))))
}

pub fn to_object_key(object: ObjectId) -> ObjectKey {
    ObjectKey::new(object.0.to_string().into_bytes()).expect("the key is short")
}

pub async fn evict_peers(application: Arc<Application>) {
    let Application { plan, environment, node, name, .. } = &*application;
    // No host can record an eviction in a directory that it lacks.
    let is_original = application.has_state_directory && plan.restarts.find_directory(*name) == Directory::Original;
    let peers = plan.list_nodes(&[Role::Worker]);
    while environment.elapsed() < plan.load_end {
        let delay = application.random().draw_duration(Duration::from_millis(50)..=Duration::from_secs(3));
        sleep(delay).await;
        let (start, peer) = (environment.elapsed(), peers[application.random().draw_integer(0..=peers.len() - 1)]);
        if node.evict_durably(to_key(peer).id()).await.is_ok() && is_original {
            let eviction = Eviction { host: *name, peer, start };
            environment.record_observation(Observation::Eviction(eviction));
        }
    }
}

/// Reports each reference of an evicted peer that ran a call before the eviction, and another in a later process.
pub fn check_evictions(evictions: &[&Eviction], histories: &[History]) -> Vec<String> {
    let (mut first_runs, mut last_hosts) = (FxHashMap::default(), FxHashMap::default());
    for History { node, records, .. } in histories {
        for record in records {
            if let Event::Run { call, .. } = record.event {
                let run = (*node, Duration::from_micros(record.time_us));
                first_runs.entry(call.reference).and_modify(|first| *first = run.min(*first)).or_insert(run);
                last_hosts.entry(call.reference).and_modify(|last| *last = (*node).max(*last)).or_insert(*node);
            }
        }
    }
    let mut failures = Vec::new();
    for (reference, last_host) in last_hosts {
        let is_violated = |eviction: &&&Eviction| {
            (eviction.host.identity, eviction.peer as u64) == (last_host.identity, reference.0 / IDS_PER_NODE)
                && eviction.host < last_host
                && first_runs[&reference] < (eviction.host, eviction.start)
        };
        let describe = |eviction| format!("RunAfterEviction: {last_host} ran a call on {reference} after {eviction:?}");
        failures.extend(evictions.iter().find(is_violated).map(describe));
    }
    failures
}
