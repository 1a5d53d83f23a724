# Only an answer or an operator proves anything about a shard's files

**Conclusion.** A removed shard that is silent counts like any other silent shard, and only `tercet-build abandon` gives up its
files. One predicate decides every lookup, fence and repair. One counter, the epoch, withdraws each earlier proof that a shard's files have second copies.

## The rules

A **holder** is a shard whose files count: it is active, or no repair has released it yet. A holder is **redundant** if another
holder has each of its confirmed files. An error, a timeout and a disk that fails are all **silence**.

**Cover.** Answers cover a map if every holder has answered. One holder may be silent if it is redundant, two other active shards
answer, and none of those that answer can have lost a file (`ShardMap::is_covered`).

| Claim | Its only proof |
|---|---|
| A write may be confirmed | The shards that have *stored* this version of the map cover it (the fence). Two shards have the file, unless the map has only one that is not removed. |
| A shard may take a copy | Since its start, the shards that have its version have covered a map. |
| A shard's files are copied; it is redundant, or released if it is not active | The fence has passed, and the shards that have *completed* a repair with this version cover it. |
| A shard has caught up | The same, with repairs that began after its start and after its latest damaged file. |
| It is still caught up for a key | No shard whose entry has changed since then ranks among the key's first three. |
| A blob is absent, or a record is the latest | Two candidates that have caught up answer, or the answers cover the map. All answers follow the map's latest mark. |
| A file is damaged | It has been deleted, has the wrong hash, or cannot be read although the disk takes a write. Damage starts a repair, and is no denial. |

| Who changes the map | How |
|---|---|
| A list | It creates the map if every listed shard answers that it has none. It adds a shard that answers, and marks one as removed. |
| A shard | It marks a redundant shard as down, and itself as active, after probes of their disks. It records a completed repair. |
| An operator | `abandon` releases a shard without a repair. |

A proof of redundancy names its epoch. Three changes start a new one, since a file can have a single copy after them, or the
cluster could split: an abandonment, a map with one shard left, and a join beside fewer than three active shards, except the return of the first that is down.
Such a join renews the proofs of all but those active shards.
A record's version starts with the epoch, which orders it after the records on abandoned shards whatever the clocks say.

## The model

`src/shard_map/model.rs` runs the real `ShardMap` for one blob on four shards, from eight starting points. It tries each order of one write, two faults (a partition, a restart of any shards,
an emptied or rolled-back disk, a damaged copy) and one change (a join, removal, abandonment, outage or return), which is about 0.8 million states. An ignored test has two changes, and 21 million.
It restates the shards' logic, with a repair as one step, so it shows no race inside one. Six rules of 0.4.0 can be put back, and each gives a missing blob within four steps.
It does not show that the rule for taking a copy is needed, which takes a third fault.

It showed two things that no rule can prevent. An abandonment must start from the maps of all remaining shards, so the command takes their list. And released shards
that are all rolled back to a map of only themselves form a second cluster, for a gateway that reaches no other.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| A removed shard is silent | Give it up after a delay | A long partition or a slow restart still loses files. |
| | A status `Lost` | Release 0.4.0 cannot decode a new variant, so no rolling upgrade. |
| | **An operator releases its entry** | Chosen. It adds no status, and 0.4.0 reads it as a finished removal. |
| Withdrawing proofs | Clear each entry's flag, in a new generation | A concurrent change of that entry wins the merge with the flag set. |
| | **An epoch: the sum of counters that merge by their maximum** | Chosen. No merge can lower it. |
| Keys that a change leaves alone | Compare the maps that the shard has seen | It was the design. A shard that missed a map compares wrongly. |
| | **Compare two maps by their entries' generations** | Chosen. It needs no list of maps, and no limit for that. |
| Copies on shards that are no candidates | Scan all files after each restart of any shard | With 400 shards that is about 130 times the lookups. |
| | **Each holder of such a file remembers its hash** | Chosen. A restart forgets them, but its first scan is complete. |
| URIs in the version's checksum | Add them | A shard of 0.4.0 would refuse every request. |
| | **A second checksum, of the whole content, for the periodic comparison** | Chosen |

## Costs

- Two lost shards, or one lost and one restarted, need the command. Deleting their URI files no longer suffices.
- After a change of the map, writes wait for one durable write on each shard, and stop if two disks take none. A reserve file keeps a full disk from
  being such a disk, and a read-only one is replaced like a shard that is down.
- A gateway or scheduler that starts before the cluster has a map serves nothing until every listed shard has answered.
- A client or scheduler makes one more call before its first write to a shard.
- `node.map` gains two fields, which 0.4.0 ignores. While processes of 0.4.0 run, they still apply their own rules.

No design decides while two candidates of a key are silent, or after a restart beside an outage:
[replica-answers](../../bugs/tercet-build/replica-answers.md) has the argument. Both are limits, and `abandon` ends them.
