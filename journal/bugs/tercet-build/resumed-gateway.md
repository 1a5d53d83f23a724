# A gateway that resumed from a pause searched with its old list

Found by a model that tested the operator's tools. Blobs on a shard that had joined meanwhile were reported as missing after 5 of 100 pauses.

**Cause.** The queued searches raced with the next read of the URI files.

**Fix.** Each read of the list starts a lease of 2 s, which is the time for which a new shard confirms nothing. Without one, misses and writes are repeated.

At first a failed read renewed the lease too, as a model that reviewed the fix found with a gateway that had no free descriptors. Now only an invalid
file, or an unreadable one whose URI is known, leaves the list current.

**Cost.** A list that hangs, is empty or cannot be read for 30 s now fails those requests.

**Tests.** `client_neither_denies_nor_confirms_files_while_its_list_is_out_of_date` and `client_reports_no_miss_while_it_cannot_read_its_list`.
