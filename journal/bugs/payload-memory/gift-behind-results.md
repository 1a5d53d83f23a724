# A gift waited for its giver's Python results

- **Found by:** a model that tested the fix of [copied-containers](copied-containers.md).
- **Symptom:** With 700 MB of results waiting for a giver on a slow link, the first call through its gift timed out after 30 s.
- **Cause:** The limit on results suspended every handler of the giver, also the one ahead of the gift, until 32 MiB were left.
- **Fix:** A handler that blocks another session's gift is not suspended, and a suspended one checks again each second. Each reference has
  at most one such handler, so their results stay bounded.
- **Test:** `crates/tercet-python/tests/test_result_memory.py`: `test_call_ahead_of_a_gift_resumes_although_results_wait_for_its_caller`.
