# Three wrong answers of the command

**Found by** a model that tested the operator's tools.

**Symptom.** A `--then` call that timed out gave status 4, although the first method had run. `uri` printed a URI with
`0.0.0.0`. `top` showed a node as failed if the last of its targets had failed.

**Cause.** Only `NotExecuted` was reclassified; addresses were not checked; the last target of a node replaced the
others.

**Fix.** Any failure of `--then` gives 5, such an address is refused, and a target that has answered counts.

**Tests.** `call_a_returned_reference`, `compute_the_uri_that_the_host_publishes`,
`show_a_node_of_which_only_one_target_fails`.
