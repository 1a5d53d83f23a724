# One slow caller stalled every caller of an object with a lock

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** Behind 100 results of 1 MiB on a link of 10 Mbit/s, another peer's small call timed out after 30 s.
- **Cause:** Beyond a session's share of unacknowledged replies its handlers were not polled, and a fair lock passed to one of
  them.
- **Fix:** While a handler of another caller has waited for 100 ms, one throttled handler is polled each millisecond, as long as
  the node uses under half of `max_buffered_bytes`. Nothing shows which handler holds a lock, so all take turns. Beyond that
  memory the stall remains: the alternative is to discard the results of a healthy caller whenever another one has a long poll.
- **No design avoids it there:** The lock passes on only when the throttled handlers finish, and each then has a result. Without
  memory for those, the node must discard them, exceed `max_buffered_bytes`, or let the other caller wait. Only waiting loses nothing, and it
  ends as the slow caller reads its results, or once it is suspect.
- **Cost:** A slow caller can then hold more than `max_buffered_bytes_per_peer`. Each handler that waits has an entry in a table.
- **Test:** `tests/isolation/fairness.rs`: `throttled_handlers_do_not_keep_a_lock_from_another_caller`;
  `throttled_handlers_do_not_keep_a_lock_when_memory_is_short` is expected to fail.
