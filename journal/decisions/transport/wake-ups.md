# Wake-ups of a sparse session

**Conclusion.** Prompt acknowledgements. Replaced by deferred-acks.

**Replaced** by [deferred-acks](deferred-acks.md): the acknowledgement of a reply now waits for the next call.

**Problem.** At peak a reference sees a burst about every 150 ms, and a burst cost its worker 330 us of CPU. `strace` showed
four to six wake-ups where two suffice: a retransmission timer stayed armed after the reply, and the delayed acknowledgement
waited 15 ms for data that never came.

**Method.** A fifth of `peak.toml` (1,286 processes) for 13 s under `perf stat`, one run each, beside other load. Context
switches are nearly independent of that load; the other columns are not.

| Change, cumulative | Context switches | Cores of workers and shards | Call p99, ms |
|---|---|---|---|
| Before | 562,000 | 4.43 | 2.14 |
| Cancel the timer when nothing is in flight | 500,000 | 4.46 | 1.84 |
| Acknowledge at once after a silence | 433,000 | 3.93 | 1.47 |

A new session still delays its acknowledgements, because on a worker with 25 new shards they would compete with handshakes.

**Tried and dropped.**

| Idea | Result |
|---|---|
| Stop glibc from trimming its heap | 6% fewer page faults, the same CPU |
| mimalloc, with transparent huge pages | 15 MiB a process instead of 2, and a call p99 of 10 to 16 ms |
| Fat LTO and one codegen unit | About 8% less CPU, for a build of 4.5 minutes instead of 1 |
| Workers at nice 10, so that they do not preempt shards | Job p99 7.4 ms against 7.1 at full peak |

**What remains.** The p99 job has about 28 references, and its worker spends 1.9 ms in X25519 and about 1.5 ms waking shards,
on one thread. Running an initiator's handshakes on other threads, or resuming sessions, would attack that; neither was tried.
See also [shared-cores.md](../../measurements/shared-cores.md).
