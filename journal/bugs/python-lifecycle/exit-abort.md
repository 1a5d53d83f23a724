# A Python process aborted at exit while it sent dataclass instances

- **Found by:** a model that tested the Python package.
- **Symptom:** SIGABRT in 53 of 60 processes.
- **Cause:** The conversion ran Python code on a daemon thread. The finalizing interpreter ends such a thread with `pthread_exit`,
  whose unwinding fails at Rust frames.
- **Fix:** Native code counts the threads that may run Python code below it: in conversions, interceptors, paths and `await`.
  After the last exit handler, the main thread waits up to 1 s for them, and others park at the boundary, as Python 3.14 does
  itself.
- **Second fix:** Code that blocked for longer still ended the process with SIGABRT or SIGSEGV if it returned during the finalization. Each
  thread that enters native code registers a cleanup handler with glibc, which parks it. The handler's buffer is not on the stack, so
  `pthread_exit` runs it before it unwinds any frame. That needs `unsafe`, and relies on glibc's order; musl and macOS do not unwind.
- **Failed attempt:** A guard around each call of Python code, through a `C-unwind` declaration. Any decrement of a reference count, and any
  allocation that starts the garbage collector, can run a `__del__` outside it (K43).
- **Cost:** Code that blocks delays the exit by 1 s. The elements of a list or tuple are collected before their conversion.
- **Test:** `crates/tercet-python/tests/test_blocking.py`: `test_interpreter_exits_cleanly_while_a_native_call_runs_python_code`,
  `test_interpreter_exits_cleanly_if_blocked_code_returns_during_the_finalization`.
