# Confirmed blobs were reported missing while a shard restarted

Found by a model that tested the build cluster. A gateway that had not seen the uploads answered `NOT_FOUND` for a third of the
blobs during and just after a restart, and Bazel failed with "Missing digest".

**Cause.** A search made one attempt and took any error for absence. So did the action cache, `QueryWriteStatus`, and the store for a
failed `stat`. A record that could not be written was ignored, also with `skip_cache_lookup`.

**Fix.** A search asks the expected shard and then every other one that can hold the blob. It reports a blob as missing only if all have answered; otherwise it
repeats for 30 s and fails. A job whose worker finds an input missing is resubmitted if another shard has it. A new shard gets no data for
2 s, so that every gateway lists it first.

At first every shard could hold any key, so a miss asked them all: see [search-asks-every-shard](search-asks-every-shard.md).

**Tests.** `requests_wait_for_a_shard_that_restarts`, `job_uses_another_copy_of_a_corrupt_input` and
`shard_that_cannot_inspect_its_files_does_not_report_them_as_missing`.
