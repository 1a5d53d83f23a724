# A relayed stream times out upstream while its final reader makes progress (open)

- **Found by:** a model that tested the clients.
- **Symptom:** A handler returned the messages of another call. At five messages a second, the reader got its buffered ones and then
  "no progress within its timeout of 30s".
- **Cause:** The relay reads only when it gets credit, after half a window. The reader's reports of progress restart only its own stream.
- **Fix:** None was tried. The sender cannot tell which received stream its source reads: that is the program's code, in Python a
  generator. A call without a timeout to the upstream host should avoid it.
- **Test:** `tests/api/message_streams.rs`: `slow_reader_keeps_the_stream_behind_a_relay` is expected to fail.
