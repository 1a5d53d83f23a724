//! Starts the node and its load, and executes the commands on standard input.

use std::fs::File;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use serde_json::json;
use tercet::*;
use tokio::io::AsyncBufReadExt;
use tokio::time::sleep;

use crate::calls::{make_burst, make_call_with_id};
use crate::object::{Refuser, TargetRef, create_object};
use crate::process::*;
use crate::references::{Held, choose_reference, keep_root, record_state, remove_references, restrict_gift};
use crate::{blobs, release};

pub fn create_key(index: usize) -> NodeKey {
    NodeKey::from_bytes([index as u8 + 1; 32])
}

pub fn format_address(index: usize) -> String {
    format!("10.0.0.{}:7400", index + 1)
}

/// Sends a certificate of `parent` to the host of `carrier`. It may name another node.
pub async fn pass_certificate(parent: Held, carrier: Held) {
    let Some(mut recipient) = carrier.target.object_id().map(|id| id.host()) else {
        return;
    };
    if draw("second_redemption") {
        recipient = create_key(fastrand::usize(..get_globals().settings.node_count)).id();
    }
    let id = allocate_id();
    let target = restrict_gift(id, &parent, 0, "certificate");
    if let Ok(certificate) = target.issue_certificate(recipient).await {
        record!("issued", id, read_clock(), recipient.to_string()[..8]);
        drop((parent, target));
        make_call_with_id(allocate_id(), &carrier, 2, false, Some((id, certificate.to_string()))).await;
    }
}

pub fn take_step() {
    let Some(held) = choose_reference() else {
        return;
    };
    if !record_state(&held) {
        remove_references(|other| other.id == held.id);
        if fastrand::u8(..4) > 0 {
            return;
        }
    }
    if let Some(carrier) = choose_reference().filter(|_| draw("certificate")) {
        spawn_task(pass_certificate(held.clone(), carrier));
    }
    if draw("writable") {
        return spawn_task(async move {
            let id = allocate_id();
            record!("watch", id, held.id);
            held.target.writable().await;
            record!("watch", id, null);
            make_burst(&held, 0);
        });
    }
    make_burst(&held, 0);
}

pub async fn connect_to_peer() {
    // Low indexes are the hot hosts.
    let index = (fastrand::f64().powi(2) * get_setting("host_count")) as usize;
    let uri = Uri::new(&create_key(index), "root", [format_address(index).parse().unwrap()]);
    let (id, start) = (allocate_id(), read_clock());
    let result = NODE.get().unwrap().connect::<TargetRef>(&uri).await;
    let object = result.as_ref().ok().and_then(Remote::object_id).map(|id| id.to_string());
    record!("connect", id, start, read_clock(), index, object, result.as_ref().err().map(format_error));
    if let Ok(target) = result {
        keep_root(Held::new(id, target));
    }
}

pub async fn serve(runtime: tokio::runtime::Handle) {
    let settings = &get_globals().settings;
    let config = Config::from_toml(&settings.config).unwrap();
    let mut builder = Node::builder()
        .key(create_key(settings.index))
        .config(config)
        .listen(format_address(settings.index).parse().unwrap());
    if get_setting("refuse") > 0.0 {
        builder = builder.interceptor(Refuser);
    }
    record!("starting", settings.index, read_clock(), cfg!(feature = "current"));
    let node = release::configure_node(builder).start().await.unwrap_or_else(|error| {
        record!("start_error", read_clock(), error.to_string());
        std::process::exit(3)
    });
    NODE.get_or_init(|| node.clone());
    record!("node", settings.index, read_clock(), node.id().to_string()[..8]);
    // This fails if a successor has already taken the node over.
    _ = node.publish("root", &create_object(&node).target);
    release::start_tasks(&node);
    println!("started");
    let is_running = || !get_globals().is_stopping.load(SeqCst);
    let interval = 3e6 / get_setting("steps_per_second");
    for _ in 0..2 {
        spawn_task(async move {
            while is_running() {
                sleep(Duration::from_micros((interval * 2.0 * fastrand::f64()) as u64)).await;
                take_step();
            }
        });
    }
    // A thread outside the runtime shares the references.
    std::thread::spawn(move || {
        while is_running() {
            std::thread::sleep(Duration::from_micros((interval * 2.0 * fastrand::f64()) as u64));
            let _guard = fastrand::bool().then(|| runtime.enter());
            take_step();
        }
    });
    spawn_task(async move {
        while is_running() {
            spawn_task(connect_to_peer());
            sleep(Duration::from_secs_f64(1.0 / get_setting("connects_per_second"))).await;
        }
    });
    // The checker excuses lateness by this process's own stalls.
    tokio::spawn(async {
        loop {
            let start = read_clock();
            sleep(Duration::from_millis(20)).await;
            if read_clock() - start > 120_000 {
                record!("stall", start, read_clock());
            }
        }
    });
    let mut commands = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    while let Some(command) = commands.next_line().await.unwrap() {
        if let Some(index) = command.strip_prefix("evict ") {
            let (node, index) = (node.clone(), index.parse().unwrap());
            spawn_task(async move {
                let start = read_clock();
                let is_confirmed = release::evict_peer(&node, create_key(index).id()).await;
                record!("evicted", index, start, read_clock(), is_confirmed);
            });
            continue;
        }
        if command == "stop" {
            get_globals().is_stopping.store(true, SeqCst);
            remove_references(|_| true);
            release::stop_serving();
            blobs::clear_pool();
        }
        match command.as_str() {
            "stop" => _ = node.unpublish("root"),
            "statistics" => {
                let audit = node.audit().err();
                let (tasks, objects) = (&get_globals().task_count, &get_globals().object_count);
                println!("{}", json!([tasks.load(SeqCst), objects.load(SeqCst), node.statistics(), audit]));
            }
            "restart" => release::restart_node(&node).await,
            _ => {
                if command == "drain" {
                    _ = tokio::time::timeout(Duration::from_secs(3), node.drain()).await;
                }
                node.shutdown_within(Duration::from_millis(draw_between(1.0, 3e3))).await;
                record!("shutdown", read_clock());
                sleep(Duration::from_millis(1500)).await;
                break;
            }
        }
    }
    exit_process();
}

pub fn exit_process() -> ! {
    record!("exit", read_clock());
    std::process::exit(0)
}

pub fn run_node(settings: Settings) {
    let mut builder = match settings.threads {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    let runtime = builder.worker_threads(settings.threads).enable_all().build().unwrap();
    _ = GLOBALS.set(Globals {
        log: File::options().create(true).append(true).open(&settings.log_path).unwrap(),
        settings,
        next_id: 1.into(),
        pool: Mutex::default(),
        long_lived_pool: Mutex::default(),
        latest_root: Mutex::default(),
        task_count: 0.into(),
        object_count: 0.into(),
        is_stopping: false.into(),
        runtime: runtime.handle().clone(),
    });
    std::panic::set_hook(Box::new(|information| {
        if !information.to_string().contains("planned handler panic") {
            record!("panic", read_clock(), information.to_string());
            eprintln!("{information}\n{}", std::backtrace::Backtrace::force_capture());
        }
    }));
    get_pattern(0, 0, 0);
    runtime.block_on(serve(runtime.handle().clone()));
}
