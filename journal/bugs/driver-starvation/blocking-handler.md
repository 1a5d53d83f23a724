# One blocking handler stopped other peers' streams

- **Found by:** a model that tested the transport.
- **Symptom:** With two threads, some of eight downloads received nothing until the handler returned.
- **Cause:** Tokio keeps a task that has yielded, or has used its cooperative budget, in a list of its worker thread, from which
  nothing steals. Such a task can hold a permit of the node's gate. A connection that the driver had woken could also stay in the
  thread's LIFO slot.
- **Fix:** The node registers its yielded tasks, and the watchdog wakes them. The driver empties the slot before it runs user
  code.
- **Cost:** On a runtime with several threads, one allocation for each task of the node and two locks for each yield.
- **Test:** `tests/api/foreign_code.rs`: `streams_continue_beside_a_blocking_handler`.
