# A call that had run was reported as refused by the caller's peer filter

Found by a model that read the code. A resumed first message ran a call, and its response was lost. The host then restarted or
ended the session, and rejected the ticket of the retransmission. If the caller's `peer_filter` had changed meanwhile, the call ended as
`NotExecuted(PeerNotAllowed)` and the reference as `Failed`.

**Cause.** The filter ran again for the full first message that replaces a resumed one, and its refusal counts as proof that nothing was sent.

**Fix.** The filter runs once for each handshake, before its first message. The other refusals were checked too: those of a host prove
nothing about the calls in a first message, and the errors about addresses occur only before it.

**Test.** `report_no_refusal_by_the_own_filter_of_a_call_that_a_resumed_first_message_has_run`.
