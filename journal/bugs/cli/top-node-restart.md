# `tercet top` with one target ended at that node's restart

- **Found by:** a model that tested the clients.
- **Symptom:** The command exited with 4 although the node answered again.
- **Cause:** Only a fleet tolerated a failed sample.
- **Fix:** One node and a fleet share the update, which fails only if no target has ever answered. A sample that finds its reference broken
  connects again at once.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `follow_a_node_across_its_restart_in_top`.
