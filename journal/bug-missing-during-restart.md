# Confirmed blobs were reported missing while a shard restarted

Found by a model that tested the build cluster. A gateway that had not seen the uploads answered `NOT_FOUND` for a third of the
blobs during and just after a restart, and Bazel failed with "Missing digest".

**Cause.** A search made one attempt and took any error for absence. So did the action cache, `QueryWriteStatus`, and the store for a
failed `stat`. A record that could not be written was ignored, also with `skip_cache_lookup`.

**Fix.** A search asks the expected shard and then every other one. It reports a blob as missing only if all have answered; otherwise it
repeats for 30 s and fails. A job whose worker finds an input missing is resubmitted if another shard has it. A new shard gets no data for
2 s, so that every gateway lists it first.

The index of misplaced files ([blob-placement.md](blob-placement.md)) is gone. It lacked what other nodes had stored since it was built,
so it could not prove absence, and a hit does not need it.

A search for a stored blob still asks one shard. A miss cannot, because a home does not know what was stored elsewhere:

| Way to decide a miss with fewer shards | Why not |
|---|---|
| Let only `FindMissingBlobs` report too much, as before | Bazel cannot upload an output that it never downloaded, and fails. |
| Store a blob only at its home | One full disk fails a share of all uploads, and a join still misplaces files. |
| Leave a pointer at the home | The home is down, full or not yet listed exactly when a pointer is needed. |
| Store only on the top three shards, and index the rest | It is right only while all nodes have the same list, and with the default three shards saves nothing. |

**Cost.** A search for absent blobs costs one or two calls for each shard, however many digests it has. While a listed shard is down, such
searches fail. With the record lookups, an action costs 22 shard calls with 3 shards and 135 with 40, against 23 and 26 in a similar
build before. With 400 shards on four shared cores, a build of 804 actions was stopped half done after 5 minutes.

**Tests.** `requests_wait_for_a_shard_that_restarts`, `job_uses_another_copy_of_a_corrupt_input` and
`shard_that_cannot_inspect_its_files_does_not_report_them_as_missing`.
