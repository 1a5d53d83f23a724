//! Programming mistakes that are reported where they are made.

use std::time::Duration;

use anyhow::Result;
use tercet::{
    AdministrationRef, Context, DynamicObject, Grant, InterfaceDescription, MethodDescription, Reference,
    ReferenceError, Remote, RequestError, Value,
};

use crate::support::*;

/// A later version of `Service`, under another name.
#[tercet::interface]
trait Journal {
    async fn append(&self, entry: u64) -> usize;
    async fn compact(&self);
}

#[tokio::test]
async fn connect_checks_the_interface_and_allows_upgrades() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    let uri = publish_server(&host);
    let expected = ReferenceError::InterfaceMismatch { expected: "Administration".into(), actual: "Service".into() };
    assert_eq!(client.connect::<AdministrationRef>(&uri).await.unwrap_err(), expected);
    assert_eq!(client.connect::<JournalRef>(&uri).await?.append(7).await?, 1);
    Ok(())
}

#[tokio::test]
async fn misspelled_grant_fails_wherever_a_gift_is_made() -> Result<()> {
    let (giver, host) = start_pair().await;
    let service = ServiceRef::new(&giver, Server::default());
    let grant = Grant::new().methods(["$describe", "append", "apend"]);
    let gift = service.restrict(grant.clone()).restrict(Grant::new());
    let expected = ReferenceError::UnknownGrantMethod { interface: "Service".into(), method: "apend".into() };
    assert_contains(expect_not_executed(host.service.store_reference(gift.clone()).detach()), &expected.to_string());
    assert_eq!(gift.issue_certificate(host.node.id()).await.unwrap_err(), expected);
    assert_eq!(giver.publish("gift", &gift), Err(expected));

    let untyped = service.as_reference().restrict(grant);
    assert_eq!(host.service.append_to(untyped.cast(), 1).await?, Ok(1));
    Ok(())
}

/// The host names the earlier call after half of this, so the test tolerates a stall of the other half.
const BLOCKED_CALL_TIMEOUT: Duration = Duration::from_secs(6);

#[tokio::test]
async fn timeout_names_the_earlier_call() -> Result<()> {
    let (_client, host) = start_pair().await;
    host.service.append_after_permit(1).detach()?;
    let error = host.service.with_timeout(BLOCKED_CALL_TIMEOUT).read_log().await.unwrap_err();
    assert_contains(error, "append_after_permit");
    Ok(())
}

#[tokio::test]
async fn timeout_of_a_gift_names_the_call_before_its_fence() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    host.service.append_after_permit(1).detach()?;
    let gift = recipient.receive_gift(&host.service).await;
    gift.ready().await?;
    assert_contains(gift.with_timeout(BLOCKED_CALL_TIMEOUT).read_log().await.unwrap_err(), "append_after_permit");
    Ok(())
}

/// Has `compact` and this many other methods.
struct WideObject(usize);

impl DynamicObject for WideObject {
    fn describe(&self) -> InterfaceDescription {
        let names = (0..self.0).map(|index| format!("list_jobs_of_queue_{index}")).chain(["compact".into()]);
        let methods = names.map(|name| MethodDescription { name, ..Default::default() }).collect();
        InterfaceDescription { name: "界".repeat(100), methods, ..Default::default() }
    }

    async fn call(&self, _: Context, _: &str, _: Value) -> Result<Value, RequestError> {
        Ok(Value::Null)
    }
}

#[tokio::test]
async fn connect_checks_an_interface_with_many_methods() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    for method_count in [30, 100, 5000] {
        let uri = host.publish("object", &Reference::new_dynamic(&host, WideObject(method_count)))?;
        client.connect::<JournalRef>(&uri).await?.compact().await?;
        let result = client.connect::<ServiceRef>(&uri).await;
        assert!(method_count > 100 || matches!(result, Err(ReferenceError::InterfaceMismatch { .. })), "{result:?}");
    }
    Ok(())
}
