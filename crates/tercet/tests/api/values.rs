//! References, streams and large vectors inside serde's derived types. `src/payload/tests.rs` covers plain data.

use std::collections::HashMap;
use std::net::IpAddr;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tercet::__private::Method;
use tercet::{ByteStream, Call, Remote, Value};

use crate::support::*;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Upload {
    Named {
        data: ByteStream,
        name: String,
    },
    Routed {
        data: ByteStream,
        #[serde(flatten)]
        route: Route,
    },
}

#[derive(Serialize, Deserialize)]
struct Route {
    origin: IpAddr,
    target: ServiceRef,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Request {
    Put { data: Vec<u8> },
}

#[tercet::interface]
trait Store {
    async fn put(&self, request: Request) -> Vec<u8> {
        let Request::Put { data } = request;
        data
    }

    async fn route(&self, upload: Upload) -> Option<String> {
        let Upload::Routed { data, route } = upload else { return None };
        Some(format!("{} {:?}", route.origin, route.target.upload(ByteStream::from_stream(data)).await))
    }

    async fn echo(&self, data: Vec<u8>, update: Option<Option<()>>) -> (Vec<u8>, Option<Option<()>>) {
        (data, update)
    }
}

impl Store for () {}

#[tokio::test]
async fn stream_survives_a_variant_that_does_not_match() -> Result<()> {
    let (client, host) = start_pair().await;
    let store = connect(&client, &host.node, &StoreRef::new(&host.node, ())).await;
    let route = Route { origin: [192, 0, 2, 1].into(), target: host.service.clone() };
    let result = store.route(Upload::Routed { data: b"data".to_vec().into(), route }).await?;
    assert_eq!(result.unwrap(), r#"192.0.2.1 Ok(Ok(b"data"))"#);
    Ok(())
}

#[tokio::test]
async fn large_byte_vector_and_nested_option_arrive_equal() -> Result<()> {
    let (_host, store) = host_remotely(|node| StoreRef::new(node, ())).await;
    let data = vec![255; 11 << 20];
    assert!(store.echo(data.clone(), Some(None)).await? == (data, Some(None)));
    Ok(())
}

#[tokio::test]
async fn large_byte_vector_arrives_in_a_tagged_argument_and_an_untyped_result() -> Result<()> {
    let (_host, store) = host_remotely(|node| StoreRef::new(node, ())).await;
    let (length, method) = (9 << 20, Method { interface: "", name: "put".into(), returns_reference: false });
    let arguments = HashMap::from([("request", Request::Put { data: vec![255; length] })]);
    let Value::Array(elements) = Call::start(store.as_reference(), method, &arguments, []).await? else {
        panic!("expected an array")
    };
    assert!(elements.len() == length && elements.iter().all(|element| *element == Value::from(255)));
    Ok(())
}

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Wrapper<T>(T);

#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
enum Input {
    Number(Wrapper<u64>),
    Counts(HashMap<Wrapper<u64>, ()>),
    Options { priority: Option<u8> },
    Stream(ByteStream),
    Reference(Wrapper<Wrapper<ServiceRef>>),
    Unknown(Value),
}

#[tercet::interface]
trait Inspector {
    async fn format_input(&self, input: Input) -> String {
        format!("{input:?}")
    }

    async fn echo_size(&self, size: u64) -> u64 {
        size
    }

    async fn echo_renamed(
        &self,
        #[serde(default, rename = "type")] kind: Option<u8>,
        #[serde(rename(serialize = "in", deserialize = "in"))] _input: Option<u8>,
        #[serde(skip)] _local: u8,
    ) -> [Option<u8>; 2] {
        [kind, _input]
    }
}

impl Inspector for () {}

#[tokio::test]
async fn buffered_reference_or_stream_arrives_only_as_itself() -> Result<()> {
    let (client, host) = start_pair().await;
    let inspector = connect(&client, &host.node, &InspectorRef::new(&host.node, ())).await;
    let create_reference = || Value::from(host.service.as_reference().clone());
    for (input, expected) in [
        (Input::Number(Wrapper(1 << 32)), "Number("),
        (Input::Stream(vec![1].into()), "Stream("),
        (Input::Reference(Wrapper(Wrapper(host.service.clone()))), "Reference("),
        (Input::Unknown(Value::Map(vec![(create_reference(), Value::Null)])), "Unknown(Map([(Reference("),
    ] {
        let text = inspector.format_input(input).await?;
        assert!(text.starts_with(expected), "{text} does not start with {expected}");
    }
    let call = inspector.as_reference().call_dynamic("echo_size", Value::from_fields([("size", create_reference())]));
    assert_contains(expect_not_executed(call.await), "invalid type: a reference, expected u64");
    Ok(())
}

#[tokio::test]
async fn description_has_the_keys_that_the_host_reads() -> Result<()> {
    let (_host, inspector) = host_remotely(|node| InspectorRef::new(node, ())).await;
    let parameters = inspector.as_reference().describe().await?.methods.pop().unwrap().parameters;
    assert_eq!(Vec::from_iter(parameters.iter().map(|parameter| &parameter.name)), ["type", "in"]);
    let arguments = Value::from_fields([("type", 1.into()), ("in", 2.into())]);
    let result = inspector.as_reference().call_dynamic("echo_renamed", arguments).await?;
    assert_eq!(result, Value::Array(vec![1.into(), 2.into()]));
    Ok(())
}
