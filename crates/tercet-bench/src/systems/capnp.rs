//! Cap'n Proto RPC on its two-party network, with buffered reads and writes.

use std::rc::Rc;

use anyhow::Result;
use capnp_rpc::{RpcSystem, rpc_twoparty_capnp::Side, twoparty::VatNetwork};
use futures::{
    AsyncReadExt, TryFutureExt,
    io::{BufReader, BufWriter},
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::compat::TokioAsyncReadCompatExt;

use super::{
    Client, Network, Operation, System,
    tls::{Dialer, TlsTarget, serve_tls},
    transfer_chunks,
};
use crate::{bench_capnp::bench, handoff::read_clock_ns, pattern};

pub type CapnpClient = bench::Client;

pub fn start_host(network: Network) -> Result<TlsTarget> {
    serve_tls(network, |stream| {
        let service: CapnpClient = capnp_rpc::new_client(Service);
        build_system(stream, Side::Server, Some(service.client)).err_into()
    })
}

/// Passes `target` to `recipient`, which calls it. Returns the time of that call's result.
pub async fn assign_reference(recipient: &CapnpClient, target: CapnpClient) -> Result<u64> {
    let mut request = recipient.assign_request();
    request.get().set_target(target);
    Ok(request.send().promise.await?.get()?.get_result_time_ns())
}

struct Service;

impl bench::Server for Service {
    async fn echo(self: Rc<Self>, request: bench::EchoParams, mut reply: bench::EchoResults) -> capnp::Result<()> {
        reply.get().set_data(request.get()?.get_data()?);
        Ok(())
    }

    async fn upload_chunk(
        self: Rc<Self>,
        request: bench::UploadChunkParams,
        mut reply: bench::UploadChunkResults,
    ) -> capnp::Result<()> {
        let request = request.get()?;
        reply.get().set_end(pattern::check_chunk(request.get_offset(), request.get_data()?).map_err(convert_error)?);
        Ok(())
    }

    async fn download_chunk(
        self: Rc<Self>,
        request: bench::DownloadChunkParams,
        mut reply: bench::DownloadChunkResults,
    ) -> capnp::Result<()> {
        reply.get().set_data(&pattern::get_chunk(request.get()?.get_offset(), request.get()?.get_end()));
        Ok(())
    }

    async fn assign(
        self: Rc<Self>,
        request: bench::AssignParams,
        mut reply: bench::AssignResults,
    ) -> capnp::Result<()> {
        request.get()?.get_target()?.execute(Operation::SMALL_CALL, 0).await.map_err(convert_error)?;
        reply.get().set_result_time_ns(read_clock_ns());
        Ok(())
    }
}

impl Client for CapnpClient {
    type Ticket = Dialer;

    async fn connect(dialer: Dialer) -> Result<Self> {
        let mut system = build_system(dialer.connect().await?, Side::Client, None);
        let client = system.bootstrap(Side::Server);
        tokio::task::spawn_local(system);
        Ok(client)
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        match operation {
            Operation::Echo { byte_count } => {
                let echo = async |data: bytes::Bytes| {
                    let mut request = self.echo_request();
                    request.get().set_data(&data);
                    Ok(request.send().promise.await?.get()?.get_data()?.to_vec())
                };
                pattern::check_echo(call_id, byte_count, echo).await
            }
            Operation::Upload { byte_count } => {
                let upload = async |offset| {
                    let mut request = self.upload_chunk_request();
                    request.get().set_offset(offset);
                    request.get().set_data(&pattern::get_chunk(offset, byte_count));
                    Ok(request.send().promise.await?.get()?.get_end())
                };
                transfer_chunks(byte_count, upload).await
            }
            Operation::Download { byte_count } => {
                let download = async |offset| {
                    let mut request = self.download_chunk_request();
                    request.get().set_offset(offset);
                    request.get().set_end(byte_count);
                    pattern::check_chunk(offset, request.send().promise.await?.get()?.get_data()?)
                };
                transfer_chunks(byte_count, download).await
            }
            _ => Err(operation.reject(System::Capnp)),
        }
    }
}

fn build_system(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    side: Side,
    bootstrap: Option<capnp::capability::Client>,
) -> RpcSystem<Side> {
    let (reader, writer) = stream.compat().split();
    let network = VatNetwork::new(BufReader::new(reader), BufWriter::new(writer), side, Default::default());
    RpcSystem::new(Box::new(network), bootstrap)
}

fn convert_error(error: anyhow::Error) -> capnp::Error {
    capnp::Error::failed(error.to_string())
}
