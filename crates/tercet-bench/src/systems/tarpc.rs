//! tarpc with bincode. Handlers run on the connection's task, which costs less than a task for each request.

use anyhow::{Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use tarpc::{
    context::{self, Context},
    serde_transport::Transport,
    server::{BaseChannel, Channel},
    tokio_serde::formats::Bincode,
};

use super::{
    Client, Framework, Handler, Network, Operation, System,
    tls::{Dialer, TlsTarget, serve_tls},
    transfer_chunks,
};
use crate::pattern;

#[tarpc::service]
pub trait Bench {
    async fn echo(data: Bytes) -> Bytes;
    async fn invoke(request: Bytes) -> Result<Bytes, String>;
    async fn upload_chunk(offset: u64, data: Bytes) -> Result<u64, String>;
    async fn download_chunk(offset: u64, end: u64) -> Bytes;
}

pub fn start_host(network: Network, handler: Option<Handler>) -> Result<TlsTarget> {
    serve_tls(network, move |stream| {
        let channel = BaseChannel::with_defaults(Transport::from((stream, Bincode::default())));
        tokio::spawn(channel.execute(Service { handler: handler.clone() }.serve()).for_each(|request| request));
        std::future::ready(Ok(()))
    })
}

#[derive(Clone)]
struct Service {
    handler: Option<Handler>,
}

impl Bench for Service {
    async fn echo(self, _: Context, data: Bytes) -> Bytes {
        data
    }

    async fn invoke(self, _: Context, request: Bytes) -> Result<Bytes, String> {
        self.handler.ok_or("the server has no handler")?(request).await.map_err(|error| error.to_string())
    }

    async fn upload_chunk(self, _: Context, offset: u64, data: Bytes) -> Result<u64, String> {
        pattern::check_chunk(offset, &data).map_err(|error| error.to_string())
    }

    async fn download_chunk(self, _: Context, offset: u64, end: u64) -> Bytes {
        pattern::get_chunk(offset, end)
    }
}

impl Client for BenchClient {
    type Ticket = Dialer;

    async fn connect(dialer: Dialer) -> Result<Self> {
        Self::dial(dialer).await
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        match operation {
            Operation::Echo { byte_count } => {
                let echo = async |data| Ok(self.echo(context::current(), data).await?);
                pattern::check_echo(call_id, byte_count, echo).await
            }
            Operation::Upload { byte_count } => {
                let upload = async |offset| {
                    let chunk = pattern::get_chunk(offset, byte_count);
                    self.upload_chunk(context::current(), offset, chunk).await?.map_err(Error::msg)
                };
                transfer_chunks(byte_count, upload).await
            }
            Operation::Download { byte_count } => {
                let download = async |offset| {
                    pattern::check_chunk(offset, &self.download_chunk(context::current(), offset, byte_count).await?)
                };
                transfer_chunks(byte_count, download).await
            }
            _ => Err(operation.reject(System::Tarpc)),
        }
    }
}

impl Framework for BenchClient {
    fn serve_handler(network: Network, handler: Handler) -> Result<Dialer> {
        start_host(network, Some(handler))?.create_dialer()
    }

    async fn dial(dialer: Dialer) -> Result<Self> {
        let transport = Transport::from((dialer.connect().await?, Bincode::default()));
        Ok(Self::new(tarpc::client::Config::default(), transport).spawn())
    }

    async fn invoke_handler(&self, request: Bytes) -> Result<Bytes> {
        self.invoke(context::current(), request).await?.map_err(Error::msg)
    }
}
