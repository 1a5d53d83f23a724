# A host that resumed from a pause timed out the detached uploads of healthy callers

**Found by** a model that tested the core.

**Symptom.** After SIGSTOP for 33 s, 4 to 7 of 12 handlers got a timeout from their uploads, whose senders were still
waiting.

**Cause.** A stall of the node extended the timers of its links, but not those of its streams. An upload survived only
if its next bytes were read before its timer.

**Fix.** The stall's lower bound is added to the timeout of each upload that a handler reads. Payloads and unread
streams are not extended, since their times are also the deadlines of calls that have not started.

**Tests.** `keep_a_detached_upload_through_a_pause_of_its_reader`.
