# A call outlasted its timeout while another transfer of its session was queued

**Found by** a model that tested the transport.

**Symptom.** A call with a timeout of 2 s had a stream whose source produced nothing. While a download on another reference waited for the
host's full link, the call was still pending after 60 s.

**Cause.** One flag for the whole session, in either direction, suspended the timeouts of all channels.

**Fix.** The flag and the accounting of waits are gone. Every 2 s, or four times in the session's shortest timeout, each end lists the channels that wait
there, and names them in `Queued` frames. Both ends extend their timeouts by the time for which the session has had waiters. A channel waits if it needs an allowance or credit that a scheduler withholds,
or if it has bytes on a link that has delivered some since the last report. A path that carries nothing therefore suspends nothing.

**Cost.** A session with waiting transfers sends a report every 2 s instead of one for each wait. The wire format changed.

**What failed.** A report first restarted the timeout, so a stall before a wait did not count. It also came only every 7.5 s, which
[failed queued transfers in a partition](queued-in-partition.md). The bytes of a stream that had timed out counted as delivered, which excused the others on a dead path
(`take_no_timeout_of_another_stream_for_a_delivery`).

**Tests.** `time_out_a_stream_without_data_while_another_transfer_is_queued`, `count_the_time_before_and_after_a_wait` and `time_out_a_stream_whose_link_delivers_only_messages` in
`stream/tests/waiting.rs`.
