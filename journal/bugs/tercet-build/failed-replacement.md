# A failed update deleted the confirmed result

Found by a model that tested the operator's tools. With one shard read-only and one full, an older result then returned.

**Cause.** A shard removed its copy after any failed write, even if no shard had stored the new record.

**Fix.** It discards its copy only when the client says that another shard has confirmed the new one.

**Test.** `replacement_that_fails_leaves_the_confirmed_record`.
