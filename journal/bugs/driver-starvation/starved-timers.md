# A backlog of blocking handlers stopped all timers

- **Found by:** a model that tested the core.
- **Symptom:** With handlers of 20 ms on two threads, a timeout of 2 s ended after 21 s, and expired gifts kept working.
- **Cause:** A new driver had no deadline, so it ran no timer before its first handler, during which it was replaced in turn.
- **Fix:** If its predecessor has run user code, a driver's first iteration reads the socket, runs the due timers, delivers events
  and sends, and starts no user code.
- **Failed attempt:** Every replacement did so for as long as work was due, up to 100 ms. A ready call counts as due, and on loaded
  cores each driver was replaced before that time, so no handler started for 30 s. A model that worked on the link found it.
- **Test:** `tests/api/foreign_code.rs`: `timers_run_during_a_backlog_of_blocking_handlers`, `calls_start_while_every_driver_is_replaced`.
