# Later calls do not depend on a dropped, pipelined call of `with_context`

- **Found by:** a model that compared the guarantees with the code.
- **Symptom:** In `shard.with_context(&context).open().pipeline()`, the `Call` is dropped. If the host refuses `open`, or it expires,
  later calls on `shard` run without it. Only the pipelined reference reports the error. Without `with_context`, `shard` breaks.
- **Cause:** The node reads the error of such a call itself. A dropped nested call that was not pipelined is a different case: its
  drop cancels it, as in 0.2.0, and no call depends on one that the program has cancelled.
- **Failed attempt:** [Detaching the call](pipeline-with-context.md). It then ran after its deadline, or broke a reference that
  all handlers share. A client chooses that deadline, so any client could break the reference for the others.
- **Open:** Only the later calls of the same handler should fail. They may already be at the host, which has one queue for a
  reference and its clones, so that needs a dependency between single calls in the protocol.
- **Workaround:** Await the `Call`, or `ready()` of the pipelined reference, before a call that relies on it.
- **Test:** `tests/api/deadlines.rs`: `dropped_nested_call_that_was_pipelined_is_not_skipped` is expected to fail.
