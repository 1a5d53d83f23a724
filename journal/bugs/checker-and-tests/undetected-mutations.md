# Two mutations were no longer detected

**Found by** the full mutation script.

**Symptom.** `scripts/check-mutations` reported `clock-ping` and `outage-backoff` as not caught.

**Cause.** Later fixes repair the same scenarios: a giver verifies its estimate of the host's clock after 2 s of
silence, and a peer whose own data is unacknowledged probes the path.

**Fix.** The first test also has a silence of 1.6 s. For the second, 30 lengths of the outage all passed without the
rule, so a unit test now checks it. No scenario in the suites needs that rule any more.

**Tests.** `correct_the_hosts_clock_after_a_suspend_that_caused_no_suspicion` and
`retransmit_within_a_probe_interval_of_the_peers_data_during_a_backoff`.
