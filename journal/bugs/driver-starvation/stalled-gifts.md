# A starved host delays the first calls of gifts (partly open)

- **Found by:** a model that reviewed the journal.
- **Symptom:** With 1.4% of a core and 400 calling clients, 112 to 154 of 200 confirmed gifts waited over 5 s for their first
  result, and 41 to 86 handoffs timed out. After the fix of [the session lockout](session-lockout.md), 2 to 37 still waited.
- **Cause:** A timeline of the driver's CPU time showed three.
  1. The socket was never empty. The driver stopped reading once its datagrams were under 1 s old, and an iteration took 1 to 2 s, so
     they were 2 to 3 s old in the next. A discard takes 2 µs, and a datagram with its answer 21 µs and 3 to 7 µs for each call.
  2. A source at the onset spent its tokens on copies of its redemption, and later ones on pings.
  3. Calls got 100 ms of the clock, which was 3 ms of CPU time beside 15 ms of reads. A new call waited behind those of 400 sessions.
- **Fix:** An iteration that discards reads the whole socket, admits 16 KiB without a token, and gives calls up to 500 ms. A source spends
  half of its tokens until it is answered, and can borrow one after its last.

| Change, cumulative | Gifts over 5 s | Mean first call, s | Successful calls of the 400 |
|---|---|---|---|
| Before | 24, 10 | | 20,147; 23,903 |
| Empty the socket; a round ends with the iteration | 1 | 1.4 | 25,959 |
| A round ends with the answer, or after 1 s | 1 | 2.3 | 18,272 |
| More time for calls | 0, 1 | 1.3, 1.6 | 37,458; 30,309 |
| An unanswered round lasts 4 s; a free datagram after the last token | 0, 4, 13 | 2.3 to 2.7 | 35,968 to 42,635 |
| That datagram is borrowed; staggered tokens; the limit counts bytes | 0, 0 | 1.6, 1.5 | 43,913; 57,155 |
| A read of at most 2 s; one long slice an iteration; a large datagram costs a busy source two tokens | 1, 5, 0, 0, 0 | 1.0 to 2.2 | 29,201 to 52,614 |

- **Failed attempt:** Callers held small calls while an acknowledgement was overdue. They still sent five datagrams a second, mostly
  retransmissions and pings: a starved host answers too late to echo a timestamp, so they never learn its round trip. 2 and 37 gifts waited.
  Without a time limit on the read, a host with 0.5% of a core earned tokens faster than it served them, and an iteration grew to 30 s.
  With a limit of 1 s, not 2, one with 1.4% fell behind its socket again: 0, 0, 11 and 27 gifts waited.
- **Cost:** On such a host, an iteration can delay timers by 2.5 s.
- **Lone calls:** In 2 of those last 5 runs, up to 5 gifts still waited 5.0 to 7.6 s. A lone call waited behind a whole quantum of each
  session that also counted as new. Demoting those has cost goodput before ([overload](../../decisions/scheduling/overload.md)), so the two kinds now alternate.
  With 1.4% of a core, 0, 0 and 0 gifts waited over 5 s, against 0, 0 and 26, with 46,000 to 55,000 successful calls against 41,000 to 56,000.
- **Open:** Any other busy process on that core halves the host's share. With 0.7%, 48 gifts waited, against 164 and 192, and the slowest took 19 s.
- **Test:** `src/driver/intake.rs`: `light_source_at_the_onset_keeps_the_first_datagram_after_each_answer`,
  `iteration_after_a_discard_admits_few_young_datagrams_of_busy_sources`. In `run_queue.rs`:
  `serve_a_lone_call_before_the_backlogs_of_other_new_sessions`.
