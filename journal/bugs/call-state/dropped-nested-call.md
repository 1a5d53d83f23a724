# Later calls do not depend on a dropped, pipelined call of `with_context`

- **Found by:** a model that compared the guarantees with the code.
- **Symptom:** In `shard.with_context(&context).open().pipeline()`, the `Call` is dropped. If the host refuses `open`, or it expires,
  later calls on `shard` run without it. Only the pipelined reference reports the error. Without `with_context`, `shard` breaks.
- **Cause:** The node reads the error of such a call itself. A dropped nested call that was not pipelined is a different case: its
  drop cancels it, as in 0.2.0, and no call depends on one that the program has cancelled.
- **Failed attempt:** [Detaching the call](pipeline-with-context.md). It then ran after its deadline, or broke a reference that
  all handlers share. A client chooses that deadline, so any client could break the reference for the others.
- **Fix:** A call can name earlier calls as its prerequisites, and the host refuses it if it has dropped one. A handler's nested calls name
  the pipelined calls that it has dropped on the same reference. The refusal is an ordinary one, so gifts, detached calls and decisions need no new rule.
- **Rejected:** Keeping the later calls at the holder until the answer. That needs no change to the wire, but costs a round trip, stops the
  other handlers' calls behind them, and lets their gifts time out. Expiring the later calls before the `Decide` fails if the host has
  already been allowed to skip the call.
- **Wrong guess:** One prerequisite for each call, as a chain. Two calls in one expression are dropped together, and neither depends on the other.
- **Found by an independent test:** A handler that had read the error from the pipelined reference could never fall back to another call. That error now ends the
  dependency. A call that is still unsent is refused by its holder, since a host of 0.3.0 ignores prerequisites.
- **No feature bit:** With one, a holder could keep dependent calls from a host of 0.3.0 until the answer. That has the costs of the rejected option, during every upgrade.
- **Cost:** One byte in each call.
- **Tests:** `rpc/tests/prerequisites.rs`, and in `tests/api/deadlines.rs` `dropped_nested_call_that_was_pipelined_is_not_skipped` and
  `dropped_nested_call_that_was_pipelined_stops_only_the_later_calls_of_its_handler`.
