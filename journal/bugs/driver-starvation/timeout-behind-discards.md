# A timeout waited for two reads of a starved host's socket

**Found by** `timeout_does_not_wait_for_a_socket_whose_datagrams_are_discarded`, whose bound had been raised from 2.5 to 5 s when [a read](stalled-gifts.md) was
allowed 2 s. The timeout was 3.5 s late.

**Cause.** The driver decided before its read whether timers were due. One that became due during the read also waited for the next one.

**Fix.** After a read that discards, it checks again.

**Test.** That test, with its bound of 2.5 s and eight phases of the deadline.
