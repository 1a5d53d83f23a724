# A command ran with an emptied input

Found by a model that tested the build cluster. A shard restarted while a worker's disk stalled; the command saw empty files, and its
result was cached. With no fault, a few of 3,000 cancelled jobs left their directories.

**Cause.** A failed download dropped the others, but their `File::create` continued on the blocking pool. It truncated a file after
the next attempt had verified it, or created one during the directory's removal.

**Fix.** After a failure no download starts, and those in progress run to their end before the next attempt, which fetches only the
incomplete files. A write never creates a file, and holds the directory, whose removal therefore follows it.

**Test.** `download_is_not_repeated_while_a_write_of_the_failed_attempt_is_pending`.
