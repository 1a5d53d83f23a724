# One idle pipe stopped every other stream of its session

**Found by** two models, which tested the transport and the client library.

**Symptom.** A pipe that was sent with `ByteStream::from_file` delivered 1 MB and stayed open. An upload of 1,000 bytes on another reference
then sent nothing, and failed after 30 s. Nine pipes of 10 bytes each did the same, as would files on a hung file system.

**Cause.** The buffer of a pending read counted as bytes that are about to be written. At 512 KiB of those, no other source was read.

**Fix.** Pending reads no longer count against the read-ahead or the bytes in flight. They only make later reads smaller, down to 4 KiB once
they hold half of the session's share of memory.

**Cost.** A session can have more file reads in progress than the former two, with up to 8 MiB of buffers plus 4 KiB for each further one.

**Test.** `send_a_stream_beside_any_number_of_pending_reads_within_the_memory_limit` in `stream/tests/mod.rs`.
