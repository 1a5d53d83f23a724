# A forked Python child hung in what another thread was using for the first time

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** 7 of 615 children that started together with a thread hung in `load_uri`.
- **Cause:** PyO3's `PyOnceLock` waits for the GIL while it is locked, so a fork can copy it in that state.
- **Fix:** The package's cached imports take no lock, and its types are initialized when it is imported. PyO3's own cells remain.
- **Test:** `crates/tercet-python/tests/test_fork.py`: `test_child_can_use_what_another_thread_was_using_for_the_first_time`.
