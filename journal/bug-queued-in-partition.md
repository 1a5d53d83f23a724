# A partition of 25 s failed queued downloads

**Found by** a model that reviewed the transport. [Reports of waits](bug-suspended-timeout.md) had introduced it.

**Symptom.** Downloads that waited for a full link timed out in a partition that was shorter than their timeout of 30 s.

**Cause.** A wait was reported every 7.5 s, and a report that was due while the peer was suspect was skipped. Up to 15 s were added to the
partition. A transfer with bytes in flight also kept the outage's retransmission backoff, so one more loss cost it up to 7.5 s.

**Fix.** Waits are reported every 2 s, and at once when a suspect peer answers. That answer also restarts the backoff.

**What failed.** Limiting the backoff at every packet repeats large datagrams to a peer that receives only pings.

**Cost.** Each session with a queued transfer sends one more small message every 2 s.

**Test.** `keep_a_queued_stream_during_partitions_that_are_shorter_than_its_timeout`.
