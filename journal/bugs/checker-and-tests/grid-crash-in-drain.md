# The grid passed a run in which a shard crashed during its drain

**Found by** a model that tested the operator's tools, which also gave the three leads below.

**Symptom.** A shard died of SIGABRT during a `rolling_restart`, and the verdict was a pass.

**Cause.** The node counted as down from the start of its drain, so its exit status was ignored.

**Fix.** A draining process must exit with 0, unless it has announced a planned crash. Also: a fleet's launcher exits with 1 if
one of its nodes has exited, `report` refuses the summary of another workload, and a closed pipe ends no run with a panic.

**Tests.** `crash_during_a_rolling_restart_fails_the_run`, `machine_of_a_fleet_fails_if_one_of_its_nodes_exits`,
`fleet_passes_only_with_the_output_of_every_machine`.
