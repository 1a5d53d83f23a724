# A gateway that was cut off from a live shard denied what that shard had confirmed

Found by a model that reviewed [search-asks-every-shard](search-asks-every-shard.md), which caused it. A blob that a gateway with a
shorter list had stored there was `NOT_FOUND`. With equal lists, a replaced result returned after the restore of the other shards. A model
that tested the operator's tools showed both with equal lists and full shards, for a moment after a partition had healed or a killed shard had restarted.

**Cause.** A gateway kept using the inventory of a shard that it could not reach. The shard ended the subscription after 5 s, or lost it in a
restart, and confirmed misplaced files without that gateway.

**Fix.** An inventory is valid only during a lease of 3 s, which each report renews. The shard confirms a misplaced file once each subscriber has
acknowledged it or has no lease left, even if its subscription has ended. A restarted shard waits for the leases of its previous process. Without a
lease, the shard can hold any key. That removes the intersection of lists, the reports of refused writes and the detection of pauses.

The old availability cannot be kept. A gateway cannot tell a dead shard from one that only others reach, and a shard cannot tell a dead gateway
from one that is cut off. One of the two must stop after a lease. If the shard stopped, one killed gateway would block writes for good, and the
shard would have to remember that gateway's list across a restore.

**Cost.** A shard that is down for over 3 s fails every cache lookup and every search for an absent blob, not three in N. That is no change
for the default of three shards, and a large build failed before too. A restarted shard delays writes for 3 s. Each gateway calls each shard once a second.

At first every restart had that delay, and `check-bazel.sh --faults` needed 118 restarts for 453 actions instead of 13 for 378. With three shards no file is
misplaced, so a shard now waits only if a file records that it has served a longer list. A shard that is restored from a backup without that
file, and started within 3 s of its end, does not wait.

**Tests.** `client_that_is_cut_off_from_a_shard_does_not_deny_what_a_client_with_a_shorter_list_stores_there`,
`client_that_is_cut_off_from_the_last_copy_of_a_replacement_does_not_return_the_old_record` and
`shard_confirms_no_misplaced_file_during_the_lease_of_a_silent_subscriber`.
