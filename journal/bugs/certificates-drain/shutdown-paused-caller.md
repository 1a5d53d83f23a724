# A drain and a shutdown discarded replies, and reported clean

**Found by** a model that tested the operator's procedures.

**Symptom.** A host stopped 1 s after its last handler had returned. A caller that was paused for 3 s, cut off for 2.5 s or
behind a slow link got `OutcomeUnknown` for calls that had run, and `is_clean()` was true.

**Cause.** `is_drained` counted calls, streams and placeholders, but not the unacknowledged bytes of the message channel.

**Fix.** A session remembers the offset after its last reply, `Resolve` or `Revoke`. During a shutdown it is busy until
that offset is acknowledged, and pings for an acknowledgement that the caller has deferred. The report counts the sessions
that still lack one.

**Rejected.** Waiting for the whole channel: the `Draining` frame to a silent, idle peer, or the refusals to a caller that
never stops, would take the whole timeout and make every such report unclean. Waiting for a suspect peer whose port is closed:
a client that exits without a shutdown would cost its host 10 s. That session is counted in the report instead.

**Cost.** One round trip in a drain or shutdown that follows a reply.

**Failed attempt.** At first the drain needed a moment at which no session had such a frame. A model that tested the change
showed that 20 callers with a round trip of 40 ms never leave one. The drain now finds its moment without a call as before,
and then waits for the replies that were sent until then.

**Tests.** `drain_until_a_reply_is_acknowledged` and the three after it in `rpc/tests/drain.rs`;
`shutdown_reports_a_reply_that_was_not_acknowledged`, `drain_waits_for_earlier_replies_but_not_for_a_gap_between_later_ones`.
