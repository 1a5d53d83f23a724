# A command that kills its worker starts dozens of times

Suspected by a model that reviewed [second-outage](second-outage.md). Under `cluster`, a command that killed its worker at once started 90 times in 126 s,
and one that did so after 6 s started 40 times in 282 s. Both actions then failed with `UNAVAILABLE`. Each start also restarts that worker's other commands.

**Cause.** The scheduler repeats a job for 30 s after a worker's death, with up to five new periods, and the client submits the job four times.

**Open.** The scheduler sees the same whether the command or something else has killed the worker, and does not know whether the command had started. A limit of five deaths would fail
healthy actions during a series of restarts, before their 30 s of retries. No result is wrong, and the repetitions end.

**Test.** `command_that_kills_its_worker_starts_at_most_five_times` is expected to fail.
