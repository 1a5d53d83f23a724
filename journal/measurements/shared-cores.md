# 6,430 processes on 32 cores

**Conclusion.** A call costs several times more when thousands of processes share the cores.

At peak on one machine, a call cost a shard about 32 us of CPU, against 1 to 9 us in the benchmarks, and the p99 rose
to 122 ms because of two bursts. The first guess was a saturated hot shard, but samples of a later run showed it at 0.62
cores at most; compilers were also using a quarter of the machine. The profile was flat: context switches 16%, `malloc` and `free` 8%, and no function
of the library above 1.3%. That pointed at cold caches, since almost every wake-up follows another process on that core.

Method: `peak.toml` with `warmup_s=8`, `duration_s=12` and no probe; one run each, beside other builds.

| Variant | `all_ready` p50, p99, ms | Call p99, ms | Cores of shards and workers |
|---|---|---|---|
| As built | 2.6, 16 | 3.9 | 19.3 |
| No address randomization | 1.5, 7.0 | 1.8 | 16.0 |
| The same, with fat LTO, one codegen unit and mimalloc without huge pages | 1.6, 7.9 | 2.2 | 16.4 |

The guess behind the second row is that branch predictors are indexed by virtual address, so that processes with one
layout share what they have learned. No counter was read to confirm that. The allocator looked like the obvious target
and gained nothing.

The launcher now turns randomization off for a run on one machine, and for its plain-socket baseline. This is a property
of the test bed, not a gain of the library: a real node does not share its cores with thousands of others.

## Variants within one run

Each node got one of several builds, and the measure is its CPU time for each wake-up.

| Variant | Change |
|---|---|
| One codegen unit; with fat LTO | -3%; -5%, for a build three times as long |
| Huge pages for the heap; for the code | -2%; -4% |
| A position-dependent executable | +2% |
| mimalloc without and with huge pages | +4%; +8% |

None was kept. A trace of 100 workers showed that about 85% of their wake-ups send a burst or receive its reply, so little
is left there either.

## Priority

When the machine is overloaded, the hottest shard gets no more of a core than any worker, and its calls time out. On 14 cores,
two alternating runs gave a job p99 of 7.4 and 5.8 s, with failures; with workers at a niceness of 10, 0.6 and 1.3 s, without.
But within one run, a job of 28 references took 4.5, 4.7 and 5.3 ms at a niceness of 0, 4 and 10. Workers now have 5.
