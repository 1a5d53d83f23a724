# Two copies of each file, and a numbered shard map

**Conclusion.** The shard that takes a write copies it to a second of the key's three candidates, and two candidates that have
caught up decide a miss. A mergeable, numbered map on the shards replaces each process's list, with its leases and inventories.

## Invariants

With two shards or more:

1. **Two copies.** A confirmed file is durable on two shards. Two of its three candidates have it, or have marked its key as
   incomplete because their disks refused it. No shard deletes an intact blob, or replaces a record with an earlier one.
2. **One map a request.** A shard answers a lookup, and stores a copy, only if it has the request's map before and after.
3. **Fence.** A shard confirms a write only once all holders but one have its map. No two candidates then answer for an earlier map.
4. **Catch-up.** A shard answers as a candidate only after every holder, or all but one, has restored invariant 1 for it, since
   its start and since the key's candidates last changed.
5. **Decision.** A miss, or a record's version, needs two such candidates, or else every holder. One holder may be silent if its
   files have a second copy, two others answer, and none of those can have lost any. Anything else is undecided: an error for a blob, and a run for an action.
6. **Monotonic reads.** A lookup that finds the latest record on one shard has it copied before it returns it.

1 and 4 make two candidates include a confirmed write, and 2 and 3 extend that across maps. `random_faults.rs` checks what follows
for clients: each confirmed blob is found, no lookup returns less than an earlier write or lookup, and each blob ends with two copies.

With one or two shards, a write and a lookup need every shard. [replica-answers](../../bugs/tercet-build/replica-answers.md) has the holes that a test of this design found,
and [shard-map-proofs](shard-map-proofs.md) the rules that have since replaced 3 to 5.

## The problem

A file had one copy, on any shard. A miss was therefore certain only with an answer or a valid lease from every shard of a list, and only
if every process had read the same list within 2 s. One shard that was down failed every build, and about 30 bugs were holes in those
timing rules: [staggered-join](../../bugs/tercet-build/staggered-join.md), [slow-list](../../bugs/tercet-build/slow-list.md),
[empty-uri-file](../../bugs/tercet-build/empty-uri-file.md) and [cut-off-gateway](../../bugs/tercet-build/cut-off-gateway.md) among them.
Now no answer depends on a clock or on a list. A list that is stale or unreadable only delays a change.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| Who owns the map | A new role | The documented commands do not start it, and it is a single point of failure. |
| | Paxos among the shards | It needs a majority, so an operator could not remove two lost shards of three. An emptied acceptor breaks it. |
| | **Anyone; entries merge** | Chosen. The number is the sum of the entries' generations, and a checksum separates concurrent changes. The fence orders them. |
| Replicas | Two owners, either of which answers | A failure needs a new map before any write, and a read needs a lease again. |
| | **Two of three candidates** | Chosen. One failure needs no agreement, and release 0.3.0 already used three candidates. |
| Who copies | The writer, in parallel | It saves one `fsync` of latency. But every writer needs the logic, including Python workers and gateways of 0.3.0, and a shard that is emptied between the two writes catches up before the second exists. |
| | **The shard, after its own write** | Chosen. A write and a repair are one function. |
| A full disk | Leave the map | Its files would be copied to the others, and fill them. |
| | **Mark the refused key in memory** | Chosen. A catch-up repeats the refusal, so the mark needs no disk. |
| Files that are elsewhere | Inventories, or a list of earlier maps | Either needs its own rules for expiry. |
| | **Ask every holder until the catch-up** | Chosen. It also is the migration: a shard of an earlier release joins as one whose files can be anywhere. |
| A restart beside a shard that is down | **Trust no disk, except across a takeover** | Chosen later, since only this is never wrong. A power cut after which one shard stays down stops all builds until an operator acts. |
| | Trust a disk with its original `node.map` | Built first. It detects an empty or copied directory, but not a block snapshot. |

## What failed

- A shard without a map took itself for new, and so for complete, if the first map that it received had it as joining. The first run of the
  randomized test emptied a shard that had just rejoined, beside an outage. A client's map still had it as joining, and a confirmed blob was
  reported as missing. Only a process that has generated its key now counts as new.
- A repair for a restarted shard began before the connection to it was back, and sent the copies to the third candidate.
- A lookup failed at once if the only shard with the latest record stopped before it had copied it (2 of 12 seeds). It now starts again.
- Each waiting `repair` call polled for a drain every 100 ms. With 400 shards that is 1.6 million wakeups a second, and a repair took 39 and 69 s instead of 19.

## Measurements

`examples/storage_load.rs`, with 4 KiB blobs, on a shared machine with one disk. Each cell has the runs before replication, and then those with it.

| Request | 12 shards, median ms | 12 shards, a second with 32 at once | 400 shards, median ms | 400 shards, a second |
|---|---|---|---|---|
| Upload | 1.90, 2.09, 2.40; 4.10, 4.63, 4.83 | 4970, 4561, 4781; 2976, 2180, 2477 | 2.10; 4.98, 4.50, 5.15 | 5178; 2335, 2511, 2553 |
| Record write | 2.45, 2.83, 2.88; 4.13, 4.69, 4.98 | 3217, 2472, 2820; 2547, 2071, 2285 | 3.00; 6.07, 4.89, 5.26 | 2326; 1869, 1799, 1806 |
| Blob miss | 0.61, 0.71, 0.84; 0.58, 0.80, 0.71 | 16151, 13385, 15971; 14305, 10959, 13175 | 0.99; 1.13, 1.12, 1.00 | 6278; 8040, 8195, 8400 |
| Record hit | 0.37, 0.39, 0.43; 0.35, 0.48, 0.41 | 20062, 16117, 18244; 14992, 12887, 15936 | 0.64; 0.62, 0.61, 0.58 | 7331; 8979, 8296, 8677 |

An upload takes two durable writes in turn, on the same disk here. Three losses in turn were repaired in 3.4, 3.5 and 3.6 s with 12 shards (8,500 to 10,300 files
each), and in 19.2, 19.6 and 19.3 s with 400 (110 to 160 files). The latter is 160,000 pairs of shards on 16 cores, at 0.5 to 0.7 s of CPU a shard. Those 400 use 4.6 to 5.0
cores while idle, against 0.7, since every pair has a session.

Bazel 7 built 838 actions while one of 12 shards was killed for good, and then had 838 cache hits. 229 of 3,541 blobs had one copy before the repair, and none after it.
A gateway of 0.3.0 built the same outputs while every shard, worker and scheduler was upgraded in turn. After an upgrade from 0.3.0 or 0.1.0 and the
loss of a shard, all 838 results were hits.
