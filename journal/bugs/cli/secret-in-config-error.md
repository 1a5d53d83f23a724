# The command printed a misplaced key or URI

**Found by** a model that tested the operator's tools.

**Symptom.** `--config shard.key`, `@$URI`, `--key "$KEY"` and a URI as a surplus argument all put the secret into the
error.

**Cause.** Errors of the parsers, of the file system and of the host quote their input.

**Fix.** Every error passes one filter that removes the secret of a key or URI.

**Tests.** `repeat_no_secret_in_an_error`.
