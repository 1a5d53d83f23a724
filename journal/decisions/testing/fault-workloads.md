# Driving the fault and leak workloads

**Conclusion.** Open-loop load follows from the seed, and continues while nodes die.

The load driver in `crates/tercet-grid/src/node/` must offer a seeded open-loop load from thousands of processes, keep
going while nodes die, and misbehave convincingly. A driver that fails at the last two makes a run pass for the wrong
reason. All runs were on one 32-core virtual machine, shared with compilers and other runs unless stated.

## The schedule

Bursts and artifacts are Poisson over the whole grid, each on a uniformly drawn reference of a running job.

| Option | Cost | Chosen |
|---|---|---|
| Every process draws the global sequence and keeps its share | About 5 million bursts for each of 6,430 processes at peak (computed, not built) | No |
| A constant rate for each reference, from the expected number of references | Nothing, but the total follows the heavy-tailed job population, and a handoff burst would raise the call rate too (not built) | No |
| One pass over all assignments gives the rate for each reference in each 100 ms; a worker draws a job's work from its ID | A 22 KB table at peak | Yes |

A job's calls count from its arrival on the worker's clock, so machines need no common clock. The delay of the
assignment itself is in `all_ready`.

A scheduler fetches the long-lived objects that its schedule names before the run. Fresh objects are created at the
scheduled time by a pipelined call, so their extra round trip is in the headline latency.

## What the runs found

| Symptom | Cause | Change | Result |
|---|---|---|---|
| After `swap_addresses`, handoffs of the two shards failed for about 40 s: `handoff_success` 0.9933, `recovery_s` 20.5 | I assumed that any restart resets old sessions. The node that now has the address cannot compute the other's reset token, so the session stays silent for a lease. | The scheduler looks the address up again when a health check times out | `handoff_success` 1, recovery in 2.75 s |
| `ResultAfterFailedHandoff`, 54 of the first 1,000 violations of a CPU-starved run | The confirmation, results and a revocation arrived in one batch. `ready()` then returns the error, and the driver recorded a failed handoff. | For the three errors that also break a confirmed reference, the driver waits for its calls and records a confirmation if one has a result. Other errors are recorded as before. | Not seen again |
| `reclaim_s` 53.7 with `kill_giver` aimed at workers | Only schedulers checked the trigger, so the workers never died and their later death was dated wrongly | Onward gifts check it too | 14 s on six seeds, with a 10 s lease |
| `ignore_replies` looked harmless | It sent datagrams, which stop at the first unacknowledged window: 218 of 10,948 calls ran | It writes to TCP, with its timers frozen | 10,894 of 10,920 ran. The largest shard of `leak.toml` went from 32 to 55 MiB (the call rate also differed). |
| Schedulers grew by 0.45 MiB a minute for 12 minutes | Each of 35,000 long-lived references kept two empty call queues after its first call | The library frees the queues of an idle reference | 0.5 MiB in the first 8 minutes, against 4.6 |
| A profile of the bulk probe | Both sides generate and hash the same payload, and the generator took 15% of all CPU, which pulls the ratio toward 1 | See below | |

Payload generators, on one core: wyrand 6 GB/s; 8 lanes of three-shift xorshift 15 GB/s; 16 lanes of two-shift xorshift
28 GB/s. Neither gzip nor xz shrinks the output of the last, which the driver uses.

## A paused shard recovered too slowly

The first full `faults.toml` run with enough CPU (seed 7) missed three limits: `all_ready_p99` 53 ms, `call_success`
0.99984 and `recovery_s`. At a sixth of the call rate it had passed. After its 12 s pause the hottest shard needed 9 s for
its backlog, while 11,000 new calls arrived each second.

I first suspected stuck sessions, because seven references failed every call for the rest of their jobs. They had timed
out once during the backlog, which got their jobs reissued and the references revoked. The driver now moves the work of a
revoked reference to the reissued job, as it already did for the job's other references. Work on a reference that broke
for any other reason still counts as failed.

The shard's history showed the real cause: each reference ran one call in 40 to 50 ms, so every reply cost a packet and
the wake-up of a worker (30% of the shard's CPU). My first change, a longer dispatch slice, did almost nothing. Reissues
send revocations, and the host confirmed one only when it had no event queued. Until then the driver dispatched one call
at a time. **A busy host postponed revocations indefinitely**, which no check had noticed, because `revoke` has no time bound.

One 12 s pause of the two hottest shards, on a busy machine:

| Version | Calls/s during the backlog | Time until the backlog is gone | `all_ready_p99` of the run |
|---|---|---|---|
| Before (two runs) | not measured | about 10 s, 8 s | 1,573 ms, 532 ms |
| The slice grows by 25 us for each reply of a round (three runs) | 19,000 to 28,000 (one run) | over 10 s, 7 s, 9 s | 2,720 ms, 295 ms, 778 ms |
| A revocation waits only for earlier events (one run) | 31,000 to 40,000 | 4.5 s | 10.6 ms |
| Both (one run) | 46,000 to 58,000 | 3.5 s | 11.6 ms |

## Paused workers and `reclaim_s`

The first full `leak.toml` run with enough CPU had `reclaim_s` 133 (limit 95) for 15 objects. The six that I traced
belonged to `pause` workers. Assignments queue during a pause, so the next pause began at once in 168 of 293 cases. Such
a worker ran for a few milliseconds: long enough to renew its lease and record a release, but not to deliver the overdue
calls that the release must follow. The host must keep the object for those calls, so I changed the behavior and not the library.

| Behavior | Time stopped | `reclaim_s` |
|---|---|---|
| A pause can follow the last at once | 90% | 133 |
| Assignments that queued during a pause do not count | Not run: a review rejected it as less strict, since it drops about half of the pauses | |
| Every assignment counts, and the worker runs for 1 s between pauses | 94% (a small run with only this behavior) | 30 in that run; see below for the full one |

The limit remains: a holder that renews its lease and does nothing else keeps its objects, like one that never releases them.

## Starved runs

The first full runs shared the machine with a 6,430-process run (load average 400), and the driver was up to 55 s late.
They are void as measurements. In 50 million checked calls, the violations that the reports list (the first 1,000 of each)
were the recording error above, and calls and handoffs that ended more than 3 s after their bound. A process that gets
some CPU every second records no pause, so the checker does not extend its bounds. I attribute those to starvation,
because they never appeared in a run with enough CPU.

These runs also show that `[reissue]` amplifies overload: 33,502 reissued jobs on top of 48,065 base jobs. The workload
asks for a fixed backoff; a real scheduler needs a retry budget.

## Full runs

The seeds were chosen before any run. Each run had a raised scheduling weight (autogroup nice -15). None had a violation,
and in each `handoff_success` and `call_success` were 1, as was `survivor_call_success` in `faults.toml`.

| Workload and seed | Other load | Calls checked | `all_ready_p99` (limit), ms | Other limits | Verdict |
|---|---|---|---|---|---|
| `leak` 41 | Other grid runs, the simulator | 32.2 million | 9.09 (10.7) | `reclaim_s` 70, `memory_growth_ratio` 1.00 | pass |
| `faults` 51 | `leak`, the simulator, benchmarks | 20.8 million | 11.3 (10.9) | `recovery_s` missed | **fail** |
| `faults` 151 | `leak`; the simulator at first | 20.3 million | 60.9 (10.9) | `recovery_s` missed | **fail** |
| `faults` 251 | None after the first minute | 20.5 million | 7.49 (11.7) | `recovery_s` 1.23 | pass |
| `faults` 151, repeated | A CI run | 20.3 million | 17.7 (11.8) | `recovery_s` missed | **fail** |
| `faults` 151, alone | The end of a small run | 20.3 million | 5.18 (10.6) | `recovery_s` 1.2 | pass |
| `faults` 51, alone | None | 20.8 million | 5.44 (10.6) | `recovery_s` 1.35 | pass |

The first four ran at commit 2e19762, the fifth at 1065618, and the last two at ace6c57 with the default scheduling weight.

The last two runs tested whether contention for the CPU caused the misses. Every run with the machine to itself passed,
and every `faults` run beside heavy load failed, although the commits differ too. `recovery_s` needs 10 s within the latency limit, so it fails whenever the background p99 is
near that limit. Still unexplained:

- The first run of seed 151 was slow from 214 s to 262 s, on many shards, and used up to 12 cores in place of 7. I know of no
  other heavy load at that time.
- During the `lossy` fault, the p99 of the affected jobs was either about 100 ms or 6 to 10 s, in different runs of the same
  seed. Every slow case was on a loaded machine, so the user-space forwarder may fall behind.

A shard's resident memory stays near its peak after the load moves away. The mean over the shards of `leak.toml` rose from
22 MiB in the sixth minute to 30 MiB at the end, while the largest stayed near 55 MiB.
