# Unread streams of blocking generators stopped a Python host

- **Found by:** a model that tested the clients.
- **Symptom:** With 2,530 unread streams, an idle host used 2.7 cores, and another caller completed 6 calls in 5 s instead of over 2,000.
- **Cause:** Each source's thread took the GIL every 100 ms to check for signals, whose handlers only the main thread runs.
- **Fix:** The threads of sources wait without a timeout. A child that one of them forks checks for signals again.
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_threads_of_an_unread_source_do_not_wake_up`.
