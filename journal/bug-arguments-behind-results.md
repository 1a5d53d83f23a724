# On a full node, large arguments wait for as long as results keep arriving

**Open.** Found by a model that reviewed the fixes. With `max_buffered_bytes` at 64 MiB, a call of 4 MB waited for 22 to 39 s while 270 to 440 later
results arrived. It then succeeded.

**Cause.** Waits for memory have no order across sessions, and results may use the reserve, so the usage rarely falls to where arguments fit.

**Fix.** Not attempted. It needs one queue of waiters for all partitions, in which results still pass while the node makes no progress.

**Test.** `receive_arguments_while_later_results_keep_the_node_full` is expected to fail.
