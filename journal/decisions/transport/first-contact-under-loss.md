# First contact under loss

**Conclusion.** A new session must recover from loss as fast as an established one.

On 20 machines with 2% loss, calls had a p99 of 63 ms, but the time from assignment until every reference had answered
came in steps: 108, 213, 319 and 1,040 ms. New sessions recovered much more slowly than established ones.

Method: `smoke.toml` with 200 workers, 40 shards, 30,000 handoffs a minute and a `lossy` fault of 1% on every node;
about 1,250 jobs a run, seeds 1 to 3, old and new alternating, on a busy development machine.

| Change | p99, ms | p99.9, ms |
|---|---|---|
| A fixed first timeout of 100 ms | 104, 105, 104 | 1,008, 590, 217 |
| The first timeout comes from the node's other sessions (20 ms here) | 55, 58, 51 | 1,008, 918, 500 |
| The same build, in the second comparison | 55, 79, 53 | 1,008, 655, 406 |
| A new initiator also pings after that timeout, until one ping is answered | 55, 52, 74 | 81, 86, 141 |

The first guess for the step at one second was a lost SYN during the fallback to TCP. It was the amplification limit: a
responder with a large first reply had spent its allowance, the initiator's answer was lost, and neither side had
anything that it could retransmit until the initiator's one-second probe.

Earlier retransmission sends more copies to a host in a stampede. The host therefore no longer answers a copy while its
queue is shorter than 50 ms, which leaves a MAC check as the cost of one.
