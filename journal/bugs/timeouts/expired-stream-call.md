# A call with a stream started long after its timeout

Found by a model that tested the core. The call waited behind a slow one while its caller was paused, and started 5 s late.

**Cause.** Only the caller's `Expire` dropped a queued call with streams.

**Fix.** At its start, the host counts its timeout from the last progress of its streams, or of those ahead of them.

**Test.** `drop_a_queued_call_whose_stream_has_made_no_progress_while_its_caller_is_cut_off`
