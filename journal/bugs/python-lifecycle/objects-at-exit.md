# A threaded Python host exited without dropping its objects

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** After the node's `with` statement and a normal exit, 19 of 20 objects had not flushed their buffered files.
- **Cause:** A daemon thread dropped the objects after the shutdown had returned, and the exit stopped that thread.
- **Fix:** The shutdown waits for that thread and for the finalizers of earlier releases, up to `shutdown_timeout`.
- **Cost:** A finalizer that waits for its own node's shutdown takes that timeout.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_shutdown_waits_for_the_finalizers_of_its_objects`.
