//! The extension module `tercet._native`.
//!
//! Rust threads never take the GIL, and return the Python objects that they borrow. Values are converted on Python's threads, which also
//! poll the futures; see [`operation`]. Doc comments of Python-visible items are their docstrings.

mod blob;
mod call;
mod dictionary_probes;
mod directory_hold;
mod error;
mod exit;
#[cfg(target_env = "gnu")]
mod exit_handler;
mod fork;
mod hosting;
mod interrupt;
mod loading;
mod logging;
mod main_thread;
mod messages;
mod node;
mod notifier;
mod operation;
mod peer_filter;
mod pending_result;
mod poll_slot;
mod read_queue;
mod received_value;
mod reconnecting;
mod reference;
mod request;
mod result_memory;
mod runtime;
mod save;
mod stall;
mod stream;
mod time_slice;
mod timings;
mod upstream;
mod value;

/// glibc returns each large buffer to the kernel, which costs about 1,800 page faults for a call of 1 MiB
/// (`journal/decisions/applications/python-bindings.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        blob::{BlobConfig, BlobDescription, BlobFetch, BlobProgress},
        call::{Call, RemoteMethod, enable_call_interception},
        exit::stop_other_threads,
        fork::{finish_fork_in_child, initialize_types},
        hosting::{Description, RequestQueue, set_builtin_interception},
        interrupt::{InterruptWatch, is_network_socket},
        loading::LoadRequest,
        logging::open_log_socket,
        main_thread::call_in_main_thread,
        messages::{MessageReader, MessageWriter},
        node::{NativeNode, NodeKey, load_uri, save_uri},
        notifier::Notifier,
        operation::{Operation, disable_signal_checks},
        reconnecting::Reconnecting,
        reference::{Reference, Revoker},
        request::{Context, Request},
        save::Save,
        stall::start_stall_detection,
        stream::{ByteStream, ByteWriter},
        timings::{StreamTracker, Timings},
    };
}
