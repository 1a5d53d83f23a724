# A call from the destructor of a thread-local value aborted the process

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** "thread local panicked on drop".
- **Cause:** The encoder's thread-local tables had been destroyed.
- **Fix:** They have no destructor, and the pool of buffers is optional. A later test showed that tokio's clock panics there too, once
  any clock of the process has been paused. The system's clock then stands in for it.
- **Test:** `tests/api/foreign_code.rs`: `destructor_of_a_thread_local_value_can_make_calls`.
