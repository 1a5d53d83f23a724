# `cluster` failed when all its processes got SIGTERM

Found by a model that tested the operator's tools. systemd stops a service that way; `cluster` exited with 1 in 24 of 30 stops.

**Cause.** Stopping a node failed if it had already ended, and the first failure killed the other nodes during their drain. The same
signal reaches running commands, whose exit code became their action's result.

**Fix.** A node that has ended counts as stopped, and every node is stopped before an error is reported. A supervisor that gets the signal
kills its command, and the job is assigned again.

**Tests.** `cluster_stops_after_one_of_its_processes_has_ended` and `command_that_a_service_manager_terminates_runs_again`.
