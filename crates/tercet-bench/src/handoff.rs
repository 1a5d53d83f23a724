//! Handoff latency, from the giver's assignment until the recipient has its first result.
//!
//! The three parties share one process, and so one clock, but each has its own sockets on the delayed path. The giver
//! is connected to the other two before the measurement.

use std::{
    hint::black_box,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use anyhow::{Error, Result};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::{Buf, Bytes};
use futures::{FutureExt, future::try_join_all};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tercet::{Node, Remote};
use tokio::net::UdpSocket;

use crate::{
    pattern,
    systems::{
        Client, Framework, Handler, Network, Operation, SMALL_CALL_BYTES, System,
        capnp::{self, CapnpClient},
        tarpc::BenchClient,
        tercet::{check_echo, connect_to_new_service},
        tonic::TonicClient,
    },
    trial::Measurement,
};

const CHAIN_LENGTH: usize = 5;
const CERTIFICATE_COUNT: u64 = 20_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Handoff {
    /// With `is_pooled`, the recipient already has a session with the host.
    Tercet { is_pooled: bool },
    /// The giver signs a token with Ed25519, and the host verifies it.
    Tonic(TokenRoute),
    /// The same protocol as `Tonic`.
    Tarpc(TokenRoute),
    /// capnp-rpc has no three-party handoff: the giver proxies the reference.
    Capnp,
    /// Three unencrypted datagrams.
    Floor,
    /// Not a handoff: Tercet calls that each use the reference that the previous one returns.
    Chain { is_pipelined: bool },
}

/// How the recipient of a token reaches the host.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum TokenRoute {
    /// Over a new connection.
    Cold,
    /// Over an established connection.
    Pooled,
    /// Through the giver, over established connections.
    Relayed,
}

impl Handoff {
    pub async fn measure(self, network: Network, count: usize) -> Result<Measurement> {
        match self {
            Self::Tercet { is_pooled } => measure_tercet(network, count, is_pooled).await,
            Self::Tonic(route) => measure_tokens::<TonicClient>(network, count, route).await,
            Self::Tarpc(route) => measure_tokens::<BenchClient>(network, count, route).await,
            Self::Capnp => measure_capnp(network, count).await,
            Self::Floor => measure_floor(network, count).await,
            Self::Chain { is_pipelined } => measure_chain(network, count, is_pipelined).await,
        }
    }
}

/// Measures the giver's CPU time for a Tercet certificate, or for a signed token in any other `system`.
pub async fn measure_certificates(system: System) -> Result<Measurement> {
    let (giver, recipient) = (Node::builder().start().await?, Node::builder().start().await?);
    let reference = connect_to_new_service(&giver, Network::LOOPBACK).await?;
    let key = Ed25519KeyPair::generate()?;
    let start_cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?;
    for serial in 0..CERTIFICATE_COUNT {
        match system {
            System::Tercet => drop(black_box(reference.issue_certificate(recipient.id()).await?)),
            _ => drop(black_box(sign_token(&key, &pattern::get_payload(serial, SMALL_CALL_BYTES)))),
        }
    }
    let cpu_time = (ClockId::CLOCK_PROCESS_CPUTIME_ID.now()? - start_cpu_time).into();
    let mut measurement = Measurement { cpu_time, ..Measurement::default() };
    measurement.report.operation_counts.push(CERTIFICATE_COUNT);
    Ok(measurement)
}

/// Returns the time on the clock that all parties in this process share.
pub fn read_clock_ns() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_nanos() as u64
}

/// Runs `operation` with the indexes 0 to `count`, of which 0 is a warm-up. It returns the time of its result.
async fn measure_latencies(count: usize, operation: impl AsyncFn(usize) -> Result<u64>) -> Result<Measurement> {
    operation(0).await?;
    let mut measurement = Measurement::default();
    for index in 1..=count {
        let start_time_ns = read_clock_ns();
        measurement.report.latencies.record(Duration::from_nanos(operation(index).await? - start_time_ns));
    }
    Ok(measurement)
}

async fn measure_tercet(network: Network, count: usize, is_pooled: bool) -> Result<Measurement> {
    let giver = Node::builder().start().await?;
    let target = connect_to_new_service(&giver, network).await?;
    let recipient_count = if is_pooled { 1 } else { count + 1 };
    let recipients = try_join_all((0..recipient_count).map(|_| connect_to_new_service(&giver, network))).await?;
    let assign = async |index: usize| {
        recipients[index % recipient_count].assign(vec![target.clone()]).await?.map_err(Error::msg)
    };
    measure_latencies(count, assign).await
}

async fn measure_chain(network: Network, count: usize, is_pipelined: bool) -> Result<Measurement> {
    let node = Node::builder().start().await?;
    let root = connect_to_new_service(&node, network).await?;
    let run_chain = async |index| {
        let mut reference = root.clone();
        for _ in 1..CHAIN_LENGTH {
            let call = reference.create_object();
            reference = if is_pipelined { call.pipeline() } else { call.await? };
        }
        check_echo(&reference, index as u64, SMALL_CALL_BYTES).await?;
        Ok(read_clock_ns())
    };
    measure_latencies(count, run_chain).await
}

async fn measure_tokens<F: Framework>(network: Network, count: usize, route: TokenRoute) -> Result<Measurement> {
    let key = Ed25519KeyPair::generate()?;
    let public_key = UnparsedPublicKey::new(&ED25519, key.public_key().as_ref().to_vec());
    let verify_token = create_handler(public_key, async |public_key: UnparsedPublicKey<_>, mut token: Bytes| {
        let claims = token.split_to(SMALL_CALL_BYTES);
        public_key.verify(&claims, &token)?;
        Ok(claims)
    });
    let mut host = F::serve_handler(network, verify_token)?;
    if route == TokenRoute::Relayed {
        let forward = create_handler(F::dial(host).await?, async |host: F, token| host.invoke_handler(token).await);
        host = F::serve_handler(network, forward)?;
    }
    let pooled_client = if route == TokenRoute::Cold { None } else { Some(F::dial(host.clone()).await?) };
    let redeem_token =
        create_handler((host, pooled_client), async |(host, pooled_client): (_, Option<F>), token: Bytes| {
            let client = match pooled_client {
                Some(client) => client,
                None => F::dial(host).await?,
            };
            let claims = client.invoke_handler(token.clone()).await?;
            anyhow::ensure!(claims == token[..SMALL_CALL_BYTES], "the host returned the claims of another token");
            Ok(read_clock_ns().to_be_bytes().to_vec().into())
        });
    let recipient = F::dial(F::serve_handler(network, redeem_token)?).await?;
    let assign = async |index| {
        let token = sign_token(&key, &pattern::get_payload(index as u64, SMALL_CALL_BYTES));
        Ok(recipient.invoke_handler(token).await?.try_get_u64()?)
    };
    measure_latencies(count, assign).await
}

async fn measure_capnp(network: Network, count: usize) -> Result<Measurement> {
    let connect_to_new_host = async || CapnpClient::connect(capnp::start_host(network)?.create_dialer()?).await;
    let (target, recipient) = (connect_to_new_host().await?, connect_to_new_host().await?);
    target.execute(Operation::SMALL_CALL, 0).await?;
    measure_latencies(count, async |_| capnp::assign_reference(&recipient, target.clone()).await).await
}

async fn measure_floor(network: Network, count: usize) -> Result<Measurement> {
    let bind_socket = || UdpSocket::bind((network.bind_ip, 0));
    let (giver, recipient, host) = (bind_socket().await?, bind_socket().await?, bind_socket().await?);
    let forward_payload = async |payload: Bytes| {
        let mut datagram = payload.to_vec();
        for (sender, receiver) in [(&giver, &recipient), (&recipient, &host), (&host, &recipient)] {
            sender.send_to(&datagram, network.translate_address(receiver.local_addr()?)).await?;
            datagram.clear();
            receiver.recv_buf(&mut datagram).await?;
        }
        Ok(datagram)
    };
    let assign = async |index| {
        pattern::check_echo(index as u64, SMALL_CALL_BYTES, forward_payload).await?;
        Ok(read_clock_ns())
    };
    measure_latencies(count, assign).await
}

fn sign_token(key: &Ed25519KeyPair, claims: &[u8]) -> Bytes {
    [claims, key.sign(claims).as_ref()].concat().into()
}

/// Returns a handler that calls `handle` with a clone of `state` and the request.
fn create_handler<S, F>(state: S, handle: impl Fn(S, Bytes) -> F + Send + Sync + 'static) -> Handler
where
    S: Clone + Send + Sync + 'static,
    F: Future<Output = Result<Bytes>> + Send + 'static,
{
    Arc::new(move |request| handle(state.clone(), request).boxed())
}
