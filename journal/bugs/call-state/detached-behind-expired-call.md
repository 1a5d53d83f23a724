# A killed caller's detached call never ran behind an awaited call that had expired

- **Found by:** a model that tested suspicions from this journal on real processes.
- **Symptom:** The detached write had arrived, and was discarded at the end of the session.
- **Cause:** The host had not been told that the expired call was awaited, and so needed a `Decide`.
- **Fix:** The holder sends `Await` for each polled call that a detached one follows. An unpolled call [remains](../../decisions/handoffs/calls-of-an-ended-caller.md) (K490).
- **Cost:** One small frame for each such call.
- **Test:** `run_the_detached_call_of_an_ended_session_behind_an_awaited_call_that_has_expired`.
