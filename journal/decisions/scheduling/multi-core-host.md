# A host on several cores

**Conclusion.** One endpoint for all cores. Replaced by the partitions of session-ownership.

**Replaced** by the partitions of [session-ownership](../transport/session-ownership.md): one node now serves its peers on several threads, behind one identity.

## Problem

One task serves a node's UDP socket, and one mutex guards its endpoint. At the baseline, eight cores moved 4.3x the bulk
data of one, but served an instant stampede more slowly (p99 about 900 ms against 700 ms).

## Option 1: one endpoint, with work moved off its task

Eight cores; median and range of six alternating runs, each change against its parent.

| Change | Load | Before | After | Kept |
|---|---|---|---|---|
| Handshakes on spare threads (7169ee9) | stampede p99, ms | 817 (753–895) | 326 (310–342) | Yes |
| Yield instead of waking itself (8958e64) | pipelined, k calls/s | 455 (409–619) | 519 (417–637) | Yes |
| The same | fan-in, k calls/s | 66 (59–93) | 68 (60–81) | |
| `sendmmsg` on spare threads (2b896b6, removed in 102beec) | fan-in, k calls/s | 68 (60–81) on 1.2 cores | 73 (67–93) on 1.6 cores | No |
| Offload handlers by mean, not last, poll time (c2f12e3) | pipelined, k calls/s | 518 (466–534) | 579 (485–748) | Yes |

Only the first gain is outside the noise. Sending was the wrong guess: the kernel takes half of a fan-in call, so moving
sends away promised nearly 2x. But waking a thread on this virtual machine costs as much as several sends, and wake-ups
already took 27% of the multi-threaded profile.

## Option 2: sessions partitioned over threads

Sessions cannot be divided by address, as `SO_REUSEPORT` would do. A redemption needs the giver's certificate key, serial
numbers and queue, so a recipient must reach the partition of its giver. A partition therefore needs an address of its own
in certificates, which makes it the same as a `Node`. The benchmark builds this option from the public API: one node and one
single-threaded runtime for each core.

| Eight cores, five runs | One core | Option 1 | Option 2 |
|---|---|---|---|
| Fan-in, k calls/s | 103 | 73 | 809 |
| Pipelined, k calls/s | 636 | 576 | 5,840 |
| Upload, GB/s | 1.74 | 8.33 | 11.6 |
| Instant stampede p99, ms | 697 | 353 | 174 |

On one core the two options are the same code.

## Choice

Option 1 is what a `Node` does, and applications can choose option 2. The grid's shards average 625 calls/s, far below one
core's limit; their peaks are handshakes and bytes, which option 1 spreads. Option 2 multiplies a worker's sessions and
handshakes, gives one object several IDs, and leaves the balancing to the giver.

Not built: a partitioned node behind one identity and one URI. It would have to pass fences, revocations and quotas
between threads.
