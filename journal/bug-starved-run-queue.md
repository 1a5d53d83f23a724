# A starved process did not count its driver's wait in the run queue

- **Found by:** a model that repeated the suites on two loaded cores.
- **Symptom:** `timeout_of_a_call_from_before_the_starvation_waits_for_one_pass` failed now and then: the call ended up to a pass over the
  run queue after a plain timer.
- **Cause:** An iteration was due only from its timer's deadline, or else from its start. A driver that a call had woken, and that had then
  waited seconds for its turn, looked prompt, which ended the [starved state](bug-late-timeouts.md).
- **Fix:** An iteration is also due from the first change that has notified the driver.
- **Not covered:** A wait after a wake-up by the socket. The simulated platform keeps the earlier rule, because its recorded seeds were not
  run with this one.
- **Test:** That test, with 40 copies of each version side by side on two busy cores, twice: 6 of 80 failed before, and 0 of 80 now.
  `src/driver/starvation.rs`: `wait_in_the_run_queue_makes_an_iteration_slow`.
