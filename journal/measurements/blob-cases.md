# Late arrivals, two blobs, kills, and what limits `toolchain.toml`

**Conclusion.** Late recipients, two blobs at once and killed schedulers cost nothing, and a restart of the host only delays the fetches. `toolchain.toml` meets its
limits with up to 96 recipients on 16 cores, and misses them with 192. A worker's CPU time follows its wake-ups, not its bytes, and links of 25 Mbit/s stay a third idle.

The runs are of 0cace30c, on 8 or 16 reserved cores of a Xeon whose other cores were overloaded. A ratio is a recipient's time over that of one copy on its link.

## Cases

These have the links of `toolchain.toml` and a tenth of its other load, on 8 cores. Each ran twice, and every fetch succeeded.

| Case | p50 | Last |
|---|---|---|
| 48 recipients, as the control | 1.20, 1.21 | 1.28, 1.26 |
| Every scheduler is killed 3 s after the first gift, for 7 s | Not scored apart from other artifacts | 1.33 (one run read) |
| Two blobs of 50 MB at once, over the time of 100 MB | 1.18, 1.21 | 1.29, 1.33 |
| Eight arrive 13 s after the first 32 (their own ratio) | 1.08, 1.06 | 1.10, 1.11 |

The next ones use `tercet host` and `tercet fetch` in a network namespace, with files in memory. Bytes are those of the loopback device, with headers. Every file equalled its source.

| 4 GB, one recipient | GB moved | Seconds |
|---|---|---|
| No fault | 4.015 | 4.9 |
| The recipient is killed at 80%, and the command repeated | 4.020, 4.017 | 5.9, 5.5 |
| The host is killed at 80%, and restarted | 4.017, 4.015 | 7.2, 5.1 |

| 100 MB, 16 recipients that share 2 Gbit/s | GB moved | Seconds |
|---|---|---|
| No fault | 1.644 to 1.646 | 6.8 to 7.3 |
| The host is killed after 2 s, and restarted 5 s later | 1.650 to 1.654 | 10.6 to 11.2 |

Earlier entries have the other goals: [5,000 workers on a fleet](fleet-with-bytes.md), and [one recipient](../decisions/blobs/one-recipient.md).
The test `small_blob_takes_one_call` covers 100 KB.

## `toolchain.toml`

Each row is one run. The limits are 1.25 and 1.4, and with faults 1.5 and 1.8.

| Recipients | Mbit/s; MB | Cores | Used by workers | p50 | p99 |
|---|---|---|---|---|---|
| 48 | 100; 100 | 8 | 6.4 | 1.20 | 1.26 |
| 96 | 100; 100 | 16 | 13.6 | 1.20 | 1.34 |
| **192, the workload** | 100; 100 | 16 | 14.1 | 1.65 | 1.92 |
| The same on an idle EPYC | 100; 100 | 32 | About all | 1.56 | 1.70 |
| **192, `toolchain-faults.toml`** | 100; 100 | 16 | | 1.46 | 1.69 |
| The same on the EPYC | 100; 100 | 32 | | 1.38 | 1.72 |
| 192 | 50; 50 | 16 | 13.4 | 1.41 | 1.57 |
| 192 | 50; 100 | 16 | 13.7 | 1.46 | 1.77 |
| The same on the EPYC | 50; 100 | 32 | 25.4 | 1.38 | 1.48 |
| 192 | 25; 50 | 16 | 13.4 | 1.56 | 1.62 |
| The same with uplinks ten times as fast | 25; 50 | 16 | 13.2 | 1.56 | 1.64 |
| 192 in racks of 16; of 32 | 25; 30 | 16 | 12.9 | 1.54; 1.56 | 1.69; 1.64 |
| 96 in racks of 16; of 8 | 25; 30 | 16 | 8.4 | 1.49; 1.46 | 1.62; 1.52 |
| 48 | 25; 30 | 16 | 4.3 | 1.43 | 1.52 |

Slower links were meant to be a control without a lack of CPU time. That guess was wrong twice.

- **They save little CPU time.** A worker uses 0.14 cores at 100 Mbit/s and 0.09 at 25. There it is switched in about 480 times a second, once for each 7 KB that
  it sends or receives. The kernel has 43% of the profile, much of it for the emulated links, and hashing, ciphers and copies have 6%. The mesh's own code has under 1%.
- **They have a worse ratio by themselves.** With idle cores, 48 recipients get 1.43 at 25 Mbit/s. The cause is unknown. The mesh's delays are constants that were chosen at 100 Mbit/s, and that blob has only 229 pieces.

Racks are not the limit: neither their size nor their uplinks change the ratio.

## What stands in the way

A piece of 128 KiB is a stream that is too short for [kernel pacing](../decisions/streams/kernel-pacing.md), so it travels in grants of 9 KB (K63), each of which wakes both ends.
[Without the scheduler](../decisions/blobs/mesh.md), the CPU time fell by a third, and larger grants left links idle. The mesh has its own windows, so a fix would let such streams
bypass the scheduler at a worker, or pace consecutive pieces as one stream. Neither was built: both change the scheduler's protection of calls, and need its whole set of stampedes again.

K78 was not attempted. Its [profile](../decisions/transport/secondary-connections.md) has 2.4 s of CPU time for a gigabyte at both ends together, so 22.5 Gbit/s needs 6.8 of the eight cores,
while the connections share one lock and one driver.
