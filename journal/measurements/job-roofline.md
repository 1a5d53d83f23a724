# The roofline of a job

**Conclusion.** A job needs one and a half round trips and four wake-ups.

## The floor

A job needs one and a half round trips: the assignment, and then a call and its reply. It also needs four wake-ups in a
row, of the scheduler, the worker, the shard and the worker again. A first contact adds four X25519 agreements to that path.

On 112 machines with a round trip of 2.5 ms, the median job took 8.1 ms, against about 6 ms on plain sockets. Loopback could
not show why, since a round trip costs almost nothing there.

## Round trips

The grid's `delay` fault gave every pair a round trip of 40 ms, with scoring changed to include affected jobs. The floor is
then 60 ms. The runs had `peak`'s jobs, 300 workers and 100 shards, so nearly every session was new.

The median job took 102 ms: one round trip too many. With 64-byte calls it took 62 ms, also with fresh objects and giver
calls, which had been the first suspects. Jobs of one reference and fixed sizes found three causes.

| Cause | Case | Before, ms | Fix | After, ms |
|---|---|---|---|---|
| The wormhole displaced the call from the first message | Three giver calls of 250 bytes | 103 | First calls precede it | 62 |
| The call did not fit the first message | 800 bytes | 103 | Continuation datagrams | 62, up to 8,000 bytes |
| The reply exceeded three times the first message | 1,400 bytes | 103 | A consumed certificate extends the limit | 62, up to 13,000 bytes |

By the workload's sizes, the last two each affected only about a tenth of the references. But a job waits for the slowest
of several.

| Job latency, ms | p50 | p90 | p99 |
|---|---|---|---|
| Before (one run) | 102 | 103 | 106 |
| With the first two fixes | 62.5 | 103 | 143 (111 to 145) |
| With all three | 62 | 63 | 103 (81 to 103) |
| Plain sockets | 61.4 | 61.4 | 102 (66 to 102) |
| gRPC | 184 | 188 | 197 (197 to 201) |

The other rows are medians of three seeds, with about 500 jobs each. A first reply of 20, 40 or 65 KB still takes two, three
or four round trips.

## CPU time on the path

System call tracepoints gave the time from each wake-up to its first send, for jobs of one reference on a new session. These
are medians in µs of three runs with about 1,250 jobs each, on a shared virtual machine, with tracing on.

| Stage | Tercet | Plain sockets |
|---|---|---|
| The scheduler, until the assignment | 145 (139 to 149) | 66 (55 to 69) |
| The worker, until its first message | 348 (346 to 352) | 87 (81 to 93) |
| The shard, until its reply | 294 (290 to 303) | 51 (48 to 53) |
| The worker, until its answer | 158 (156 to 164) | 28 (27 to 30) |
| Three sends and wake-ups | 361 | 371 |
| Page faults, as a count | 8 | 2 |

The gap is 0.7 ms, and nine tenths of it are in the stages with a handshake. Every stage starts with cold caches: even the
plain shard needs 51 µs for one datagram. X25519 is about a sixth of the user time, and the rest of the profile is flat.
So a cold job cannot come within 1.15 times plain sockets on loopback, and by these figures can from a round trip of about 3 ms.
