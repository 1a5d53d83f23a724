# Idle time before a stall extended the leases of silent peers

**Found by** a model that tested the transport, by reading.

**Symptom.** A node was idle for 8 s and then stalled for 4 s. The references of a dead host broke after 82 s instead of 74 s.

**Cause.** All of the time since the node's last event counted as its stall, which is excluded from a peer's silence.

**Fix.** A link excludes only the time since its own next ping was due. It pings at once after the stall, so a live peer loses nothing.

**Test.** `break_the_references_of_a_silent_host_no_later_than_a_stall_explains` in `rpc/tests/liveness.rs`.
