//! gRPC messages as plain bytes. A stream is one encoded message, and then the chunks of an artifact.

use anyhow::Context;
use bytes::{Buf, BufMut, Bytes};
use futures_util::{Stream, StreamExt, stream};
use serde::de::DeserializeOwned;
use tonic::{
    Status, Streaming,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

use crate::{
    baseline::{
        bulk::{stream_chunks, yield_to_calls},
        message::check_artifact,
    },
    harness::artifact::{Artifact, Verifier},
};

pub struct BytesCodec;

impl Codec for BytesCodec {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put(message);
        Ok(())
    }
}

impl Decoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}

pub fn stream_messages(first: Bytes, artifact: Artifact) -> impl Stream<Item = Bytes> + Send + use<> {
    stream::iter([first]).chain(stream_chunks(artifact))
}

pub async fn read_message<T: DeserializeOwned>(messages: &mut Streaming<Bytes>) -> anyhow::Result<T> {
    Ok(postcard::from_bytes(&messages.message().await?.context("the stream is empty")?)?)
}

pub async fn read_artifact(mut messages: Streaming<Bytes>, artifact: Artifact) -> anyhow::Result<()> {
    let mut verifier = Verifier::new(artifact);
    while let Some(chunk) = messages.message().await? {
        verifier.add_chunk(&chunk);
        yield_to_calls(artifact).await;
    }
    check_artifact(verifier.finish())
}
