# `tercet call` panicked if standard error was not writable

**Found by** a model that tested the operator's tools.

**Symptom.** The status was 101, whether or not the call had run.

**Cause.** `eprintln!` panics on a failed write.

**Fix.** A failed report keeps its status, and a result that cannot be printed gives 5.

**Tests.** `keep_the_exit_status_if_standard_error_is_full`.
