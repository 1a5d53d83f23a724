# The gift of a pipelined reference failed at the callee's peer filter

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** A directory refused workers, and returned a shard's reference. The gift failed with `PeerRefused`, although the shard accepted the worker.
- **Cause:** The worker first sent its calls to the directory, and a refused handshake [proves nothing](../../decisions/handoffs/lying-givers.md) about another copy of it.
- **Fix:** A host with a filter sends `HasPeerFilter`, and its holders issue no certificate for a promise of that host.
- **Cost:** The recipient of such a gift waits for its giver's `Resolve`. A giver of 0.4.0 skips the new frame, and keeps the defect.
- **Test:** `send_the_recipient_of_a_promise_to_no_callee_that_may_refuse_it`.
