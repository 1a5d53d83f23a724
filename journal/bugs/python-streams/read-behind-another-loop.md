# A read waited for good behind that of a stopped event loop

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** A task's read was left in a loop that had stopped, and no later read got an item. With 256 threads on one stream, 5,000
  messages took 49 s of CPU time instead of 2.7 s (debug builds).
- **Cause:** [The queue of reads](concurrent-reads.md) ordered all threads and loops, and each read's end woke all others.
- **Fix:** It orders only the reads of one event loop. Threads resume in any order, so they could not use more.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_read_of_a_stopped_loop_delays_no_other`.
