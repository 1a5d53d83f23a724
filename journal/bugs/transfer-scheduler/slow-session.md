# Gifts behind large calls timed out on a slow, distant link (partly open)

**Found** in the journal's open problems, and reproduced by a model.

**Symptom.** A giver fills 20 Mbit/s, with a round trip of 60 ms and a queue of 5 ms, with uploads. It makes eight calls of 30 to 300 KB a second, with a gift behind each. After
[the first fix](short-pauses.md), one of six runs still had timeouts, nearly all of one session.

**Causes.** Traces of the controller, of each session's acknowledgements and of `ss` showed four.

1. The first rate was 125 Mbit/s whatever the round trip, so the link dropped most bytes for a second.
2. A flow's limit on bytes in flight ignored its round trip. One grant reached it, so payloads took turns with the streams instead of preceding them.
3. A payload arrives in grants, and never formed the backlog that asks for a connection. It stayed in lossy datagrams at 50 to 150 KB/s, and any unsent byte cost it its priority.
4. A BBR connection that starts in heavy loss can keep 18 to 60 KB/s for half a minute, while the others have 500.

**Fix.** After an idle second, the rate keeps at most 256 KB in flight, or twice what it had. A flow of known length keeps its priority up to 15% of the rate on a long round trip, and a payload up to 64 KiB of
unsent bytes. A paced payload asks for a connection if lossy datagrams would need over 100 ms for it.

**What failed.** Three to nine runs each, on a busy machine.

| Change | Result |
|---|---|
| A first window of 64 KB | No timeout, but the simulator's links stayed up to 20% below their limits |
| The full rate for one flow, without a connection | Timeouts in five of nine runs |
| Datagrams instead of connections for small grants | No gain: with 3% of loss they carry only what the calls need |
| Ignoring long delays beside a recent short one | The rate rose 30% above the link's. Those delays are the only sign of TCP's losses. |

**Open.** The fourth cause is rarer, but nothing replaces a connection that is merely slow. `calls_leave_a_connection_that_stays_slow` in the simulator is expected to fail.
Closing a connection that delivered under four datagrams in a round trip for 2 s, while a payload waited, cut that test's failures in ten seeds from 261 to 132, but failed
39 gifts on a link with a varying delay, which had had none. Without any connection to that peer, 71 still failed: datagrams repair one gap in a round trip, and are too slow on that
link too. So the attempt was removed.

**Cost.** Transfers on a fast, distant link start at 256 KB for each round trip.

**Tests.** `calls_keep_their_priority_on_a_long_path` and `keep_the_bytes_in_flight_when_transfers_start_on_a_longer_path`. The third cause shows only with BBR, and has no test.
