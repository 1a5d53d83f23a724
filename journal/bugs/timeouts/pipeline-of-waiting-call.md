# Detached calls on a pipelined reference were discarded while its call still waited

**Found by** a model that tested the core.

**Symptom.** Behind a call of 33 s, or in a partition as long, a program pipelined `open`, and detached ten writes on its result and a
`commit`. The host ran `open` and `commit` but no write, and the shutdown was clean.

**Cause.** A detached call outlasts its timeout, but reports its outcome then. Every outcome broke the call's promise, whose release made
the host discard the calls on it.

**Fix.** If nobody awaits the call, it is still to run uncancelled, and its promise has detached calls, the promise waits for the answer or for the host's
`Overdue`. A host sends that before the reply of such a handler that has passed its deadline.

**Failed attempt.** Keeping the promise of every detached call for 100 s more. A model that tested it got `Ok` from the incomplete object that a
cancelled handler had returned. So a timeout that the program has set still breaks the promise, since that call starts cancelled.

**Tests.** `rpc/tests/pipelines.rs`
