# A partition of 25 s failed queued downloads

**Found by** a model that reviewed the transport. [Reports of waits](bug-suspended-timeout.md) had introduced it.

**Symptom.** Downloads that waited for a full link timed out in a partition that was shorter than their timeout of 30 s.

**Cause.** A wait was reported every 7.5 s, and a report that was due while the peer was suspect was skipped. Up to 15 s were added to the
partition. A transfer with bytes in flight also kept the outage's retransmission backoff, so one more loss cost it up to 7.5 s.

**Fix.** Waits are reported every 2 s, and at once when a suspect peer answers. That answer also restarts the backoff. On an overloaded link the reports
were then still lost for seconds, so each end also excuses the silence of a peer that returns, for the channels that have waited before.

**What failed.** Limiting the backoff at every packet repeats large datagrams to a peer that receives only pings.

**Cost.** Each session with a queued transfer sends one more small message every 2 s.

**Limit.** A transfer whose wait was never reported counts as active. It times out if the partition and the congestion after it together last its timeout.
`queued_downloads_survive_a_partition_before_their_wait_is_reported` is expected to fail.

**Tests.** `keep_a_queued_stream_during_partitions_that_are_shorter_than_its_timeout`,
`excuse_the_silence_of_a_peer_that_returns_only_for_a_stream_that_has_waited`, and the simulator's
`queued_downloads_survive_a_partition_that_is_shorter_than_their_timeout`.
