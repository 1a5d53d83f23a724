# A killed caller's detached call never ran behind calls that waited in `reserve_result`

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** Two long polls had reserved the caller's share. The reads before the detached write expired, and nobody could decide.
- **Cause:** Only unacknowledged replies started the [flush](detached-call-behind-results.md).
- **Fix:** A waiting reservation starts it too. Its time follows every call before the detached one, also an awaited or running one.
- **Test:** `start_the_detached_call_of_a_killed_caller_behind_calls_that_wait_for_reservations`.
