# The stream of a late nested call keeps a short timeout

- **Found by:** a model that tested the clients.
- **Symptom:** A handler waited 27 s, and then returned the stream of a call of `with_context`. That stream failed after a gap of 3 s,
  although every timeout was 30 s.
- **Cause:** A call has one timeout, which is both its deadline and the limit on the gaps of its streams. A nested call's is the rest
  of its handler's time.
- **Open:** The host enforces both, so they would need separate fields in the protocol.
- **Workaround:** Make the call for a stream that outlives its handler without `with_context`.
- **Test:** `tests/api/relays.rs`: `stream_of_a_late_nested_call_has_the_whole_timeout` is expected to fail.
