# After a partition, a new handoff waited for the backoff of older handshakes

**Found by** a model that reviewed [the limit on parallel handshakes](../other-quotas/fan-in.md), which had caused it.

**Symptom.** Gifts of four givers began during a partition. A fifth giver's gift, made after it, took up to 0.9 s instead of 1 to 5 ms.

**Cause.** The gift waited for one of the four handshakes, whose retransmissions had backed off to 1 s.

**Fix.** A new waiter ends their backoff. A handshake still sends at most once in its first retransmission timeout, and keeps a delay that the host has asked for.

**Test.** `repeat_the_handshakes_that_a_new_lookup_waits_for`.
