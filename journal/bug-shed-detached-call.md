# A starved host refused a call that had been detached

- **Found by:** a model that reviewed the journal.
- **Symptom:** A tenth of the references of callers that detached their calls after 300 ms broke with `CallDropped`.
- **Cause:** The update that detaches a call was behind it in the host's socket.
- **Fix:** While its socket has a standing queue, a host refuses only calls that are known to be awaited.
- **Test:** `tests/promises/starvation.rs`: `host_with_a_lagging_socket_refuses_only_calls_that_are_known_to_be_awaited`.
