# `tercet call --then` ignored a misspelled argument

**Found by** a model that tested the operator's tools.

**Symptom.** The command exited with 0, and the host never saw the argument.

**Cause.** Only the first call's names were checked.

**Fix.** The returned reference is described too, in a pipelined call. A wrong name gives status 5, since the first
method has run. This costs a round trip unless `--unchecked` is given.

**Tests.** `call_a_returned_reference`.
