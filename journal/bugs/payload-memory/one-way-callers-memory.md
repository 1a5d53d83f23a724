# Callers that received nothing kept a host's memory full

**Found by** a model that tested the core.

**Symptom.** 700 callers behind a one-way partition each awaited 2 MB. The large calls of healthy callers waited 27 s
for memory.

**Cause.** Only a suspect caller lost the results beyond its share, and these callers' pings arrived.

**Fix.** A caller that has no connection and has acknowledged no message for 5 s loses them too. With a connection that
wait proves nothing, since messages can queue behind bulk data; a connection that carries nothing is closed.

The first version discarded them also on a host with free memory, so a cut of 8 s lost results that it had not lost before. A model that
tested the fix found that. It now applies only while the node is short of memory.

**Tests.** `discard_the_results_of_a_caller_that_receives_nothing_only_if_memory_is_short`.

**Open.** During those 5 s the host still held 1,335 MiB with a limit of 1,024. A result's size is known only once its handler has
returned, and discarding a healthy caller's result would be worse. `keep_the_first_results_of_all_sessions_within_the_limit` is
expected to fail.
