# What write-through, kernel pacing and classes gained on an idle machine

**Conclusion.** A full link of 1 Gbit/s takes 3.0 CPU seconds a gigabyte instead of 7.8, and one stream reaches 81% of its control instead of 63%. A stampede of downloads, short streams and the tail of `gigabytes.toml` still miss their targets.

All runs are from virtual machines with 32 AMD EPYC cores that ran nothing else, with seeds that had chosen no constant.

## Transfers

Medians and ranges of three alternating runs of 37435fa3 and 13e9c898. The control is AES-GCM on TCP, in the same run as 13e9c898. The machine's speed varied by a third, and one run of 37435fa3 waited 259 s for the host's cores.
Both mechanisms are in the later commit. Pacing applies only to rows with a link; [write-through](../decisions/streams/write-through.md) and [pacing](../decisions/streams/kernel-pacing.md) have runs of single changes.

| | Before | After | Control | Target |
|---|---|---|---|---|
| One stream, share of its own run's control | 63% (49–71) | 81% (74–104) | 1.29 GB/s | |
| Four streams | 90% (90–93) | 95% (95–107) | 3.4 GB/s | 80%: met |
| `save` | 109% (93–150) | 92% (88–98) | 0.94 GB/s | 140% |
| Upload of a fresh file, which is read twice | 61% (61–67) | 76% (58–79) | 1.37 GB/s | 90% if immutable |
| 1,000 downloads at 1 Gbit/s: CPU s/GB | 7.8 (6.8–9.7) | 3.0 (2.3–3.1) | 3.6 (3.2–3.8); 2.7 (1.6–2.7) in the other runs | Twice the control: met |
| The slowest 1 MB probe, ms | 87 (66–194) | 90 (81–100) | 5,010 | 100: met |
| Handoff p99, ms | 6.9 (6.7–18) | 6.2 (5.7–8.1) | 138 | 7: met |
| Link use at 25 Gbit/s | 67% (53–73) | 68% (68–73) | 81% (79–91) | 90% |
| Mesh makespan, over the control | 1.39 (1.24–1.53) | 1.22 (1.19–1.28) | 8.0 s | 1.1 |
| Shard µs for 16 KB | 66 (62–84) | 85 (69–88) | 39 (32–42) | Twice the control |
| For 100 KB | 170 (136–190) | 180 (147–215) | 91 (67–96) | |
| `stampede-download.toml`: last transfer, s | 30.7 (25.7–32.8) | 25.4 (23.6–27.0) | Plain TCP 10.4, 13.0 | 1.5 times |
| First result p99, ms; runs that pass | 229 (101–426); 0 | 36 (34–205); 2 | | 40 |

Short streams became dearer relative to their control: 2.1 to 2.2 times instead of 1.7 to 1.9 for 16 KB, and 2.0 to 2.2 instead of 1.6 to 2.0 for 100 KB. That is not traced. Their instructions rose by 2.7%.
Since 37435fa3, a call takes 2.8% more instructions and a handoff 6.1%, also on a node without classes or a state directory. We did not separate the features' shares.

## Where the time goes

Single runs at 5d29edb4 with seed 521. `gigabytes.toml` was scored for 45 s and drained for 25; `peak.toml` for 35 s, with `known_pair_share = 1` and no probe. Times are p50; p99 in ms.

| | `gigabytes` | Without classes | Plain sockets | `peak` | Plain sockets |
|---|---|---|---|---|---|
| Job | 1.71; 11.0 | 1.74; 10.1 | 0.88; 11.3 | 1.60; 4.67 | 0.74; 2.53 |
| Its limit, two unloaded round trips | 0.05; 0.11 | | | 0.03; 0.20 | |
| Delivery | 0.36; 4.35 | 0.36; 4.48 | 0.13; 4.16 | 0.44; 1.36 | 0.14; 0.79 |
| Handshake | 0; 4.86 | 0; 4.74 | | 0.40; 1.66 | |
| Network | 0.23; 5.95 | 0.22; 5.70 | 0.40; 8.58 | 0; 0.59 | 0.24; 1.44 |
| Host's queue | 0.16; 1.98 | 0.16; 1.86 | | 0.20; 1.38 | |
| Call p99 | 12.2 | 11.9 | 10.0 | 2.4 | 2.2 |
| Artifact slowdown | 1.03; 15.3 | 1.02; 15.7 | 0.93; 11.8 | 0.45; 2.6 | 0.24; 1.3 |
| Its p99 in the interactive class | 11.0 | | 9.3 | | |
| Shards: computing; kernel; waiting for a core; idle | 15%; 11%; 5%; 69% | 14%; 11%; 6%; 69% | 3%; 11%; 5%; 81% | 1.3%; 0.7%; 0.9%; 97% | 0.5%; 0.9%; 0.6%; 98% |
| Cores of all nodes | 6.6 | 6.6 | 3.6 | 19.1 | 14.0 |

In `gigabytes`, the slowest jobs wait in the queues of links, most at the hottest shard. Artifacts under 100 KB have the worst slowdown, 17.6 at p99. Classes cannot meet their limit of 3 while up to
four transfers are left to TCP (K125). With classes, one artifact did not succeed; the shortened drain is the probable cause, since the longest take 40 s.
`peak` is at 2.2, 1.8 and 1.36 times plain sockets' p50, p99 and cores; the targets are 2, 2 and 1.2.
