# A discarded burst is repaired at one datagram in each round trip

- **Found by:** seed 11735 of the cluster `restarts` with four workers, at 66754faf. Later commits changed that seed's schedule, and it passes.
- **Status:** open, as K370.

A call with 100 KiB left in 82 datagrams at once, and the network lost none of them. From then on the caller sent one full datagram every 20 ms, the
round trip, for 1.4 s. The host's planned restart gave up on the call after its second of suspension.

**Cause.** Two rules combine.

1. `Receiver::receive` drops the segments of a channel that is not open. The frame that opens it is in the first datagram, and the simulator delays 1% of
   datagrams by 3 ms. That this one was overtaken is an inference: the trace has sizes and losses, but not delays.
2. A tail probe then reveals the gap, but its bytes still count as in flight. They exceed the halved window, so each acknowledgement allows one repair.

A test that discards a burst of 75 datagrams needs 34 round trips; with 50 it needs 10.

**Not fixed.** The standard fix is RFC 6675's: bytes in a reported gap leave the flight. It changes congestion control for every datagram, and there
was no time left to measure it on a lossy link and a fleet. No answer is wrong; the call is late, or `OutcomeUnknown` if a restart follows.

**Test.** `repair_a_discarded_burst_faster_than_one_datagram_in_a_round_trip`, which is expected to fail.
