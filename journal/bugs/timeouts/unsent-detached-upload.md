# A detached upload lost its stream before its handler started

Found by a model that tested the core. A detached call with a stream waited at its caller for 33 s, for its pipelined reference or for credit.
Its handler then started cancelled, with a failed stream, and later calls succeeded. A pause or partition of 35 s had the same effect.

**Cause.** [Parking](detached-call-starts-cancelled.md) covered only a stream that had reached the host, while its reports reached the caller.

**Fix.** If the timeout is the default one, only the host times out such a stream. An unsent call keeps its streams at its deadline. Its caller gives a sent one
the 100 s that a detached call's payload has, which is longer than any silence that the session survives. The host also keeps it parked while the caller is suspect.

**Cost.** The writer of such a stream waits for a silent host until the session ends, not for `call_timeout`.

**Test.** `keep_the_stream_of_a_detached_call_that_waits_at_its_caller`, `keep_the_stream_of_a_detached_call_through_a_partition_that_precedes_its_handler`
