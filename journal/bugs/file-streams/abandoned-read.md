# Unread streams of an immutable file kept the permits of their reads

**Conclusion.** A sender whose file read was pending asked for capacity a second time, and stopped polling the read if it had lost its initial credit meanwhile.
Eight such reads held all permits for single reads, so the streams that were being read got no byte. A pending read now keeps its reservation.

**Found by** `descriptors.rs`, which failed in two of six runs after [write-through](../../decisions/streams/write-through.md), once after 341 s. The other failure took 4 s, and its message was not kept.

**Cause.** The second `poll_capacity` only had to notice a stream that had ended while its task yielded. It also turned a reservation into a claim, which credit limits.

**Test.** `read_last_of_many_streams` opens 240 streams and reads the last nine. It never completed before the fix (four runs).
