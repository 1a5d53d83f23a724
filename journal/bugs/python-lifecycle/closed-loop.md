# A call on a closed event loop was never refused

- **Found by:** a model that tested the clients.
- **Symptom:** After `loop.close()`, a call of an `async def` method timed out, and so did every later call on its reference.
- **Cause:** The loop's queue closed only when the dispatcher's task was cancelled, which `asyncio.run` does but `close` does not.
- **Fix:** A loop drops its readers' callbacks when it closes. The finalizer of the package's callback then refuses the queued and
  later calls, and closes the coroutines of suspended handlers. It also fails the `MessageStream`s whose sources ran there.
- **Rejected:** Polling `is_closed` from the dispatcher's thread, where the handlers' `finally` blocks would delay all other objects.
- **Test:** `crates/tercet-python/tests/test_closed_loop.py`.
