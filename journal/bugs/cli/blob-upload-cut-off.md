# `tercet call` exited with 0 for a `$blob` that was not stored

- **Found by:** a model that tested the clients.
- **Symptom:** The method returned before it had fetched the blob, and the callee stopped at 20%. The command printed `null` and exited with
  0.
- **Cause:** The command waited until it no longer hosted the blob, which the end of the holder's session also causes. It also counted bytes
  that were only read from the file as delivered, summed over all blobs.
- **Fix:** From the method's return on, a task records whether a holder's session has ended. A lost or silent holder is a failure, unless
  each blob was sent in full and no stream was left in transfer while that holder answered.
- **Cost:** A callee that completes a fetch after its method has returned, and stops within 50 ms, can give status 5 although it has the
  blob.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `exit_with_5_while_the_callee_holds_an_unread_blob`.
