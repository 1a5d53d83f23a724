# A giver that has more calls than CPU time

**Conclusion.** A driver empties its socket before it starts further exchanges, answers before it asks, and runs the timers of silence on the
arrival time of what it has read. 50,000 assignments in a second then take 3.2 datagrams each instead of 21, and none is dropped.

## Problem

One scheduler on one core sent an assignment with one gift to each of 50,000 workers within a second. It needs about 1.6 s of CPU time for
that. At 746687a the last reply took 8 s, its socket dropped 470,000 datagrams, and the workers dialled it 7,000 times.

An iteration read 32 datagrams unless calls were queued at this node, but sent up to 512. So the replies overflowed the socket. The timers of their calls
fired meanwhile, and each retransmission caused another reply. Workers got no acknowledgement, and retransmitted too.

## Changes

| Change | Where |
|---|---|
| Read up to 1,024 datagrams in an iteration, and run timers in proportion | `driver/mod.rs` |
| Send all responses, and then 64 to 256 requests | `driver/mod.rs` |
| Poll the links that have received a packet before those that start an exchange | `link/poll_queue.rs` |
| Retransmit, ping, dial and suspect by the arrival time of the latest datagram that was read | `input_lag.rs` |
| After the first retransmission, wait 8 µs for each link of the larger node | `link/recovery.rs` |
| One TCP probe a second, not 20, while the socket is 100 ms behind | `link/transport.rs` |

All runs are on loopback, on a machine that was shared with compilers and tests. Each row is one run.

| 50,000 assignments in a second | Last reply, p99, s | Datagrams for each | Drops |
|---|---|---|---|
| 746687a | 8.1 | 21.7 | 472,000 |
| Only the timers on the arrival time | 6.3 | 16.6 | 332,000 |
| Only the longer second timeout | 6.9 | 18.5 | 371,000 |
| All changes, two runs | 0.46, 0.55 | 3.2 | 0 |
| All, with a socket buffer of 208 KiB | 0.74 | 3.2 | 400 |
| All, and the program makes every call at once | 2.0 | 3.4 | 0 |
| The same without the priority of responses | 2.5 | 9.3 | 4,500, and 13,800 dials |
| All, at once, with 208 KiB | 1.8, 2.1 | 3.3 | 6,500 |
| The same without the longer reads | 8.7 | 23.1 | 584,000 |

Later runs of the final code took 0.51 and 0.62 s, around one of 746687a with 7.1 s.

With 746687a, `load_of_a_giver_does_not_grow_with_its_backlog` takes 5.8 datagrams for an assignment instead of 3.0. `wide` and a stampede of 5,000 are unchanged within the noise of three
alternating runs. Lone calls were 9% fewer at the median, with overlapping ranges; their instructions rose by 5%, together with the other changes of this release.

**Starved schedulers.** 150 schedulers shared one core, with sessions to 400 shards each and 6,000 assignments in flight. In one run of 8 s each, 746687a made 5,147 dials and
11,700 assignments a second, at 7.4 datagrams each. The new code made no dial and 14,600 assignments, at 4.8.

## What failed

- **Gifts went first, in reverse order.** `prioritize` put each message with a gift at the front of the queue, so 50,000 assignments counted as
  responses. When the program made them all at once, the other changes gained nothing: 424,000 drops. Only 32 gifts now pass other requests, in order.
- **Retransmissions as responses.** The first version gave every link whose timer had fired the priority of a response, and sent 256 requests whenever
  the socket had been emptied. A buffer of 208 KiB is empty after 512 datagrams, however many it has dropped, so one loss fed the next: 200,000 drops, and
  11.6 datagrams for each assignment. Retransmissions now count as requests, and the number of requests falls with the number of reads: 6,500 drops, and 3.3.

## Pings

A ping and its answer cost the scheduler 18 µs, with cold caches and an AES key that an idle session has dropped. The profile is flat. One a second
for each of 60,000 awaited workers is a full core.

| Option | Pings a second | Cores | A worker that dies during its call is suspect after |
|---|---|---|---|
| 746687a | 60,000 | 1; calls time out | 2.5 s |
| One in 2 s, with the same 2.5 s (computed) | 30,000 | 0.5 | 2.5 s, with time for one repetition |
| Heartbeats from the worker, without a ping (computed) | 30,000 received, and the renewals | About 0.3 | 2.5 s, if it has the new release |
| A rate of 10,000 for the partition | 10,800 | 0.26 | 7.5 s |
| **A rate of 8,192** | 8,800 | 0.21 | 9 s |
| Renewals alone (computed) | 7,100 | 0.13 | |

Nothing changes for up to 8,192 awaited peers in a partition. With more, only a peer that has answered since the latest message gets the longer
interval, so one that is dead when it is called is still suspect within 2.5 s. Keeping that bound during long calls needs heartbeats and a cheaper path of a packet.

Idle workers align their renewals to the scheduler's clock, which saves it wake-ups. With 50,000, a batch had over 1,000, and a buffer of 208 KiB
dropped 22,000 in 9 s. From 4,096 links, they now use several phases, and it dropped none.

## What remains

In a closed loop of 256 assignments on one core, the time until the worker's handler rose from 0.5 to 6 ms at the median, at the same throughput. The
whole cycle follows from the throughput, and is 9 ms in both. The queue used to be in the scheduler's socket, behind the handler, and is now in front of it.

In the simulator, a giver that needs 1 ms for a datagram, 66 times as long as a real one, takes 8.7 datagrams for an assignment, whether 400 or
1,600 wait. Its smallest iteration of 64 requests outlasts the workers' timeouts, and they probe it over TCP. A budget of time instead of datagrams would
shorten it, but would also throttle a driver whose iterations are long because of other tasks. We did not build it.

One version of the new order made `queued_downloads_survive_a_partition_before_their_wait_is_reported` fail for a partition at 1 s: one of 40 downloads
timed out. The final order passes. We did not trace it, and the test may pass only by its timing.
