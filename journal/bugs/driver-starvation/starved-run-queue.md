# A starved process did not count its driver's wait in the run queue

- **Found by:** a model that repeated the suites on two loaded cores.
- **Symptom:** `timeout_of_a_call_from_before_the_starvation_waits_for_one_pass` failed now and then: the call ended up to a pass over the
  run queue after a plain timer.
- **Cause:** An iteration was due only from its timer's deadline, or else from its start. A driver that a call had woken, and that had then
  waited seconds for its turn, looked prompt, which ended the [starved state](late-timeouts.md).
- **Fix:** An iteration is also due from the first change that has notified the driver.
- **Cost:** One task that blocks a current-thread runtime also counts as starvation, as a model that tested the fix found. With steps of
  600 ms and a timeout of 1 s, 17 of 20 calls that were awaited after their timeout were `OutcomeUnknown`, although their replies were in
  the socket. None was before. That outcome is true, and the default timeout would need steps of 15 s.
  `tests/api/scheduling.rs`: `computing_caller_gets_the_reply_that_arrived_before_its_timeout` is expected to fail.
- **Failed attempt:** Letting the wait only prolong a starvation. 1 of those 20 calls still failed, and so did 16 of 80 copies of the test.
- **Not covered:** A wait after a wake-up by the socket.
- **Test:** That test, with 40 copies of each version side by side on two busy cores, twice: 6 of 80 failed before, and 0 of 80 now.
  `src/driver/starvation.rs`: `wait_in_the_run_queue_makes_an_iteration_slow`.
