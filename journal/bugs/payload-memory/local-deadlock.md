# Nested local calls deadlocked on their credit

Found by the model that tested the client helpers. One call passed 12 MiB through four objects of one node, and timed out.

**Cause.** All local references of a partition shared the limit of one peer, which the outer calls held.

**Fix.** Each local reference has its own limit, within the node's `max_buffered_bytes`.

**Test.** `start_nested_local_calls_that_together_exceed_the_limit_of_a_peer`
