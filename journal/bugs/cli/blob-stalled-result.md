# `tercet call` with a `$blob` waited without limit for a stream in its result

- **Found by:** a model that read the journal.
- **Symptom:** With `--timeout 2s`, the command still waited for a stalled stream after 45 s.
- **Cause:** A call with a `$blob` has no timeout of its own, and its streams inherit that. The command's own timeout ended with the call.
- **Fix:** That timeout also covers each wait for a chunk of the result. Progress of any of the call's transfers restarts it, and it does
  not run while a chunk waits for its `--output`.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `exit_with_5_for_a_stalled_result_of_a_call_with_a_blob`,
  `wait_for_the_slow_reader_of_the_result_of_a_call_with_a_blob`.
