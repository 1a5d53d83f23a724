# A silent giver's queued calls held up a gift for 625 ms each, or for 30 s

**Found by** a model that tested the core.

**Symptom.** A giver queued 60 calls whose handlers used its callback, passed the reference on, and was paused. If each
handler called a pipelined result of the callback, or made a detached call after an awaited one, the recipient's call
timed out. So it did behind one handler that wrote to the stream of a detached call on the callback.

**Cause.** The waits on a silent giver's callbacks are ended by a periodic scan, and new calls at once if their
reference has the scan's mark. A promise did not inherit the mark, and the search for new calls stopped at a detached
one. Nothing ended the streams of detached calls.

**Fix.** A promise inherits the mark, and the scan also visits those of unsent calls. Each call records that it was visited.

**Later.** A handler that wrote to the stream of a detached call still held up the gift. [One rule](../../decisions/handoffs/silent-giver-rule.md) has replaced the tracking of callbacks.

**Failed attempts.** Failing the streams of the detached calls that were made since the cancelled handler's start. The node cannot tell which task has made
a call, so that destroyed other clients' uploads in silence, as a model that reviewed the fix found. Failing only those whose `ByteWriter` was blocked
ended the wait after 6 s and lost nothing in silence, but could still fail another task's upload.

**Tests.** `end_the_calls_beside_detached_ones_on_the_callbacks_of_a_silent_giver_at_once`, `end_a_call_on_the_promise_of_an_unsent_call_to_a_silent_giver` and
`keep_the_detached_upload_of_another_task_to_a_silent_giver`.
