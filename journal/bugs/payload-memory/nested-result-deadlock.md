# Running calls and their nested results waited for each other's memory

Found by a model that tested the core, with default settings. The arguments of 230 running calls filled 7/8 of a host. Each handler
awaited a large result, which got no memory, so every call timed out.

**Cause.** A result could use the reserve only on a node that held outgoing bytes. Incoming arguments and streams are also freed only
once their handlers have their results.

**Fix.** The condition is gone. The same reading showed that arguments could use the reserve only in a session that was itself sending,
although two nodes that each connect to the other send in different sessions. Arguments whose wait has stalled for 100 ms may now use it
if any session of the node is sending.

**Test.** `receive_a_result_while_the_arguments_of_running_calls_fill_the_node` and `receive_arguments_while_arguments_to_other_peers_fill_the_node`.
Two tests of waiting payloads used results, and so asserted the deadlock; they now use arguments.
