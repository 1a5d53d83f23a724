# Why `gigabytes.toml` misses its limits

**Conclusion.** Up to four transfers are left to TCP, and they overflow the links' queues, which drop about 3% of all packets. Pacing even a single transfer cuts the slowdown's
p99 to a half or less, but still misses the limits and costs 40 to 90% more CPU time. Only `link_mbit_per_s` turns that on (K125).

The workload was halved to fit eight cores: 110 workers, 5 shards, 80 artifacts and 8,000 calls a second, for 16 s, with BBR. Compilers shared those cores, and shards waited for one
for 23 to 40% of the time, so all tails are longer than on an idle machine. The runs used different commits of one day.

| Unscheduled transfers | Dropped | Slowdown p50 | Slowdown p99 | Call p99, ms | Cores of shards and workers |
|---|---|---|---|---|---|
| Four (the default), four runs | 2.6 to 3.7% | 1.10 to 1.34 | 26 to 72 | 27 to 32 | 2.2 to 2.4 |
| One, in an experiment | 2.5% | 1.52 | 8 to 15 below 10 MB | 18 | 2.7 |
| None, in an experiment, on quieter cores | 0.45% | 1.16 | 6 to 11 below 10 MB | 13 | 4.2 |
| None, by `--set node.link_mbit_per_s=2500` | 1.2% | 1.49 | 12 | 21 | 3.3 |
| Limits | | 1.5 | 5 | 8.3 | |

The experiments and one default run ended before their longest artifacts, so they have no p99 of all sizes.

## The slowest artifacts

Of the 40 with the highest slowdown in one default run, 39 were uploads, and 32 went to the hottest shard.

- The worst took 130 to 730 ms for 2 to 300 KB, nearly all in the transfer phase, and three workers had most of them. They probably followed a long upload on their session's lossy connection.
- Others waited 30 to 110 ms for admission.
- The rest took 30 to 60 ms for a few datagrams, which fits one or two retransmission timeouts.

## Why it is not the default

- Without a rate to start from, each node's first transfer ramps up from 100 Mbit/s.
- On a fleet with jitter, [scheduling few transfers](../decisions/streams/transfer-scheduler.md#a-rate-from-throughput) nearly tripled the artifacts' p99. That has not been measured with the present controller.
- At 500 Mbit/s, a grant is 12 KB and stays in datagrams. [Longer ones](../decisions/streams/transfer-rounds.md) failed.

An idle machine and a fleet can decide it, with the setting above.
