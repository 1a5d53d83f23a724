//! Interceptors and metadata.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use tercet::{CallError, CallInfo, Context, Interceptor, RejectReason, Remote, RequestError};

use crate::support::*;

test_matrix!(metadata_reaches_the_handler, refusals_keep_the_order_of_other_calls, hooks_nest_and_see_panics);

#[tercet::interface]
trait Probe {
    async fn read_metadata(&self, context: Context) -> Vec<String> {
        context.metadata().iter().map(|(key, value)| format!("{key}={value}")).collect()
    }
}

impl Probe for () {}

/// Signs the metadata, refuses a call if the key `refuse` has its name, and logs its hooks.
#[derive(Clone, Default)]
struct Recorder {
    name: &'static str,
    log: Arc<Mutex<Vec<String>>>,
}

impl Recorder {
    fn with_name(&self, name: &'static str) -> Self {
        Self { name, ..self.clone() }
    }

    fn record(&self, event: String) {
        self.log.lock().unwrap().push(format!("{} {event}", self.name));
    }
}

impl Interceptor for Recorder {
    fn before_call(&self, call: &mut CallInfo) -> Result<(), String> {
        self.record(format!("{}.{}", call.interface(), call.method()));
        let caller = call.caller().to_string();
        call.metadata_mut().insert(self.name, caller);
        if call.metadata().get("refuse") == Some(self.name) { Err(self.name.into()) } else { Ok(()) }
    }

    fn after_call(&self, _: &CallInfo, error: Option<&CallError>) {
        self.record(format!("failed={}", error.is_some()));
    }

    fn before_handler(&self, call: &mut CallInfo) -> Result<(), String> {
        self.before_call(call)
    }

    fn after_handler(&self, _: &CallInfo, error: Option<&RequestError>) {
        self.record(format!("failed={}", error.is_some()));
    }
}

async fn start_nodes(recorder: &Recorder) -> Result<(tercet::Node, tercet::Node)> {
    let host = create_builder().interceptor(recorder.with_name("outer")).interceptor(recorder.with_name("inner"));
    Ok((create_builder().interceptor(recorder.with_name("client")).start().await?, host.start().await?))
}

async fn metadata_reaches_the_handler() -> Result<()> {
    let (_host, probe) = host_remotely(|node| ProbeRef::new(node, ())).await;
    assert_eq!(probe.with_metadata("b", "é\n").with_metadata("a", "").read_metadata().await?, ["a=", "b=é\n"]);
    assert_eq!(probe.read_metadata().await?, [""; 0]);
    assert_contains(expect_not_executed(probe.with_metadata("a", "x".repeat(9_000)).read_metadata().await), "metadata");

    let (client, host) = start_nodes(&Recorder::default()).await?;
    let probe = connect(&client, &host, &ProbeRef::new(&host, ())).await;
    assert_eq!(
        probe.read_metadata().await?,
        ["client", "inner", "outer"].map(|name| format!("{name}={}", client.id()))
    );
    Ok(())
}

async fn refusals_keep_the_order_of_other_calls() -> Result<()> {
    let (client, host) = start_nodes(&Recorder::default()).await?;
    let service: ServiceRef = client.connect(&publish_server(&host)).await?;
    service.append(1).detach()?;
    let by_client = service.with_metadata("refuse", "client").append(2).detach();
    let by_host = service.with_metadata("refuse", "inner").append(3);
    service.append(4).detach()?;
    assert_eq!(expect_not_executed(by_client), RejectReason::Refused("client".into()));
    assert_eq!(expect_not_executed(by_host.await), RejectReason::Refused("inner".into()));
    assert_eq!(service.read_log().await?, [1, 4]);
    Ok(())
}

async fn hooks_nest_and_see_panics() -> Result<()> {
    let recorder = Recorder::default();
    let (client, host) = start_nodes(&recorder).await?;
    let service: ServiceRef = client.connect(&publish_server(&host)).await?;
    assert_contains(expect_unknown(service.panic(true).await), "requested panic");
    let starts = ["client", "outer", "inner"].map(|name| format!("{name} Service.panic"));
    let ends = ["inner", "outer", "client"].map(|name| format!("{name} failed=true"));
    assert_eq!(*recorder.log.lock().unwrap(), [starts, ends].concat());
    Ok(())
}
