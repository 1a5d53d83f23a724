# Python drops the objects of a closed event loop in another thread

**Found by** a model that tested the latest fixes.

**Symptom.** With `with Node()` around `asyncio.run`, a `__del__` that commits to SQLite raises `ProgrammingError`, and
its rows are lost.

**Cause.** The loop has ended before the node's shutdown, so the dispatcher's thread drops the loop's objects.

**Fix.** An object remembers the thread of its loop. If that thread starts the shutdown, the dispatcher leaves the object to it,
and the shutdown's operation drops it when it delivers its result, so `with` and `shutdown().wait()` behave alike. An object with
`async def` methods that is released after its loop has ended goes to the main thread through `Py_AddPendingCall`, or waits for another
thread's next `host` or shutdown. Objects with only
`def` methods already run in any thread, so their release is not delayed.

**Rejected.** Waiting for the next `host` in the main thread too, which failed `test_object_outlives_the_event_loop_that_hosted_it`.
`Py_AddPendingCall` alone, which reaches only the main thread, and not while that blocks. A `threading.local` is finalized in
its thread, but never for a daemon thread, so an ordinary buffered file would lose its data instead.

**Remains.** If another thread shuts the node down, nothing can make the loop's thread run the finalizers, so they run elsewhere.

**Tests.** `test_objects_of_a_closed_loop_are_dropped_in_its_thread`, `test_finalizer_can_commit_to_sqlite_after_its_loop_has_closed`.
