# Detached calls on a pipelined reference were discarded while its call still waited

**Found by** a model that tested the core.

**Symptom.** Behind a call of 33 s, or in a partition as long, a program pipelined `open`, and detached ten writes on its result and a
`commit`. The host ran `open` and `commit` but no write, and the shutdown was clean.

**Cause.** A detached call outlasts its timeout, but reports its outcome then. Every outcome broke the call's promise, whose release made
the host discard the calls on it.

**Fix.** If nobody awaits the call and its promise has detached calls, the promise waits for the answer. It breaks if the call has had its timeout
and the retention of 100 s to run, counted from the end of its wait. A promise without detached calls still breaks at the timeout.

**Cost.** `ready()` on such a promise waits 100 s longer for a hung handler.

**Tests.** `rpc/tests/pipelines.rs`
