# A call that was detached just after it was sent broke its reference after a short pause

Found by a model that tested the clients. A call with a timeout of 0.5 s left in a gift's first message, and was detached 20 ms later. After a
pause of 2 s, the host dropped it in 5 to 10% of runs, and the reference broke.

**Cause.** Nothing can follow a first message until its response arrives, so the host saw the deadline before the update. A test then showed the
same after a partition: behind a running call, an overdue call was dropped before the next frame of its packet was read.

**Fix.** The host drops a call of a first message only after an update, which its caller sends at the deadline at the latest. It drops no call
while it reads that call's packet. An expired call still does not start.

**Failed attempt.** Waiting only for the handshake's confirmation. A size probe confirmed it, and the update followed on a connection: 22 of 400 were still lost.

A model that reviewed the fix found two calls that get no update: one that had timed out unsent, which blocked its reference, and one of a dead caller,
which delayed a shutdown. The host now drops both (`await_no_update_of_a_first_message_that_its_caller_will_not_send`).

**What remains.** An update that is lost or delayed beyond the deadline of a call that has arrived still breaks the reference. Nothing is skipped.

**Test.** `expire_no_call_of_a_first_message_before_its_caller_can_have_detached_it`, `keep_the_stream_of_a_detached_call_through_a_partition_that_precedes_its_handler`
