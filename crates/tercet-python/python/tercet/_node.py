"""The node: one identity on the network."""

import asyncio
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import partial
from typing import Any, Self

from tercet._dispatch import Dispatcher
from tercet._handlers import HostedObject
from tercet._interceptors import handler_context
from tercet._loader import ObjectLoader
from tercet._logging import start_log_thread
from tercet._native import BlobConfig, BlobFetch, NativeNode, NodeKey, Operation, Reconnecting, Reference
from tercet._thread_callbacks import run_thread_callbacks
from tercet._thread_pool import ThreadPool

_DEFAULT_THREAD_COUNT = 64
# How long calls in progress may delay the end of a `with` statement after Ctrl-C.
_INTERRUPTED_SHUTDOWN_TIMEOUT = timedelta(milliseconds=300)


@contextmanager
def _convert_interruption() -> Iterator[None]:
    """Lets `asyncio.run` raise `KeyboardInterrupt`, if its handler of Ctrl-C has cancelled the current task."""
    try:
        yield
    except InterruptedError:
        task = None
        with suppress(RuntimeError):
            task = asyncio.current_task()
        if task and task.cancelling():
            raise asyncio.CancelledError from None
        raise


class Node:
    """Hosts objects and holds references. Use it in a `with` or `async with` statement, or call `shutdown`.

    Args:
        listen: IP address and port for UDP and TCP, such as "127.0.0.1:0". Without it, no node can dial this one.
        advertise: Addresses to write in URIs and certificates. Default: the bound address.
        key: The node's identity. Default: a new key, so URIs do not survive a restart.
        config: Path of a TOML configuration file, or a dictionary with the same keys and values.
        max_handler_threads: Number of `def` methods that can run at the same time. One caller gets at most 3/4 of
            the threads that the others leave free. Default: 64, and one more for each caller that would otherwise wait
            for long methods of a few callers, or for methods that wait for peers, up to 1,024 in all.
        name: The node's name in logs and `tercet top`.
        allowed_peers: IDs of the only nodes with which this one has sessions, whichever dials. Default: any node.
        trusted_givers: IDs of further allowed nodes, whose gifts also admit the nodes that they introduce.
        blob_config: The node's location, upload limit and other settings for blobs.
        state_directory: Lets the node host persistent objects. It needs a stored `key`. The constructor asks a
            running owner for the node, and raises `OSError` if the directory stays locked or cannot be used.
        object_loader: A function of the node and a key, which returns a new instance of that persistent object, or None
            if it no longer exists. An `async def` function runs on the current event loop, and any other in a thread.
    """

    def __init__(
        self,
        listen: str | None = None,
        *,
        advertise: Sequence[str] = (),
        key: NodeKey | None = None,
        config: str | os.PathLike[str] | dict[str, Any] | None = None,
        max_handler_threads: int | None = None,
        name: str | None = None,
        allowed_peers: Iterable[str] | None = None,
        trusted_givers: Iterable[str] | None = None,
        blob_config: BlobConfig | None = None,
        state_directory: str | os.PathLike[str] | None = None,
        object_loader: Callable[["Node", str], object] | None = None,
    ) -> None:
        loader = None if object_loader is None else ObjectLoader(object_loader, self, self.host)
        start_log_thread()
        if max_handler_threads is None:
            self._executor = ThreadPool(_DEFAULT_THREAD_COUNT, replaces_stalled_threads=True)
        else:
            self._executor = ThreadPool(max_handler_threads)
        with _convert_interruption():
            self._node = NativeNode(
                listen,
                advertise,
                key,
                config,
                name,
                allowed_peers,
                trusted_givers,
                blob_config,
                state_directory,
                loader is not None,
            )
        self._dispatcher: Dispatcher | None = None
        self._dispatcher_lock = threading.Lock()
        if loader:
            with self._lock_dispatcher() as dispatcher:
                dispatcher.set_loader(loader)

    @property
    def id(self) -> str:
        """The node ID, which is its public key."""
        return self._node.id

    @property
    def addresses(self) -> list[str]:
        """The advertised addresses."""
        return self._node.addresses

    def host(self, target: object) -> Reference:
        """Returns a reference to `target`, which the node keeps until every reference to it is released."""
        hosted = HostedObject(target)
        run_thread_callbacks()
        with self._lock_dispatcher() as dispatcher:
            return dispatcher.host_object(hosted)

    def host_persistent(self, key: str, target: object) -> Reference:
        """Like `host`, but the references survive a restart of this node, after which `object_loader` gets `key`.

        `key` has 1 to 255 bytes in UTF-8, and must never name another object. If it is loaded, the result names that
        instance instead of `target`. The object must store a call's effects before it returns. `target`, like
        the loader's result, can also be the reference to a new object of this node, such as a blob.
        """
        if isinstance(target, Reference):
            return self._node.host_persistent(key, target)
        with self.host(target) as reference:
            return self._node.host_persistent(key, reference)

    def load_persistent(self, key: str) -> Operation[Reference]:
        """Returns the persistent object with `key`, and calls `object_loader` unless it is loaded."""
        return self._node.load_persistent(key)

    @contextmanager
    def _lock_dispatcher(self) -> Iterator[Dispatcher]:
        self._node.check_process()  # A forked child may have inherited the lock while it was held.
        with self._dispatcher_lock:
            self._dispatcher = self._dispatcher or Dispatcher(self._node, self._executor)
            yield self._dispatcher

    def publish(self, name: str, reference: Reference) -> str:
        """Returns a URI for a hosted object. The URI is a secret: whoever knows it can call the object."""
        return self._node.publish(name, reference)

    def publish_administration(self, name: str) -> str:
        """Returns a URI that lets `tercet top` and other tools inspect this node and evict its peers."""
        with self._lock_dispatcher():  # It runs the interceptors.
            return self._node.publish_administration(name)

    def unpublish(self, name: str) -> bool:
        """Makes the URI of `name` invalid, and returns whether it was published. Existing references keep working."""
        return self._node.unpublish(name)

    def connect(self, uri: str) -> Operation[Reference]:
        """Obtains a reference to a published object. The operation fails with `BrokenReferenceError`."""
        return self._node.connect(uri)

    def keep_connected(self, uri: str) -> Reconnecting:
        """Returns a handle that connects to `uri` in the background, and again whenever its reference is unhealthy."""
        return self._node.keep_connected(uri)

    def redeem(self, certificate: str) -> Reference:
        """Presents a certificate that names this node. The reference is usable at once; `ready` reports the outcome."""
        return self._node.redeem(certificate)

    def host_blob(
        self,
        source: str | os.PathLike[str] | bytes | bytearray | memoryview,
        *,
        tree_path: str | os.PathLike[str] | None = None,
    ) -> Operation[Reference]:
        """Hashes a regular file or `bytes`, and hosts them as a blob until every reference to it is released.

        The file stays open, so it may be renamed or removed. Dropping the operation stops the hashing. Its hash
        tree is kept in the file `tree_path`, if that is given, so that later calls need not hash it again.
        """
        with self._lock_dispatcher():  # The dispatcher keeps the node running, and runs the interceptors.
            return self._node.host_blob(
                bytes(source) if isinstance(source, bytearray | memoryview) else source, tree_path
            )

    def fetch_blob(
        self,
        blob: Reference | str,
        *,
        expected_hash: str | None = None,
        max_length: int | None = None,
        reconnect_timeout: float | None = None,
    ) -> BlobFetch:
        """Prepares a fetch, which its `save` or `read_all` starts. The node serves what it has to other recipients.

        In a handler, the fetch's progress restarts the timeout of the handler's call.

        Args:
            blob: A reference that this node holds, or a URI. A fetch from a URI survives a restart of the host.
            expected_hash: The BLAKE3 hash in hexadecimal. Default: the hash that the host announces.
            max_length: The most bytes to accept. Default: 1 GiB for `read_all`, and the free space for `save`.
            reconnect_timeout: Seconds for which a fetch from a URI tries to reach a lost host. Default: 60.
        """
        return self._node.fetch_blob(blob, expected_hash, max_length, reconnect_timeout, handler_context.get())

    def stop_serving_blobs(self) -> None:
        """Stops serving the blobs that have been fetched completely, which releases their files and memory."""
        self._node.stop_serving_blobs()

    def get_blob_statistics(self) -> dict[str, Any]:
        """Returns the counters of all hosted and fetched blobs."""
        return self._node.get_blob_statistics()

    def get_statistics(self) -> dict[str, Any]:
        """Returns the node's counters and gauges."""
        return self._node.get_statistics()

    def set_allowed_peers(self, node_ids: Iterable[str]) -> None:
        """Replaces the `allowed_peers` with which the node was started. Existing sessions continue."""
        self._node.set_allowed_peers(node_ids)

    def set_trusted_givers(self, node_ids: Iterable[str]) -> None:
        """Replaces the `trusted_givers` with which the node was started. Existing sessions continue."""
        self._node.set_trusted_givers(node_ids)

    def evict(self, node_id: str) -> Operation[int]:
        """Ends the sessions with a peer, which breaks its references. It can connect again.

        The operation returns the number of sessions once no restart can restore those references.
        """
        return self._node.evict(node_id)

    def drain(self) -> Operation[None]:
        """Refuses the node's URIs and shows holders "draining". Waits until no gift or call is left."""
        return self._node.drain()

    def shutdown(self) -> Operation[None]:
        """Refuses new calls, waits for those in progress, and releases every reference and object."""
        return self._start_shutdown(None)

    def shutdown_for_restart(self, grace_period: float) -> Operation[dict[str, Any]]:
        """Stops the node so that its next process can continue it, without a failed call to a persistent object.

        The node first serves for up to `grace_period` seconds, until its open streams have ended. Its sockets pass to
        a process that waits in `Node(...)`, or else to systemd. `shutdown` or the end of the `with` statement must
        follow. The result has "is_handed_over", the counts of "interrupted" work, and the parts of the pause.
        """
        return self._node.shutdown_for_restart(grace_period, False)

    def shutdown_for_successor(self, grace_period: float) -> Operation[dict[str, Any]]:
        """Waits until another process asks for the node, and then acts like `shutdown_for_restart`.

        If that process fails before this node has stopped, the node keeps serving. The operation also completes if the
        node stops for another reason. Cancelling a wait cancels the restart, unless the node has stopped.
        """
        return self._node.shutdown_for_restart(grace_period, True)

    def wait_for_successor(self) -> Operation[bool]:
        """Returns True once another process has asked for the node, or False once the node has stopped."""
        return self._node.wait_for_successor()

    def _start_shutdown(self, timeout: timedelta | None) -> Operation[None]:
        if self._dispatcher:
            self._dispatcher.record_shutdown()
        return self._node.shutdown(timeout, partial(self._finish_shutdown, self._node.has_restarted))

    def _finish_shutdown(self, has_restarted: bool) -> None:
        if self._dispatcher:
            self._dispatcher.drop_final_objects()
        # A method that still runs keeps its object from being finalized, but also a successor from serving.
        if has_restarted:
            self._executor.shutdown(wait=False)
        else:
            self._executor.delay_exit()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, exception: object, traceback: object) -> None:
        self._shut_down_after(exception).wait()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: object, exception: object, traceback: object) -> None:
        await self._shut_down_after(exception)

    def _shut_down_after(self, exception: object) -> Operation[None]:
        # `asyncio.run` delivers Ctrl-C as a cancellation.
        if not isinstance(exception, KeyboardInterrupt | asyncio.CancelledError):
            return self.shutdown()
        self._executor.shutdown(wait=False)
        return self._start_shutdown(_INTERRUPTED_SHUTDOWN_TIMEOUT)

    def __repr__(self) -> str:
        return f"Node(id={self.id!r}, addresses={self.addresses!r})"
