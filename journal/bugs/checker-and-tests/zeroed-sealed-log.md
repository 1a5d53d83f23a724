# A sealed log whose end was zeros caused a false violation

**Found by** a model that tested the operator's tools.

**Symptom.** A log had its full length but was zeros from some offset on, as after an interrupted copy that
preallocates. If that offset lay between two records, `tercet-check` reported `RunWithoutSend`. Also, `tercet-grid
report` refused a summary of 0.2.0 with `BadUtf8`.

**Cause.** The seal stored the file's length, which includes the unused zeros of its last chunk. The summary's version
was compared only after its whole header had been decoded.

**Fix.** The seal stores, and the reader compares, the length without the final zeros. The summary's version is read
first, and the error says what to do.

**Tests.** `sealed_log_whose_end_is_zeros_is_inconclusive`, and the last assertion of the test of a fleet's report.
