# A queued download timed out if it directly replaced another one

**Found by** a model that tested the transport.

**Symptom.** On a full link, a client dropped a queued download and started another in the same poll. For up to 3 of 48 clients, the second
failed with `Timeout` after 30 s.

**Cause.** The host reported a session's wait once. The client forgot it with its last channel, and the host, which was never without one,
did not repeat it.

**Fix.** Reports of waits are repeated and keep no state ([suspended-timeout](suspended-timeout.md)).

**Test.** `keep_a_queued_stream_that_directly_replaces_another` in `stream/tests/waiting.rs`.
