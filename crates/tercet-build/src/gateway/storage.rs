//! The `ContentAddressableStorage` service: small blobs in batches.

use futures_util::{StreamExt, stream};
use tonic::{Request, Response, Status, Streaming};

use super::{
    Gateway, MAX_BATCH_BYTES, Reply, ReplyStream,
    api::{self, content_addressable_storage_server::ContentAddressableStorage},
    convert::{encode_status, parse_digest, parse_function},
    tree::download_directories,
};
use crate::{BuildError, Result, run_transfers};

/// The most directories in one response of `GetTree`.
const MAX_PAGE_SIZE: usize = 100;

#[tonic::async_trait]
impl ContentAddressableStorage for Gateway {
    type GetTreeStream = ReplyStream<api::GetTreeResponse>;
    type GetChunkMappingStream = ReplyStream<api::GetChunkMappingResponse>;

    async fn find_missing_blobs(
        &self,
        request: Request<api::FindMissingBlobsRequest>,
    ) -> Reply<api::FindMissingBlobsResponse> {
        let api::FindMissingBlobsRequest { blob_digests, digest_function, .. } = request.into_inner();
        let function = parse_function(digest_function)?;
        let digests: Vec<_> =
            blob_digests.iter().map(|digest| parse_digest(function, Some(digest))).collect::<Result<_>>()?;
        let blobs = self.client.find_blobs(&digests).await?;
        let missing_digests = digests.into_iter().filter(|digest| !blobs.contains_key(digest));
        Ok(Response::new(api::FindMissingBlobsResponse {
            missing_blob_digests: missing_digests.map(Into::into).collect(),
        }))
    }

    async fn batch_update_blobs(
        &self,
        request: Request<api::BatchUpdateBlobsRequest>,
    ) -> Reply<api::BatchUpdateBlobsResponse> {
        let api::BatchUpdateBlobsRequest { requests, digest_function, .. } = request.into_inner();
        let function = parse_function(digest_function)?;
        check_batch_size(requests.iter().map(|request| request.data.len() as u64))?;
        let update_blob = |api::batch_update_blobs_request::Request { digest, data, compressor }| async move {
            let result = match parse_digest(function, digest.as_ref()) {
                Ok(digest) if compressor == 0 => self.client.upload_bytes(digest, data.into()).await,
                Ok(_) => Err(BuildError::InvalidArgument(format!("compressor {compressor} is not supported"))),
                Err(error) => Err(error),
            };
            Ok::<_, Status>(api::batch_update_blobs_response::Response {
                digest,
                status: Some(encode_status(result.err())),
            })
        };
        let responses = run_transfers(requests.into_iter().map(update_blob)).await?;
        Ok(Response::new(api::BatchUpdateBlobsResponse { responses }))
    }

    async fn batch_read_blobs(
        &self,
        request: Request<api::BatchReadBlobsRequest>,
    ) -> Reply<api::BatchReadBlobsResponse> {
        let api::BatchReadBlobsRequest { digests, digest_function, .. } = request.into_inner();
        let function = parse_function(digest_function)?;
        check_batch_size(digests.iter().map(|digest| digest.size_bytes.try_into().unwrap_or(0)))?;
        let read_blob = |digest| async move {
            let (data, error) =
                match async { self.client.download_bytes(parse_digest(function, Some(&digest))?).await }.await {
                    Ok(content) => (content.into(), None),
                    Err(error) => (Vec::new(), Some(error)),
                };
            let (digest, status) = (Some(digest), Some(encode_status(error)));
            Ok::<_, Status>(api::batch_read_blobs_response::Response { digest, data, compressor: 0, status })
        };
        Ok(Response::new(api::BatchReadBlobsResponse {
            responses: run_transfers(digests.into_iter().map(read_blob)).await?,
        }))
    }

    /// A page token is an index in the breadth-first order of the tree's distinct directories.
    async fn get_tree(&self, request: Request<api::GetTreeRequest>) -> Reply<Self::GetTreeStream> {
        let api::GetTreeRequest { root_digest, page_size, page_token, digest_function, .. } = request.into_inner();
        let root = parse_digest(parse_function(digest_function)?, root_digest.as_ref())?;
        let directories = download_directories(&self.client, root).await?;
        let directories = Vec::from_iter(directories.into_iter().filter_map(|(_, directory)| directory));

        let first_index = if page_token.is_empty() { Ok(0) } else { page_token.parse() };
        let first_index = first_index.map_err(|_| Status::invalid_argument("page_token is invalid"))?;
        let page_size = if page_size > 0 { MAX_PAGE_SIZE.min(page_size as usize) } else { MAX_PAGE_SIZE };
        let pages = (first_index..directories.len()).step_by(page_size).map(move |start| {
            let end = directories.len().min(start + page_size);
            let next_page_token = if end < directories.len() { end.to_string() } else { String::new() };
            Ok(api::GetTreeResponse { directories: directories[start..end].to_vec(), next_page_token })
        });
        Ok(Response::new(stream::iter(pages).boxed()))
    }

    async fn split_blob(&self, _: Request<api::SplitBlobRequest>) -> Reply<api::SplitBlobResponse> {
        refuse_chunking()
    }

    async fn splice_blob(&self, _: Request<api::SpliceBlobRequest>) -> Reply<api::SpliceBlobResponse> {
        refuse_chunking()
    }

    async fn get_chunk_mapping(&self, _: Request<api::GetChunkMappingRequest>) -> Reply<Self::GetChunkMappingStream> {
        refuse_chunking()
    }

    async fn register_chunk_mapping(
        &self,
        _: Request<Streaming<api::RegisterChunkMappingRequest>>,
    ) -> Reply<api::RegisterChunkMappingResponse> {
        refuse_chunking()
    }
}

fn check_batch_size(sizes: impl Iterator<Item = u64>) -> Result<(), Status> {
    match sizes.fold(0, u64::saturating_add) {
        ..=MAX_BATCH_BYTES => Ok(()),
        total => {
            Err(Status::invalid_argument(format!("{total} exceeds max_batch_total_size_bytes = {MAX_BATCH_BYTES}")))
        }
    }
}

fn refuse_chunking<T>() -> Reply<T> {
    Err(Status::unimplemented("this server does not split or splice blobs"))
}
