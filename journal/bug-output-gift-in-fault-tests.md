# A test failed if its faults preceded the redemption of a gift

**Found by** CI.

**Symptom.** `job_without_a_scheduler_outlives_a_pause_of_its_worker` failed once in CI, and in 12 of 130 copies on five
busy cores.

**Cause.** It paused the shard and killed the scheduler as soon as the command had started. The worker had not always
redeemed its pipelined gift of the output, which needs its giver until then. The failing runs showed that reference
broken or unconfirmed.

**Fix.** This test and `job_outlives_its_scheduler` wait until the shard lists the worker as a holder. Their faults,
delays and assertions are unchanged.

**Tests.** Those two.
