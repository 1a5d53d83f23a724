# Every miss asked every shard, and one shard that was down failed them all

A regression from [bug-missing-during-restart.md](bug-missing-during-restart.md) and [bug-stale-result.md](bug-stale-result.md), found by
a model that measured those fixes. An action cost 135 shard calls with 40 shards instead of 26, and a build with 400 did not finish.

**Cause.** Both fixes need an answer from every shard that can hold a key, and any shard could hold any key.

## The design

The rules of both fixes stay. Only the set of shards that can hold a key becomes small and known.

1. A key's **candidates** in a list are its first three shards by rendezvous hashing. A client confirms a blob or record only once it is
   on a candidate of the client's own list, less the shards whose disks have just refused a write. If a worker's fallback or a join
   during the upload has left it elsewhere, the client copies it first.
2. For each shard process and each list, the client opens a **subscription**. The shard scans its directory, and returns a 20-bit
   fingerprint of each file for which it is no candidate in that list. The list and the fingerprints are the shard's **inventory**.
   Before it confirms a later such file, the shard sends its fingerprint, and waits up to 5 s for the acknowledgement. It reports a refusal in
   the same way, before the writer learns of it.
3. A shard **can hold** a key if it is a candidate, or its inventory has the fingerprint. A shard without an inventory can hold any key,
   and so can one that answers but has not finished its scan. One whose disk fails or stalls the scan counts as unreachable.
4. While a shard is unreachable, its last inventory stays in use. Each new list is intersected with that inventory's list, and the shard
   can also hold the keys for which it is a candidate in the intersection, less the shards that have reported a refusal or do not report.
5. A client that has not checked its list for 2 s forgets all inventories, since it can have missed a list.

## Why a search finds every confirmed file

Let S hold a confirmed file, and let the reader list S. The claim is that S can hold the key by rules 3 and 4. The reader then gets S's
answer or fails, exactly as when it asked every shard.

- **S is reachable.** The subscription is registered before the scan, and a write looks for subscribers after its rename. The file is
  therefore in the scan, or was acknowledged before its confirmation, or S is a candidate. Nothing is assumed about who wrote it.
- **S is unreachable.** A file from before the loss is in the inventory. A later one was confirmed by a client in whose list S is a
  candidate. Removing shards from a list never takes a candidacy away, so S is a candidate in every subset of that list. The
  intersection is such a subset if the reader has had that list, or any subset of it, since the loss. The
  shards that the writer skipped have told the reader first.

| Event | Why the claim holds |
|---|---|
| Shards join | The list changes, so every shard scans again, and reports the files whose candidacy it has lost. |
| Shards are removed | Candidacies only grow. For an unreachable shard, the intersection remembers that after later joins. |
| A shard returns to the list | It has no inventory, so it is asked for every key until its scan ends. |
| A shard restarts, is restored from a copy, or has files of 0.1.0 or 0.2.0 | The subscription ends with the process, and the new process scans what is there. No stored claim can be out of date. |
| Gateways have different lists | Each has its own subscriptions, and the shard tells each what is misplaced in its list. |
| A gateway restarts or is paused | It subscribes again. A shard that is down then has no inventory, and can hold any key. |
| A scheduler has another list or dies, or a worker restarts | They confirm nothing. The gateway checks each output's shard. |

With equal lists, no step depends on time. One case is left: a shard that one gateway cannot reach takes a file from a gateway that
lacks shards of every list that the first has had since. For the first gateway, that looks exactly like a dead shard, so any design
that lets it decide a miss without that shard has this case. The documents already require equal lists within 2 s.
`client_that_is_cut_off_from_a_shard_does_not_deny_what_a_client_with_a_shorter_list_stores_there` is expected to fail.

A record's version exceeds that of every copy on a listed shard, since the lookup before the write sees them all. The first record goes to
the candidates, and a different one to 16 shards and to each that has a copy. The copies beyond the candidates only outlast restores.
A reader does not know of one that a shard took while cut off from it.

## What was rejected

| Option | Why not |
|---|---|
| One candidate | Each write during an outage is then misplaced, so a gateway that is cut off from a shard errs even with equal lists. |
| Leases on inventories | The lease of a shard that is down expires, and the shard can then hold any key again. |
| A history of all lists, stored on the shards | It needs no scan, but never shrinks, and does not cover the files of earlier releases. |
| Copies of each inventory on other shards, for a gateway that starts while it is down | Built and removed: see [bug-stale-stored-inventory.md](bug-stale-stored-inventory.md). |
| Two copies of each blob | It would keep builds running while a shard is down, but doubles the disks and the traffic. It is a new feature. |
| A mark on a second candidate, so that two answers decide a miss | A shard that was restored from a copy would deny blobs that it had marked. A build that needs an old blob still stops. |
| Let `FindMissingBlobs` list what a shard that is down can hold, as 0.2.0 did | It reports confirmed blobs as missing. |

Calls that all shards handled for each of 804 Bazel actions, in one run each:

| Shards | 3 | 40 | 400 |
|---|---|---|---|
| Asking every shard | 22 | 135 | not finished |
| This design | 22.2 | 26.4 | 27.8 |

**Cost.** A shard that is down still fails the searches for absent keys of which it is a candidate, 3 in N, and a large build has such a
key. An upload fails if all three candidates are down. Each misplaced file costs each gateway one more call.
At a gateway that has not reached a shard since its own start, that shard fails every search for an absent key. Each change of the list makes each shard scan its directory for each gateway.

**Tests.** `tests/cluster/placement.rs`, where `new_blob_is_missing_while_one_of_its_candidates_is_down` is expected to fail.
