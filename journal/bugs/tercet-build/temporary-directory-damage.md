# A shard blamed a blob for an error of its temporary directory

Found by a model that tested a shard with an absent `TMPDIR`, which reported an intact blob above 1 GiB as missing.

**Cause.** Any error of hosting a blob counted as one of its file, also that of creating the hash tree's. By the code, a lack of permission there also marked the blob as damaged.

**Fix.** Only a failed read of the file counts. The transfer still fails (K560).

**Test.** `shard_without_a_temporary_directory_shares_a_blob_above_one_gibibyte` checks this before its expected failure.
