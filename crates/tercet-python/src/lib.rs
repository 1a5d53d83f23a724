//! The extension module `tercet._native`.
//!
//! Rust threads never take the GIL and hold no Python objects. Values are converted on Python's threads, which also
//! poll the futures; see [`operation`]. Doc comments of Python-visible items are their docstrings.

mod call;
mod error;
mod fork;
mod hosting;
mod logging;
mod messages;
mod node;
mod operation;
mod reconnecting;
mod reference;
mod runtime;
mod stream;
mod value;

/// glibc returns each large buffer to the kernel, which costs about 1,800 page faults for a call of 1 MiB
/// (`journal/python-bindings.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        call::{Call, RemoteMethod, enable_call_interception},
        fork::{finish_fork_in_child, finish_fork_in_parent, prepare_fork},
        hosting::{Context, Description, Request, RequestQueue},
        logging::open_log_socket,
        messages::{MessageReader, MessageWriter},
        node::{NativeNode, NodeKey, load_uri, save_uri},
        operation::{Notifier, Operation, Waiter},
        reconnecting::Reconnecting,
        reference::{Reference, Revoker},
        stream::{ByteStream, ByteWriter},
    };
}
