# On a long round trip, idle sessions ended in a partition as long as the lease

**Found by** a model that tested the core.

**Symptom.** With a round trip of 1.4 s, a partition of 59 s ended up to 23 of 100 idle sessions.

**Cause.** The last pings before the expiry left 0.54 s for an answer, whatever the round trip. Without UDP an answer
takes two round trips.

**Fix.** Those pings are three round trips earlier, and renewals four, so the pings still follow the partition's end.
The lease's bound is unchanged. Round trips count up to 1/48 of the lease. The first attempt read the round trip only at
a `Pong`, which a connection never carries. The second used the least round trip, and failed when the delay began after
the session; it is now the latest. On such paths an idle session renews more often, every 2.5 s at worst.

**Tests.** `idle_sessions_on_a_long_round_trip_survive_a_partition_as_long_as_the_lease`.
