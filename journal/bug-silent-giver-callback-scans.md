# A silent giver's queued calls held up a gift for 625 ms each, or for 30 s

**Found by** a model that tested the core.

**Symptom.** A giver queued 60 calls whose handlers used its callback, passed the reference on, and was paused. If each
handler called a pipelined result of the callback, or made a detached call after an awaited one, the recipient's call
timed out. So it did behind one handler that wrote to the stream of a detached call on the callback.

**Cause.** The waits on a silent giver's callbacks are ended by a periodic scan, and new calls at once if their
reference has the scan's mark. A promise did not inherit the mark, and the search for new calls stopped at a detached
one. Nothing ended the streams of detached calls.

**Fix.** A promise inherits the mark, and the scan also visits those of unsent calls. Each call records that it was visited. When a handler is cancelled, the
streams of the detached calls that were made since its start fail. Failing those of all detached calls was rejected: it
would lose the upload of a handler that has reported success, for a pause of 5 s. Each handler that waits in this way
still costs the gift 5 s, like one that only computes.

A model that reviewed the fix found that it also destroyed the detached uploads of other clients' handlers, in silence. The node cannot tell which
handler has made a call. So a stream now fails only while its `ByteWriter` is blocked, which then gets the error. A handler that feeds such a stream
through a channel of its own is only cancelled, so `end_the_wait_of_a_handler_that_feeds_a_detached_upload_through_its_own_channel` is expected to fail.
`keep_a_detached_upload_to_a_silent_giver_unless_a_writer_learns_of_its_failure` tests the rule.

**Tests.** `end_the_calls_beside_detached_ones_on_the_callbacks_of_a_silent_giver_at_once`,
`end_a_call_on_the_promise_of_an_unsent_call_to_a_silent_giver` and
`fail_only_the_detached_uploads_to_a_silent_giver_whose_handler_is_cancelled`.
