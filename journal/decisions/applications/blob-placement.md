# Placing the build cluster's blobs

**Conclusion.** Blobs are placed by digest, and clients index those that are elsewhere.

The index that this entry chose has been replaced: see [search-asks-every-shard](../../bugs/tercet-build/search-asks-every-shard.md).

A blob went to any healthy shard, so a search for a new one asked all of them. An action cost 13, 49 and 169 shard calls as shards
were added. Release 0.1.0 also left its files on arbitrary shards, and those must still be found.

| Option | Why not, or why |
|---|---|
| Ask the home shard, then all others on a miss | Most searches of a build are misses, so nothing is gained. |
| Ask only the home shard | Stored blobs and cached results look missing after an upgrade, and some after each join. |
| Shards move misplaced files | Each shard needs the list of shards, which its command line does not have, and a move must survive crashes. |
| A pointer on the home shard for each blob | Another durable write for every blob. |
| **Clients index the misplaced files** | Chosen. One call for each shard after a change of members, and no data moves. |

The index holds a million keys. A shard whose keys do not fit is asked in every search, which is slow but right.

A worker learns its outputs' digests only after the command, so it asks the scheduler for their home shards then. That adds a round
trip and a gift for each shard. If the scheduler has died, the job's `Output` object takes the blobs.

Placement by key made a full disk worse: the same upload failed on every attempt. A client now avoids such a shard for 30 s.

Calls that all shards handled, for each of 237 Bazel actions, in three runs with a range of at most 0.1:

| Shards | 3 | 40 | 400 |
|---|---|---|---|
| Calls | 22.7 | 26.3 | 28.6 |

The rest of the growth is a search for several digests, which needs one call for each distinct home, and the one listing for each
shard (1.7 of the 28.6). The earlier figures came from another project, so only their trend is comparable.
