//! Invalid calls fail alone, with an error that names the cause.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use tercet::{Config, Grant, ReferenceError, RejectReason, Remote, UnknownReason, Value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

use crate::support::*;

test_matrix!(
    unknown_method_and_invalid_arguments_are_not_executed,
    handler_panic_fails_only_its_call,
    destructor_panic_does_not_stop_node,
    deeply_nested_enum_is_refused,
    oversized_messages_name_the_limit,
    reference_of_another_node_is_refused,
);

async fn unknown_method_and_invalid_arguments_are_not_executed() -> Result<()> {
    let (_client, host) = start_pair().await;
    let reference = host.service.as_reference();
    let reason = expect_not_executed(reference.call_dynamic("erase\n", Value::Null).await);
    assert_eq!(reason, RejectReason::UnknownMethod { method: "erase\n".into() });

    let cases = [
        ("append", Value::Map(Vec::new()), "missing field `entry`"),
        ("append", Value::from_fields([("entry", "seven".into())]), "`entry`: invalid type: string"),
        ("append", Value::from_fields([("entry", Value::Integer(i128::MAX))]), "does not fit in 64 bits"),
        ("append", Value::from(7), "a map of arguments"),
        ("upload", Value::from_fields([("data", reference.clone().into())]), "expected a stream, found a reference"),
        ("store_reference", Value::from_fields([("reference", 0.into())]), "`reference`: invalid type: integer"),
    ];
    for (method, arguments, expected) in cases {
        assert_contains(expect_not_executed(reference.call_dynamic(method, arguments).await), expected);
    }
    assert_eq!(host.service.append(1).await?, 1);
    Ok(())
}

async fn handler_panic_fails_only_its_call() -> Result<()> {
    let (_client, host) = start_pair().await;
    for is_after_await in [false, true] {
        let (panicking, next) = (host.service.panic(is_after_await), host.service.append(1));
        let expected = UnknownReason::HandlerPanicked(format!("requested panic, is_after_await = {is_after_await}"));
        assert_eq!(expect_unknown(panicking.await), expected);
        next.await?;
    }
    Ok(())
}

#[derive(Debug, Serialize, Deserialize)]
enum Expression {
    Zero,
    Negate(Box<Expression>),
}

#[tercet::interface]
trait Generator {
    async fn evaluate(&self, _expression: Expression) {}

    async fn generate_text(&self, _padding: String, length: usize) -> String {
        "x".repeat(length)
    }
}

struct PanicOnDrop;

impl Generator for () {}
impl Generator for PanicOnDrop {}

impl Drop for PanicOnDrop {
    fn drop(&mut self) {
        panic!("requested panic");
    }
}

async fn destructor_panic_does_not_stop_node() -> Result<()> {
    let (_client, host) = start_pair().await;
    drop(GeneratorRef::new(&host.node, PanicOnDrop));
    wait_until(|| host.node.statistics().object_count == 1).await;
    assert_eq!(host.service.append(1).await?, 1);
    Ok(())
}

async fn deeply_nested_enum_is_refused() -> Result<()> {
    let (_host, generator) = host_remotely(|node| GeneratorRef::new(node, ())).await;
    let nest_expression = |depth| (0..depth).fold(Expression::Zero, |inner, _| Expression::Negate(Box::new(inner)));
    assert_contains(expect_not_executed(generator.evaluate(nest_expression(200)).await), "nests more than 64");
    generator.evaluate(nest_expression(60)).await?;
    Ok(())
}

async fn oversized_messages_name_the_limit() -> Result<()> {
    let limited = start_node_with(Config { max_message_bytes: 100_000, ..create_config() }).await;
    let unlimited = start_node().await;
    for (client, host) in [(&limited, &unlimited), (&unlimited, &limited)] {
        let generator = connect(client, host, &GeneratorRef::new(host, ())).await;
        let expected = "max_message_bytes = 100000";
        assert_contains(expect_not_executed(generator.generate_text("x".repeat(200_000), 0).await), expected);
        assert_contains(expect_unknown(generator.generate_text(String::new(), 200_000).await.map(drop)), expected);
        assert_eq!(generator.generate_text(String::new(), 2).await?, "xx");
    }
    Ok(())
}

async fn reference_of_another_node_is_refused() -> Result<()> {
    let (client, host) = start_pair().await;
    let foreign = ServiceRef::new(&start_node().await, Server::default());
    assert_contains(expect_not_executed(host.service.store_reference(foreign.clone()).await), "another `Node`");
    assert_eq!(client.publish("foreign", &foreign), Err(ReferenceError::NotLocal));
    assert_eq!(client.publish("remote", &host.service), Err(ReferenceError::NotLocal));
    host.server.store_reference(foreign.restrict(Grant::new())).await;
    assert_contains(expect_unknown(host.service.take_reference().await), "another `Node`");
    assert_contains(serde_json::to_string(&foreign).unwrap_err(), "issue_certificate");
    Ok(())
}

#[tokio::test]
async fn malformed_packets_are_dropped_and_counted() -> Result<()> {
    let (_client, host) = start_pair().await;
    let address = host.node.local_address().unwrap();
    let mut random_bytes = vec![0; 9_000];
    StdRng::seed_from_u64(1).fill_bytes(&mut random_bytes);
    let count_dropped = || host.node.statistics().counters.packets_dropped;

    let socket = UdpSocket::bind("127.0.0.1:0").await?;
    socket.send_to(&[], address).await?;
    for length in [1, 20, 200, 1_200, 9_000] {
        let dropped_before = count_dropped();
        socket.send_to(&random_bytes[random_bytes.len() - length..], address).await?;
        wait_until(|| count_dropped() > dropped_before).await;
    }

    let dropped_before = count_dropped();
    let mut connection = TcpStream::connect(address).await?;
    connection.write_all(&random_bytes).await?;
    assert_eq!(connection.read(&mut [0]).await.unwrap_or(0), 0);
    assert!(count_dropped() > dropped_before);
    assert_eq!(host.service.append(1).await?, 1);
    Ok(())
}
