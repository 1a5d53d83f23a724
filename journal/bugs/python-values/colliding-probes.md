# Dictionary keys with one probe sequence stopped a Python host

- **Found by:** a model that read the limit on keys with equal hashes.
- **Symptom:** A dictionary of 157,286 small integers took 13 s to build, with the GIL; a quarter of them took 0.6 s.
- **Cause:** After a few steps all probe sequences of CPython follow one cycle. Keys with different hashes can fill a long run of
  it, which each further key then walks.
- **Fix:** Before it builds a dictionary with keys other than text, the conversion inserts the hashes into bitmaps of each size that
  the table can have, and fails past 64 probes for each insertion. The keys must be inserted in the sender's order, so they cannot
  be shuffled instead. No received value becomes a set.
- **Cost:** Up to five insertions into a bitmap for each such key. The prediction depends on CPython's probe sequence.
- **Test:** `crates/tercet-python/tests/test_values.py`: `test_keys_with_one_probe_sequence_are_limited`,
  `test_regular_keys_are_not_limited`.
