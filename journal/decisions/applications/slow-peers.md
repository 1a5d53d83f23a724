# Finding a slow peer

**Conclusion.** Sessions keep moving averages, and a fleet view takes the median of the observers.

## Problem

A shard that answered slowly was invisible in `tercet top`: it had the network's round trip, but no latency of calls, no
suspicion and no names.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Latency | A moving average for each direction (8 bytes a session), and the age of the oldest unanswered call | Totals need two samples and a call between them. A histogram for each session is too large. An average alone misses a hung peer. |
| Names | A frame before a host's first `Confirm`, so it needs no packet of its own and reaches only holders | A handshake parameter competes with the first calls for one datagram. |
| Fleet | A row for each node, with the lower median of its observers | A row for each session has millions, and a slow node makes each of its peers look slow. |
| Metrics | The 16 slowest hosts | Eight series for each of 6,400 peers, which the `metrics` facade can never remove |

The loss counters first made an established link 776 bytes, over its allocation class. They now use padding in `Recovery`.

## Check with 100 processes

One of 100 shards was slowed by 200 ms, three times with a different shard. The machine was busy.

| Delay | Targets | Time until the shard is the first row |
|---|---|---|
| In a UDP relay before a `tercet-build` shard, with no load | All nodes | 0.66 s (0.66–0.67), in the first sample |
| In the handler of a Python shard, at 2.5 calls a second each | The shards | 0.78 s (0.46–0.97) |
| The same | Only the caller | 0.79 s (0.50–0.82) |

The first fleet view missed the relay's delay in two of three tries. It took the lower median of the command's fresh round trip
and an idle scheduler's old estimate. The command's own measurement is now a lower bound.
