# A banned and evicted peer kept a session

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** One to four of 20 connecting peers kept running calls.
- **Cause:** The filter ran in a job before the ban, and the session was inserted after the eviction.
- **Fix:** An eviction discards the peer's unfinished jobs and half-open sessions. Their repetitions meet the filter again.
- **Test:** `create_no_session_for_a_peer_that_is_evicted_after_it_has_passed_the_filter`.
