# A Python process aborted at exit while it sent dataclass instances

- **Found by:** a model that tested the Python package.
- **Symptom:** SIGABRT in 53 of 60 processes.
- **Cause:** The conversion ran Python code on a daemon thread. The finalizing interpreter ends such a thread with `pthread_exit`,
  whose unwinding fails at Rust frames.
- **Fix:** Native code counts the threads that may run Python code below it: in conversions, interceptors, paths and `await`.
  After the last exit handler, the main thread waits up to 1 s for them, and others park at the boundary, as Python 3.14 does
  itself.
- **Cost:** An interceptor or property that blocks delays the exit by 1 s, and can still abort it if it then returns during the
  finalization.
- **Test:** `crates/tercet-python/tests/test_blocking.py`: `test_interpreter_exits_cleanly_while_a_native_call_runs_python_code`.
- **Open:** `test_interpreter_exits_cleanly_if_a_blocked_interceptor_returns_during_the_finalization` is expected to fail.
