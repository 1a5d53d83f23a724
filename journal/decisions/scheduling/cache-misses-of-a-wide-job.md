# Cache misses of a wide job

**Conclusion.** Prefetching a session's records, and writing calls while the program still makes them, take 3 to 9% from jobs with 400 and 4,000 references, and nothing
from one with 32. Every target for wide jobs, returning peers and a giver's cores is still missed. No stage has a quarter of a job, and all run on cold caches.

All figures are from a virtual machine with 32 Intel Xeon cores and no hardware counters. It was shared, and one build's times varied by up to half between runs.
So variants were compared job by job: either one process drew a variant for each job, or the clusters of two builds took turns on the same cores.

## Timeline

Temporary trace points in the driver and the program gave these stages of the median job of 17, on open sessions, before the changes. The giver and the worker have
one core each, and 400 shards share five.

| Stage, in ms | 32 references | 400 | 4,000 |
|---|---|---|---|
| The giver's program and its call | 0.05 | 0.24 | 1.5 |
| It signs, encodes and sends | 0.16 | 0.95 | 3.0 |
| The worker wakes, reads, creates references and writes `Redeem` frames | 0.34 | 1.4 | 5.0, with the transfer on TCP |
| Its program decodes them and makes calls | 0.09 | 0.47 | 6.1 |
| It writes the calls | 0.07 | 0.41 | 3.5 |
| It seals; the kernel sends | 0.11; 0.27 | 0.76; 1.3 | 1.1; 1.7 |
| It reads the replies that are waiting | 0.1 | 1.3 | 5.1 |
| It follows the last shards, mostly idle | 0.25 | 1.4 | 2.6 |
| Its program takes the results | | | 1.1 |
| The job | 1.44 | 8.3 | 31 |
| Plain UDP | 0.39 | 1.4 | 2.0 |

A batch of up to 64 datagrams is already one `sendmmsg`, and 32 are one `recvmmsg`. The job has two datagrams for each shard: the redemption with its calls, and the
confirmation with their replies. The release and its acknowledgement follow it. No reference has a task or an armed timer.

## What each change gains

| Change | 32 | 400 | 4,000 | Kept |
|---|---|---|---|---|
| Prefetch a session, its link, keys and addresses when the partition changes to it | 3% | 7%, 10% | None to 3% | Yes |
| Beyond 32 queued references, each call or release advances the oldest | Not reached | None | 11% | Yes |
| Prefetch the next sessions of the send queue, or the next references | None | 5%, 6% | None | No: nothing beyond the first row |
| Prefetch the partition's state after a wait | None | 2% | None | No |
| Prefetch the giver's gift sources and signers | None | 2% | 1% | No; nothing on four cores either |
| Decode a list into a buffer of its length | None | 1% | 1% | Yes |
| A group creates its references together; gifts and offers reuse their buffers | Not measured alone | | | Yes |
| A thread of the blocking pool sends a burst, on a worker with two cores | | 3% | | No |
| Send 512 requests before the first read, not 256, if the receive buffer is large | | 1%, 4% | 4% | No |
| Encode long integers without a loop; call queues for one call | 53 of 48,400 instructions for the first; none for both | | | No |

Each figure compares the medians of 40 to 170 jobs a variant, and differences under 4% are within their noise. The last two rows were removed by "Send at most 256 requests in an
iteration again" and "Encode long integers byte by byte again". The other rejected rows were only trials.

| Both builds in turns, with unrelated changes in the later one; p50 in ms | Before | After |
|---|---|---|
| 32 references, one run | 1.01 | 1.00 |
| 400, three runs | 7.15, 8.70, 8.45 | 6.81, 8.40, 8.23 |
| 4,000, one run | 30.2 | 27.6 |

## What stands in the way

**Wide jobs.** The worker's thread is busy for 5.6 of 8.3 ms with 400 references, and for 23 of 31 ms with 4,000. Even if the giver and the shards overlapped with it
completely, both targets would be missed. Overlapping the giver alone could hide at most its signing, a tenth of the job, since the handler needs the whole message. A `Redeem` that
leaves before its call would add a third to the kernel's work. A reference with its call takes 48,000 instructions on three nodes, of which `memcpy` has 8%, the allocator 9%
and no function of the library 5%. With glibc's `trim_threshold`, `mmap_threshold` and `tcache_count` raised, one run took 7.4 and 26 ms instead of 10 and 30 to 37, but a library cannot set those.
What remains is a call on many references as one operation, or references that move to the worker's other partitions.

**A returning peer.** It cost a one-core host 68 to 82 µs before, and 67 to 72 µs after, in three runs of 8,000 peers in a second. In a profile of 15,000, the kernel has 31%, a third of it
for waking the peers on loopback. The allocator has 11%, B-trees about 6%, copies 5%, and all hashes and ciphers about 8%. The erasures of the stack have at most 1.3%: their
123,000 instructions are Valgrind's count of `rep stosb`. A session takes five datagrams: the first message, the response with the reply, the release, its acknowledgement, and the close.
That acknowledgement could be deferred for only 3 s, and the close follows after 10.

**`peak` with known pairs**, before the changes, one run each:

| Share of its nodes and rates | Job p50, ms | Job p99, ms | Cores |
|---|---|---|---|
| A half, on 16 cores: Tercet; plain sockets | 1.50; 0.66 | 8.96; 4.54 | 7.6; 4.7 |
| A quarter, on 8 cores | 1.14; 0.48 | 4.48; 1.50 | 3.7; 2.4 |

The ratios are 2.3 to 2.4, 2.0 to 3.0 and 1.5 to 1.6; the targets are 2, 2 and 1.2. Compilers shared the cores in the first row. In the second, the median delivery took 0.36 ms against 0.12, the
handshake 0.26, and the host's queue 0.14. Tercet had 4,700 samples in the kernel and 13,100 in user space, and plain sockets 6,200 and 6,900. No function of the library has 1.5%. Each wake-up
runs in [a cold process](cold-wake-ups.md), so we assume that the size of the code sets the time.

**A giver's cores.** With 32 gifts for each of 600 workers and 100 shards, one core made 766,000 (706,000–818,000) handoffs a second, and four 1,190,000 (1,120,000–1,253,000). A handoff costs
1.3 µs on one core and 2.7 on four, so full cores would give 2.0 times. Waiting for locks has about a tenth of the samples. Each gift also writes to its handle, its source and its signer from
up to two threads, and a source for each partition would avoid that. Signing in the calling task, before the lock, made 754,000 (715,000–829,000) against 1,178,000 (987,000–1,223,000). It takes
the partition's lock once more to find the recipient, and one thread frees what another has allocated. "Sign a message's gifts under its partition's lock again" removed it.

**50,000 peers.** On a four-core shard, X25519 has 38% of the samples and the kernel 23%. The shard deferred 47,000 of the peers, and each took 11.3 datagrams instead of 4. For one core that sends 50,000 assignments,
the reply's p99 was 0.87 s under the profiler. The kernel has 52% of its samples, and 32% are in `_raw_spin_unlock_irqrestore`, which we attribute to waking the workers on loopback.

**Persistent references.** A token takes 5,150 instructions, which is 11% of a reference with its call in a message of 32, and so still about 17% without calls. Its cipher has about 1,000,
the packet's cipher 660 for its bytes, integers 770 and three allocations 730. Only a token format that omits what a session's tokens share would halve that.
