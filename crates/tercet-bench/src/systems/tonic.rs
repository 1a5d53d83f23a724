//! gRPC with tonic, with flow-control windows and frames enlarged for bulk transfers.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, channel::mpsc, stream::BoxStream};
use hyper_util::rt::TokioIo;
use tonic::{
    Code, Request, Response, Status, Streaming,
    transport::{Channel, Endpoint, Server},
};

use super::{
    COMPUTE_TIMEOUT, Client, Framework, Handler, Host, Network, NotServed, Operation, System, Target,
    tls::{Dialer, TlsTarget, serve_tls},
};
use crate::pattern;

mod generated {
    include!(concat!(env!("OUT_DIR"), "/bench.Bench.rs"));
}

const WINDOW_BYTES: u32 = 4 << 20;
const FRAME_BYTES: u32 = 1 << 20;

pub type TonicClient = generated::bench_client::BenchClient<Channel>;
type Reply<T> = Result<Response<T>, Status>;

#[derive(Clone, PartialEq, prost::Message)]
pub struct Payload {
    #[prost(bytes = "bytes", tag = "1")]
    data: Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Length {
    #[prost(uint64, tag = "1")]
    byte_count: u64,
}

pub async fn start_host(host: &Host) -> Result<TlsTarget> {
    let backend = match &host.relay_target {
        Some(Target::Tonic(target)) => Some(TonicClient::dial(target.create_dialer()?).await?),
        _ => None,
    };
    let compute = |data| {
        super::run_computation();
        std::future::ready(Ok(data)).boxed()
    };
    start_server(host.network, Service { handler: Some(Arc::new(compute)), backend })
}

fn start_server(network: Network, service: Service) -> Result<TlsTarget> {
    let (sender, connections) = mpsc::unbounded::<std::io::Result<_>>();
    let router = Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_max_pending_accept_reset_streams(Some(usize::MAX))
        .add_service(generated::bench_server::BenchServer::new(service));
    tokio::spawn(router.serve_with_incoming(connections));
    serve_tls(network, move |stream| std::future::ready(sender.unbounded_send(Ok(stream)).map_err(Into::into)))
}

struct Service {
    handler: Option<Handler>,
    /// The host to which uploads are forwarded.
    backend: Option<TonicClient>,
}

#[tonic::async_trait]
impl generated::bench_server::Bench for Service {
    type DownloadStream = BoxStream<'static, Result<Payload, Status>>;

    async fn echo(&self, request: Request<Payload>) -> Reply<Payload> {
        Ok(request.into_inner().into())
    }

    async fn invoke(&self, request: Request<Payload>) -> Reply<Payload> {
        let handler = self.handler.as_ref().ok_or_else(|| Status::unimplemented("the server has no handler"))?;
        Ok(Payload { data: handler(request.into_inner().data).await.map_err(convert_error)? }.into())
    }

    async fn upload(&self, request: Request<Streaming<Payload>>) -> Reply<Length> {
        let chunks = request.into_inner();
        if let Some(mut backend) = self.backend.clone() {
            // A failed stream is forwarded truncated, which the client detects from the length in the reply.
            return backend.upload(chunks.filter_map(|chunk| std::future::ready(chunk.ok()))).await;
        }
        let byte_count = pattern::check_stream(chunks.map_ok(|chunk| chunk.data)).await.map_err(convert_error)?;
        Ok(Length { byte_count }.into())
    }

    async fn download(&self, request: Request<Length>) -> Reply<Self::DownloadStream> {
        Ok(pattern::generate_stream(request.into_inner().byte_count).map(|data| Ok(Payload { data })).boxed().into())
    }
}

impl Client for TonicClient {
    type Ticket = Dialer;

    async fn connect(dialer: Dialer) -> Result<Self> {
        Self::dial(dialer).await
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        let mut client = self.clone();
        match operation {
            Operation::Echo { byte_count } => {
                let echo = async |data| Ok(client.echo(Payload { data }).await?.into_inner().data);
                pattern::check_echo(call_id, byte_count, echo).await
            }
            Operation::Upload { byte_count } => {
                let reply = client.upload(pattern::generate_stream(byte_count).map(|data| Payload { data })).await?;
                pattern::check_length(reply.into_inner().byte_count, byte_count)
            }
            Operation::Download { byte_count } => {
                let chunks = client.download(Length { byte_count }).await?.into_inner();
                pattern::check_length(pattern::check_stream(chunks.map_ok(|chunk| chunk.data)).await?, byte_count)
            }
            Operation::SlowUpload => {
                Ok(client.upload(pattern::generate_slow_stream().map(|data| Payload { data })).await.map(drop)?)
            }
            Operation::SlowDownload => {
                let chunks = client.download(Length { byte_count: u64::MAX }).await?.into_inner();
                pattern::check_slow_stream(chunks.map_ok(|chunk| chunk.data)).await
            }
            Operation::Compute => {
                let mut request = Request::new(Payload::default());
                request.set_timeout(COMPUTE_TIMEOUT);
                match client.invoke(request).await {
                    Err(status) if matches!(status.code(), Code::Cancelled | Code::DeadlineExceeded) => {
                        Err(NotServed.into())
                    }
                    result => Ok(result.map(drop)?),
                }
            }
            _ => Err(operation.reject(System::Tonic)),
        }
    }
}

impl Framework for TonicClient {
    fn serve_handler(network: Network, handler: Handler) -> Result<Dialer> {
        start_server(network, Service { handler: Some(handler), backend: None })?.create_dialer()
    }

    async fn dial(dialer: Dialer) -> Result<Self> {
        let connector = tower::service_fn(move |_| {
            let dialer = dialer.clone();
            async move { dialer.connect().await.map(TokioIo::new) }
        });
        // The connector ignores this URI, which only supplies the `:authority` header.
        let endpoint = Endpoint::from_static("http://localhost")
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES);
        Ok(Self::new(endpoint.connect_with_connector(connector).await?))
    }

    async fn invoke_handler(&self, data: Bytes) -> Result<Bytes> {
        Ok(self.clone().invoke(Payload { data }).await?.into_inner().data)
    }
}

fn convert_error(error: anyhow::Error) -> Status {
    Status::from_error(error.into())
}
