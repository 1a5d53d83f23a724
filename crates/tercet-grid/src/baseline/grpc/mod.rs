//! Calls on gRPC: tonic with mutual TLS, and an LRU pool of connections.
//!
//! It uses tonic's client and server directly on hyper's connections, without the task and the queue of a `Channel`.
//! Messages are postcard, which costs no more than protocol buffers.

mod codec;
mod service;
mod tls;

use std::{num::NonZero, sync::Arc};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use hyper::{client::conn::http2, http::uri::PathAndQuery};
use hyper_util::rt::{TokioExecutor, TokioIo};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tonic::{Request, body::Body};

use self::{
    codec::{BytesCodec, read_artifact, read_message, stream_messages},
    tls::Tls,
};
use super::{
    message::{Answer, Call},
    server::Server,
    tcp,
    transport::Transport,
};
use crate::{
    harness::driver::Driver,
    measure::{Phase, time_phase},
    plan::{NodeIndex, Role},
    workload::Baseline,
};

const WINDOW_BYTES: u32 = 4 << 20;
const FRAME_BYTES: u32 = 1 << 20;
const MAX_MESSAGE_BYTES: usize = 16 << 20;

const CALL_PATH: &str = "/grid.Node/Call";
const UPLOAD_PATH: &str = "/grid.Node/Upload";
const DOWNLOAD_PATH: &str = "/grid.Node/Download";

/// Calls that need the same peer share one dial.
type Connection = Arc<OnceCell<http2::SendRequest<Body>>>;

pub struct Grpc {
    driver: &'static Driver,
    tls: Tls,
    /// An evicted connection closes when its calls have ended.
    pool: Mutex<LruCache<NodeIndex, Connection>>,
}

impl Grpc {
    async fn find_connection(&self, peer: NodeIndex) -> Result<http2::SendRequest<Body>> {
        let connection = {
            let mut pool = self.pool.lock();
            let connection = pool.get_or_insert_mut(peer, Connection::default);
            if connection.get().is_some_and(http2::SendRequest::is_closed) {
                *connection = Connection::default();
            }
            connection.clone()
        };
        time_phase(Phase::Handshake, connection.get_or_try_init(|| Box::pin(self.dial(peer)))).await.cloned()
    }

    async fn dial(&self, peer: NodeIndex) -> Result<http2::SendRequest<Body>> {
        let stream = self.tls.connect(peer, tcp::connect(self.driver, peer).await?).await?;
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
            .handshake(TokioIo::new(stream))
            .await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

impl Transport for Grpc {
    const IS_DEPLOYABLE: bool = true;

    /// A scheduler keeps all its connections, as one on Tercet keeps its sessions.
    async fn create(driver: &'static Driver) -> Result<Self> {
        let Some(Baseline::Grpc { pool_size }) = driver.plan().baseline else { bail!("the plan is not one for gRPC") };
        let mut pool = LruCache::unbounded();
        if let Some(size) = NonZero::new(pool_size).filter(|_| driver.role() != Role::Scheduler) {
            pool.resize(size);
        }
        Ok(Self { driver, tls: Tls::new(driver.plan(), driver.index())?, pool: Mutex::new(pool) })
    }

    fn serve(&'static self, server: &'static Server) -> Result<()> {
        tcp::serve_connections(self.driver, move |stream| async move {
            let (stream, caller) = self.tls.accept(stream).await?;
            service::serve_connection(server, stream, caller).await
        })
    }

    fn close_connection(&self, peer: NodeIndex) {
        self.pool.lock().pop(&peer);
    }

    async fn call(&'static self, peer: NodeIndex, call: Call) -> Result<Answer> {
        let mut sender = self.find_connection(peer).await?;
        let service = tower::service_fn(move |request| sender.send_request(request));
        let client = tonic::client::Grpc::with_origin(service, hyper::Uri::from_static("https://grid"));
        let mut client = client.max_decoding_message_size(MAX_MESSAGE_BYTES);
        let message = Bytes::from(postcard::to_vec(&call)?);
        let response = match call.list_artifacts() {
            [Some(upload), _] => {
                let request = Request::new(stream_messages(message, upload));
                Box::pin(client.client_streaming(request, PathAndQuery::from_static(UPLOAD_PATH), BytesCodec)).await?
            }
            [_, Some(download)] => {
                let response = client.server_streaming(
                    Request::new(message),
                    PathAndQuery::from_static(DOWNLOAD_PATH),
                    BytesCodec,
                );
                return Box::pin(async {
                    let mut messages = response.await?.into_inner();
                    let answer = read_message(&mut messages).await?;
                    read_artifact(messages, download).await.map(|()| answer)
                })
                .await;
            }
            _ => {
                let response = client.unary(Request::new(message), PathAndQuery::from_static(CALL_PATH), BytesCodec);
                tokio::time::timeout(self.driver.call_timeout(), response).await??
            }
        };
        postcard::from_bytes(response.get_ref()).context("invalid answer")
    }
}
