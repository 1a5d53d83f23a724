# A relayed stream timed out upstream while its final reader made progress

- **Found by:** a model that tested the clients.
- **Symptom:** A handler returned the messages of another call. At five messages a second, the reader got its buffered ones and then
  "no progress within its timeout of 30s".
- **Cause:** The relay reads only when it gets credit, after half a window. The reader's reports of progress restarted only its own stream.
- **Fix:** A sender records which received streams are read while it polls its source, and passes its own progress to them every
  200 ms. A chunk in a pipe names the stream that its task has read last; in Python a context variable holds that. The progress does not
  count for a stream whose reader waits for bytes, so a quiet or dead source still times out.
- **Rejected:** Reading a little at each report, which buffers without a bound for a reader that is slow enough. Counting the progress
  of any outgoing stream of the node, which would end the timeouts of a busy one.
- **Failed:** Passing the progress on as new. A caller that stopped reading the echo of its own upload made two relays that wait for
  each other, and they renewed each other's timeouts for ever. The progress now keeps its time, less 200 ms at each relay.
  A timer for every relay, with which 3,000 idle ones took 20% of a core. It now runs only while a relay waits for its receiver, and
  [once after a chunk](paced-relay.md).
- **Remains:** Nothing relates two tasks that pass the data through a channel of their own.
- **Test:** `tests/api/relays.rs`; `crates/tercet-python/tests/test_relays.py`. `slow_reader_keeps_the_stream_behind_a_channel` is
  expected to fail.
