# Removing one of a list's directories stopped a gateway's writes

Found by a model that tested the operator's tools. A regression of [resumed-gateway](resumed-gateway.md): every upload and miss failed until the gateway restarted.

**Cause.** The directory counted as a new file that cannot be read, so the lease on the list was never renewed.

**Fix.** An absent directory leaves the list current if it was one node's own, or if its URIs are also in other files. Those entries are forgotten, so that deleting the other file removes the node.
At first any absent directory did, and a model that reviewed the fix showed blobs missing after a shard had joined through one that was only moved.

**Tests.** `client_confirms_writes_after_one_of_its_list_directories_is_removed`, `node_leaves_when_the_copy_of_its_file_from_a_removed_directory_is_deleted`
and `client_reports_no_miss_while_one_of_its_list_directories_is_absent`.
