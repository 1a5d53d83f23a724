//! The `ByteStream` service: blobs of any size, in constant memory.

use bazel_remote_apis::google::bytestream::{self as api, byte_stream_server};
use futures_util::{StreamExt, TryStreamExt, future::ready};
use tercet::{ByteStream, ByteWriter};
use tokio::io::AsyncWriteExt;
use tokio_util::io::ReaderStream;
use tonic::{Request, Response, Status, Streaming};

use super::{Gateway, Reply, ReplyStream, convert::parse_resource_name};
use crate::BuildError;

const READ_CHUNK_BYTES: usize = 256 << 10;

#[tonic::async_trait]
impl byte_stream_server::ByteStream for Gateway {
    type ReadStream = ReplyStream<api::ReadResponse>;

    async fn read(&self, request: Request<api::ReadRequest>) -> Reply<Self::ReadStream> {
        let api::ReadRequest { resource_name, read_offset, read_limit } = request.into_inner();
        let digest = parse_resource_name(&resource_name)?;
        if read_limit < 0 {
            return Err(Status::invalid_argument(format!("read_limit {read_limit} is negative")));
        }
        if !(0..=digest.size.cast_signed()).contains(&read_offset) {
            return Err(Status::out_of_range(format!("read_offset {read_offset} is outside {digest}")));
        }
        let data = match read_offset.cast_unsigned() {
            0 => self.client.clone().download_resumable_stream(digest).await?,
            // Only the end of a range's stream shows that its file has not changed.
            offset => self.client.download_stream(digest, offset).await?,
        };
        let mut remaining_bytes = if read_limit == 0 { u64::MAX } else { read_limit.cast_unsigned() };
        // Only the end of `data` verifies it, so the bytes beyond the limit are read too.
        let responses = ReaderStream::with_capacity(data, READ_CHUNK_BYTES)
            .map_err(|error| BuildError::from(error).into())
            .try_filter_map(move |mut chunk| {
                chunk.truncate(remaining_bytes.try_into().unwrap_or(usize::MAX));
                remaining_bytes -= chunk.len() as u64;
                ready(Ok((!chunk.is_empty()).then(|| api::ReadResponse { data: chunk.into() })))
            });
        Ok(Response::new(responses.boxed()))
    }

    async fn write(&self, request: Request<Streaming<api::WriteRequest>>) -> Reply<api::WriteResponse> {
        let mut requests = request.into_inner();
        let first_request = receive_request(&mut requests).await?;
        let digest = parse_resource_name(&first_request.resource_name)?;
        if first_request.write_offset > 0 && self.client.find_blobs(&[digest]).await?.contains_key(&digest) {
            // The client resumes an upload that another one has completed.
        } else if first_request.finish_write && first_request.write_offset == 0 {
            self.client.upload_bytes(digest, first_request.data.into()).await?;
        } else {
            let (writer, data) = ByteStream::pipe();
            tokio::select! {
                biased;
                Err(status) = copy_requests(first_request, requests, writer) => return Err(status),
                blob = self.client.upload_stream(digest, data) => blob?,
            };
        }
        Ok(Response::new(api::WriteResponse { committed_size: digest.size.cast_signed() }))
    }

    /// An interrupted upload leaves nothing, so it resumes at offset 0.
    async fn query_write_status(
        &self,
        request: Request<api::QueryWriteStatusRequest>,
    ) -> Reply<api::QueryWriteStatusResponse> {
        let digest = parse_resource_name(&request.get_ref().resource_name)?;
        let complete = self.client.find_blobs(&[digest]).await?.contains_key(&digest);
        let committed_size = if complete { digest.size.cast_signed() } else { 0 };
        Ok(Response::new(api::QueryWriteStatusResponse { committed_size, complete }))
    }
}

/// Returns only the client's errors. An early return drops `writer`, which fails the upload instead of truncating it.
async fn copy_requests(
    mut request: api::WriteRequest,
    mut requests: Streaming<api::WriteRequest>,
    mut writer: ByteWriter,
) -> Result<(), Status> {
    let mut offset = 0;
    loop {
        if request.write_offset != offset {
            return Err(Status::invalid_argument(format!(
                "write_offset is {}; expected {offset}",
                request.write_offset
            )));
        }
        offset += request.data.len() as i64;
        if writer.write_all(&request.data).await.is_err() || request.finish_write {
            // If the stream has failed, so has its call, whose error has the cause.
            _ = writer.shutdown().await;
            return Ok(());
        }
        request = receive_request(&mut requests).await?;
    }
}

async fn receive_request(requests: &mut Streaming<api::WriteRequest>) -> Result<api::WriteRequest, Status> {
    requests.message().await?.ok_or_else(|| Status::invalid_argument("the stream ended before finish_write"))
}
