# A predecessor's blocking job overwrites a write that its successor has confirmed

- **Found by:** a model that tested restarts.
- **Symptom:** A takeover interrupted a handler that awaited `spawn_blocking`. The successor confirmed `set(new)`, and the old job then wrote `old`. A load
  that exceeded `call_timeout` freed its key in the same way.
- **Cause:** The drop of a future counted as the end of its work. A runtime drops its tasks before it waits for its blocking jobs.
- **Fix:** [Only a return ends work](../../decisions/handoffs/end-of-an-instance.md).
- **Test:** `handler_or_load_that_its_runtime_drops_keeps_the_lock`, `load_that_exceeds_call_timeout_keeps_its_key_until_it_ends`,
  `load_that_outlives_a_shutdown_keeps_the_lock`
