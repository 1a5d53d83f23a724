# A forked child hung if its parent was logging, or dialling for the first time

- **Found by:** a model that tested the Python package.
- **Symptom:** 5 to 14% of the children that were forked within 1 ms of a log line hung at their own first one. Up to 2% hung after
  the parent's first dial.
- **Cause:** The child inherited a waiter of the log thread's condition variable, which was handed the lock, or a `LazyLock` whose
  initializer was running.
- **Fix:** Each process has its own state of the log thread and of the watchdog. Lazy statics take no lock.
- **Test:** `src/process_local.rs`: `lock_that_the_parent_holds_is_free_in_the_child`.
