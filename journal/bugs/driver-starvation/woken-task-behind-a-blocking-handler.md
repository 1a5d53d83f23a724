# One stream stopped while a handler blocked another thread

**Conclusion.** A late driver left a task that it had woken in its thread's LIFO slot, and then ran a blocking handler. It now shares that task first.

**Symptom.** `streams_continue_beside_a_blocking_handler` hung in 4 of 240 runs on a busy machine, and in none of 200 before streams wrote their own records.
One of four streams stopped until the handler returned.

**Cause.** A time slice that ended with a notification relied on the yield that follows it, but a late iteration skips that yield. Probably a connection's event used to
accompany nearly every such wake-up, and set `has_woken_task`.

**Fix.** Every notification sets that flag. No hang occurred in 700 runs.

**Wrong guess.** The sender returned its unit of tokio's cooperative budget when its source was pending, which can hide a yield from the watchdog. That is changed too, but 2 of 240 runs still hung.

**Tests.** The existing test, which shows it only under load.
