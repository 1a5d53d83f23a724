# Models of restarts

**Conclusion.** Six small models replace one large one. They show that a revocation log must not be purged, and an eviction
must not be cut off, by the wall clock: tokens need a sequence number of the log.

## Problem

The first model of persistent objects had one giver and one recipient, and no partitions, chains, purging, eviction or liveness.
Adding all of them to one state would multiply sizes that CI cannot afford: the chain alone has 619,194 states with one crash, and
4,970,225 with two. So each mechanism has its own model, in the detail that its races need. All six take about 5 s.

What they cannot show is a defect that needs two mechanisms at once. The simulator covers that.

## Liveness

Stateright's `eventually` misses violations on paths that join, and every step of these models is optional. Instead the steps are
divided into those that happen eventually, and faults or choices of programs. A state in which none of the former is enabled must be
complete. The former form no cycle, so this is progress under weak fairness.

## Defects of the design

| The design said | Counterexample | Rule |
|---|---|---|
| An entry lasts as long as a token can, and a purge raises a high-water mark of the wall clock | A token is issued, the clock steps back, and the revocation is logged. The entry expires before the token does. | A purge refuses every token that precedes the entry in the log's sequence. |
| The same | With a correct clock: a partition renews the token after the entry was added, before it handles `Revoke`. | A revoked export is not renewed. An eviction adds a second entry after its sessions have ended. |
| An eviction cuts off by time of issue | The clock steps back between the issue and the eviction. | It cuts off by sequence number, which includes the generation. |
| A revoker works across restarts | One start has an empty directory, and confirms. The original directory returns. | Only a host with the same state ID confirms. |
| A revocation is logged before it is confirmed | The host is killed before `fsync`. Its successor finds the entry in the page cache, and confirms the repeated request. The power fails. | Each start replaces the file. |
| A revoker of an older release prevents a token | The host's own revoker is lost with its process in the same way. | It prevents a token too. |

## A wrong guess

The tests first required the shortest counterexample of a removed rule to violate one named invariant. Three rules each protect
several, and which comes first depended on the order of the steps. The search now looks for the named invariant.
