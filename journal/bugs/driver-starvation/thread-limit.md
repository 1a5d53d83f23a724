# One download stopped the node if no thread could start

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** At `RLIMIT_NPROC` the driver panicked in `spawn_blocking`. A chunk whose destructor panicked had the same effect.
- **Cause:** The driver polls and drops a result's source in place.
- **Fix:** Both fail only their stream.
- **Test:** `tests/api/foreign_code.rs`: `thread_that_cannot_start_fails_only_its_stream`,
  `panic_in_the_destructor_of_a_chunk_fails_only_its_stream`.
