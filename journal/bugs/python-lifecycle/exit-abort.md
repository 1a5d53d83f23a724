# A Python process aborted at exit while it sent dataclass instances

- **Found by:** a model that tested the Python package.
- **Symptom:** SIGABRT in 53 of 60 processes.
- **Cause:** The conversion ran Python code on a daemon thread. The finalizing interpreter ends such a thread with `pthread_exit`,
  whose unwinding fails at Rust frames.
- **Fix:** Native code counts the threads that may run Python code below it: in conversions, interceptors, paths and `await`.
  After the last exit handler, the main thread waits up to 1 s for them, and others park at the boundary, as Python 3.14 does
  itself.
- **Second fix:** Code that blocked for longer still ended the process with SIGABRT or SIGSEGV if it returned during the finalization.
  Interceptors, properties, iterators and paths are now called through a `C-unwind` declaration, with a guard that parks the thread
  when `pthread_exit` unwinds to it. That needs `unsafe`: PyO3 has such a guard for taking the GIL, but none for calls.
- **Cost:** Code that blocks delays the exit by 1 s. The elements of a list or tuple are collected before their conversion.
- **Test:** `crates/tercet-python/tests/test_blocking.py`: `test_interpreter_exits_cleanly_while_a_native_call_runs_python_code`,
  `test_interpreter_exits_cleanly_if_blocked_code_returns_during_the_finalization`.
- **Open:** The last case of that test is expected to fail before Python 3.14: a `__del__` that blocks for over 1 s. Any decrement of
  a reference count in PyO3 can run one, so there is no single call to guard. An unlimited wait would turn the abort into a hang, and
  `os._exit` would lose buffered files.
  Releasing the conversion's temporary objects through the guarded call would pass that case, but leave the cause: on 3.11 the same
  abort was reproduced with a `__del__` that the garbage collector ran when a received list was allocated. A guard further out is too
  late, since the inner Rust frames are unwound first, without the GIL.
