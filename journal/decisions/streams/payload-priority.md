# Payloads beside streams on a slow link

**Conclusion.** A payload precedes streams in the scheduler and on its connection.

**Problem.** On a saturated link of 20 Mbit/s, a call of under 300 KB took over 10 s, and the gift behind it timed out.

**Decision.** A payload gets priority at each place where it waited:

1. The schedulers rank it like a stream that is 64 times shorter. Strict priority would put a 16 MiB payload before every small stream.
2. A record shrinks to 16 KiB once a write has taken 50 ms, since nothing overtakes a record.
3. A session's oldest payload gets seven of eight segments. The eighth is round-robin, so no channel starves.

The slowest of eight calls in the simulator, in seconds, for uploads and downloads. The steps accumulate. Each is one run with random
node keys, and a repetition of one cell differed by a factor of three.

| Clients x streams x bytes | Before | Rank | Also small records | Also every second segment |
|---|---|---|---|---|
| 1 x 16 x endless | 0.7, 0.8 | 0.8, 0.8 | 1.1, 1.4 | 0.4, 0.4 |
| 2 x 16 x 2 MB | 1.9, 2.0 | 2.0, 1.7 | 2.0, 4.1 | 0.8, 1.1 |
| 8 x 1 x 2 MB | 7.2, 3.5 | 3.6, 4.9 | 3.9, 0.9 | 2.4, 1.9 |
| 12 x 8 x 2 MB | 1.8, 1.4 | 3.6, 1.8 | 8.9, 0.9 | 3.3, 1.6 |

With fixed keys the simulator is deterministic, and never reaches 10 s. From 379c3b9 to a5661ef, the slowest call of 14 loads fell from 3.7 to
2.6 s. Two loads of many small uploads got worse, from 0.7 and 0.8 s to 2.1 and 2.6 s. The test's limit of 3 s was chosen from these figures.

## What failed

- **Every second segment, with payloads in round-robin order.** Behind real kernels, the call that all later ones waited for shared its
  connection with them, and took 9 s.
- **Priority alone.** It has no effect while the node's rate exceeds the link's: TCP then gives a session with only payloads a twelfth of
  the link. With all three rules, gifts still timed out in some runs, until [the rate](transfer-scheduler.md) fell with full send buffers.

## Open

A rare timeout remains. On real processes with nearly the final rate, 2 of 11,579 gifts timed out in one of twelve runs. Eight further runs had
none in 5,046 gifts, but their slowest calls took 2.4 to 6.0 s. A connection in retransmission backoff probably still delays its payloads.
