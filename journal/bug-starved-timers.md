# A backlog of blocking handlers stopped all timers

- **Found by:** a model that tested the core.
- **Symptom:** With handlers of 20 ms on two threads, a timeout of 2 s ended after 21 s, and expired gifts kept working.
- **Cause:** A new driver had no deadline, so it ran no timer before its first handler, during which it was replaced in turn.
- **Fix:** A replacement reads the socket, runs the due timers, delivers events and sends, for up to 100 ms, before it starts user
  code.
- **Test:** `tests/api/foreign_code.rs`: `timers_run_during_a_backlog_of_blocking_handlers`.
