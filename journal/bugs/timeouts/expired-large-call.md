# A paused host started a large call after its deadline

Found by the models that tested ordering and recorded histories. A call of 100 KB with a timeout of 1 s waited in the socket of a
paused host while its caller was killed, and started 5 s after its deadline.

**Cause.** The host did not know whether progress restarts a call's timeout. It assumed so for every call with a channel, skipped
the check of the caller's clock, and restarted the timeout when it had read the payload.

**Fix.** A call's flags say whether progress counts. Otherwise it has the deadline of a small call, also for `Context::deadline`.
A call with streams or `call_timeout` had the same fault after a longer pause: if its packet is older than its timeout, its caller
saw no progress, so it is checked against the caller's clock too. The flag needs protocol version 5.

**Test.** `start_no_call_with_a_channel_whose_timeout_has_passed_in_the_socket_of_a_paused_host` and
`keep_the_fixed_deadline_of_a_call_whose_payload_is_delayed`
