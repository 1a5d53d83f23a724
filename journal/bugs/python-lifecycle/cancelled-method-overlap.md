# The thread of a cancelled Python method overwrote its successor's confirmed write

- **Found by:** a model that tested the clients.
- **Symptom:** An `async def` method waited in `asyncio.to_thread` during a takeover. The successor confirmed "new", and the old thread then
  wrote "old".
- **Cause:** The shutdown cancelled the task, whose reply released the state directory. A cancellation does not end a thread, and Python
  cannot list the work that a task has started.
- **Fix:** A request and a load hold the directory themselves. If their task was cancelled, or its loop closed, they keep it until the
  process exits. A loader that outlasts `call_timeout` keeps its key, since [the node no longer drops its
  future](../../decisions/handoffs/end-of-an-instance.md).
- **Cost:** After such a cancellation, the same process cannot reopen the directory.
- **Test:** `crates/tercet-python/tests/test_persistence.py`: `test_cancelled_task_keeps_the_directory_from_a_successor`,
  `test_loader_that_outlasts_its_timeout_is_the_only_one_of_its_key`.
