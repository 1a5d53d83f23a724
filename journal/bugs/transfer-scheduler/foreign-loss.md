# Transfers got a few percent of a link that other flows overflowed

**Found** in the project's measurements.

**Symptom.** Beside ten BBR flows and a queue of 5 ms, repeated transfers of 50 KB got 2 to 49% of the link in their first 8 s. Without any schedule they got 73%.

**Cause.** The rate first falls to under 1 MB/s, until [the fallback](short-pauses.md) finds that the loss is foreign. At that rate, two of its decisions followed noise. The test read a moving average
of the loss, which swung with each datagram; a false result cost 4 s. And growth needed an interval 10% above the highest recent one, from a step of only 25%.

**Fix.** The test counts the bytes that were lost in its own interval. The step is 100%, unless most bytes already wait in their send buffers. Ten runs on a very busy machine gave 28 to 44%.

**What failed.** Continuing to grow while 70% of the admitted bytes arrive gave 13 to 40%.

**Cost.** The first second is still lost.

**Test.** `short_transfers_get_a_share_of_a_link_that_other_flows_overflow` in the simulator. One of its four seeds had 6%.
