# A gateway denied confirmed blobs while a new URI file was empty

Found by a model that tested the operator's tools. The copy of a new shard's URI to one gateway's full disk left an empty file, and that gateway reported 25 of 100 blobs as missing.

**Cause.** An invalid file renewed the lease on the list, since no gateway could load it. That holds only if all share the list.

**Fix.** A new file that is empty or has only zeros counts as unreadable. One with other content that is no URI is still ignored, with a warning.

**Tests.** `client_reports_no_miss_while_a_new_uri_file_is_empty` and `client_reports_no_miss_while_a_new_uri_file_has_only_zeros`.
