//! The server's side of a gRPC connection.

use std::convert::Infallible;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt};
use hyper::{body::Incoming, server::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tonic::{Request, Response, Status, Streaming, body::Body};

use super::{
    CALL_PATH, DOWNLOAD_PATH, FRAME_BYTES, MAX_MESSAGE_BYTES, UPLOAD_PATH, WINDOW_BYTES,
    codec::{BytesCodec, read_artifact, read_message, stream_messages},
};
use crate::{
    baseline::{message::Call, server::Server},
    plan::NodeIndex,
};

pub async fn serve_connection(server: &'static Server, stream: TlsStream<TcpStream>, caller: NodeIndex) -> Result<()> {
    let service =
        hyper::service::service_fn(move |request| route_request(server, caller, request).map(Ok::<_, Infallible>));
    let connection = http2::Builder::new(TokioExecutor::new())
        .max_concurrent_streams(None)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(4 * WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    Ok(connection.await?)
}

async fn route_request(
    server: &'static Server,
    caller: NodeIndex,
    request: hyper::Request<Incoming>,
) -> hyper::Response<Body> {
    let answer_call =
        move |call| async move { Ok(Bytes::from(postcard::to_vec(&server.handle_call(Some(caller), call).await?)?)) };
    let mut grpc = tonic::server::Grpc::new(BytesCodec).max_decoding_message_size(MAX_MESSAGE_BYTES);
    match request.uri().path() {
        CALL_PATH => {
            let call = move |message: Bytes| async move { answer_call(postcard::from_bytes(&message)?).await };
            grpc.unary(create_method(call), request).await
        }
        UPLOAD_PATH => {
            let upload = move |mut messages: Streaming<Bytes>| async move {
                let call: Call = read_message(&mut messages).await?;
                let artifact = call.list_artifacts()[0].context("the call is not an upload")?;
                let answer = answer_call(call).await?;
                read_artifact(messages, artifact).await.map(|()| answer)
            };
            grpc.client_streaming(create_method(upload), request).await
        }
        DOWNLOAD_PATH => {
            let download = move |message: Bytes| async move {
                let call: Call = postcard::from_bytes(&message)?;
                let artifact = call.list_artifacts()[1].context("the call is not a download")?;
                Ok(stream_messages(answer_call(call).await?, artifact).map(Ok))
            };
            grpc.server_streaming(create_method(download), request).await
        }
        path => Status::unimplemented(path).into_http(),
    }
}

fn create_method<Input, Output, F: Future<Output = Result<Output>> + Send>(
    handler: impl Fn(Input) -> F,
) -> impl tower::Service<Request<Input>, Response = Response<Output>, Error = Status, Future: Send> {
    tower::service_fn(move |request: Request<Input>| {
        handler(request.into_inner())
            .map(|result| result.map(Response::new).map_err(|error| Status::from_error(error.into())))
    })
}
