# A starved caller's timeouts came after a plain timer

- **Found by:** a model that reviewed the journal.
- **Symptom:** With 0.5% of a core, calls ended 2.0 to 5.5 s after a `sleep` with the same deadline.
- **Cause:** A timeout needed an iteration of the driver, which read, ran calls and sent for 2 to 4 s, and then a turn of the calling
  task. A plain timer needs only that turn.
- **Fix:** From the second iteration of over 250 ms, each awaited call has a timer. When it fires, the calling task lets the endpoint
  end the calls that are due. A process that is not starved has no such timers, so after a pause its driver first reads the replies.
- **Failed attempt:** Two pauses within 2 s also counted, and after a third, 4 of 132 calls timed out with their reply in the socket, as a
  model that tested the fix found. A prompt iteration after a wait now ends the state.
- **Cost:** In a starved process, a call can time out while its reply is in the socket. A `Call` is 8 bytes larger.
- **Test:** `tests/promises/starvation.rs`: `timeout_waits_for_one_pass_over_a_long_run_queue`; `src/driver/starvation.rs`:
  `repeated_pauses_are_no_starvation`.
