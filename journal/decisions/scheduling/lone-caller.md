# The time slice of a lone caller

**Conclusion.** A slice that has run 16 calls of one caller and of no other ends after 125 µs instead of 500. Two nodes on one core each then make twice
as many calls a second with 256 in flight, at no more CPU time for a call.

## Problem

Replies leave when a slice ends. 256 calls take the host about 400 µs, so one slice ran them all. The caller then handled all replies and made its next
calls while the host was idle: 298,000 calls a second at 1.8 and 1.5 µs use half of each core. [An earlier trial](path-of-a-packet.md#wrong-guesses) had gained 17% by accident.

## Options

The machine was shared, and its speed varied by half between runs. Thousand calls a second; medians and ranges of four alternating runs, with one length for every slice:

| Tasks x calls in flight | 500 µs | 200 µs | 130 µs |
|---|---|---|---|
| 1 x 256 | 298 (251–338) | 621 (535–753) | 683 (625–883) |
| 16 x 16 | 328 (295–384) | 724 (531–856) | 736 (681–848) |
| 1 x 1,024 | 612 (543–728) | 725 (528–921) | 849 (634–864) |

A shorter slice for all callers would also change their share against bulk data and destructors, which get one turn an iteration. Several callers already overlap
with the host. So only a lone caller's slice is shorter. It needs no query of the run queue: 125 µs exceed a session's quantum, so any other waiting caller would have been served.
The minimum of 16 calls keeps slow handlers from paying for a packet each.

## Result

Three alternating runs:

| Cores of each node | Tasks x calls in flight | Before | After | Host's µs a call |
|---|---|---|---|---|
| 1 | 1 x 256 | 260 (239–408) | 533 (463–894) | 1.84; 1.68 |
| 1 | 16 x 16 | 307 (231–369) | 815 (495–913) | 1.47; 1.16 |
| 1 | 1 x 1,024 | 788 (480–844) | 545 (544–921) | 1.22; 1.58 |
| 4 | 1 x 256 | 287 (244–353) | 410 (388–454) | 1.99; 2.27 |
| 4 | 256 x 1 | 235 (192–245) | 270 (248–305) | 1.92; 2.38 |

With 1,024 in flight the nodes overlapped before, and the ranges show no difference. On four cores a call costs the host 14 to 24% more.

## An independent measurement

One binary ran both variants in turns, for 0.4 s each. Thousand calls a second; medians and ranges of 19 runs on one core, and of 11 on four:

| Cores of each node | Tasks x calls in flight | 500 µs | 125 µs | Host's µs a call |
|---|---|---|---|---|
| 1 | 1 x 256 | 293 (156–385) | 558 (366–756) | 1.48; 1.37 |
| 1 | 1 x 1,024 | 536 (299–813) | 749 (368–851) | 1.27; 1.24 |
| 1 | 1 x 4,096 | 636 (429–830) | 750 (399–879) | 1.24; 1.27 |
| 4 | 1 x 256 | 232 (45–294) | 347 (95–456) | 1.65; 2.43 |
| 4 | 1 x 1,024 | 419 (138–525) | 364 (194–558) | 1.95; 2.17 |
| 4 | 1 x 4,096 | 335 (169–396) | 365 (217–516) | 1.93; 2.33 |

So the loss with 1,024 calls on one core was noise. On four cores, the ranges show no difference beyond 256 calls, and a call costs the host 11 to 47% more.

Beside another node's download from a one-core host, 256 calls in flight made 408,000 to 534,000 a second instead of 344,000 to 432,000. The download got 664 to 1,113 MB/s instead of
1,011 to 1,481, because the caller no longer leaves the host idle. With a destructor of 20 µs for every 32 calls, at most 8 objects waited in either variant.
