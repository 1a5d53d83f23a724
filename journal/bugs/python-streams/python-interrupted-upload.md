# Ctrl-C made a host store a Python program's truncated upload as complete

- **Found by:** a model that tested the clients.
- **Symptom:** After Ctrl-C during `producer | python upload.py`, with `ByteStream.from_file("/dev/stdin")`, the host's `save` succeeded
  in 20 of 20 runs.
- **Cause:** Python catches the signal, and so outlives the producer. The node's thread sent the pipe's end before the main thread had
  raised `KeyboardInterrupt`.
- **Fix:** A stream of a pipe puts a function that counts SIGINT in front of Python's C handler, and fails at its end if the count has
  changed. Before that check its thread blocks and unblocks the signal, which delivers one that is still pending. A `MessageStream`
  of a pipe's file object does the same.
- **Rejected:** Delaying the end until the main thread has checked for signals, which that thread may never do. A fixed delay, which
  fails under load. `signal-hook`, which registers once, whereas `asyncio.run` replaces the handler. A handler in Python, which
  runs too late and turns off that of `asyncio.run`.
- **Cost:** One `unsafe` block. A program that survives SIGINT gets the error even if its producer survives too; it can use
  `ByteStream.pipe` instead.
- **Limit:** A generator that reads a pipe must check its producer itself.
- **Test:** `crates/tercet-python/tests/test_interrupted_pipe.py`.
