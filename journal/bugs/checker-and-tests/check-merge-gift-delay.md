# `merge` passed bounds that it had not checked

**Found by** a model that tested the operator's tools.

**Symptom.** `merge --max-gift-delay-ms` passed a stalled gift unless `compact` had the option too. One file that was
named twice gave a violation.

**Cause.** Time bounds are checked while a log is summarized, and a compact file did not record them.

**Fix.** Compact format 4 has the bounds. `merge` refuses one that is neither the default nor the stored one, and a
history that is in two files. Formats 2 and 3 still open, without that check.

**Tests.** `merge_refuses_a_repeated_file_and_a_bound_that_it_cannot_check`; files of both releases are in the test of
old formats.
