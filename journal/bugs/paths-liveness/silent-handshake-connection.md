# A handshake did not replace a connection that dropped all bytes

Found by the simulator, whose fault for single connections therefore spared those without bulk data. Without UDP, the handoff timed
out although a second dial would have worked (K135).

**Cause.** A connection without an answer may wait in the host's accept queue, so the pool keeps it for a quarter of the lease: 15 s, against
a `handoff_timeout` of 10 s.

**Fix.** After half of `handoff_timeout`, the handshake dials a second connection, and keeps the first. Closing the first would lose its position
in the accept queue, and fail every handshake that waits there for over 5 s. A node whose dials wait for slots adds none, since it evicts
unanswered connections anyway. The simulator's fault now chooses among all open connections. With such a fault, 10 of
3,000 seeds failed before the fix, and none after it.

**Tests.** `dial_again_if_the_connection_of_a_handshake_drops_all_bytes`, `keep_the_first_connection_of_a_handshake_in_the_accept_queue`
