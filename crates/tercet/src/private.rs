//! Items that generated code uses. They are not part of the stable API.

use std::marker::PhantomData;

pub use serde;
use serde::Serialize;
pub use tercet_proto::{MethodName, RacyLazy};

use crate::Pipeline;
pub use crate::builtin::{BuiltinExecutor, BuiltinJob};
pub use crate::call::Method;
pub use crate::disk::{Directory, DurableFile, FileId, OpenFileId, StagedFile};
use crate::object::HandlerResult;
pub use crate::object::{Handler, encode_result, host_object};
pub use crate::process_local::ProcessLocal;
pub use crate::reflection::TypeCollector;
pub use crate::revocation_watch::{RevocationScope, RevocationWatch};
pub use crate::stream::{Destination, PeerSemaphore, Upstream, Writeback};
pub use crate::summary::DESCRIBE_METHOD;

/// Joins the lines of a documentation comment.
pub fn join_documentation(lines: &[&str]) -> String {
    lines.iter().map(|line| line.strip_prefix(' ').unwrap_or(line)).collect::<Vec<_>>().join("\n")
}

/// Selects behavior by whether `T` implements [`Pipeline`]: its inherent items, if they apply, take precedence over
/// those of [`PlainResult`].
pub struct ResultType<T>(PhantomData<T>);

impl<T: Pipeline> ResultType<T> {
    pub const RETURNS_REFERENCE: bool = true;

    pub fn encode_result(result: &(impl Pipeline + Serialize)) -> HandlerResult {
        encode_result(result, result.has_target())
    }
}

/// The items of [`ResultType`] for results that cannot be pipelined.
pub trait PlainResult {
    const RETURNS_REFERENCE: bool = false;

    fn encode_result(result: &impl Serialize) -> HandlerResult {
        encode_result(result, false)
    }
}

impl<T> PlainResult for ResultType<T> {}

/// Tells whether a `#[must_understand]` argument has a value. An `Option` has the inherent function, which takes
/// precedence over that of [`PlainArgument`].
pub struct ArgumentType<T>(PhantomData<T>);

impl<T> ArgumentType<Option<T>> {
    pub fn is_given(value: &Option<T>) -> bool {
        value.is_some()
    }
}

/// The function of [`ArgumentType`] for other types.
pub trait PlainArgument<T> {
    fn is_given(_: &T) -> bool {
        true
    }
}

impl<T> PlainArgument<T> for ArgumentType<T> {}
