# Peers with slower links, short transfers and deferred calls

**Conclusion.** While transfers use connections, a node measures its link by pinging sessions that wait for a grant, and 30 workers with
1 Gbit/s then use 89 to 94% of a shard's 25 Gbit/s instead of 31 to 86%. Refunding the whole unused part of a grant raises transfers of 16 KB from 9,700 to 62,000 a second.

The machine was shared with compilers (load average 30 to 130). Figures are single runs unless they have a range, on `tbf` links between
network namespaces with an MTU of 1,500 and a queue of 5 ms.

## A slower peer's queue

A grant is 200 µs of the node's link, so 625 KB at 25 Gbit/s. A peer with 1 Gbit/s needs 5 ms for it, and the acknowledgement of its last record
reported those 5 ms as the node's queue. Every flow reported the same, so taking the lowest delay did not help.

| Option | Link use |
|---|---|
| 746687a | 31, 63, 84 and 86% |
| Everything else in this entry and in [the CPU limit](cpu-limit.md), without pings | 83% |
| A ping each millisecond to one of the eight last waiting sessions; samples of connections count only if no ping is answered (chosen) | 89, 91, 91 and 92%; plain TCP has 95.5% |
| Also, the limit on bytes in flight follows the connections' round trips, up to 4 or 10 ms | 93 to 94%. Removed: with equal peers, the calls' p99 rose from 2.2 to 3.1–3.4 ms. |
| A limit for each flow from its own throughput | Not measured again. It needs grants of about 64 KB to stay under the target delay, so ten times as many. |

If no session waits, the samples of connections lower the rate until one does. The rule therefore needs no state of its own.

Two wider forms failed in the simulator, at 20 Mbit/s (medians of eight seeds):

- **Pings at every rate.** The median gift behind a large call took 1.8 s instead of 1.4, and 4.2 instead of 3.2 under varying delay, with 4 errors
  instead of none. The fallback regime relies on the delay inside connections. Pings start at 50 MB/s.
- **Counting every round trip of a waiting session.** One stampede of 15 then missed the limit for its light client.

**A wrong guess:** 15 workers with 400 MB each behind 10 Gbit/s use only 66% of the link, which looked like the same defect. It is the order: ten
transfers fill the link and end together, and the other five can then use only half. The median transfer ends a fifth earlier than with TCP, and the last 40% later.

## Short transfers

A grant was reserved whole, and its unused part only halved the cost of later ones, so a node started at most 10,000 transfers a second. The unused part now moves
the pacer's clock and the partition's next reservation back, within the burst that the link's queue allows. That covers unknown lengths and payloads too,
which an exact grant for a known length would not. It replaces the refund's own account and its limit.

With 64 workers, four cores and 10 Gbit/s, three alternating runs gave 61,300 to 64,500 transfers a second, against 9,600 to 9,800 for 746687a and 70,500 to 71,500 for plain TCP.

| Single runs | 746687a | Now | Plain TCP |
|---|---|---|---|
| The same with unknown lengths, transfers/s | 23,000 | 45,800 | 70,200 |
| Uploads, transfers/s | 9,700 | 53,700 | 71,500 |
| One core: the shard's µs for a stream of 16 KB | 43 | 27 | 11 |
| For 100 KB | 81 | 68 | 22 |

The oldest flow's share must be refunded as well, and only up to the size of the grant. Refunding bytes that never had a grant cut that share from 12% to 9%.

## Deferred calls

A call was deferred if its method's recent results were long, so a download of 1 MB waited 10 s behind those of 100 MB. Deferral saves only the memory
and the time of building a result, so now only memory counts: a payload, or a stream whose `Bytes` has no other owner. Readers, slices of a cache and files within a peer's share of descriptors are never deferred.
Exempting all streams would have undone the case that deferral was built for, 5,000 results of 100 KB that a handler builds at once.
A method that builds long and short results in memory still defers both (K60).
Beside 1,000 downloads on 1 Gbit/s, nine probes of 1 MB took 64 ms at the median and at most 101; with 746687a none ended in 5 s.

## The fallback's limits

The simulator's tests at 20 Mbit/s are chaotic, so each change was judged on 8 to 16 other seeds. `calls_keep_their_priority_on_a_long_path` allows 850 ms for the
incoming median gift. With the old refund, it passed on its own seed and failed on 16 of 18 others.

| Incoming limit in the fallback | Median gift, ms |
|---|---|
| 400 ms and the lowest recent round trip, with the old refund | 957 (873–1,065) |
| The same with the new refund | 1,190 (987–1,475) |
| The round trip without its queueing delay, which had raised the limit that caused it | 914 (772–1,104) |
| Also 300 ms (chosen) | 707 (584–793) |
| 200 ms | 663, but 14 errors on a short queue |

The same change for a sender lowered its rate under varying delay from 8.9 to 8.7 Mbit/s, so it keeps its limit. Four flows instead of three may fill that limit, which gives 9.0.
