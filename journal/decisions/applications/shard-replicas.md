# Two copies of each file, and a numbered shard map

**Conclusion.** The shard that takes a write copies it to a second of the key's three candidates, and two candidates that have
caught up decide a miss. A mergeable, numbered map on the shards replaces each process's list, with its leases and inventories.

## Invariants

With three shards or more:

1. **Two copies.** A confirmed file is durable on two shards. Two of its three candidates have it, or have marked its key as
   incomplete because their disks refused it. No shard deletes an intact blob, or replaces a record with an earlier one.
2. **One map a request.** A shard answers a lookup, and stores a copy, only if it has the request's map before and after.
3. **Fence.** A shard confirms a write only once all holders but one have its map. No two candidates then answer for an earlier map.
4. **Catch-up.** A shard answers as a candidate only after every holder, or all but one, has restored invariant 1 for it, since
   its start and since the key's candidates last changed.
5. **Decision.** A miss, or a record's version, needs two such candidates, or else every holder. One holder may be silent if its
   files have a second copy and no other can have lost any. Anything else is undecided: an error for a blob, and a run for an action.
6. **Monotonic reads.** A lookup that finds the latest record on one shard has it copied before it returns it.

1 and 4 make two candidates include a confirmed write, and 2 and 3 extend that across maps. `random_faults.rs` checks what follows
for clients: each confirmed blob is found, no lookup returns less than an earlier write or lookup, and each blob ends with two copies.

With one or two shards, one copy confirms a write and a lookup needs every shard. Two shards cannot have both without an arbiter.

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
| A restart beside a shard that is down | Trust no disk | A power cut after which one shard stays down would stop all builds until an operator acts. |
| | **Trust a disk with its original `node.map`** | Chosen. It detects an empty or copied directory, but not a block snapshot (K275). |

## What failed

- A shard without a map took itself for new, and so for complete, if the first map that it received had it as joining. The first run of the
  randomized test emptied a shard that had just rejoined, beside an outage. A client's map still had it as joining, and a confirmed blob was
  reported as missing. Only a process that has generated its key now counts as new.
- A repair for a restarted shard began before the connection to it was back, and sent the copies to the third candidate.
