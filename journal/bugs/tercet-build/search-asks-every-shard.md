# Every miss asked every shard, and one shard that was down failed them all

A regression from [missing-during-restart](missing-during-restart.md) and [stale-result](stale-result.md), found by
a model that measured those fixes. An action cost 135 shard calls with 40 shards instead of 26, and a build with 400 did not finish.

**Cause.** Both fixes need an answer from every shard that can hold a key, and any shard could hold any key.

## The design

The rules of both fixes stay. Only the set of shards that can hold a key becomes small and known.

1. A key's **candidates** in a list are its first three shards by rendezvous hashing. A client confirms a blob or record only once it is
   on a candidate of the client's own list, less the shards whose disks have just refused a write. If a worker's fallback or a join
   during the upload has left it elsewhere, the client copies it first.
2. For each shard process and each list, the client opens a **subscription**. The shard scans its directory, and reports a 20-bit
   fingerprint of each file for which it is no candidate in that list. The fingerprints are the shard's **inventory**.
3. Each report grants a **lease** of 3 s. Before the shard confirms a later such file, it waits until the client has acknowledged the
   fingerprint, or the lease has ended. A restarted shard confirms nothing until the leases of its previous process have ended.
4. A shard **can hold** a key if it is a candidate, or its inventory has the fingerprint, or the client has no lease from it.

The first design had no leases, and kept the inventory of an unreachable shard: see [cut-off-gateway](cut-off-gateway.md).

## Why a search finds every confirmed file

Let S hold a confirmed file, and let the reader list S. The claim is that S can hold the key by rule 4. The reader then gets S's
answer or fails, exactly as when it asked every shard.

Assume that S is no candidate, and that the reader has a lease. The subscription is registered before the scan, and a write looks for
subscribers after its rename. The file was therefore in the scan, or was acknowledged before its confirmation, or was confirmed after an
earlier lease, and then the report with the next lease had it. Nothing is assumed about who wrote it.

| Event | Why the claim holds |
|---|---|
| The list changes | The client discards every inventory, and each shard scans again. |
| A shard restarts, is restored from a copy, or has files of 0.1.0 or 0.2.0 | The subscription ends with the process, and the new process scans what is there. No stored claim can be out of date. |
| Gateways have different lists | Each has its own subscriptions, and the shard tells each what is misplaced in its list. |
| A gateway restarts, is paused or is cut off | It has no lease, so it asks the shard. |
| A scheduler has another list or dies, or a worker restarts | They confirm nothing. The gateway checks each output's shard. |

A record's version exceeds that of every copy on a listed shard, since the lookup before the write sees them all. The first record goes to
the candidates, and a different one to 16 shards and to each that has a copy. The copies beyond the candidates only outlast restores.

## What was rejected

| Option | Why not |
|---|---|
| One candidate | Each write during an outage is then misplaced, so a gateway that is cut off from a shard errs even with equal lists. |
| Leases on inventories | The lease of a shard that is down expires, and the shard can then hold any key again. They were adopted later, at that cost. |
| A history of all lists, stored on the shards | It needs no scan, but never shrinks, and does not cover the files of earlier releases. |
| Copies of each inventory on other shards, for a gateway that starts while it is down | Built and removed: see [stale-stored-inventory](stale-stored-inventory.md). |
| Two copies of each blob | It would keep builds running while a shard is down, but doubles the disks and the traffic. It is a new feature. |
| A mark on a second candidate, so that two answers decide a miss | A shard that was restored from a copy would deny blobs that it had marked. A build that needs an old blob still stops. |
| Let `FindMissingBlobs` list what a shard that is down can hold, as 0.2.0 did | It reports confirmed blobs as missing. |

Calls that all shards handled for each of 804 Bazel actions, in one run each:

| Shards | 3 | 40 | 400 |
|---|---|---|---|
| Asking every shard | 22 | 135 | not finished |
| This design | 22.2 | 26.4 | 27.8 |

**Cost.** A shard that is down still fails the searches for absent keys: see [shard-outage](shard-outage.md). An upload fails if all
three candidates are down. Each misplaced file costs each gateway one more call. Each change of the list makes each shard scan its directory for each gateway.

**Tests.** `tests/cluster/placement.rs`.
