# A detached call started with a cancelled `Context`

A lead of the model that tested ordering. A detached call that had waited for `call_timeout` behind a long job was kept, but its handler
was cancelled from the start. Its nested calls were not executed, so it was skipped in effect, and later calls went ahead.

**Cause.** The default timeout counted from the call's creation, although nobody waits for a detached call.

**Fix.** A flag tells the host that the timeout is the default one. For a detached call without streams it then starts with the handler, and
the holder no longer cancels the call. A timeout that the program has set stays a fixed deadline.

A model that reviewed the fix showed the same for a detached upload, whose stream timed out in the queue. The host now reports the streams of such a
call as `Parked` until it starts, which suspends their timeouts at both ends. `Queued` would also have suspended that of an unread upload ahead of them.

**Cost.** Detached calls whose handlers each wait for their cancellation now hold their reference for one `call_timeout` each, not for one in all.

**Test.** `start_the_default_timeout_of_a_detached_call_with_its_handler` and `suspend_the_stream_timeout_of_a_detached_call_until_its_handler_starts`
