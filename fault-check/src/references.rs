//! The pool of references, and gifts with random restrictions.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use serde_json::json;
use tercet::*;

use crate::calls::{make_burst, make_call};
use crate::object::{TargetRef, create_object};
use crate::process::*;

const REPEATED_CALL_COUNT: usize = 12;

#[derive(Clone)]
pub struct Held {
    pub id: u64,
    pub target: TargetRef,
    pub pending_count: Arc<AtomicI64>,
    pub received_at: u64,
}

impl Held {
    pub fn new(id: u64, target: TargetRef) -> Self {
        Self { id, target, pending_count: Arc::default(), received_at: read_clock() }
    }
}

/// Prefers recent references, unless it chooses a long-lived one.
pub fn choose_reference() -> Option<Held> {
    if draw("use_long_lived") {
        return fastrand::choice(get_globals().long_lived_pool.lock().unwrap().iter()).cloned();
    }
    let pool = get_globals().pool.lock().unwrap();
    let age = (fastrand::f64().powi(3) * pool.len() as f64) as usize;
    pool.iter().rev().nth(age).cloned()
}

pub fn keep_reference(held: Held) {
    let pool = if draw("keep_long_lived") { &get_globals().long_lived_pool } else { &get_globals().pool };
    let mut pool = pool.lock().unwrap();
    if !get_globals().is_stopping.load(SeqCst) {
        pool.push(held);
    }
    let length = pool.len();
    let evicted = (length > get_setting("pool_size") as usize).then(|| pool.remove(fastrand::usize(..length)));
    drop(pool);
    drop(evicted);
}

pub fn keep_root(held: Held) {
    let mut latest_root = get_globals().latest_root.lock().unwrap();
    if !get_globals().is_stopping.load(SeqCst) {
        *latest_root = Some(held.clone());
    }
    drop(latest_root);
    keep_reference(held);
}

pub fn remove_references(is_selected: impl Fn(&Held) -> bool) {
    get_globals().latest_root.lock().unwrap().take_if(|held| is_selected(held));
    for pool in [&get_globals().pool, &get_globals().long_lived_pool] {
        // A destructor can take the lock.
        let removed: Vec<_> = pool.lock().unwrap().extract_if(.., |held| is_selected(held)).collect();
        drop(removed);
    }
}

/// Returns whether the reference is still usable.
pub fn record_state(held: &Held) -> bool {
    match held.target.state() {
        ReferenceState::Failed(error) => record!("state", held.id, read_clock(), "Failed", format_error(&error)),
        ReferenceState::Broken(error) => record!("state", held.id, read_clock(), "Broken", format_error(&error)),
        _ => return true,
    }
    false
}

/// Uses a new reference at once, watches its handoff, and keeps it.
pub fn adopt_reference(held: Held, depth: u32) {
    if get_globals().is_stopping.load(SeqCst) {
        return;
    }
    if depth < 3 && draw("use_at_once") {
        make_burst(&held, depth + 1);
    }
    if draw("ready") {
        let held = held.clone();
        spawn_task(async move {
            let start = read_clock();
            record!("wait", held.id, start);
            let error = held.target.ready().await.err().map(|error| format_error(&error));
            let object = held.target.object_id().map(|id| id.to_string());
            record!("ready", held.id, start, read_clock(), error, object);
            record_state(&held);
        });
    }
    if draw("watch") {
        let held = held.clone();
        spawn_task(async move {
            let id = allocate_id();
            record!("watch", id, held.id);
            held.target
                .wait_for_state(|state| *state == ReferenceState::Healthy || *state == ReferenceState::Draining)
                .await;
            record!("watch", id, null);
        });
    }
    if draw("repeat_calls") {
        spawn_task(repeat_calls(held.clone()));
    }
    if draw("keep") {
        keep_reference(held);
    }
}

/// Keeps calling `held` across the restarts of its host, until it breaks.
async fn repeat_calls(held: Held) {
    for _ in 0..REPEATED_CALL_COUNT {
        sleep_between(3e5, 1e6).await;
        if !record_state(&held) {
            return;
        }
        make_call(&held, 3, false).await;
    }
}

/// Returns a clone of `parent` with random restrictions, whose gift has `id`.
pub fn restrict_gift(id: u64, parent: &Held, carrier: u64, kind: &str) -> TargetRef {
    let (mut target, mut details) = (parent.target.clone(), json!({}));
    if draw("grant") {
        let mut grant = Grant::new();
        match fastrand::u8(..3) {
            0 => {
                let excluded = ["serial", "extra", "parallel", "open"][fastrand::usize(..4)];
                let methods = ["serial", "extra", "parallel", "open", "open_parallel"];
                (grant, details["excluded"]) =
                    (grant.methods(methods.into_iter().filter(|name| *name != excluded)), json!(excluded));
            }
            1 => {
                let lifetime = draw("extreme").then(draw_extreme_duration);
                let lifetime = lifetime.unwrap_or(Duration::from_micros(draw_between(2e3, 5e6)));
                (grant, details["lifetime"]) =
                    (grant.lifetime(lifetime), json!(lifetime.as_micros().min(1 << 60) as u64));
            }
            _ => (grant, details["final"]) = (grant.no_onward_gifts(), json!(true)),
        }
        target = target.restrict(grant);
    }
    if draw("lazy") {
        (target, details["lazy"]) = (target.lazy(), json!(true));
    }
    if draw("revocable") {
        let revoker;
        ((target, revoker), details["revocable"]) = (target.revocable(), json!(true));
        if fastrand::f64() < 0.8 {
            spawn_task(async move {
                sleep_between(get_setting("min_revoke_us"), get_setting("revoke_us")).await;
                let start = read_clock();
                record!("revoke", id, start);
                let error = revoker.revoke().await.err().map(|error| format_error(&error));
                record!("revoked", id, start, read_clock(), error);
            });
        }
    }
    record!("gift", id, read_clock(), parent.id, carrier, kind, details);
    target
}

thread_local! {
    /// The reference that the current burst calls, which is a likely gift.
    pub static RECENT: std::cell::RefCell<Vec<Held>> = const { std::cell::RefCell::new(Vec::new()) };
}

/// A result is held since before `call_time`, so that no promise resolves to itself. An argument has no `call_time`.
pub fn create_gift(id: u64, carrier: u64, node: &Node, call_time: Option<u64>, depth: u32) -> TargetRef {
    let is_result = call_time.is_some();
    let recent = RECENT.with_borrow(|recent| fastrand::choice(recent).cloned()).filter(|_| fastrand::bool());
    let root = draw("give_root").then(|| get_globals().latest_root.lock().unwrap().clone()).flatten();
    let existing =
        root.or(recent).or_else(choose_reference).filter(|_| !draw(if is_result { "new_result" } else { "new" }));
    let existing = existing.filter(|held| call_time.is_none_or(|time| held.received_at < time));
    let parent = existing.unwrap_or_else(|| create_object(node));
    if depth < 3 && draw("call_before_gift") {
        make_burst(&parent, 3);
    }
    restrict_gift(id, &parent, carrier, if is_result { "result" } else { "argument" })
}
