# Two fleet workloads fail on one machine

**Found by** the fleet workloads.

**Symptom.** With 6,430 processes on 32 cores, one run each. `fleet/restarts.toml` had two `StalledGift` violations in
39 million calls: no call through a confirmed gift started within 5 s. It failed 0.14% of the unaffected calls and one
job, and took 8.4 s to recover. `fleet/machine-failures.toml`, with its faults aimed at 5.4% of the processes, failed no
unaffected call and had no violation, but missed its job p99 and did not recover from the power loss before the run
ended. `fleet/outages.toml` passed.

**First guess.** All 400 shards restart within 80 s on the cores that also serve the load, which may starve nodes. At
a tenth of the size there was no violation. Release 0.2.0 was not run for comparison.

At a quarter of the size on 8 cores, with a restart every 0.4 s, releases 0.3.0 and 0.4.0 each had no violation and failed no unaffected call in 4.5
million, in one run each. Each failed one job. Since 0.3.0 does not show the defect at that size, this does not show that it is gone.

At full size on an idle machine, one run of 5d29edb4 failed 0.02% of unrelated calls, and no handoff or guarantee. The nodes used 26 of 32 cores, and three quarters of the slowest handshakes were with one shard.
With planned restarts of persistent objects, as in `deploy.toml`, no call failed in five runs.

**Cause of the failed calls (K24).** The repeated jobs exhaust the machine. A drain cuts off every job that outlasts it, and the scheduler starts that job again from its
beginning, which adds 16% to 22% to the run's calls and 24% to 30% to its gifts. Once the cores are saturated, the kernel gives the hottest shard no more time than any other runnable process. Its calls wait for
seconds, and it refuses some as `Overloaded`. Those count as unrelated: in the two runs whose logs were read, all refusals came from one shard, 11 to 32 s after its own restart, as the rollout ended.

The runs below are `fleet/restarts.toml` at 0cace30c with 1,000 workers, 100 shards, 8 schedulers, 10,000 handoffs a minute, 60,000 calls and 75 artifacts a second, a restart every 0.3 s, and 45 scored seconds.
`shard_zipf = 1.3` gives the hottest shard about the call rate that it has at full size. On four cores, the nodes use 3.3 to 3.6, a little more than the 26 of 32 of the full-size run.

| Variant | Seeds | Failed unrelated calls | Their p99, ms | All calls, millions |
|---|---|---|---|---|
| No restart, 4 cores | 12, 13, 14 | 0, 0, 0 | 14, 8, 9 | 3.18, 3.16, 3.16 |
| Restarts, on 4 other cores at the same time | 12, 13, 14 | 0.13%, 0.16%, 0.17% | 4,391; 4,653; 8,651 | 3.89, 3.68, 3.83 |
| Restarts, repeated beside 0.3.0 | 12, 13 | 0.17%, 0.65% | 4,522; 7,864 | 3.83, 3.52 |
| Restarts, 0.3.0 | 12, 13, 14 | 0.20%, 0.09%, 0 | 4,162; 3,408; 5,898 | 3.95, 3.64, 4.00 |
| Restarts with `reissue.attempts = 0`, which halves the repeated calls | 14 | 0 | 24 | 3.16 |
| Restarts, 8 cores, 1,500 workers | 12 | 0 | 11 | 4.48 in 50 s |
| No restart; restarts, on 3 cores (void: the driver was late) | 12 | 6.4%; 8.9% | Over 1% fail | 3.01; 3.38 |

The runs on four cores with restarts show the full-size symptoms: no unrelated handoff failed, most of the slowest jobs used one shard, and seed 14 had six `StalledGift` violations. The full-size run was not repeated,
so its cause is inferred from these symptoms. Release 0.3.0 saturates in the same way. It failed fewer calls in two of three seeds, but one seed of 0.4.0 varies fourfold between runs, so that shows no difference.

Two other guesses were wrong. A revocation could have failed the calls in progress on a job's healthy shards, and the expiry of an old session could have broken a new one's references. A run of the whole 115 s with all 400 shards,
30 schedulers and 40,000 handoffs a minute, but with 1,000 workers and a tenth of the calls, failed none of 1.9 million unrelated calls. It missed only the limit on scheduler bytes, with 1,731 a handoff.

**Fix.** None in the library: a host that lacks CPU time must refuse or delay calls. Leave spare CPU time for the repeated jobs, or use planned restarts of persistent objects, which repeat no job.
The misses of `fleet/machine-failures.toml` were not examined.

**Tests.** None.
