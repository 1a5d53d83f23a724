# Python drops the objects of a closed event loop in another thread

**Found by** a model that tested the latest fixes.

**Symptom.** With `with Node()` around `asyncio.run`, a `__del__` that commits to SQLite raises `ProgrammingError`, and
its rows are lost.

**Cause.** The loop has ended before the node's shutdown, so the dispatcher's thread drops the loop's objects.

**Fix.** None; it was found after the last change to the dispatcher that could still be tested. `async with` inside the
loop avoids it.

**Tests.** `test_objects_of_a_closed_loop_are_dropped_in_its_thread` is expected to fail.
