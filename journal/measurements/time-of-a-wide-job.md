# Where the time of a wide job goes

**Conclusion.** With open sessions, the giver and then the recipient's one thread work in series, and the recipient has four fifths of the time. It almost never
waits for a host. Without sessions, X25519 has 56% of the recipient's time.

One assignment has references to distinct objects on 400 shards, and the worker calls each once. The giver and the worker have one core each, and the
shards share five. The machine was shared, with a load of 40 to 100 on 32 cores. The stages are from samples of all processes at 20 kHz during one job, in bins of
1 or 2 ms, which slowed the job by a quarter or more. The first column already has [groups](../decisions/handoffs/certificate-groups.md), and the second also
[gift sources](../decisions/handoffs/cores-of-a-giver.md).

| Stage, in ms | 4,000 references | With gift sources | 400 references |
|---|---|---|---|
| The giver's program, certificates and encoding | 12 | 7 | 2.5 |
| The message | Under 1 | Under 1 | Under 1, and a gap of 2 at the worker |
| The worker creates references and writes `Redeem` frames | 10 | 8 | 2.5 |
| Its program decodes them and makes calls | 7 | 8 | 1 |
| It writes the calls | 4 | 5 | 1 |
| It seals, sends and arms timers | 5 | 5 | 3 |
| It reads confirmations and replies, and converts their events | 14 | 14 | 6 |
| It waits for the last hosts | 6 | 0 | 1 |
| Its program takes the results | 5 | 4 | Under 1 |
| The hosts' CPU time, in parallel | 50 | 45 | 20 |

The limit is plain UDP with one datagram to each shard, which took 2.0 ms, and for a cold job 400 handshakes of 97 µs, which is 39 ms.

| Share of the worker's samples | Protocol | Kernel | Allocator | Copies | Symmetric cryptography | X25519 |
|---|---|---|---|---|---|---|
| 4,000 references, warm | 42% | 11% | 21% | 7% | 3% | |
| 400, warm | 32% | 28% | 12% | 3% | 6% | |
| 400, cold | 12% | 9% | 7% | 2% | 6% | 57% |

These are from the start. No source line of the protocol has more than 1.1%. A reference takes 520 bytes, its call 344 and each of two events 152, so 4,000 exceed the
2 MB of a core's second-level cache. Each of about ten passes over them takes 0.5 to 1 µs for a reference. The hottest lines are the first accesses of a pass, so we
assume cache misses; we read no hardware counters.

A [later timeline](../decisions/scheduling/cache-misses-of-a-wide-job.md) is from trace points, which do not slow the job.
