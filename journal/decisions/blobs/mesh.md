# Distributing a blob through a mesh of offers

**Conclusion.** A random mesh in which each source offers about eight transfers at a time gives 32 to 48 recipients a median of 1.15
to 1.2 times one copy's time, where the headers alone cost 1.07. With 192 recipients on one machine the CPU is the limit, and a third of
it goes to the transfer scheduler's small grants.

Recipients have to upload as much as they download, so every idle moment of a link is lost for good. Stripes down interior-disjoint
trees [were slower](trees-against-mesh.md), and the gateways [have changed since](link-of-a-group.md). Only
`crates/tercet-blob/src/mesh/` and the messages of `Source` and `Membership` know the topology.

## Choices that were made by argument

| Question | Choice | Rejected, and why |
|---|---|---|
| Who starts a transfer | The source offers when its window has room, and the recipient then picks | With requests queued at each source, a piece waits there and cannot be fetched elsewhere. Announcing each piece to each peer costs 15 messages for it. A source that picks alone sends duplicates. |
| Sets of pieces | At most 4,096 pieces, and the whole bitmap in every offer | Deltas need state for each pair, and lists of ranges need a limit. |
| The second direction of a link | The new member gives its source to the peer that it was introduced to | The host would issue twice the certificates, and call every earlier member. |
| One copy for each rack | Eight gateways know one another, and divide the imports by rendezvous hashing | Hashing among all known neighbors imports about four copies into a group of 50. |
| Who may use the host | A semaphore of 24 callers, which idle ones lose | Assigning the host's children needs a protocol for their failures. |

## Measurements

One process with a thread, a node and a network namespace for each recipient; `tbf` links of 100 Mbit/s with queues of 10 ms, racks of 16
behind 400 Mbit/s, a host with 200 Mbit/s, MTU 1,500, BBR, 100 MB, arrivals within 1 s. The machine was shared with compilers, and each
row is one run unless it gives a range. Ratios are over 8 s. These rows have 48 recipients and the library's scheduler switched off.

| Window | p50 | Last | Link use | CPU s |
|---|---|---|---|---|
| Largest sample of rate × 30 ms, four offers | 1.31 to 1.34 | 1.60 | 75% | 38 |
| Fixed, 3 offers of one piece | 1.32 | 1.45 | 75% | 49 |
| Fixed, 4 offers of one piece | 1.30 | 1.44 | 77% | 49 |
| Fixed, 4 offers of two pieces | 1.32 | 1.47 | 75% | 38 |
| Fixed, 6 offers of one piece | 1.22 | 1.37 | 83% | 48 |
| Fixed, 8 offers of one piece | 1.16 | 1.30 | 88% | 52 |
| Fixed, 12 offers of one piece | 1.17 | 1.24 | 88% | 55 |
| **Mean sample of rate × 80 ms, eight offers** | 1.15 | 1.26 | 89% | 61 |
| The same with 120 ms and twelve offers | 1.11 | 1.19 | 91% | 72 |

The first guess, that few transfers at a time would be best, was wrong: the number of concurrent transfers decides the link's use, and
their size does not. The first window also ran away, to 50 pieces and 500 ms, because it took the largest sample and added each
peer's least latency, which grew with the window. Without the preference for recipients that lack most, that version's median was 1.47; with 16
gateways 1.46; with pieces of 256 KiB 1.40.

With the scheduler on and 32 recipients, three alternating runs gave 1.16 to 1.18 for eight offers and 1.15 to 1.17 for twelve. Twelve
raised the busiest uplink from 1.15 to 1.7 to 1.9 copies, so eight stay. Offers of two pieces whenever the recipient lacked many gained
nothing that the noise let through, and were dropped.

| Other cases | Recipients | p50 | Last |
|---|---|---|---|
| Four arrive 12 s late (their own ratio) | 32 | 1.08 | 1.09 |
| Two blobs of 50 MB at once | 32 | 1.20 | 1.29 |
| No racks; 10% slow, 5% faulty, 5% paused, 10% stopped; scheduler off | 64 | 1.19 to 1.22 | 1.35 to 1.46 |

## What stands in the way

| `toolchain.toml` with 192 recipients | p50 | p99 | CPU |
|---|---|---|---|
| An idle machine with 32 cores, three runs | 1.39 to 1.43 | 1.54 to 1.61 | 91% busy, about 350 s |
| 18 shared cores, three runs | 1.85 to 2.75 | 2.06 to 2.92 | Full |
| The same without the scheduler | 1.59 | 1.82 | Full; the residents' p99 was 211 ms |
| The same with grants of at least 34 KB | 1.72 | 1.93 | Full |
| The same with links of 40 Mbit/s | 2.02 | 2.16 | Full, about 390 s |

The profile is flat: hashing, ciphers and copies are about a fifth, and the rest is paid for each packet and wake-up, with cold caches. A
piece of 128 KiB takes two calls, but about 25 packets in each direction, because the scheduler paces it in grants of 9 KB.

| Least grant, 32 recipients | p50 | CPU s |
|---|---|---|
| 9 KB, as it is | 1.16 to 1.19 | 53 to 61 |
| 34 KB | 1.23 | 35 |
| 68 KB | 1.39 | 30 |
| 140 KB | 1.55 | 29 |
| No scheduler | 1.17 | 36 |

A worker's transfers are already limited by its window, so the scheduler could leave them to the kernel. The host needs it for its other callers.
On separate machines this cost is a fifth of a core for each worker. No run has had more than 192 recipients, or a real round trip. At 5,000,
the host's 30,000 certificates may take most of a second of a link of 100 Mbit/s.
