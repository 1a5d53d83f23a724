# On a full node, large arguments waited for as long as results kept arriving

Found by a model that reviewed the fixes. With `max_buffered_bytes` at 64 MiB, a call of 4 MB waited for 22 to 39 s while 270 to 440 later
results arrived. It then succeeded.

**Cause.** Waits for memory have no order across sessions, and results may use the reserve, so the usage rarely fell to where arguments fit.

**Fix.** The node counts the bytes of its incoming results. An argument that would fit without them may use the reserve too. If it does not
fit there, later results leave room for it. One argument at a time has that reservation. Results keep their overdraft, so they still
cannot deadlock, and they lose nothing to arguments that wait for running calls.

**Rejected.** Pausing results behind any old argument. A host that running calls have filled would then receive their results one at a time.

**Test.** `receive_arguments_while_later_results_keep_the_node_full`, `keep_the_reserve_for_results_while_arguments_wait_for_running_calls`.

**Later.** [Memory pools](../../decisions/streams/memory-pools.md) replaced this mechanism, and closed what was open between nodes of the new release.
