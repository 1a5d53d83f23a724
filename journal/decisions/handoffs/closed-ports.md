# A closed port does not end a session

**Conclusion.** A closed port makes a peer suspect and ends waiting calls, but no confirmed reference.

A closed port on UDP and TCP used to end the session. A firewall reports the same for a live process, so a short
reload broke healthy references, and a call could start after its handoff had failed.

Ignoring the report would make a killed process cost each caller its whole timeout. Instead the first report makes
the peer suspect. Once reports have lasted 0.5 s, each refused dial ends the waiting calls and handoffs. A whole second
would exceed the 2 s bound, because a waiting node needs up to 1.3 s to see the first report.

Calls end as `OutcomeUnknown` and keep their positions, unsent ones too. `NotExecuted` for unsent calls was rejected:
it skips a call on a reference that lives on, possibly before the program has detached it.

The cost: a new call to a dead host waits for the next dial, up to 1.25 s, where it used to fail at once. The session's
state, its detached calls and the streams of a dead caller stay until their timeouts or the lease.
