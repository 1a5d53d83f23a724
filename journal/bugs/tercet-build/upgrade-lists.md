# A deleted or stale URI file lost blobs during an upgrade from 0.3.0

Found by a model that tested the operator's tools. About 100 of 400 blobs were missing.

**Cause.** A provisional map followed its list, and forgot a shard that left it. A map that a process with an incomplete list had created replaced the others' provisional ones.

**Fix.** A shard that has answered stays in a provisional map, and the first map removes it like any other. Each such shard, and each listed one of 0.3.0, joins a map that lacks it. Undecided requests then fail until it is upgraded.

**Test.** `shard_that_leaves_the_list_during_an_upgrade_copies_its_files` and `map_from_a_list_without_an_old_shard_causes_no_miss`.
