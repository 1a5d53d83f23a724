# The simulator's bound on a stalled call missed two restarts of its timeout

- **Found by:** 5 of 30,000 seeds of `--concurrent-streams` (K136), and seed 50020601, the only failure of 60,000 plain seeds.

Each call ended 1.5 to 15 s after the bound. A build that prints every restart of a channel's timeout showed that each ended exactly one
`call_timeout` after a restart that the library makes on purpose. K136 had guessed a wait for memory; none of the six had one.

| Seeds | What restarted the timeout |
|---|---|
| 51004923, 51010082, 51013233, 51017548, 51025180 | The call's stream was queued when a partition began. A replayed datagram then crossed the partition, and either carried a `Queued` frame or ended the peer's suspicion, which counts as a wait for a queued channel. The bound knew such replays only for large payloads. |
| 50020601 | A call of 68 KB on a promise exceeded the credit of an unconfirmed reference. Its payload moved when the promise resolved, after 26 s, and the call then waited behind a slow handler. |

**Fix.** The bound counts from those two events as well. It is also stricter in two ways, where the host is known: a replay and an admission to memory
count only between the caller and the host. Before, an admission on any node excused every large call. The library is unchanged.

**Tests.** `count_the_timeout_of_a_queued_stream_from_a_replay_through_a_partition`, `count_the_timeout_of_a_large_call_from_the_confirmation_of_its_promise`.

The sixth failure of those 30,000 seeds, 51014762, is K16: a host without UDP had one connection for three peers, and a revocation timed out.
