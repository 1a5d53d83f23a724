# `tercet call | reader` timed out while the reader made progress

- **Found by:** a model that tested the clients.
- **Symptom:** At 200 lines a second, the command failed with "no progress within its timeout of 30s".
- **Cause:** `write_to_file` wrote 1 MiB in one job, and read nothing from its stream meanwhile.
- **Fix:** Anything but a regular file is written 4 KiB at a time, a pipe once it is writable. Each write, and each change of a pipe's
  unread bytes, counts as progress of the [streams that it relays](relayed-messages.md).
- **Failed:** Waiting until any such file is writable, which `/dev/random` and the read end of a pipe never are.
- **Cost:** Two system calls for each 4 KiB.
- **Test:** `tests/api/relays.rs`: `slow_reader_of_a_pipe_keeps_the_stream_that_is_written_to_it`.
