# A Python relay of two streams timed out while its reader made progress

- **Found by:** a model that tested the clients.
- **Symptom:** A source joined the rows of two received streams. At five messages a second, its reader got "no progress within its
  timeout of 30s".
- **Cause:** A message named only the stream that its source had read last, so the other one got none of the reader's progress.
- **Fix:** It names the 16 different streams that were read last. A task inherits that list from its creator, so it needs a limit.
- **Test:** `crates/tercet-python/tests/test_relays.py`: the case `relay_two_streams` of `test_slow_reader_keeps_the_stream_behind_a_relay`.
- **Open:** A chunk in the library's pipe names one stream. The library knows a task only by the address of its waker, which later
  tasks reuse and which all handlers share in their first poll, so a list would let unrelated calls restart each other's timeouts.
  `test_slow_reader_keeps_both_streams_behind_a_pipe` and, in Rust, `slow_reader_keeps_both_streams_behind_a_pipe` are expected to fail.
