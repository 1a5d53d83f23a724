//! Small messages through a `MessageStream` and through tonic's server streaming, in alternating runs on loopback.
//!
//! The hosts share one thread and the clients another. Both systems encrypt, and the client checks every message.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Error, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream, stream::BoxStream};
use tercet::{MessageStream, Node, Uri};
use tonic::{
    Request, Response, Status, Streaming,
    transport::{Certificate, ClientTlsConfig, Endpoint, Identity, Server, ServerTlsConfig, server::TcpIncoming},
};

use self::systems::tonic::{Length, Payload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: usize = 5;
const MESSAGE_COUNT: u64 = 10_000_000;
const TEXT: &str = "[1234/5678] Compiling src/lib.c";
/// The same as in the other tonic cases.
const WINDOW_BYTES: u32 = 4 << 20;
const FRAME_BYTES: u32 = 1 << 20;

/// The messages that the hosts have produced for the latest stream, rounded down to a multiple of 1,024.
static PRODUCED_COUNT: AtomicU64 = AtomicU64::new(0);

mod generated {
    include!(concat!(env!("OUT_DIR"), "/bench.Bench.rs"));
}

/// The generated code expects its messages at this path.
mod systems {
    pub mod tonic {
        #[derive(Clone, PartialEq, prost::Message, serde::Serialize, serde::Deserialize)]
        pub struct Payload {
            #[prost(uint64, tag = "1")]
            pub index: u64,
            #[prost(string, tag = "2")]
            pub text: String,
        }

        #[derive(Clone, PartialEq, prost::Message)]
        pub struct Length {
            #[prost(uint64, tag = "1")]
            pub message_count: u64,
        }
    }
}

#[tercet::interface]
trait Log {
    async fn download(&self, message_count: u64) -> MessageStream<Payload> {
        MessageStream::from_stream(generate_messages(message_count).map(Ok))
    }
}

struct Service;

impl Log for Service {}

#[tonic::async_trait]
impl generated::bench_server::Bench for Service {
    type DownloadStream = BoxStream<'static, Result<Payload, Status>>;

    async fn download(&self, request: Request<Length>) -> Result<Response<Self::DownloadStream>, Status> {
        Ok(generate_messages(request.into_inner().message_count).map(Ok).boxed().into())
    }

    async fn echo(&self, _: Request<Payload>) -> Result<Response<Payload>, Status> {
        Err(Status::unimplemented("echo"))
    }

    async fn invoke(&self, _: Request<Payload>) -> Result<Response<Payload>, Status> {
        Err(Status::unimplemented("invoke"))
    }

    async fn upload(&self, _: Request<Streaming<Payload>>) -> Result<Response<Length>, Status> {
        Err(Status::unimplemented("upload"))
    }
}

fn generate_messages(message_count: u64) -> impl Stream<Item = Payload> {
    stream::iter((0..message_count).map(|index| {
        if index % 1024 == 0 {
            PRODUCED_COUNT.store(index, Relaxed);
        }
        Payload { index, text: TEXT.to_owned() }
    }))
}

/// Returns millions of messages a second.
async fn measure_rate(start: Instant, mut messages: impl Stream<Item = Result<Payload>> + Unpin) -> Result<f64> {
    let mut count = 0;
    while let Some(message) = messages.try_next().await? {
        ensure!(message.index == count && message.text == TEXT, "message {count} is {message:?}");
        count += 1;
    }
    ensure!(count == MESSAGE_COUNT, "received {count} of {MESSAGE_COUNT} messages");
    Ok(count as f64 / start.elapsed().as_secs_f64() / 1e6)
}

/// Stops reading an endless stream, and prints what the host produces meanwhile and what both sides hold.
async fn report_stall(system: &str, mut messages: impl Stream<Item = Result<Payload>> + Unpin) -> Result<()> {
    messages.try_next().await?;
    for second in [1, 5] {
        tokio::time::sleep(Duration::from_secs(if second == 1 { 1 } else { 4 })).await;
        let resident_bytes = procfs::process::Process::myself()?.statm()?.resident * procfs::page_size();
        let produced_count = PRODUCED_COUNT.load(Relaxed);
        println!("{system}, stalled for {second} s: {produced_count} produced, {} MiB resident", resident_bytes >> 20);
    }
    Ok(())
}

async fn start_hosts(identity: Identity) -> Result<(Node, Uri, u16)> {
    let node = Node::builder().listen("127.0.0.1:0".parse()?).start().await?;
    let uri = node.publish("log", &LogRef::new(&node, Service))?;
    let connections = TcpIncoming::bind("127.0.0.1:0".parse()?)?.with_nodelay(Some(true));
    let port = connections.local_addr()?.port();
    let router = Server::builder()
        .tls_config(ServerTlsConfig::new().identity(identity))?
        .max_frame_size(FRAME_BYTES)
        .add_service(generated::bench_server::BenchServer::new(Service));
    tokio::spawn(router.serve_with_incoming(connections));
    Ok((node, uri, port))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let key = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let identity = Identity::from_pem(key.cert.pem(), key.signing_key.serialize_pem());
    let host_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let host_runtime = Box::leak(Box::new(host_runtime));
    let (_host, uri, port) = host_runtime.spawn(start_hosts(identity)).await??;

    let log: LogRef = Node::builder().start().await?.connect(&uri).await?;
    let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(key.cert.pem())).domain_name("localhost");
    let endpoint = Endpoint::from_shared(format!("https://127.0.0.1:{port}"))?
        .tls_config(tls)?
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES);
    let client = generated::bench_client::BenchClient::new(endpoint.connect().await?);
    let open_tercet = async |count| anyhow::Ok(log.download(count).await?.map_err(Error::from));
    let open_tonic = async |message_count| {
        anyhow::Ok(client.clone().download(Length { message_count }).await?.into_inner().map_err(Error::from))
    };

    report_stall("tercet", open_tercet(u64::MAX).await?).await?;
    let (mut tercet_rates, mut tonic_rates) = (Vec::new(), Vec::new());
    for _ in 0..RUN_COUNT {
        tercet_rates.push(measure_rate(Instant::now(), open_tercet(MESSAGE_COUNT).await?).await?);
        tonic_rates.push(measure_rate(Instant::now(), open_tonic(MESSAGE_COUNT).await?).await?);
    }
    for (system, mut rates) in [("tercet", tercet_rates), ("tonic", tonic_rates)] {
        rates.sort_by(f64::total_cmp);
        let [low, median, high] = [0, RUN_COUNT / 2, RUN_COUNT - 1].map(|index| rates[index]);
        println!("{system}: {median:.2} ({low:.2} to {high:.2}) million messages a second");
    }
    Ok(())
}
