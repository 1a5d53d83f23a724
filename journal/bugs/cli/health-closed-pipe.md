# `tercet health` passed an unavailable node if its output was closed

**Found by** a model that tested the operator's tools.

**Symptom.** The status was 0.

**Cause.** The print failed before the verdict, and an unclassified broken pipe counts as success.

**Fix.** The verdict comes first.

**Tests.** `show_the_name_and_health_of_a_draining_node`.
