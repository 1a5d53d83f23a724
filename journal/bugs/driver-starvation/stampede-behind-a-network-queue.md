# A stampede's late calls fail behind a long network queue

- **Found by:** the [fleet](../../measurements/tenfold.md), after [busy drivers](replaced-busy-drivers.md) were no longer replaced. Of 50,000 first calls, 8,214 still timed out, as did 12,268
  calls of residents. The p99 of the host's queue stayed at 11.7 s, although the shard was 40% idle and its sockets dropped nothing.
- **Symptom:** The shard's history has about 12,000 first calls a second until 3.1 s, none from 3.5 to 5 s, and about 250 a second until 13.5 s. Its sessions kept rising, to 49,000 at 4.5 s.
  Calls that residents sent at about 1.05, 1.75, 2.1 and 2.55 s ran at 7.5, 11.2, 13.6 and 17.3 s.
- **Cause:** Probably a queue of many seconds in the tunnel to that machine, which we did not measure. A certificate older than the start window of 2.5 s starts no call before its `Accept`. That
  waits in the same queue, behind repeated first messages and acknowledgements, and its wait is reported as the host's queue. Plain sockets also reached only about 11,000 workers a second there.
- **Reproduction:** A `tbf` queue without loss passes 4,700 packets a second to a shard with one thread, and 15,000 workers make one call each, with a timeout of 15 s. In one run, every handshake
  completed within 10 s, the slowest successful call took 2,500 ms, and the other 8,526 timed out. In the end the queue delivered four packets for each new session. Without that queue, a shard that needed 9 s
  of one core for 35,000 workers failed none.
- **Fix:** Not attempted. A window of half the handoff's time would have covered the fleet's run, but only moves the limit, and delays the report of a lost session to the handoff's timeout.
  The cause is that senders add load while the queue grows.
- **Wrong guesses:** Deferred bulk calls, the memory of replies, and discards of old datagrams. None explains a stop in all partitions at once while handshakes continue.
- **Test:** `first_calls_succeed_behind_a_queue_that_outlasts_the_start_window` is expected to fail. On simulated time and with the default settings, 700 workers call a gift at once, through a
  link of 1 Mbit/s that drops nothing. The link needs 3 s for their first messages, and 78 calls time out after 30 s, in each of 30 runs. Its control spreads them over 3.5 s, and none fails.

| Simulated workers, all at once | Failed calls | Slowest success, s |
|---|---|---|
| 400 | 0 | 1.7 |
| 600 | 7 | 29.8 |
| 800 | 146 | 26.3 |
| 1,000 | 303 | 30.0 |
| 1,200 | 617 | 2.496 |
| 1,200, with a queue of 100 ms that drops packets | 330 | 16.1 |
| 1,200, with 10 Mbit/s | 0 | 0.5 |

With 1,200 workers no call succeeds after the start window, as on real processes. A short queue does not prevent failures either; those were broken references, and were not traced.
