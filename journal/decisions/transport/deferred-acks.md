# Deferred acknowledgements

**Conclusion.** A sparse call takes two datagrams.

**Problem.** A sparse call took three datagrams, and the third woke the host only to free a reply. This replaces the prompt
acknowledgement of [wake-ups.md](wake-ups.md).

**Design.** The caller already runs a timer for its call. If the call's acknowledgement is in the reply's last datagram, that
timer covers the reply too, and the reply's acknowledgement can wait for the next call.

**Gain.** Shards and workers at peak used 17.6 cores (15.7–18.0) instead of 18.4 (18.2–20.4) in three alternating runs on a
contended machine, whose latencies were useless.

**What it broke.** The independent check found both; each now has a test.

- A lost gap report left neither side with a short timer: 771 ms instead of 21. Reports are now repeated.
- A giver's deferred reply counted against the wormhole's 1 KiB. A node no longer defers toward a host whose references it holds.

**Fewer round-trip samples.** Under 1% loss the job p99 was 434 ms, and it had been 231 ms before. The suspect had been address
validation. Job timelines instead showed delays of varying length on scheduler sessions, which fits estimates kept from
the overloaded start. Restarting an estimate at a sample below an eighth of it gave 72 ms (one run each).
