//! Log lines. This test has its own process, because it installs a global subscriber.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Mutex;
use std::time::Duration;

use tercet::{AdministrationRef, Config, Grant, Node, Reconnecting, ReferenceError, Remote};
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

static LINES: Mutex<Vec<BTreeMap<&str, String>>> = Mutex::new(Vec::new());

struct LineRecorder;

impl<S: Subscriber> Layer<S> for LineRecorder {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut fields = BTreeMap::new();
        event.record(&mut |field: &Field, value: &dyn Debug| _ = fields.insert(field.name(), format!("{value:?}")));
        LINES.lock().unwrap().extend((*event.metadata().level() <= Level::INFO).then_some(fields));
    }
}

#[tercet::interface]
trait Relay {
    async fn echo(&self, reference: RelayRef) -> RelayRef;
    async fn check_ready(&self, reference: RelayRef) -> bool;
}

struct SlowRelay;

impl Relay for SlowRelay {
    async fn echo(&self, reference: RelayRef) -> RelayRef {
        tokio::time::sleep(Duration::from_millis(200)).await;
        reference
    }

    async fn check_ready(&self, reference: RelayRef) -> bool {
        reference.ready().await.is_ok()
    }
}

/// Gives a pipelined reference that its callee does not host, and shuts down a node with a `Reconnecting`.
async fn run_without_faults() -> anyhow::Result<()> {
    let builder = Node::builder().listen("127.0.0.1:0".parse()?);
    let (callee, recipient, giver) =
        tokio::try_join!(builder.clone().start(), builder.clone().start(), builder.start())?;
    let callee_uri = callee.publish("relay", &RelayRef::new(&callee, SlowRelay))?;
    let callee_relay = Reconnecting::<RelayRef>::new(&giver, callee_uri);
    let relay: RelayRef = giver.connect(&recipient.publish("relay", &RelayRef::new(&recipient, SlowRelay))?).await?;
    let call = callee_relay.ready().await?.echo(relay.clone());
    // Only a promise whose call was sent gets a certificate.
    tokio::time::sleep(Duration::from_millis(20)).await;
    assert!(relay.check_ready(call.pipeline()).await?);
    giver.shutdown().await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    Ok(())
}

#[tokio::test]
async fn lines_name_both_nodes_and_do_not_repeat_for_each_attempt() -> anyhow::Result<()> {
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(LineRecorder))?;
    run_without_faults().await?;
    let lines = LINES.lock().unwrap().clone();
    let is_unexpected = |text: &String| text.contains("refused") || text.contains("cannot reconnect");
    assert!(!lines.iter().flat_map(BTreeMap::values).any(is_unexpected), "{lines:?}");

    let host = Node::builder().name("host").listen("127.0.0.1:0".parse()?).start().await?;
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let client = Node::builder().name("client").config(config).start().await?;
    let uri = host.publish_administration("administration")?;
    host.unpublish("administration");
    let mut administration = Reconnecting::<AdministrationRef>::new(&client, uri);
    administration.ready().await.unwrap_err();
    host.publish_administration("administration")?;
    let reference = administration.next_reference().await.unwrap();

    let recipient = Node::builder().name("recipient").start().await?;
    let (revocable, revoker) = reference.revocable();
    let short_lived = reference.restrict(Grant::new().lifetime(Duration::from_millis(1)));
    let revoked = revocable.issue_certificate(recipient.id()).await?;
    let expired = short_lived.issue_certificate(recipient.id()).await?;
    revoker.revoke().await?;
    tokio::time::sleep(Duration::from_millis(100)).await;
    for (certificate, expected) in [(revoked, ReferenceError::Revoked), (expired, ReferenceError::GiftExpired)] {
        assert_eq!(recipient.redeem::<AdministrationRef>(certificate).ready().await, Err(expected));
    }
    host.evict(client.id());

    let lines = LINES.lock().unwrap().clone();
    for (message, node, peer) in [
        ("cannot reconnect", &client, &host),
        ("reconnected", &client, &host),
        ("evict", &host, &client),
        (&ReferenceError::Revoked.to_string(), &host, &recipient),
        (&ReferenceError::GiftExpired.to_string(), &host, &recipient),
    ] {
        let matches: Vec<_> =
            lines.iter().filter(|fields| fields.values().any(|value| value.contains(message))).collect();
        let [fields] = matches[..] else { panic!("expected one line with {message:?}: {lines:?}") };
        assert!(fields["node"].contains(node.name()) && fields["peer"] == peer.id().to_string(), "{fields:?}");
    }
    Ok(())
}
