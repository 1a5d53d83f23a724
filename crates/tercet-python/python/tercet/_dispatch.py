"""Passes incoming calls to the threads and event loops that run them.

The Rust core decides when a call may start, so a dispatcher only has to start requests in the order of their arrival.
"""

import asyncio
import contextvars
import itertools
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, cast

from tercet._errors import ForkedProcessError
from tercet._event_loop import get_driver
from tercet._finalizers import FinalizerQueue
from tercet._handlers import HostedObject, run_builtin_method
from tercet._loader import ObjectLoader
from tercet._messages import wait_for_closed_sources
from tercet._native import LoadRequest, NativeNode, Reference, Request, RequestQueue
from tercet._thread_callbacks import run_thread_callbacks
from tercet._thread_pool import ThreadPool

_MAX_BUILTIN_THREAD_COUNT = 8
_LOADER_THREAD_COUNT = 64
_MAX_SPARE_TASK_COUNT = 32
_LOOP_POLL_INTERVAL_SECONDS = 0.005


def _drop_objects(objects: dict[int | None, HostedObject], is_selected: Callable[[HostedObject], bool]) -> None:
    """It keeps no object, since each must be finalized in the thread that drops it."""
    for object_key in list(objects):
        if _check_object(objects, object_key, is_selected):
            objects.pop(object_key, None)


def _check_object(
    objects: dict[int | None, HostedObject], object_key: int | None, condition: Callable[[HostedObject], bool]
) -> bool:
    return (hosted := objects.get(object_key)) is not None and condition(hosted)


def _has_running_loop(hosted: HostedObject) -> bool:
    return hosted.loop is not None and hosted.loop.is_running()


def _is_bound_to_live_thread(hosted: HostedObject) -> bool:
    """`def` methods run in any thread, so only an object with `async def` methods can be bound to one."""
    has_async_methods = any(method.is_async for method in hosted.interface.methods.values())
    return has_async_methods and hosted.loop_thread is not None and hosted.loop_thread.is_alive()


def _is_pinned(hosted: HostedObject) -> bool:
    """Whether even a shutdown leaves the object to its thread. A daemon thread may never get to drop it."""
    return _is_bound_to_live_thread(hosted) and hosted.loop_thread is not None and not hosted.loop_thread.daemon


class Dispatcher:
    """Owns the objects of one node. Its thread passes the calls of `def` methods to `executor`."""

    def __init__(self, node: NativeNode, executor: ThreadPool) -> None:
        self._queue = RequestQueue(node)
        self._queue.receive_builtin_calls()
        self._queue.delay_shutdown(node)
        self._executor = executor
        # An operator must reach a host whose handler threads are all busy.
        self._builtin_executor = ThreadPool(_MAX_BUILTIN_THREAD_COUNT)
        # Handlers that wait for a load may occupy all of their threads.
        self._loader_executor = ThreadPool(_LOADER_THREAD_COUNT, replaces_stalled_threads=True)
        self._loader: ObjectLoader | None = None
        self._finalizers = FinalizerQueue()
        self._objects: dict[int | None, HostedObject] = {}
        self._object_keys = itertools.count()
        self._loop_dispatchers: dict[asyncio.AbstractEventLoop, _LoopDispatcher] = {}
        self._is_shutting_down = False
        self._shutdown_loops: set[asyncio.AbstractEventLoop] = set()
        self._shutdown_threads: set[threading.Thread] = set()
        self._node = node
        threading.Thread(target=self._serve_events, name="tercet-dispatcher", daemon=True).start()

    def host_object(self, hosted: HostedObject) -> Reference:
        """Keeps `hosted` until the last reference to it is released. It is not thread-safe."""
        loop_queue = self._get_loop_dispatcher(hosted.loop).queue if hosted.loop else None
        object_key = next(self._object_keys)
        self._objects[object_key] = hosted
        return self._queue.create_object(object_key, hosted.interface.description, loop_queue)

    def set_loader(self, loader: ObjectLoader) -> None:
        """It is not thread-safe."""
        if loader.loop:
            dispatcher = self._get_loop_dispatcher(loader.loop)
            dispatcher.loader = loader
            dispatcher.queue.receive_loads(self._node)
        else:
            self._loader = loader
            self._queue.receive_loads(self._node)

    def record_shutdown(self) -> None:
        """The shutdown may block the current event loop, so it must not wait for that loop's finalizers."""
        self._is_shutting_down = True
        self._shutdown_threads.add(threading.current_thread())
        with suppress(RuntimeError):
            self._shutdown_loops.add(asyncio.get_running_loop())

    def drop_final_objects(self) -> None:
        """Drops the objects that were left to the thread that waits for the shutdown."""
        with suppress(ForkedProcessError):
            self._node.check_process()
            thread = threading.current_thread()
            _drop_objects(
                self._objects,
                lambda hosted: (
                    self._is_left_to_thread(hosted) and (hosted.loop_thread is thread or not _is_pinned(hosted))
                ),
            )
            self._drop_loop_objects()

    def _drop_loop_objects(self) -> None:
        """Drops the objects of the current event loop, after the node has stopped."""
        with suppress(RuntimeError):
            current_loop = asyncio.get_running_loop()
            _drop_objects(self._objects, lambda hosted: hosted.loop is current_loop)

    def _get_loop_dispatcher(self, loop: asyncio.AbstractEventLoop) -> "_LoopDispatcher":
        dispatcher = self._loop_dispatchers.get(loop)
        if dispatcher is None or dispatcher.is_closed:
            for closed_loop in [other for other in self._loop_dispatchers if other.is_closed()]:
                self._loop_dispatchers.pop(closed_loop).close()
            dispatcher = self._loop_dispatchers[loop] = _LoopDispatcher(self._node, self._objects, loop)
        return dispatcher

    def _serve_events(self) -> None:
        while self._handle_events(self._queue.receive_events().wait()):
            pass
        self._builtin_executor.shutdown(wait=False)
        self._loader_executor.shutdown(wait=False)
        self._drop_remaining_objects()
        for object_key in list(self._objects):
            self._defer_release(object_key)
        self._finalizers.executor.shutdown(wait=True)
        # The thread that is the last to use an object drops it.
        wait_for_closed_sources()
        self._executor.wait_until_idle(None)
        self._queue.close()  # `Node.shutdown` waits for this.

    def _drop_remaining_objects(self) -> None:
        """A running event loop drops its own, even if its dispatcher was cancelled. It can stop without a notice."""
        completions = {loop: threading.Event() for loop in self._loop_dispatchers.copy() if loop.is_running()}
        for loop, completion in completions.items():
            with suppress(RuntimeError):  # It was closed meanwhile.
                loop.call_soon_threadsafe(self._drop_loop_objects)
                loop.call_soon_threadsafe(completion.set)
        _drop_objects(self._objects, lambda hosted: not (hosted.loop in completions or self._is_left_to_thread(hosted)))
        for loop, completion in completions.items():
            while loop.is_running() and loop not in self._shutdown_loops and not completion.is_set():
                completion.wait(_LOOP_POLL_INTERVAL_SECONDS)
        _drop_objects(self._objects, lambda hosted: not (_has_running_loop(hosted) or self._is_left_to_thread(hosted)))

    def _is_left_to_thread(self, hosted: HostedObject) -> bool:
        """Whether the object's event loop has stopped, and its thread has started the shutdown or must drop it."""
        return (hosted.loop_thread in self._shutdown_threads or _is_pinned(hosted)) and not _has_running_loop(hosted)

    def _defer_release(self, object_key: int | None) -> bool:
        """Returns whether a released object, whose loop no longer serves it, is left to that loop's thread."""
        hosted = self._objects.get(object_key)
        if hosted and hosted.loop and hosted.loop_callbacks and _is_bound_to_live_thread(hosted):
            loop, callbacks = hosted.loop, hosted.loop_callbacks
            del hosted  # The other thread must have the last reference.
            callbacks.add_callback(partial(self._objects.pop, object_key, None))
            with suppress(RuntimeError):  # It is closed.
                loop.call_soon_threadsafe(run_thread_callbacks)
            return True
        return self._is_shutting_down and bool(
            hosted and (_has_running_loop(hosted) or self._is_left_to_thread(hosted))
        )

    def _handle_events(self, events: list[object]) -> bool:
        """Returns False once the node has stopped."""
        # A released object has no request left.
        object_keys = [event for event in events if isinstance(event, int) and not self._defer_release(event)]
        if released := [self._objects.pop(object_key, None) for object_key in object_keys]:
            self._finalizers.take_objects(released)
        for event in events:
            if isinstance(event, Request):
                self._finalizers.wait_for_finalizers()
                self._submit_request(event)
            elif isinstance(event, LoadRequest) and self._loader:
                self._finalizers.wait_for_finalizers()
                try:
                    self._loader_executor.submit(
                        event.key, partial(self._loader.run_blocking_load, event), lambda: False
                    )
                except RuntimeError as error:
                    event.send_failure(f"cannot start a thread for the object loader: {error}")
        return bool(events)

    def _submit_request(self, request: Request) -> None:
        hosted = self._objects.get(request.object_key)
        try:
            if hosted:
                job = partial(hosted.run_blocking_method, request)
                self._executor.submit(request.caller, job, request.is_delaying_gift, request.weighted_class)
            elif request.object_key is None:  # Otherwise the node has stopped.
                job = partial(run_builtin_method, request)
                self._builtin_executor.submit(request.caller, job, request.is_delaying_gift)
        except RuntimeError as error:  # The program is exiting, or the process has too many threads.
            request.record_failure(f"cannot start a handler thread: {error}")
            request.send_reply()


class _LoopDispatcher:
    """Runs the `async def` methods of the objects that were hosted on `loop`, and drops those objects there."""

    def __init__(
        self, node: NativeNode, objects: dict[int | None, HostedObject], loop: asyncio.AbstractEventLoop
    ) -> None:
        self.queue = RequestQueue(node)
        self.is_closed = False
        self.loader: ObjectLoader | None = None
        self._node = node
        self._objects = objects
        self._tasks: set[asyncio.Task[None]] = set()
        self._used_spare_task_count = 0
        # Handlers get the context variables of their object, not those of the task that hosts the first one.
        self._task = loop.create_task(self._serve_events(), name="tercet-dispatcher", context=contextvars.Context())
        self._task.add_done_callback(self._cancel_handlers)
        get_driver().close_listeners.add(self)

    def close(self) -> None:
        """Refuses the queued and later calls of `async def` methods. The objects live on for their `def` methods."""
        self.is_closed = True
        for object_key in self.queue.close():
            self._objects.pop(object_key, None)

    def handle_loop_close(self) -> None:
        """Ends the handlers that can never resume, so that later calls on their references start."""
        self.close()
        with suppress(ForkedProcessError):
            self._node.check_process()
            while self._tasks:
                coroutine = self._tasks.pop().get_coro()
                with suppress(Exception):  # Its clean-up may need the loop.
                    cast(Coroutine[Any, Any, None], coroutine).close()

    def _cancel_handlers(self, _: object = None) -> None:
        if not self.is_closed:
            self.close()
            for task in self._tasks:
                task.cancel()

    async def _serve_events(self) -> None:
        spare_task_count = 0
        while self._handle_events(await self.queue.receive_events()):
            self._used_spare_task_count = 0
            for _ in range(spare_task_count):
                self._create_task(self._run_spare_task())
            await asyncio.sleep(0)  # Lets the handlers run even if the queue is never empty.
            demand = self._used_spare_task_count + self.queue.has_events()
            spare_task_count = min(2 * demand, _MAX_SPARE_TASK_COUNT)
        _drop_objects(self._objects, lambda hosted: hosted.loop is asyncio.get_running_loop())

    async def _run_spare_task(self) -> None:
        """Handles an event that arrived after this task was created, which saves an iteration of the event loop.

        The start of a concurrent method queues the next call of its reference, so such calls arrive one at a time.
        """
        if (event := self.queue.take_event()) is not None:
            self._used_spare_task_count += 1
            if coroutine := self._handle_event(event):
                await coroutine

    def _create_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _handle_events(self, events: list[object]) -> bool:
        """Returns False once the node has stopped."""
        for event in events:
            if coroutine := self._handle_event(event):
                self._create_task(coroutine)
        return bool(events)

    def _handle_event(self, event: object) -> Coroutine[Any, Any, None] | None:
        """Drops a released object, or returns the coroutine that runs a request or a load."""
        if isinstance(event, int):
            self._objects.pop(event, None)
        elif isinstance(event, Request) and (hosted := self._objects.get(event.object_key)):
            return hosted.run_async_method(event, self._task)
        elif isinstance(event, LoadRequest) and self.loader:
            return self.loader.run_async_load(event, self._task)
        return None
