# A Python `MessageStream` could not close the buffered file of a quiet pipe (K41)

- **Found by:** a model that tested the fix of [quiet-source-leak](quiet-source-leak.md).
- **Symptom:** 50 closed streams of a quiet child's output kept 100 threads and 50 descriptors. A program that sent `sys.stdin.buffer`
  aborted at exit while its input was open.
- **Cause:** The source's thread blocks in a read with the lock of the file's buffer. `close` waits for that lock, and CPython aborts if
  it cannot take the lock of standard input at exit.
- **Considered, not built:** Waiting for the descriptor first would delay the lines that are already in the buffer, which Python cannot
  inspect without a read, and an incomplete line would still block. A non-blocking descriptor affects every process that shares it,
  and makes `readline` return incomplete lines.
- **Fix:** The stream closes the raw file below the buffer, which needs no lock. If a source still runs at exit, so does the package for standard input.
  The kernel keeps the pipe, and the thread, until that read returns.
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_buffered_file_of_a_quiet_pipe_can_be_closed`.
