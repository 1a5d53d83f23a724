# Actions with many inputs failed instead of waiting

Found by a model that tested the build cluster. Of 64 actions with 10,000 inputs, 32 ended as `UNAVAILABLE` after 30 s.

**Cause.** A job's call counts against `max_buffered_bytes_per_peer` until the job ends, and a refusal counted as a failure.

**Fix.** A call that the buffers refuse is repeated without a limit, since it fits once earlier jobs have ended.

**Test.** `full_buffer_is_awaited_beyond_the_retry_period`.
