# A wait panicked after its node's runtime had ended

- **Found by:** a model that tested the client helpers.
- **Symptom:** `ReplicaSet::call` panicked after the shutdown of a node of `start_on_thread`.
- **Cause:** The caller polled a timer of the node's runtime.
- **Fix:** The timer runs in a task of that runtime, whose end also ends the wait.
- **Test:** `tests/api/replicas.rs`: `waits_end_in_errors_after_the_runtime_of_the_node_has_ended`.
