# Driving the fault and leak workloads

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

## Starved runs

The first full runs shared the machine with a 6,430-process run (load average 400), and the driver was up to 55 s late.
They are void as measurements. In 50 million checked calls, the violations that the reports list (the first 1,000 of each)
were the recording error above, and calls and handoffs that ended more than 3 s after their bound. A process that gets
some CPU every second records no pause, so the checker does not extend its bounds. I attribute those to starvation,
because they never appeared in a run with enough CPU.

These runs also show that `[reissue]` amplifies overload: 33,502 reissued jobs on top of 48,065 base jobs. The workload
asks for a fixed backoff; a real scheduler needs a retry budget.
