# A command that killed its worker started dozens of times (K48)

- **Found by:** a model that reviewed the retries.
- **Cause:** The scheduler could not tell a worker that died under a job from one that had never started it, so both had only a time limit. The client then submitted the job again.
- **Fix:** A worker reports when a job leaves its queue. Its loss after that is an interruption, like a full disk: the job runs alone after three, and fails after five.
- **Cost:** One call for each job, beside its downloads. A job now also fails after five unrelated deaths of its workers. A scheduler of 0.4.0 refuses the call, which the worker ignores.
- **Test:** `command_that_kills_its_worker_starts_at_most_five_times`.
