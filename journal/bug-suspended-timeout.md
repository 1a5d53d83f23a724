# A call outlasted its timeout while another transfer of its session was queued

**Found by** a model that tested the transport.

**Symptom.** A call with a timeout of 2 s had a stream whose source produced nothing. While a download on another reference waited for the
host's full link, the call was still pending after 60 s.

**Cause.** One flag for the whole session, in either direction, suspended the timeouts of all channels.

**Fix.** The flag and the accounting of waits are gone. Four times in the session's shortest timeout, each end lists the channels that wait
there, restarts their timeouts, and names them in `Queued` frames. A channel waits if it needs an allowance or credit that a scheduler withholds,
or if it has bytes on a link that has delivered some since the last report. A path that carries nothing therefore suspends nothing.

**Cost.** A session with waiting transfers sends a report every 7.5 s instead of one for each wait. A wait restarts the timeout instead of
pausing it: the waits are sampled, and adding up samples would let a healthy transfer run out of time. The wire format changed.

**Tests.** `time_out_a_stream_without_data_while_another_transfer_is_queued` and `time_out_a_stream_whose_link_delivers_only_messages` in
`stream/tests/waiting.rs`.
