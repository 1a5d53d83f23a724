# A repair precedes new bytes

**Conclusion.** A repair precedes new bytes.

**Problem.** In simulator seed 2014610, a stream of 5.8 KB took 24 s after one lost datagram. Its bytes filled the halved
congestion window, which only one datagram may exceed after a loss. Round-robin scheduling gave that datagram to another
channel's new bytes. Their acknowledgement reset the count of timeouts, so the full retransmission never came either.

**Decision.** A stream whose receiver reports a gap moves to the front of the schedule, and its repair precedes new message
bytes. A repair adds nothing to the bytes in flight, so it takes none of the window from messages.

In the regression test, one lost datagram caused 24 timeouts before the change, and causes 1 after it.
