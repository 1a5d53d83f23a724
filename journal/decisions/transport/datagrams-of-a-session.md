# The datagrams of a session's life

**Conclusion.** Each datagram costs a wake-up, so a session's life needs few of them.

**Problem.** On virtual machines a send costs about 30 µs and usually wakes another process. A temporary trace counted
the frames of each datagram in 30 s of `peak.toml`, scaled to 300 workers and 150 shards: about 320,000 calls and 1,870
sessions. Each column is one run with the same seed.

| Count | Safe size, then three probes | Now | Change |
|---|---|---|---|
| Sends | 140,700 | 128,700 | |
| Full datagrams | 80,000 | 25,000 | One probe for jumbo frames precedes the first large message, and its receiver adopts the size too |
| Size probes | 4,200 | 1,330 | The same; the answer waits for the next packet |
| Bare acknowledgements | 14,000 | 9,900 | A sender asks for one when its window is full; deferral lasts 3 s |
| Renewal pings | 2,270 | 1,670 | An unused session sends none just before it closes |
| Message datagrams with a slot signal | 2,300 | about 60 | A brief message backlog uses the token bucket |

Ascending probes were the wrong first guess: most sessions ended before the search had paid for itself. Early probes
from callers were the second: on 112 machines, schedulers spent 2,316 bytes a handoff instead of 1,010. Only hosts now
probe early, and only after 9 KB of recent replies; the table was measured before those changes.

## Tail-loss probes

A probe that waits for the peer's acknowledgement delay comes after about 21 ms; one that does not costs two datagrams for
each slow handler. A node therefore uses the short timeout only for 30 s after it has seen a gap in packet numbers. With
1% loss, `scripts/check-networks loss` had a job p99 of 5 ms instead of 28 ms.

The trace showed that a third of the workers took a lossless network for a lossy one. By the code, a datagram had
overtaken the first packet of a new connection. Such gaps are now ignored.

## Idle sessions

A host with 6,400 idle initiators used 6.6% and 4.9% of a core in two periods of 10 s, since each ping woke it. With
renewals rounded to a grid of the *host's* clock, it used 2.4% and 1.7%. An initiator with many links uses its own clock.
