# An action waited for two minutes for an input on an unmounted shard

Found by a model that tested the replicas.

**Cause.** The shard answered with its disk's error, which the worker and then the scheduler each repeated for 30 s. Only the client can choose another copy.

**Fix.** The worker reports such an input as it does a missing one, so the client searches for it at once.

**Test.** `job_uses_the_other_copies_of_inputs_whose_directory_is_away`.
