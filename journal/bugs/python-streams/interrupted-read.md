# A Python reader lost messages from its buffer

- **Found by:** a model that tested the Python package; the other symptoms by a model that tested the clients.
- **Symptom:** One KeyboardInterrupt in 125 lost a message. Threads that shared a stream lost batches of 256, a forked child read
  its parent's messages, and a reader of five messages a second timed out.
- **Cause:** Python code kept a batch of messages. A signal handler or another thread could run between any two of its statements,
  and taking a message from it neither checked the process nor counted as progress.
- **Fix:** There is no batch. `__next__` and `__anext__` are native, take one message from the Rust stream, and run no bytecode
  before they return it or raise the final error.
- **Cost:** 310,000 small messages a second (233,000 to 535,000) against 410,000 (219,000 to 745,000) at 30d0515: the median
  and range of six alternating runs on three cores of a busy machine.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`:
  `test_reader_that_continues_after_interrupts_gets_every_message_and_the_error`. `crates/tercet-python/tests/test_messages.py`:
  `test_threads_that_share_a_stream_get_each_message_once`, `test_each_message_that_is_read_restarts_the_timeout`.
