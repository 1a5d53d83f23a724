# `restart` ended a healthy scheduler, and hung on a shard without its directory

Found by a model that tested the replicas.

**Cause.** A scheduler read its lists after the takeover, and needed every file. A shard's successor started a new node, and `cluster` waited for a predecessor that nobody had told to stop.

**Fix.** The lists are read first, and one shard with the map is enough. `cluster` checks the mount before a takeover, and sends each predecessor SIGTERM once its successor serves.

**Test.** `scheduler_that_fails_to_read_a_list_does_not_take_over`, `scheduler_restarts_while_the_directory_of_a_shard_is_away` and `takeover_of_a_shard_whose_directory_is_gone_replaces_it_with_a_new_one`.
