# Peers that received nothing took the transfer grants of healthy ones

**Found by** a model that tested the core with a one-way partition.

**Symptom.** 150 callers with large arguments stopped receiving the host's packets. Those of 20 healthy callers then took 9 to 20 s instead of 1.3 s.

**Cause.** Only a suspect peer got no allowance, and a peer whose own packets arrive is not suspect.

**Fix.** On a contended link, a session also gets none while its messages have had no acknowledgement for a second and two round trips.

**Test.** `peers_that_receive_nothing_during_large_calls_do_not_delay_a_healthy_one`.
