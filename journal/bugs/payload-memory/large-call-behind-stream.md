# A large call was never sent beside a concurrent call

Found by the model that tested ordering. A call of 9 MiB waited for a concurrent call on its reference to end. Behind a quiet
stream without a timeout, it never timed out.

**Cause.** A call that exceeded a credit was sent only when none of that credit was in use. Its timeout was postponed while any
earlier call had an open channel.

**Fix.** A call of any size is sent while at most an eighth of the session's credit is in use, so a session can exceed its limit
by one message and that eighth. A waiting transfer's timeout counts from the real progress of the channels before it.

**Test.** `send_a_call_of_any_size_beside_a_concurrent_call` and
`end_a_call_that_waits_for_credit_behind_a_stream_once_that_is_quiet`
