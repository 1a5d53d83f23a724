# A caller that paused for 3 s lost the results of all its queued calls

- **Found by:** a model that traced missing results in the control run of [result-memory](result-memory.md).
- **Symptom:** A caller queued 1,000 calls on one reference, each with a result of 2 MiB, and was paused. After 2.4 s it got every
  result. After 2.7 s it lost 617, and after 4 s 975, as `OutcomeUnknown`. The host had run all of those calls.
- **Cause:** No call starts while a session's unacknowledged results reach its share, so the last one usually exceeds it. Once the caller
  was suspect, the host discarded that result. The session then had room, the next call started, and its result was discarded in turn.
- **Fix:** A suspect caller's result is discarded only if the others reach the share without it. The session stays full, and its
  queued calls wait for the caller.
- **Cost:** A suspect caller keeps up to one more result, as a healthy one does, unless the host is short of memory. A killed caller's
  session stays full too, as a model that tested the fix found. Its queued calls expire and wait for a `Decide`, and the session's end
  discards those behind them. A detached call behind 100 reads of 2 MB never ran, where it had run after 0.7 s.
  [A later fix](detached-call-behind-results.md) starts those calls in time.
- **Test:** `rpc/tests/throttle.rs`: `keep_the_queued_calls_of_a_suspect_caller_until_it_has_read_its_results`.
- **Open:** A host that is short of memory discards results below the share, and the same cycle follows. Stopping the calls there
  would keep their arguments in the memory that the host needs, and extend that cost to smaller results. That
  was not built. `keep_the_queued_calls_of_a_suspect_caller_when_memory_is_short` is expected to fail.
