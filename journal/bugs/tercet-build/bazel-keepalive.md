# With Bazel's execution keepalive, a long action restarted without end

Found by a model that tested the clients. An action that outlasted `--remote_timeout` started 16 times in 100 s.

**Cause.** Bazel lets each stream reach its deadline and then calls `WaitExecution`. The gap between the streams cancelled the operation.

**Fix.** A stream that closes at its deadline holds the operation for another 10 s. One that closes earlier still cancels it at once.

**Test.** `operation_continues_between_streams_that_reach_their_deadlines`.
