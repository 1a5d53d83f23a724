# A shard's own directory as `--shards` made its blobs unreachable

Found by a model that tested the operator's tools. The gateway started, and found no blob. The same model saw a starting shard
delete an operator's `upload-to-backup.sh`.

**Cause.** The directory also holds `administration.uri`, and a set keeps the last URI of a node. The removal of interrupted uploads
matched only a prefix.

**Fix.** A directory's `administration.uri` is skipped, and two different URIs of one node stop the start. A listed file that is deleted
removes its node. An upload's name must match in full.

**Tests.** `directory_of_a_node_names_that_node_until_its_uri_file_is_removed` and `shard_directory_of_the_first_release_opens`.
