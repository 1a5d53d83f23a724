# `tercet call --then` ignored a misspelled argument

**Found by** a model that tested the operator's tools.

**Symptom.** The command exited with 0, and the host never saw the argument.

**Cause.** Only the first call's names were checked.

**Fix.** The returned reference is described too, in a pipelined call. A wrong name gives status 5, since the first
method has run. This costs a round trip unless `--unchecked` is given.

A second model found that the pipelined call timed out while the first call's upload progressed, as it had before. It now waits
for a first call that uploads. A description that an interceptor refuses skips the check, as one outside the grant does.

**Tests.** `call_a_returned_reference`, `start_the_timeout_of_the_second_call_after_the_upload_of_the_first`.
