# A replaced action result returned when shards joined

Found by a model that tested the build cluster. A result was cached, shards joined, `skip_cache_lookup` replaced it, and more shards
joined. The old result came back for about a tenth of the actions.

**Cause.** A write went only to the key's current home and left older copies. Records had no version, and a read took any copy.

**Fix.** A record has a version: one more than the highest that any shard has, and at least the gateway's clock, which orders it after
copies on shards that are not listed. A lookup asks every shard that can hold a copy and takes the highest, and a shard never replaces a higher one. A key's
first record goes to three shards and a replacement to 16, so that it outlasts shards that leave or are restored from a copy. An
execution takes its version before the command starts, so a slow one does not replace a later result.

Removing old copies instead was rejected: a shard that is away or restored keeps its copy. Differing copies of releases 0.1.0 and 0.2.0
cannot be ordered, so they are a miss.

**Cost.** A lookup costs three calls or more, and needs all of them. A result is synchronized on three disks instead of one.

For the removal or restore of every shard with the replacement, see [restored-result](restored-result.md).

**Tests.** `tests/cluster/records.rs`, `slow_execution_does_not_replace_a_later_result` and
`results_of_earlier_releases_are_found_and_can_be_replaced`.
