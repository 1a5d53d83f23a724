# Two fleet workloads fail on one machine

**Found by** the fleet workloads.

**Symptom.** With 6,430 processes on 32 cores, one run each. `fleet/restarts.toml` had two `StalledGift` violations in
39 million calls: no call through a confirmed gift started within 5 s. It failed 0.14% of the unaffected calls and one
job, and took 8.4 s to recover. `fleet/machine-failures.toml`, with its faults aimed at 5.4% of the processes, failed no
unaffected call and had no violation, but missed its job p99 and did not recover from the power loss before the run
ended. `fleet/outages.toml` passed.

**Cause.** Unknown. All 400 shards restart within 80 s on the cores that also serve the load, which may starve nodes. At
a tenth of the size there was no violation. Release 0.2.0 was not run for comparison.

At a quarter of the size on 8 cores, with a restart every 0.4 s, releases 0.3.0 and 0.4.0 each had no violation and failed no unaffected call in 4.5
million, in one run each. Each failed one job. Since 0.3.0 does not show the defect at that size, this does not show that it is gone.

At full size on an idle machine, one run of 5d29edb4 failed 0.02% of unrelated calls, and no handoff or guarantee. The nodes used 26 of 32 cores, and three quarters of the slowest handshakes were with one shard.
With planned restarts of persistent objects, as in `deploy.toml`, no call failed in five runs.

**Fix.** Not attempted.

**Tests.** None.
