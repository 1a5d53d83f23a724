# Handshakes in batches

**Conclusion.** On virtual machines X25519 is a seventh of a first contact, so batches of 32 gain more than cheaper
cryptography.

## Problem

The fleet's cold stampede had a p99 of 120 ms at a5661ef, against 45 ms for aea54ba, although a peer cost the same on one machine.
Three stampedes of each could not separate a regression from noise.

## What the core does

A profile of the shard's core on a virtual machine, during a stampede of c4c4bc4, is flat. It has 5,460 busy samples.

| Part | Share |
|---|---|
| X25519 | 14% |
| The rest of the program; no function exceeds 2% | 39% |
| The C library, mostly `malloc` and `memmove` | 8% |
| The kernel, for the shard | 26% |
| A kernel thread of the machine's network device | 13% |

On one machine, X25519 is half of a peer's time. We had assumed that for the fleet too, which is why the
[introduced handshake](first-contact.md#the-introduced-handshake) gained so little there. X25519 is a tight loop, and runs at about its usual
speed. The code around it is several times slower, which fits cold caches after each exit to the hypervisor; we measured no cache counters.
The driver ran four handshakes between two passes over the socket, so it paid for each stage's cold start once for every four peers.

## Options

Twenty machines ran four stampedes of 5,000 workers in each run, each on its own one-core shard. The variants alternated, with three runs
each unless a row says otherwise. All but the last two rows are c4c4bc4 with one change.

| Variant | First result p99, ms |
|---|---|
| 4 handshakes an iteration | 96 (17–705) |
| 16 | 35 (10–207) |
| 64 | 25 (15–94) |
| 4, with 64 MB of heap touched in advance; two runs | 66 (22–696) |
| 4, on a core that takes no interrupts of the network device | 14 (9–65) |
| aea54ba | 35 (22–168) |
| Plain sockets; one run | 12 (8–13) |

So the regression was real, and a larger batch removes it. Page faults, our other guess, are not the cause. A batch fills only when
handshakes wait, so a lone one is not delayed. We chose 32, because a call of an established session waits for one batch, and 64 can take 10 ms.
The time slice of calls now also starts after the batch's sessions exist; before, creating them used it up.

On another, slower set of 20 machines, the result had 124 (77–178) ms in eight stampedes, and aea54ba 523 (283–1,737) in four.
That was aea54ba's only run, and the first on those machines, which tends to be the slowest.

## The core with the interrupts

The grid pins a stampeded shard to its machine's last core, which on these machines also serves the network device. On another core, even
batches of four were level with plain sockets. We kept the last core for the published table, since every earlier figure used it and a
user cannot always choose.
