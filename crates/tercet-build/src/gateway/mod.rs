//! Serves the Remote Execution API v2 with a [`Client`], so that Bazel can use the cluster.
//!
//! The gateway stores nothing. Each module implements one gRPC service, and all instance names are equivalent.

mod action_cache;
mod byte_stream;
mod convert;
mod execution;
mod operation;
mod storage;
mod tree;

use std::{net::SocketAddr, os::fd::AsFd, sync::Arc, time::Duration};

use anyhow::Context;
use bazel_remote_apis::{
    build::bazel::{remote::execution::v2 as api, semver::SemVer},
    google::bytestream::byte_stream_server::ByteStreamServer,
};
use futures_util::FutureExt;
use prost::Message;
use tokio::net::TcpListener;
use tonic::{
    Request, Response, Status,
    transport::{Server, server::TcpIncoming},
};

use self::api::{
    action_cache_server::ActionCacheServer,
    capabilities_server::{Capabilities, CapabilitiesServer},
    content_addressable_storage_server::ContentAddressableStorageServer,
    digest_function::Value::{Blake3, Sha256},
    execution_server::ExecutionServer,
};
use crate::{BuildError, Client, Digest, HashFunction, Result};

/// The gateway's clients run commands on the workers, so it listens on loopback unless told otherwise.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:8980";
/// The largest request, and the largest blob that is decoded as a message.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A response with this much content fits gRPC's default limit of 4 MiB.
const MAX_BATCH_BYTES: u64 = 3 << 20;

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = futures_util::stream::BoxStream<'static, Result<T, Status>>;

/// Returns a non-blocking socket that listens on `address`, or else the one that is standard input.
pub fn open_listener(address: Option<SocketAddr>) -> anyhow::Result<std::net::TcpListener> {
    let listener = match address {
        Some(address) => std::net::TcpListener::bind(address).with_context(|| format!("cannot bind to {address}"))?,
        None => std::io::stdin().as_fd().try_clone_to_owned()?.into(),
    };
    listener.local_addr().context("standard input is not a socket")?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Serves the connections of `listener`.
pub async fn serve_gateway(listener: TcpListener, client: Client) -> Result<(), tonic::transport::Error> {
    serve_until(listener, client, std::future::pending(), Duration::ZERO).await
}

/// Like [`serve_gateway`]. After `termination`, clients connect anew, and their open requests get `drain_timeout`.
pub async fn serve_until(
    listener: TcpListener,
    client: Client,
    termination: impl Future<Output = ()>,
    drain_timeout: Duration,
) -> Result<(), tonic::transport::Error> {
    let termination = termination.shared();
    let gateway = Gateway { client: Arc::new(client) };
    let service = Server::builder()
        .add_service(CapabilitiesServer::new(gateway.clone()))
        .add_service(ContentAddressableStorageServer::new(gateway.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(ByteStreamServer::new(gateway.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(ActionCacheServer::new(gateway.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(ExecutionServer::new(operation::Executor::new(gateway.client)))
        .serve_with_incoming_shutdown(TcpIncoming::from(listener).with_nodelay(Some(true)), termination.clone());
    tokio::select! {
        result = service => result,
        () = termination.then(|()| tokio::time::sleep(drain_timeout)) => Ok(()),
    }
}

/// Implements the services that have no state.
#[derive(Clone)]
struct Gateway {
    client: Arc<Client>,
}

#[tonic::async_trait]
impl Capabilities for Gateway {
    async fn get_capabilities(&self, _: Request<api::GetCapabilitiesRequest>) -> Reply<api::ServerCapabilities> {
        let digest_functions = vec![Sha256.into(), Blake3.into()];
        Ok(Response::new(api::ServerCapabilities {
            cache_capabilities: Some(api::CacheCapabilities {
                digest_functions: digest_functions.clone(),
                action_cache_update_capabilities: Some(api::ActionCacheUpdateCapabilities { update_enabled: true }),
                max_batch_total_size_bytes: MAX_BATCH_BYTES.cast_signed(),
                symlink_absolute_path_strategy: api::symlink_absolute_path_strategy::Value::Disallowed.into(),
                ..Default::default()
            }),
            execution_capabilities: Some(api::ExecutionCapabilities {
                exec_enabled: true,
                digest_function: Sha256.into(),
                digest_functions,
                ..Default::default()
            }),
            low_api_version: Some(SemVer { major: 2, minor: 0, ..Default::default() }),
            high_api_version: Some(SemVer { major: 2, minor: 3, ..Default::default() }),
            deprecated_api_version: None,
        }))
    }
}

/// Downloads and decodes the blob `digest`.
async fn download_message<M: Message + Default>(client: &Client, digest: Digest) -> Result<M> {
    if digest.size > MAX_MESSAGE_BYTES as u64 {
        return Err(BuildError::InvalidArgument(format!("{digest} exceeds the limit of {MAX_MESSAGE_BYTES} bytes")));
    }
    M::decode(client.read_cached_bytes(digest).await?)
        .map_err(|error| BuildError::InvalidArgument(format!("{digest}: {error}")))
}

/// Encodes and uploads `message`.
async fn upload_message(client: &Client, function: HashFunction, message: &impl Message) -> Result<api::Digest> {
    let content = message.encode_to_vec();
    Ok(client.upload_bytes(Digest::hash_bytes(function, &content), content.into()).await?.digest.into())
}
