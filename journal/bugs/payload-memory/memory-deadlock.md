# Large payloads waited for each other's memory

**Found by** models that tested the operator's tools: first with a low limit, then with the defaults.

**Symptom.** With `max_buffered_bytes` at 32 MiB on both nodes, two calls with 10 MB of argument and of result stopped for 30 s. With the defaults,
33 nodes that had built results of 16 MB for each other during a short partition stopped too, and then lost half of those results.

**Cause.** What a node sends and what it receives draw on one account. Each node's outgoing payloads left no room for an incoming one, and were
freed only once a peer that was equally full had received them.

**Fix.** A complete result leaves the account at once, so results are where the cycle is safe to break. Each session's first result may use three quarters of the reserve. Beyond that the node receives one result at a time, from a peer that is not suspect.

**Failed attempt.** Only using the reserve, and not counting the session's own outgoing bytes. Results exist before they are charged, so they can
fill the whole limit.

**Arguments in both directions** deadlocked too, as a model that reviewed the fix showed. They stay in the account until they have run, so they
get no overdraft, but a node that is sending may receive them out of the reserve. If even that does not fit, a call fails after
its timeout with an error that names the limit. `receive_arguments_that_do_not_fit_beside_those_to_the_same_peer` is expected to fail.

**No design removes both limits.** A sender keeps a payload until it is delivered, and a receiver needs all of it at once. If two nodes
each hold 600 KB for the other under a limit of 1 MiB, either one exceeds the limit or a call fails; refusing the calls at their start would
also refuse every lone call of that size. An argument has not run, so its call fails. A result exists before the node can refuse it, and
failing it loses the outcome of a call that ran. So a node that its own results have filled exceeds `max_buffered_bytes` by one incoming result.

**Tests.** `receive_a_result_while_arguments_wait_for_the_memory_that_it_holds` and
`receive_one_result_at_a_time_while_outgoing_results_fill_the_node` in `stream/tests/waiting.rs`.

**Later.** [Memory pools](../../decisions/streams/memory-pools.md) replaced this mechanism, and closed what was open between nodes of the new release.
