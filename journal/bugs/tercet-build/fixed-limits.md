# A failure at one worker's limit on descriptors or stack was cached (K44)

- **Found by:** the model that made [an earlier fix](hidden-refusal.md).
- **Symptom:** `paste` of 300 files failed in silence on a worker with `ulimit -n 200`, and its empty output was cached.
- **Cause:** A command inherited its worker's limits, at which the kernel counts no refusal.
- **Fix:** Every command gets the same soft and hard limits. A worker whose hard limit prevents that caches nothing.
- **Cost:** A command cannot have over 16,384 descriptors. A higher value would stop the caching on machines with a hard limit of 20,000, and 4,096 would break more commands.
- **Tests:** `command_that_hides_a_lack_of_descriptors_reports_a_lack_of_resources`, `command_has_the_same_limits_on_every_worker`.
- **Still open:** A refused allocation beyond the machine's memory, and a brief burst of forks. The kernel's count of forks would bound such a burst, but it covers the whole machine, so a busy
  worker with a low `ulimit -u` would cache nothing. That was not built. A control group counts both kinds of refusal.
