//! Selecting and inheriting traffic classes.

use std::sync::{Arc, Mutex};

use tercet::{ByteStream, CallError, Config, Context, Node, ReferenceError, RejectReason, Remote};
use tercet_proto::Features;
use tokio::sync::Semaphore;

use crate::support::*;

#[tercet::interface]
trait Shard {
    async fn get_class(&self, context: Context) -> String;
    async fn wait_for_permit(&self);
    async fn create_child(&self, context: Context) -> ShardRef;
    async fn copy_stream(&self, data: ByteStream) -> ByteStream;
    async fn return_gift(&self, gift: ShardRef) -> ShardRef;
}

#[derive(Clone)]
struct ShardServer {
    permits: Arc<Semaphore>,
    /// The class of each call of `get_class` and `create_child`.
    classes: Arc<Mutex<Vec<String>>>,
}

impl Shard for ShardServer {
    async fn get_class(&self, context: Context) -> String {
        self.classes.lock().unwrap().push(context.traffic_class().to_owned());
        context.traffic_class().to_owned()
    }

    async fn wait_for_permit(&self) {
        self.permits.acquire().await.unwrap().forget();
    }

    async fn create_child(&self, context: Context) -> ShardRef {
        self.get_class(context.clone()).await;
        ShardRef::new(context.node(), self.clone())
    }

    async fn copy_stream(&self, data: ByteStream) -> ByteStream {
        ByteStream::from_reader(std::io::Cursor::new(read_to_end(data).await.unwrap()))
    }

    async fn return_gift(&self, gift: ShardRef) -> ShardRef {
        gift.ready().await.unwrap();
        gift
    }
}

struct Fixture {
    host: Node,
    server: ShardServer,
    object: ShardRef,
    scheduler: Node,
    /// The scheduler's reference, which may select `interactive` and `batch`.
    shard: ShardRef,
    worker: Host,
}

impl Fixture {
    async fn start(masked_features: Features) -> Self {
        Self::start_with(Config { masked_features, ..Config::default() }).await
    }

    async fn start_with(config: Config) -> Self {
        let classes = Config::from_toml("traffic_classes = { interactive = 8, default = 2, batch = 1, control = 16 }");
        let host = start_node_with(Config { traffic_classes: classes.unwrap().traffic_classes, ..config }).await;
        let server = ShardServer { permits: Semaphore::new(0).into(), classes: Arc::default() };
        let (object, scheduler) = (ShardRef::new(&host, server.clone()), start_node().await);
        let shard = connect(&scheduler, &host, &object.allow_classes(["interactive", "batch"])).await;
        Self { worker: Host::start(&scheduler).await, host, server, object, scheduler, shard }
    }

    async fn give(&self, shard: &ShardRef) -> ShardRef {
        self.worker.receive_gift(&shard.as_reference().cast()).await.as_reference().cast()
    }
}

fn create_error(class: &str, selectable: &[&str]) -> ReferenceError {
    let selectable = selectable.iter().map(|&name| name.to_owned()).collect();
    ReferenceError::ClassNotSelectable { class: class.to_owned(), selectable }
}

#[tokio::test]
async fn each_gift_has_its_selected_class_and_passes_it_on() {
    let fixture = Fixture::start(Features::empty()).await;
    let next_worker = Host::start(&fixture.worker.node).await;
    // The later gifts of an idle reference are made without its partition.
    for class in ["interactive", "batch", "default", "batch", "interactive"] {
        let selected = if class == "default" { fixture.shard.clone() } else { fixture.shard.select_class(class) };
        let gift = fixture.give(&selected).await;
        let onward_gift: ShardRef = next_worker.receive_gift(&gift.as_reference().cast()).await.as_reference().cast();
        let (child, promise) = (onward_gift.create_child().await.unwrap(), gift.create_child().pipeline());
        for reference in [gift, onward_gift, child, promise] {
            assert_eq!(reference.get_class().await.unwrap(), class);
        }
        assert_eq!(selected.get_class().await.unwrap(), "default");
    }
}

#[tokio::test]
async fn members_of_one_message_have_their_own_classes() {
    #[tercet::interface]
    trait Worker {
        async fn list_classes(&self, shards: Vec<ShardRef>) -> Vec<String>;
    }

    impl Worker for () {
        async fn list_classes(&self, shards: Vec<ShardRef>) -> Vec<String> {
            futures_util::future::try_join_all(shards.iter().map(|shard| shard.get_class())).await.unwrap()
        }
    }

    let Fixture { shard, scheduler, worker, host: _host, .. } = Fixture::start(Features::empty()).await;
    let worker = connect(&scheduler, &worker.node, &WorkerRef::new(&worker.node, ())).await;
    let shards = vec![shard.select_class("batch"), shard.clone(), shard.select_class("interactive")];
    assert_eq!(worker.list_classes(shards).await.unwrap(), ["batch", "default", "interactive"]);
}

#[tokio::test]
async fn publication_and_result_can_have_a_class() {
    let fixture = Fixture::start(Features::empty()).await;
    let uri = fixture.host.publish("control", &fixture.object.select_class("control")).unwrap();
    let control: ShardRef = fixture.scheduler.connect(&uri).await.unwrap();
    assert_eq!(fixture.give(&control).await.get_class().await.unwrap(), "control");
    let child = fixture.shard.create_child().await.unwrap();
    assert_eq!(fixture.give(&child.select_class("batch")).await.get_class().await.unwrap(), "batch");
    let certificate = fixture.object.select_class("control").issue_certificate(fixture.scheduler.id()).await.unwrap();
    assert_eq!(fixture.scheduler.redeem::<ShardRef>(certificate).get_class().await.unwrap(), "control");
}

#[tokio::test]
async fn no_other_holder_changes_its_class() {
    let fixture = Fixture::start(Features::empty()).await;
    let (gift, scheduler_id) = (fixture.give(&fixture.shard.select_class("batch")).await, fixture.scheduler.id());
    gift.ready().await.unwrap();
    let result = gift.select_class("interactive").issue_certificate(scheduler_id).await;
    assert_eq!(result, Err(create_error("interactive", &[])));
    assert_eq!(gift.allow_classes(["batch"]).issue_certificate(scheduler_id).await, Err(ReferenceError::NotLocal));

    // This session may select the class for another reference, so only the host can refuse it.
    let own_gift: ShardRef = fixture.scheduler.redeem(gift.issue_certificate(scheduler_id).await.unwrap());
    own_gift.ready().await.unwrap();
    let result = fixture.give(&own_gift.select_class("interactive")).await.ready().await;
    assert_eq!(result, Err(create_error("interactive", &[])));
    assert_eq!(fixture.give(&own_gift).await.get_class().await.unwrap(), "batch");
}

#[tokio::test]
async fn selecting_an_unavailable_class_fails_at_the_giver() {
    for (masked_features, class, expected) in [
        (Features::empty(), "control", create_error("control", &["batch", "interactive"])),
        (Features::empty(), "urgent", create_error("urgent", &["batch", "interactive"])),
        (Features::TRAFFIC_CLASSES, "batch", ReferenceError::ClassesUnsupported("batch".into())),
    ] {
        let fixture = Fixture::start(masked_features).await;
        let result = fixture.worker.service.store_reference(fixture.shard.select_class(class).as_reference().cast());
        let Err(CallError::NotExecuted(RejectReason::InvalidArguments(cause))) = result.await else { panic!() };
        assert!(cause.contains(&expected.to_string()), "{cause}");
        let promise = fixture.shard.create_child().pipeline();
        assert_eq!(fixture.give(&promise.select_class(class)).await.ready().await, Err(expected));
        let expected = create_error("urgent", &["default", "batch", "control", "interactive"]);
        assert_eq!(fixture.host.publish("other", &fixture.object.allow_classes(["urgent"])), Err(expected));
    }
}

#[tokio::test]
async fn calls_that_a_gift_awaits_run_in_the_heavier_class() {
    for (class, expected, gives_promise) in
        [("interactive", "interactive", false), ("batch", "default", false), ("interactive", "interactive", true)]
    {
        let fixture = Fixture::start(Features::empty()).await;
        // A giver issues certificates of promises to a host that has returned one of its own objects.
        fixture.shard.create_child().await.unwrap();
        fixture.shard.wait_for_permit().detach().unwrap();
        let promise = fixture.shard.create_child().pipeline();
        let gift = fixture.give(&if gives_promise { &promise } else { &fixture.shard }.select_class(class)).await;
        wait_until(|| fixture.host.statistics().counters.certificates_accepted == 1).await;
        fixture.server.permits.add_permits(1);
        assert_eq!(gift.get_class().await.unwrap(), class);
        assert_eq!(fixture.shard.get_class().await.unwrap(), "default");
        assert_eq!(fixture.server.classes.lock().unwrap()[1], expected);
    }
}

#[tokio::test]
async fn statistics_count_each_class() {
    const LENGTH: usize = 1 << 20;
    let fixture = Fixture::start(Features::empty()).await;
    let gift = fixture.give(&fixture.shard.select_class("interactive")).await;
    let upload = ByteStream::from_reader(std::io::Cursor::new(generate_bytes(LENGTH)));
    assert_eq!(read_to_end(gift.copy_stream(upload).await.unwrap()).await.unwrap(), generate_bytes(LENGTH));
    let classes = fixture.host.statistics().classes;
    let (interactive, batch) = (classes["interactive"], classes["batch"]);
    assert_eq!((interactive.calls_handled, interactive.hosted_reference_count), (1, 1));
    assert_eq!([interactive.transfer_bytes_sent, interactive.transfer_bytes_received], [LENGTH as u64; 2]);
    assert_eq!(batch, Default::default());
    assert!(fixture.scheduler.statistics().classes.is_empty());
}

/// K255.
#[tokio::test]
#[should_panic(expected = "the classes have shared the thread equally")]
async fn work_after_the_first_wait_is_shared_by_weight() {
    #[tercet::interface]
    trait Task {
        /// Returns its part of 900 steps.
        async fn run_steps(&self) -> usize;
    }

    struct Steps(tokio::sync::Barrier, Semaphore);

    impl Task for Steps {
        async fn run_steps(&self) -> usize {
            self.0.wait().await;
            let mut step_count = 0;
            while self.1.try_acquire().map(|permit| permit.forget()).is_ok() {
                step_count += 1;
                tokio::task::yield_now().await;
            }
            step_count
        }
    }

    let Fixture { host, scheduler, .. } = Fixture::start(Features::empty()).await;
    let object = TaskRef::new(&host, Steps(tokio::sync::Barrier::new(2), Semaphore::new(900)));
    let interactive = connect(&scheduler, &host, &object.select_class("interactive")).await;
    let batch = connect(&scheduler, &host, &object.select_class("batch")).await;
    let (step_count, _) = tokio::try_join!(interactive.run_steps(), batch.run_steps()).unwrap();
    assert!(step_count > 700, "the classes have shared the thread equally: step_count={step_count}");
}

#[tokio::test]
async fn returned_reference_has_the_default_class_of_the_called_one() {
    let Fixture { shard, .. } = &Fixture::start(Features::empty()).await;
    let result = shard.return_gift(shard.select_class("interactive")).await.unwrap();
    assert_eq!(result.get_class().await.unwrap(), "default");
}

#[tokio::test]
async fn call_that_a_gift_awaits_counts_in_its_own_class() {
    let fixture = Fixture::start_with(Config { max_concurrent_calls_per_peer: 1, ..Config::default() }).await;
    let children = [fixture.shard.create_child().await.unwrap(), fixture.shard.create_child().await.unwrap()];
    // The session has no room, and a call of the default class is ready when the call before the gift must start.
    let _calls = (children[0].wait_for_permit(), children[1].get_class());
    fixture.shard.get_class().detach().unwrap();
    let gift = fixture.give(&fixture.shard.select_class("interactive")).await;
    assert_eq!(gift.get_class().await.unwrap(), "interactive");
}
