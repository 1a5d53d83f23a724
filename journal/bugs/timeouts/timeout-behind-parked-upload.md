# An unsent transfer never timed out behind a parked upload

Found by a model that tested the core. An awaited call with a stream waited for credit behind a detached upload, and so for a job without a timeout.

**Cause.** An unsent transfer makes progress with the channels before it, and each `Parked` frame restarts one of those.

**Fix.** It follows the progress of their queue, as a sent transfer does. Only reads and waits for the link move that.

**Test.** `time_out_an_unsent_transfer_behind_a_parked_upload`
