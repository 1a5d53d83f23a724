# A gift waited for a call to its paused giver through a URI

- **Found by:** a model that tested suspicions from this journal on real processes.
- **Symptom:** After `ready()`, a call through the gift failed at its timeout of 20 s.
- **Cause:** Only the session of the gift's parent was interrupted.
- **Fix:** Every session with that node is, in all partitions, while the node is silent in it.
- **Cost:** An unrelated call to that giver through a URI now fails too, as one in the first session does. The host cannot spare it: the handler may await it through a
  lock, a channel or another task, and promise 4 requires that this wait ends.
- **Test:** `end_a_call_to_a_silent_giver_in_another_session`.
