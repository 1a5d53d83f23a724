//! Converts digests and errors between the Remote Execution API and the cluster.

use bazel_remote_apis::google::{protobuf::Any, rpc};
use hex::FromHex;
use prost::Message;
use tonic::{Code, Status};

use super::api::{self, digest_function::Value};
use crate::{BuildError, Digest, HashFunction, Result};

/// Returns the algorithm that a request's `digest_function` selects.
pub fn parse_function(digest_function: i32) -> Result<HashFunction> {
    match digest_function.try_into() {
        Ok(Value::Unknown | Value::Sha256) => Ok(HashFunction::Sha256),
        Ok(Value::Blake3) => Ok(HashFunction::Blake3),
        _ => Err(BuildError::InvalidArgument(format!("digest_function {digest_function} is not SHA256 or BLAKE3"))),
    }
}

/// Validates a required digest field.
pub fn parse_digest(function: HashFunction, digest: Option<&api::Digest>) -> Result<Digest> {
    let parse_fields = |digest: &api::Digest| {
        let hash = <[u8; 32]>::from_hex(&digest.hash).ok().filter(|_| !digest.hash.contains(char::is_uppercase))?;
        Some(Digest { function, hash, size: digest.size_bytes.try_into().ok()? })
    };
    let message = "expected a digest with 64 lowercase hexadecimal digits and a non-negative size_bytes";
    digest.and_then(parse_fields).ok_or_else(|| BuildError::InvalidArgument(message.into()))
}

/// Parses `{instance}/[uploads/{uuid}/]blobs/[blake3/]{hash}/{size}[/{metadata}]`.
pub fn parse_resource_name(name: &str) -> Result<Digest> {
    let mut segments = name.split('/').skip_while(|&segment| segment != "blobs").skip(1).peekable();
    let function = segments.next_if_eq(&"blake3").map_or(HashFunction::Sha256, |_| HashFunction::Blake3);
    match (segments.next(), segments.next().map(str::parse)) {
        (Some(hash), Some(Ok(size_bytes))) => {
            parse_digest(function, Some(&api::Digest { hash: hash.into(), size_bytes }))
        }
        _ => Err(BuildError::InvalidArgument("resource_name is not that of an uncompressed blob".into())),
    }
}

/// Returns the shortest name that [`parse_resource_name`] parses as `digest`.
pub fn format_resource_name(digest: Digest) -> String {
    format!("blobs/{}{digest}", if digest.function == HashFunction::Blake3 { "blake3/" } else { "" })
}

impl From<Digest> for api::Digest {
    fn from(digest: Digest) -> Self {
        Self { hash: hex::encode(digest.hash), size_bytes: digest.size.cast_signed() }
    }
}

impl From<BuildError> for Status {
    fn from(error: BuildError) -> Self {
        let code = match error {
            BuildError::InvalidArgument(_) => Code::InvalidArgument,
            BuildError::Missing(_) => Code::NotFound,
            BuildError::Corrupt(_) => Code::DataLoss,
            BuildError::Cancelled => Code::Cancelled,
            BuildError::Interrupted { .. }
            | BuildError::InsufficientSpace(_)
            | BuildError::OutputRefused(_)
            | BuildError::SpaceInUse => Code::ResourceExhausted,
            BuildError::OutputType(_) => Code::FailedPrecondition,
            BuildError::Call(_)
            | BuildError::Unavailable(_)
            | BuildError::Io(_)
            | BuildError::BufferFull(_)
            | BuildError::StaleMap { .. } => Code::Unavailable,
        };
        Self::new(code, error.to_string())
    }
}

/// Returns the status of one element of a batch.
pub fn encode_status(error: Option<BuildError>) -> rpc::Status {
    let status = error.map_or(Status::ok(""), Status::from);
    rpc::Status { code: status.code().into(), message: status.message().into(), details: Vec::new() }
}

/// Returns the status of an execution. For missing inputs, it is the one that makes the client upload them again.
pub fn encode_execution_error(error: BuildError) -> rpc::Status {
    let BuildError::Missing(digests) = &error else { return encode_status(Some(error)) };
    let describe_violation =
        |digest: &Digest| Violation { r#type: "MISSING".into(), subject: format_resource_name(*digest) };
    let failure = PreconditionFailure { violations: digests.iter().map(describe_violation).collect() };
    let details = vec![pack_message("google.rpc.PreconditionFailure", &failure)];
    rpc::Status { code: Code::FailedPrecondition.into(), message: error.to_string(), details }
}

/// Wraps `message`, whose full Protocol Buffers name is `type_name`.
pub fn pack_message(type_name: &str, message: &impl Message) -> Any {
    Any { type_url: format!("type.googleapis.com/{type_name}"), value: message.encode_to_vec() }
}

/// `google.rpc.PreconditionFailure`, which `bazel-remote-apis` lacks.
#[derive(Message)]
struct PreconditionFailure {
    #[prost(message, repeated, tag = 1)]
    violations: Vec<Violation>,
}

#[derive(Message)]
struct Violation {
    #[prost(string, tag = 1)]
    r#type: String,
    #[prost(string, tag = 2)]
    subject: String,
}
