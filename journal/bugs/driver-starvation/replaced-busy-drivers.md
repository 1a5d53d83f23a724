# A host without enough CPU time completed handshakes, but started no calls

- **Found by:** a [fleet](../../measurements/tenfold.md), where 24,053 first calls of a stampede timed out on a shard with eight threads and 2.6 cores.
- **Symptom:** With 35,000 workers and eight threads on one core, calls waited up to 7.5 s in the queue, and a handler's sleep of 1 ms took up to 4.6 s.
- **Cause:** The watchdog replaced every driver that made no progress for 5 ms, about 150 a second. Only a fifth of them were in user code. The others were slow in the
  library, or waited for a thread. Each counted as blocked until tokio polled it again. At 33 the partition started no calls, while handshakes continued; we saw 51.
  Tokio polled them late because successors arrive through its global queue. When tasks are slow, a thread takes every second task from there, so its own queue
  advanced by one task for each turn of a driver. That delayed more drivers, and every suspended handler.
- **Fix:** A driver records its activity. One in the library's code is never replaced. A suspended one is replaced after 100 ms unless a thread is free, and does not count as
  blocked. Only the successor of a driver in a handler or destructor starts no user code in its first iteration. The first version overlooked that handshake jobs run the peer filter, as a reviewer found.
- **Wrong guesses:** A convoy on the hot object's lock, and a cost that grows with its references. The handler's p99 of 524 ms on the fleet fits the 2% of calls that sleep.
- **Test:** `src/driver/watchdog.rs`: `slow_or_queued_driver_does_not_count_as_blocked`, `replace_only_a_driver_that_user_code_can_have_blocked`;
  `tests/introductions.rs`: `blocked_filter_does_not_stop_the_calls_of_other_peers`.

The load has 30 givers that each make a call before each gift. Its handler holds a shared lock for 8 µs, and sleeps in 2% of the calls. On one core, in single runs:

| 35,000 workers | Job p50; p99, s | Longest wait of a call, s | Sleep p99, s | Shard µs a peer |
|---|---|---|---|---|
| Before, two runs | 5.5; 8.1 and 6.9; 7.9 | 7.6 | 3.8, 4.1 | 249, 246 |
| No replacement in the library, and only drivers in user code count | 4.1; 7.0 | 5.9 | 3.6 | 218 |
| That, and the watchdog wakes a driver that has yielded (not kept) | 3.6; 6.7 | 3.8 | 3.7 | 205 |
| Those, and a turn of at most 10 ms (not kept) | 3.6; 6.9 | 2.9 | 4.3 | 214 |
| The fix, two runs | 3.8; 6.3 and 3.7; 6.0 | Not measured | 0.40, 0.40 | 197, 190 |

On four cores beside 16 busy loops, the shard got one core, which is too little for 50,000 handshakes in their 10 s. In alternating runs:

| 50,000 workers | Served | Served a second | Job p50; p99, s | Sleep p99, s | Shard µs a peer |
|---|---|---|---|---|---|
| Before | 42,737; 39,933 | 2,573; 3,212 | 12.8; 15.8 and 7.6; 11.8 | 5.5, 4.5 | 320, 252 |
| The fix | 42,235; 47,476 | 3,748; 3,805 | 6.4; 10.3 and 7.4; 11.6 | 0.80, 0.71 | 229, 242 |

These calls have a timeout of 30 s, so the late ones succeeded.

On the fleet, the stampede's success rose from 46% to 83.5%, and the handler's p99 fell from 524 to 33 ms, in one run each. The p99 of the host's queue stayed at 11.7 s, so it has
[another cause](stampede-behind-a-network-queue.md), and this defect may explain only a part of the first run.

With four threads on four cores and a trivial handler, a peer cost 125, 127 and 132 µs against 145, 158 and 141 before, in alternating runs on a loaded machine. The p99 of the last pair,
whose load was nearest to its schedule, was 1.6 s for both.
