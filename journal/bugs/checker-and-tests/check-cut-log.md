# A cut log gave thousands of violations

**Found by** a model that tested the operator's tools.

**Symptom.** A sealed log that an interrupted copy had cut at a multiple of 64 KiB gave about 5,000 `ResultWithoutRun`. An
empty or absent log had the same effect.

**Cause.** The seal was an empty file, and a log's chunks do not say whether another follows.

**Fix.** The seal lists each log with its length. A shorter or absent log is truncated. Under the empty seal of earlier
releases, and without a seal, a log is truncated if it is empty or its last chunk is full.

**Cost.** Without a list of lengths, a complete log that ends within the last 258 bytes of a chunk is inconclusive.

**Test.** `interrupted_copy_of_a_sealed_directory_is_inconclusive`.
