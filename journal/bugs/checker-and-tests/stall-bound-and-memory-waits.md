# The simulator's bound on a stalled call ignored waits for memory

- **Found by:** seed 7136374, the only failure of 40,000, and seed 2032014 at 37435fa3.
- **Symptom:** A call with large arguments ended 1 or 2 s after the bound.
- **Cause:** The check. Both nodes were short of memory, and both calls ended exactly `call_timeout` after another call had freed some, 17 s after the last progress that the
  simulator saw. The admission of a payload restarts its own timeout and the waits behind it, but the check assumed that payloads resume only around faults.
- **Fix:** The bound of such a call also counts from the last admission of a payload that had waited. A pool that serves nobody still exceeds it.
- **Test:** `count_the_timeout_of_a_large_call_from_the_end_of_its_wait_for_memory`.
