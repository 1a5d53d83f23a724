//! What the driver logs, and where the subscriber runs. The subscriber is global, so this file has one test.

use std::fmt::{Debug, Write};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::Result;
use tercet::Node;
use tokio::sync::watch;
use tracing::field::Field;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

#[tercet::interface]
trait Collector {
    async fn record_line(&self, line: String);
}

impl Collector for watch::Sender<String> {
    async fn record_line(&self, line: String) {
        self.send_modify(|log| log.push_str(&line));
    }
}

/// Sends each log line through the node that logs it.
struct CallingLayer(CollectorRef);

impl<S: Subscriber> Layer<S> for CallingLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut line = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| write!(line, "{field}={value:?} ").unwrap());
        _ = self.0.record_line(line).detach();
    }
}

#[tercet::interface]
trait Blocker {
    async fn block_thread(&self);
}

impl Blocker for Mutex<mpsc::Receiver<()>> {
    async fn block_thread(&self) {
        _ = self.lock().unwrap().recv();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_can_call_the_node_and_learns_of_a_blocked_handler() -> Result<()> {
    let (host, client) = (Node::bind("127.0.0.1:0").await?, Node::builder().start().await?);
    let log = Arc::new(watch::Sender::new(String::new()));
    let layer = CallingLayer(CollectorRef::new(&host, log.clone()));
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(layer))?;
    let wait_for_text = async |text: &str| {
        let mut receiver = log.subscribe();
        tokio::time::timeout(Duration::from_secs(60), receiver.wait_for(|log| log.contains(text))).await??;
        anyhow::Ok(())
    };

    let (_release, receiver) = mpsc::channel();
    let uri = host.publish("blocker", &BlockerRef::new(&host, Mutex::new(receiver)))?;
    let blocker: BlockerRef = client.connect(&uri).await?;
    blocker.block_thread().detach()?;
    wait_for_text(r#"interface="Blocker" method="block_thread""#).await?;
    assert_eq!(host.evict(client.id()), 1);
    wait_for_text("evicted a session").await
}
