# SIGTERM made a host store a Python program's truncated upload as complete

- **Found by:** a model that tested the fix of [python-interrupted-upload](python-interrupted-upload.md).
- **Symptom:** `producer | python upload.py` got SIGTERM as a process group, and its handler called `sys.exit`. The host's `save`
  succeeded in 20 of 20 runs.
- **Cause:** Only SIGINT was counted, although a program with a handler outlives its producer after either signal.
- **Fix:** SIGTERM is counted too, if it has a handler, as in `tercet call`.
- **Failed attempt:** Every socket counted as a pipe, so a drain failed a complete `urlopen` source. Exempting all but standard
  input let a child's truncated `socketpair` pass for complete. Only IP sockets are exempt now.
- **Cost:** A host that drains on SIGTERM fails the streams of pipes that were open at that moment, even if their producers finish. A process
  cannot tell whether a signal went to its group. `ByteStream.pipe` lets it check its producer instead.
- **Test:** `crates/tercet-python/tests/test_interrupted_pipe.py`, the cases with SIGTERM. The pipe's case of
  `test_source_that_outlives_a_signal_to_its_host_is_complete` is expected to fail.
