# A worker took its own pause for a stalled disk, and a test's faults could precede a redemption

**Found by** CI.

**Symptom.** `job_without_a_scheduler_outlives_a_pause_of_its_worker` failed once in CI, and in 3 of 80 copies on four
busy cores.

**Cause.** There were two. (1) The test paused the shard and killed the scheduler as soon as the command had started,
when the worker had not always redeemed its pipelined gift of the output. With only that corrected, 2 of 80 copies still
failed. (2) A worker probes its disk every 100 ms. If a pause of over 15 s began during a probe, the probe timed out and
the job was interrupted.

**Fix.** (1) This test and `job_outlives_its_scheduler` wait until the shard lists the worker as a holder; their faults,
delays and assertions are unchanged. (2) A probe's timeout counts in steps of 1 s, of which a pause uses one.
Afterwards 1 of 160 copies failed on four cores, for a cause that was not traced. With 130 at once, starved nodes suspect each other.

**Tests.** Those two, and `pause_of_the_process_is_no_stall`.
