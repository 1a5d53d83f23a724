# Short calls of an interactive class waited for the packets of a batch class

**Found** with `scripts/measure-classes handler_us=0` (most of K256).

**Symptom.** One interactive caller kept 3% of its rate beside 40 batch workers.

**Cause.** A call was charged its handler and 2 µs, but its two packets take about 10 µs. A slice of 50 µs thus started all 40 batch calls, and the
interactive call waited 400 µs for their packets. The host also idled only for a gap that was shorter than the handler.

**Fix.** The driver divides the time between two slices by the callers of the first, and charges each caller of a slice that mean. The same estimate ends a
slice within a quarter of a heavier class's period. The host idles for gaps of up to 200 µs, unless the next lighter call fits the gap or is much shorter.
Packets still have no class, but a batch worker whose call waits sends none.

Single runs of 0.8 s, with the three changes together. `docs/classes.md` has medians.

| Interactive and batch calls/s | Alone | Before | After |
|---|---|---|---|
| Empty handlers, one under way | 48,830–62,055 | 1,681, 66,125 | 48,573, 11,538 |
| Empty handlers, 64 under way | 165,290–278,640 | 94,555, 57,735 | 270,960, 33,570 |
| Empty handlers, three workers | 123,778–129,569 | 6,513, 59,248 | 93,194, 13,445 |
| 20 µs, one under way | 11,966–13,030 | 6,131, 19,059 | 14,565, 4,191 |
| 500 µs, one under way | | 1,508, 214 | 1,478, 231 |

Later runs with 64 under way were too noisy for a ratio: 160,000 to 597,000 alone, and 152,000 to 260,000 beside 40 workers, apart from one disturbed pair.

**Cost.** A nearby caller that makes empty calls in a loop now takes its whole share, mostly as idle time.

**Test.** `wait_for_a_sequential_caller_whose_handlers_are_shorter_than_its_gaps`. Only the script shows the rates.
