# The copies of containers in Python results had no limit

- **Found by:** the model that deferred the copying of large `bytes` and `str` objects.
- **Symptom:** Each of up to 4,096 running handlers of one caller could leave a copy of a shared list, however slowly the caller read.
- **Cause:** A container can change, so it must be copied when its method returns. The node bounds replies by not polling handlers,
  which does not stop a Python handler.
- **Fix:** Each copy of 8 KiB or more is charged to its caller until the node takes it. A caller may exceed
  `max_buffered_bytes_per_peer` while more of `max_buffered_bytes` is free than it holds, as with the node's own buffers. Beyond
  that its methods do not start, and its coroutines do not resume, until it is back within its share.
- **Rejected:** Copying later, which would send the changes of later calls. Suspending at the share itself: a suspended handler may
  hold a lock or a thread that other callers need. Sharing equal copies, which any change of the container defeats.
- **Cost:** These copies are counted apart from the node's buffers. A caller with 512 MiB of waiting results can delay others through
  a lock or a thread, as it can in Rust. Each step of an `async def` method passes through one more generator.
- **Test:** `crates/tercet-python/tests/test_result_memory.py`. It replaces an expected failure that counted all conversions before
  the last return, which only copying later could have satisfied.
- **Open:** The limit is half of `max_buffered_bytes`, not the session's share: 1,000 results of 2 MB for a paused caller have a peak of
  630 MiB. `test_containers_that_wait_for_their_caller_stay_within_its_share` is expected to fail.
  A limit at the share passes that test, but fails `test_small_call_passes_results_that_exceed_their_callers_share`: the size of a
  Python result is unknown until its method returns, so the limit also stops the caller's small calls behind 32 MiB of results.
