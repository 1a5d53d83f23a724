# A signal handler that was installed during an upload let Ctrl-C store it truncated

- **Found by:** models that read the journal and tested the clients.
- **Symptom:** A program started an upload from a pipe, and awaited it in a later `asyncio.run`. After Ctrl-C, the host stored 10 of 10
  truncated uploads as complete. The output of an asyncio subprocess had no check at all.
- **Cause:** `signal.signal` removed the function that [counts the signals](python-interrupted-upload.md), and only blocking sources used
  that count.
- **Fix:** From the first stream of a pipe on, `_signal.signal` is wrapped, and installs the function again. Python has no hook for this. An
  `asyncio.StreamReader` counts as a pipe unless it reads an IP socket. A signal between the wrapper's two system calls is still missed.
- **Test:** `crates/tercet-python/tests/test_interrupted_pipe.py`: `test_handler_that_is_installed_during_a_stream_keeps_the_check`,
  `test_output_of_an_asyncio_subprocess_is_a_pipe`.
