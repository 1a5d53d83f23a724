# Ctrl-C during one long `def` method lost all buffered writes of its object

- **Found by:** a model that read the journal.
- **Symptom:** The host exited after 0.4 s with 0 of 100 confirmed lines in its file. A takeover had the opposite fault: the exit waited
  without limit for a method, and the successor gave up.
- **Cause:** The method's daemon thread had the last reference to the object, and nothing waited for that thread after Ctrl-C.
- **Fix:** The shutdown waits for the handler threads for up to `shutdown_timeout`, and for the sources of ended streams for 1 s. A thread
  cannot be interrupted, so the exit then waits for a method that still runs. After a planned restart it does not, since a successor is waiting.
- **Cost:** A method that never returns needs a second Ctrl-C. An object whose thread stays blocked at the exit is still not finalized (K430).
- **Test:** `crates/tercet-python/tests/test_shutdown.py`.
