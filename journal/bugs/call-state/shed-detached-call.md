# A starved host refused a call that had been detached

- **Found by:** a model that reviewed the journal.
- **Symptom:** A tenth of the references of callers that detached their calls after 300 ms broke with `CallDropped`.
- **Cause:** The update that detaches a call was behind it in the host's socket.
- **Fix:** While its socket has a standing queue, a host refuses a call only if it is known to be awaited, or if a call that was made
  1 s later is queued behind it, so that any earlier update has arrived.
- **Failed attempt:** With only the first condition, callers that send a call before its first poll got 14 refusals instead of
  thousands and did not back off; 90 of 200 gifts then waited over 5 s.
- **Test:** `tests/promises/starvation.rs`: `host_with_a_lagging_socket_refuses_no_call_that_may_just_have_been_detached`.
