# After its own pause, a host took a healthy caller for unreachable

**Found by** a model that reviewed [the fix for idle time](idle-time-as-stall.md).

**Symptom.** A host with an unacknowledged reply was paused for 7 s. Until the next acknowledgement the caller counted as unreachable, which can discard
its large results and interrupt handlers that wait for it.

**Cause.** The wait for an acknowledgement excluded only the time since the link's next ping was due, and a responder pings after about 25 s.

**Fix.** It excludes at least the time since the node's first timer was due.

**Test.** `exclude_a_stall_of_the_node_from_its_wait_for_an_acknowledgement`.
