# `merge` ignored a time bound for compact files of earlier releases

**Found by** a model that tested the operator's tools.

**Symptom.** `merge --slack-ms 0` passed a compact file of 0.2.0 whose logs fail with that option.

**Cause.** Those formats do not record their bounds, and the comparison was skipped.

**Fix.** Such a file is accepted only with the default bounds.

**Tests.** `compact_file_of_the_previous_format_is_still_checked`.
