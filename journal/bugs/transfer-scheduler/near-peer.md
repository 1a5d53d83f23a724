# One nearby peer failed 84% of the handoffs of distant peers

**Found by** a model that checked recorded histories (`near-peer`, `near-peer-handoffs`).

**Symptom.** Six workers were 40 ms from a host, on an unlimited link. With one more peer without delay in their /24, they got 3.6 MB/s instead of
about 50, and 1,490 of 1,777 handoffs timed out.

**Cause.** The base delay was the lowest round trip of a subnet, so the distant peers' propagation delay counted as a queue. The limit on bytes in
flight followed the lowest round trip of any session.

**Fix.** Each session has its own base delay, and the controller uses the sessions' mean. A session that starts while others transfer subtracts what the
node's queue can have added: at most twice the highest recent delay plus 4 ms, and never below the lowest base of those others. That guess expires within a minute.

**What failed.** Subtracting the controller's own delay, which is a minimum, was too little. Each new session then hid a part of the queue, and
33 of 60 stampedes failed, many with a full queue.

**Cost.** An established link takes 8 bytes more.

**Tests.** `idle_nearby_peer_does_not_slow_distant_ones` and `peers_with_unequal_round_trips_fill_the_link` in the simulator's `cluster/invariants.rs` (38 and 17 Mbit/s
of 100 before), and `subtract_the_nodes_queue_from_a_new_sessions_base_delay_until_it_expires`.
