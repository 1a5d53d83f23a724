# `commit` ran without the detached writes that were pipelined to a third node

- **Found by:** a model that tested suspicions from this journal on real processes.
- **Symptom:** A caller detached `open`, three writes on its pipelined reference and `commit`, and was killed or shut down. `commit` ran, and no write did.
- **Cause:** Only the caller can send the writes to the third node, and the callee did not wait for that.
- **Fix:** [Later calls wait for the recall](../../decisions/handoffs/calls-of-an-ended-caller.md).
- **Cost:** Such a later call waits for a round trip to its caller and for the handoff to the third node, up to `handoff_timeout` if that is unreachable.
- **Test:** `rpc/tests/recalls.rs`.
