# A stream timed out while its reader blocked between messages

- **Found by:** a model that looked for the cause of a test's failure under load.
- **Symptom:** On a multi-thread runtime, a task read 300 small messages, and then computed for 100 ms after each one. The stream failed with "no progress within its timeout".
- **Cause:** After 256 reads, a timer task replaces the clock. It was spawned into the LIFO slot of the reader's thread, which no other thread steals from, so it never ran.
- **Fix:** `share_woken_task` follows the spawn.
- **Test:** `reader_that_blocks_its_thread_inside_a_chunk_does_not_time_out`.
