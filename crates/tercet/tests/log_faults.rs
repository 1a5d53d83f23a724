//! A subscriber that panics or blocks. This test has its own process, because it installs a global subscriber.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use tercet::{AdministrationRef, Node, ReferenceError};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

static LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Panics at the first line, and blocks at later ones until the channel closes.
struct FaultyLayer(Mutex<mpsc::Receiver<()>>);

impl<S: Subscriber> Layer<S> for FaultyLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() <= Level::INFO {
            assert!(LINE_COUNT.fetch_add(1, SeqCst) > 0, "requested panic");
            _ = self.0.lock().unwrap().recv();
        }
    }
}

#[tokio::test]
async fn node_serves_while_its_subscriber_panics_or_blocks() -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::channel();
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(FaultyLayer(receiver.into())))?;
    let host = Node::builder().listen("127.0.0.1:0".parse()?).start_on_thread().await?;
    let (uri, withdrawn_uri) = (host.publish_administration("object")?, host.publish_administration("withdrawn")?);
    host.unpublish("withdrawn");
    let client = Node::builder().start().await?;
    let object: AdministrationRef = client.connect(&uri).await?;
    for _ in 0..5 {
        assert_eq!(
            client.connect::<AdministrationRef>(&withdrawn_uri).await.unwrap_err(),
            ReferenceError::NotPublished
        );
        object.health().await?;
    }
    drop(sender);
    let wait_for_lines = async {
        while LINE_COUNT.load(SeqCst) < 5 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    Ok(tokio::time::timeout(Duration::from_secs(60), wait_for_lines).await?)
}
