# A call that `asyncio.wait_for` had abandoned was skipped in silence

- **Found by:** a model that tested the Python package.
- **Symptom:** The call expired in its host's queue, and the next one succeeded.
- **Cause:** The cancelled task and the traceback kept the `Call` alive, so the node assumed that the program would read its
  error.
- **Fix:** A cancelled or interrupted wait marks the call as detached (`Call::abandon_wait`). Its outcome is still delivered, and
  a new wait lets a refusal be skipped again. No Python frame of the package holds an operation any more.
- **Rejected:** Only breaking the reference cycle. In the `except TimeoutError` block, asyncio's own frames still hold the call.
- **Mistake:** `mark_awaited` was also called for dropped calls when a host refused an earlier one, so the first version let
  those be skipped. The simulator's seed 84 showed it.
- **Cost:** Such a call starts after its deadline, and its refusal between two waits breaks the reference. A host now sends the
  large result of any call that was first awaited and then dropped.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_call_whose_wait_was_cancelled_is_not_skipped`,
  `test_refusal_of_a_call_whose_wait_was_cancelled_stops_later_calls`, `test_call_that_is_awaited_again_delivers_its_outcome`.
