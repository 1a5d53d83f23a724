# A starved caller's timeouts come after a plain timer (open)

- **Found by:** a model that reviewed the journal.
- **Symptom:** With 0.5% of a core, calls ended 2.0 to 2.8 s after a `sleep` with the same deadline.
- **Cause:** A timeout needs a turn of the driver and then one of the calling task, and each waits for a pass over the runtime's
  run queue. A plain timer needs one pass.
- **Fix:** None was tried. A timer in each `Call` would save a pass, but only the endpoint can decide the outcome, and a deadline
  moves with the progress of streams. The documented bounds grow with a node's pauses.
- **Test:** `tests/promises/starvation.rs`: `timeout_waits_for_one_pass_over_a_long_run_queue` is expected to fail.
