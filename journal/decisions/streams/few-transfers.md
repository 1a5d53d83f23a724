# Few transfers that delay calls

**Conclusion.** A node schedules even one transfer for a minute, once its calls to other peers have waited behind unscheduled ones. In `gigabytes.toml` that halves the slowdown's p99, from 18 to 8.5,
and brings the calls' p99 within its limit, for a quarter more CPU time. The slowdown still misses its limit of 5 (K125). Scheduling all transfers gains no more, and costs a lone stream a fifth.

## Problem

Up to four transfers were left to TCP, which [filled the links' queues](../../measurements/gigabytes-tail.md).

## Options

`gigabytes.toml` for 40 s on an idle machine with 32 cores, one run each. These builds also ignored [false pauses](../../bugs/transfer-scheduler/standing-queue.md), and took any 1 ms for a delay.

| | Job p99, ms | Call p99, ms | Slowdown p50; p99 | Interactive class p99 | Cores |
|---|---|---|---|---|---|
| Up to four are unscheduled | 10.8 | 13.2 | 1.03; 18.4 | 16.4 | 6.7 |
| Delayed calls start the schedule (chosen) | 8.5 | 7.8 | 1.01; 8.5 | 7.6 | 8.4 |
| All are scheduled | 7.7 | 7.8 | 1.05; 9.6 | 10.8 | 9.3 |
| The same from 60 MB/s, with paced grants at once | 7.5 | 7.5 | 1.04; 9.2 | 9.6 | 8.8 |
| Limits | 15 | 8.2 | 1.5; 5 | 3 | |

A third of the workload on eight cores had a slowdown p99 of 10.2 and 10.4 with the first option, 6.5 with the second, and 6.4 to 7.3 with the others. Its calls' p99 was 8.5 and 8.8, 6.4, and 5.3 to 6.0 ms.
The final rule had 8.3 and 7.0 ms there, in one run on busier cores.

Scheduling all would have removed a regime, but each node starts at 100 Mbit/s, and follows the link of a slow peer. Single runs of the bulk benchmark:

| | Unscheduled | All are scheduled |
|---|---|---|
| One stream without a link, GB/s | 2.11 | 1.62 |
| One stream on 10 Gbit/s: link use | 94% | 89% |
| A node's first 10 MB on 10 Gbit/s, ms | 11 | 49 |
| A new node's 1 MB beside a stream to a slow peer, ms | 5 | 69 |

## The rule

- Only sessions without transfers count. A transfer's own round trip includes its socket and its peer's link, and a stream that has no calls beside it delays none. No ping is needed.
- Four consecutive samples over 20 ms must each have waited 1 ms, while transfers moved 128 KiB. Their throughput is the first rate.
- The delay must also reach the path's own round trip. Without that, a simulated stream on 20 Mbit/s and 100 ms got 69% of its link in the first 5 s instead of 80%.
- A delay that other traffic causes can start the schedule too. That was tested in the simulator only.

## What stands in the way

- **The limit leaves little room.** A short artifact's ideal is 2 ms, so one wait in a full queue of 5 ms in each of its two round trips exceeds it. Those of 10 to 100 MB, which only
  share their worker's link, already have a p99 of 3.5 to 4.9.
- **A shard's rate follows its slower peers.** With all transfers scheduled, a trace showed estimates of 60 to 300 MB/s on a link of 290, and mostly under 200. Short transfers then wait for that rate.
- **Each minute, and each node's first long transfer, starts with a full queue.**

The slowest artifacts were not traced after the change.

## On a fleet

**Question.** In three fleet runs of `gigabytes.toml` with this rule, the artifacts' slowdown at p99 was 88, 136 and 1,426, beside 48, 182 and 51 on plain sockets. Earlier fleets had
1.1 to 1.3 times plain sockets'. Does a fleet's jitter start the schedule, and cost throughput? One machine has no such jitter.

These runs alternated on 112 machines with 4 Gbit/s each, whose hypervisor withheld 20 to 24% of the shards' time. Each was scored for 30 s and drained for 15, with the seeds 4801 and 4802.

| | With the rule | Without 5712b35c |
|---|---|---|
| MiB/s | 3,377; 3,636 | 3,918; 3,850 |
| Slowdown p50 | 4.1; 3.8 | 3.3; 3.4 |
| Slowdown p99 | 191; 973 | 71; 721 |
| Unfinished artifacts, of 13,400 | 28; 74 | 4; 54 |
| Job p99, ms | 188; 197 | 143; 541 |
| Call p99, ms | 124; 106 | 93; 283 |

It does: the rule costs 14% and 6% of the bytes there. Most of the long tail remains without it (K346). It stays, because where links and not withheld cores are the limit it halves the tail
of calls and artifacts. The choice rests on two pairs of runs. A delay that the node's own pauses explain should not start the schedule; that was not tried.
