# Ctrl-C or SIGTERM ended a Python host without dropping its objects

- **Found by:** a model that tested the fix of [objects-at-exit](objects-at-exit.md).
- **Symptom:** With one unrelated call or stream in progress, 49 of 50 objects had not flushed their files after Ctrl-C.
- **Cause:** The finalizers got what the calls left of 0.3 s. Objects were also left to a running event loop whose dispatcher
  `asyncio.run` had cancelled, or that a `with` statement blocked.
- **Fix:** The finalizers have `shutdown_timeout` of their own. A running loop drops its objects in a callback, which needs no dispatcher, and
  the `with` statement drops those of its own loop.
- **Failed attempt:** The dispatcher's thread dropped the objects of a cancelled dispatcher. A model that tested the fix showed that
  finalizers which commit an SQLite connection fail in another thread.
- **Cost:** A finalizer that blocks, or a method that blocks an event loop in another thread, delays the exit after Ctrl-C
  by up to that timeout, or until the next Ctrl-C.
- **Later:** The shutdown also [waits for objects that are in use](object-in-use-at-shutdown.md).
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_interrupt_during_a_call_waits_for_the_finalizers`.
