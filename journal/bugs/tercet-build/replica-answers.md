# Replicas reported confirmed files as missing, and one shard could stop all writes

**Conclusion.** No shard trusts its disk after a start, unless a running predecessor hands it over. Two shards confirm with two
copies, and no lookup is decided by one of two shards. A model found these by reading the code behind each invariant of
[shard-replicas](../../decisions/applications/shard-replicas.md). Each test is in `tests/cluster/replicas.rs` or `upgrades.rs`.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A rollback beside an outage hid a blob and a record. | A shard trusted a disk with its original `node.map`, which a snapshot preserves. | See below. | `blob_is_not_missing_after_a_rollback_beside_an_outage` |
| A corrupt copy became a miss while the intact one was down. | A restart forgot that the shard had removed it. | A shard with a damaged file does not hand its trust over. | `takeover_does_not_turn_a_corrupt_copy_into_a_miss` |
| Two shards confirmed a write that one disk's loss would lose. | One copy sufficed, so that writes outlast either shard. Builds gained nothing from it, since a miss needs both. | Two copies. | `two_shards_confirm_a_write_only_once_both_have_it` |
| One paused shard reported a confirmed blob as missing. | With two active shards, "all holders but one" is one. The fence of the next map can leave out just that one. | A decision needs two answers. | `one_shard_with_an_earlier_map_decides_nothing` |
| A shard that stopped soon after it had joined stopped all writes. | It counted as the only holder of some files until the catch-up ended, which can take hours. | One that is empty, or was removed and has handed over its files, joins as replicated. | `shard_that_has_just_joined_can_be_stopped` |
| Upgrading a scheduler or gateway before the shards stopped all builds. | It created the map, and no shard could then get it acknowledged. | While a shard of 0.3.0 answers, the client keeps a provisional map to itself, with number 0, and asks every shard. | `client_that_is_upgraded_before_the_shards_serves_requests` |

## A rollback beside an outage

Take three shards. C is cut off, A and B confirm a blob, B dies, and A starts from an earlier snapshot. A and C then have the
same state as if nothing had been written and A had only restarted. Any design therefore either answers wrongly there, or
does not answer after a plain restart beside an outage.

| Option | Why not, or why |
|---|---|
| Boot ID and mount ID in `node.map` | `zfs rollback` changes neither. |
| A write counter on each disk, which a third shard witnesses | It adds a round trip to each write, and helps neither with three shards nor after a power cut. |
| Decide the keys of which the silent shard is no candidate | 3 / n of the lookups stay undecided, which fails most builds too. |
| **Trust no disk, except across a takeover** | Chosen. A snapshot cannot replace the directory between two overlapping processes. The successor removes `node.handover`, and trusts the disk if the predecessor then creates it. |

The cost: a shard that crashes or gets SIGTERM between another's loss and the end of its repair, at least 30 s, cannot catch up until that one
returns or is removed.

K45 stays. If every shard with a replacement is rolled back and no running client has seen it, the cluster's whole state is one that it had
before the replacement, so no design can tell.
