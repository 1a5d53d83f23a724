# A host discards the detached pipelined calls of an ended session

**Found by** a model that tested the latest fixes.

**Symptom.** A caller detached `open`, three writes on its pipelined reference, and `commit` on the first reference. Its
session ended before `open` returned. The host ran `open` and `commit`, but no write. The report of the caller's
shutdown counts the calls as interrupted.

**Cause.** `create_offers` offers no reference to an ended session, so the promise is discarded.

**Fix.** Not attempted; it was found too late to be tested. A fix must still keep the incomplete object of a cancelled
handler from the recipients of the promise's gifts.

**Tests.** `run_the_detached_pipeline_of_a_caller_whose_session_has_ended` is expected to fail.
