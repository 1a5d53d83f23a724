# Sessions ended in a partition that was shorter than the lease

**Found by** a model that tested the transport.

**Symptom.** After a partition of 59.8 s, 10 to 20 of 3,000 idle sessions broke with `LeaseExpired`.

**Cause.** A session ends after 70 s of silence, of which 9.4 s can precede the partition. Pings were up to 2.3 s apart, so none had to fall into
the last 0.6 s. Without UDP, a dial's backoff or an unanswered SYN covered that time too.

**Fix.** Both ends ping 0.54 s and 0.27 s before the expiry, and a session without datagrams dials anew at the first of these.

**Failed attempt.** Halving the interval toward the expiry cost three more pings for each dead peer, which exceeded their budget.

**Test.** `keep_idle_sessions_through_a_partition_as_long_as_the_lease` in `rpc/tests/links/liveness.rs`.
