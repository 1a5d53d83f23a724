# A host discards the detached pipelined calls of an ended session

**Found by** a model that tested the latest fixes.

**Symptom.** A caller detached `open`, three writes on its pipelined reference, and `commit` on the first reference. Its
session ended before `open` returned. The host ran `open` and `commit`, but no write. The report of the caller's
shutdown counts the calls as interrupted.

**Cause.** `create_offers` offers no reference to an ended session, so the promise is discarded.

**Fix.** The first reference of the result resolves the promise, in whichever partition it is held. The session's end would also have
cancelled `open`, which may then return an incomplete object. So a call whose streams have all arrived, and on whose promise calls are queued, is not cancelled
until its deadline, and gets one of 100 s if it has none.

The unit test passed then, but real processes still lost the writes: a node that shuts down released both references first, which discards
the calls. It now leaves them to the end of the session (`run_the_detached_pipeline_of_a_caller_that_has_shut_down`).

**Rejected.** Cancelling it, and resolving the promise for the caller's own calls but not for its gifts: the writes would run on the incomplete object.

**Limit.** If the result is hosted by a third node, only the caller could send the writes there.

**Tests.** `run_the_detached_pipeline_of_a_caller_whose_session_has_ended` and
`cancel_the_handler_of_an_ended_session_at_once_unless_pipelined_calls_need_its_result`.
