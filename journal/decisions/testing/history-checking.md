# Recording and checking histories

**Conclusion.** Every call is checked, from summaries of logs that survive a kill.

## Problem

A peak run makes about 35 million calls in 6,430 processes, three events a call. Every call must be checked, any
process may be killed between two instructions, and recording sits on the path whose p99 is the headline. On a fleet,
everything copied from 1,000 machines has to fit in 64 MiB.

## Recording

A `Send` must be stored before the call leaves, or a kill produces a run that nobody sent. That rules out a buffer in
the process. Measured with a C prototype: 600,000 records of 20 bytes on ext4 in a VM, one run each, all at once.

| Method | Mean | p99 | p99.9 | p99.99 | Maximum |
|---|---|---|---|---|---|
| `write(2)` for each record | 1,244 ns | 10 us | 35 us | 84 us | 308 us |
| Shared mapping, 64 KiB by `ftruncate` | 293 ns | 180 ns | 54 us | 285 us | 519 us |
| Shared mapping, 64 KiB by `fallocate` | 315 ns | 200 ns | 55 us | 323 us | 538 us |
| **Shared mapping, 64 KiB of written zeros** | **93 ns** | 150 ns | 0.6 us | 193 us | 455 us |
| The same with `MADV_POPULATE_WRITE` | 97 ns | 120 ns | 0.7 us | 197 us | 495 us |
| Shared mapping, 1 MiB of written zeros | 57 ns | 131 ns | 0.5 us | 1 us | 4,606 us |

The mapping alone gains 4x; a fault on a hole costs 50 us, and writing zeros first gains another 3x. It also turns a
full disk into an error instead of a `SIGBUS`. Prefaulting was expected to help and did not. The 1 MiB chunk has the best
mean, but one stall is as long as the whole latency limit. These runs lasted about 10 s, so they do not cover the
kernel's periodic writeback, after which the current page faults once more; a directory on tmpfs avoids that.

A stored call takes 62 bytes over its three events, unused chunk space included.

A kill loses nothing, but a power loss does, and both leave a log without `Exit`. So the launcher seals the directory
when it has outlived its processes, and an unsealed log without `Exit` counts as truncated.

## Checking

| Option | Result |
|---|---|
| Copy all logs to one machine | 2.1 GB, 33 times the limit. |
| Exchange events between machines, by object | Not built: it needs a second distributed system that works just after faults. |
| Check a sample of the references | Not built: it misses the single duplicate that matters. |
| **Summarize each history locally, then join** | 20 MiB in all. |

There is one checker. The simulator, one machine and a fleet differ only in the number of calls that share a digest
hash: 1 or 64. Three choices make the summaries small.

- **A call is named by its reference and position.** The calls that ran are then a few ranges, and a host finds
  duplicates and reordering without the caller's history. The caller lists only the calls without an ordinary result.
- **Digests are summed, not chained.** Only the join knows whether a call with an unknown outcome ran, and it can add
  that call to a sum.
- **Epochs replace execution indexes.** A host does not know the fences. But gift order and revocation only compare a
  call with the first or last call of another reference, so a call keeps only the number of such calls that preceded it
  on its object. This is exact, and a test compares it with plain indexes.

`cargo run --release -p tercet-check --example check_at_scale` generates 35.9 million calls and 120,000 gifts with the
peak workload's skew, on 30 scheduler machines, 400 shard machines and 546 machines of 11 workers. The full check took
13 to 20 s on **one** thread of a busy machine (four runs); the join of compact files took 1.4 s. Sizes are
median / largest, in KiB.

| Calls a block | Worker machine | Shard | Scheduler | Total |
|---|---|---|---|---|
| 16 | 39 / 57 | 28 / 1,878 | 77 / 272 | 46 MiB |
| **64** | 15 / 20 | 12 / 813 | 77 / 272 | 20 MiB |
| 256 | 9 / 11 | 8 / 543 | 77 / 272 | 13 MiB |
| 64, with 5% of calls unknown and 5% refused, scattered | 45 / 68 | 15 / 986 | 77 / 273 | 39 MiB |

64 fits with room for faults, and a larger block widens the first limit below.

## What the compact check cannot do

1. It cannot compare the **reply** digests in a block in which a call ran whose caller got no result, since only the host
   knows that reply. The same holds for request digests in the block in which a truncated history ends.
   `unverified_replies` counts the results concerned: none without faults, at most 63 for each such call, and 94% in the last
   row above. Number of runs, object, order and grants are still checked for each of them.
2. It locates a wrong digest only to its block.
3. Two or more wrong digests in one block cancel with probability 2^-32. A single one is always seen.

Over 30,000 seeded mutations (`TERCET_MUTATION_SEEDS=30000`; half of the histories have 1% unknown calls), the full
check made 22,298 findings of 19 kinds. The compact check made the same ones, except for 70 of the 370 wrong replies,
each in a history for which it reported unverified replies.

## What neither check can do

- Without a shared clock, a call after a revocation is seen only if it ran after the giver's next call on that object,
  and an early drop only if the object's whole life was shorter than the time for which one reference was held.
- It cannot see a confirmation that precedes the arrival of the fence, only the misordered run that would follow.
- It cannot see relaying or memory. Byte counts, kills of the giver and heap measurements test those.
- A call that is inside its grant, ends as unknown and never runs, although a later one does, is reported as a gap.
  A host could have refused it for another reason, such as an unknown method, and lost the refusal. Recorded
  applications must not make such calls.

## A false violation

The first gap rule looked sound for truncated histories, because a host's prefix that holds a later call must hold the
earlier one. Random truncation refuted it: the earlier call had been refused, and the *caller's* record of that was
lost. The rule now needs the caller's whole history. After the fix, 10,000 truncated runs were all inconclusive.
