"""Remote-object RPC with three-party handoff.

Whatever takes time returns an `Operation`. In asyncio code, await it; elsewhere, call its `wait` method.

    async with tercet.Node() as node:
        shard = await node.connect(shard_uri)
        worker = await node.connect(worker_uri)
        shard.reserve(job_id=7).detach()
        await worker.assign(job_id=7, shard=shard)  # The worker now calls the shard directly.
"""

from tercet import _save  # noqa: F401 (native code must not run an import, whose lock a forked child could inherit)
from tercet._errors import (
    ApplicationError,
    BlobError,
    BlobUnavailableError,
    BrokenReferenceError,
    CallError,
    ForkedProcessError,
    NotExecutedError,
    OutcomeUnknownError,
    StreamError,
    TercetError,
    unwrap_result,
)
from tercet._exit import register_exit_hook as _register_exit_hook
from tercet._fork import register_fork_hooks as _register_fork_hooks
from tercet._interceptors import Interceptor, set_interceptors
from tercet._interface import method
from tercet._messages import MessageStream
from tercet._native import (
    BlobConfig,
    BlobDescription,
    BlobFetch,
    BlobProgress,
    ByteStream,
    ByteWriter,
    Call,
    Context,
    NodeKey,
    Operation,
    Reconnecting,
    Reference,
    RemoteMethod,
    Revoker,
    StreamTracker,
    Timings,
    load_uri,
    save_uri,
)
from tercet._node import Node

__all__ = [
    "ApplicationError",
    "BlobConfig",
    "BlobDescription",
    "BlobError",
    "BlobFetch",
    "BlobProgress",
    "BlobUnavailableError",
    "BrokenReferenceError",
    "ByteStream",
    "ByteWriter",
    "Call",
    "CallError",
    "Context",
    "ForkedProcessError",
    "Interceptor",
    "MessageStream",
    "Node",
    "NodeKey",
    "NotExecutedError",
    "Operation",
    "OutcomeUnknownError",
    "Reconnecting",
    "Reference",
    "RemoteMethod",
    "Revoker",
    "StreamError",
    "StreamTracker",
    "TercetError",
    "Timings",
    "load_uri",
    "method",
    "save_uri",
    "set_interceptors",
    "unwrap_result",
]

_register_exit_hook()
_register_fork_hooks()
