# A partition of 25 s failed queued downloads

**Found by** a model that reviewed the transport. [Reports of waits](suspended-timeout.md) had introduced it.

**Symptom.** Downloads that waited for a full link timed out in a partition that was shorter than their timeout of 30 s.

**Cause.** A wait was reported every 7.5 s, and a report that was due while the peer was suspect was skipped. Up to 15 s were added to the
partition. A transfer with bytes in flight also kept the outage's retransmission backoff, so one more loss cost it up to 7.5 s.

**Fix.** Waits are reported every 2 s, and at once when a suspect peer answers. That answer also restarts the backoff. On an overloaded link the reports
were then still lost for seconds, so each end also excuses the silence of a peer that returns, for the channels that have waited before.

**What failed.** Limiting the backoff at every packet repeats large datagrams to a peer that receives only pings.

**Cost.** Each session with a queued transfer sends one more small message every 2 s.

**A partition before the first report.** In 40 of 240 simulated runs, with starts from 0 to 6 s, one of 40 downloads still failed. After the partition the link loses over half of its
packets for seconds, and traces showed three causes.

1. A report waited behind lost stream data for the retransmission timer, while pings were answered. Small overdue messages now accompany those answers (10 of 240).
2. Delayed reports arrived together, and the oldest hid the longer waits of the others. A report can now extend the previous wait backward.
3. A sender reported only while its own session made progress. It now also does while the node's link is full (3 of 240).

A limit of 0.5 s on the backoff made it worse (9 of 240).

**Limit.** A transfer still times out if neither data nor a report reaches its receiver for its whole timeout, as in those three runs.

**Tests.** `keep_a_queued_stream_during_partitions_that_are_shorter_than_its_timeout`,
`excuse_the_silence_of_a_peer_that_returns_only_for_a_stream_that_has_waited`, and the simulator's
`queued_downloads_survive_a_partition_that_is_shorter_than_their_timeout`,
`queued_downloads_survive_a_partition_before_their_wait_is_reported` and `count_a_wait_whose_reports_arrive_together_after_a_partition`.

**The limit is K80.** When answers gained their reports of timings, a few more bytes moved the start at 1.3 s among the
runs that fail, and the next unrelated change moved it back. An early report, 250 ms into a wait, let all 15 starts pass. It
failed `calls_keep_their_priority_on_a_long_path` and `varying_delay_leaves_most_of_the_unscheduled_rate`, and was removed.

**The time since the latest report.** An unrelated change made the start at 8 s fail. The receiver's last report came at 6.1 s, and the partition ended at 33 s. It pings a suspect
host about every 2 s, and heard nothing until 36.1 s, 53 ms too late; 77 of the 80 ends had recovered by 34 s. A peer that becomes suspect now extends a reported wait to its last packet,
if the next report was not yet due. That adds up to 2 s of margin, and does not remove K80.
