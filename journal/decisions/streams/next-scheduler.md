# What the transfer scheduler still needs

**Conclusion.** The known causes were fixed inside the existing scheduler, which therefore grew. Longer grants and a replacement of the fallback regime (steps 2 and 3)
were then [tried, and lost](transfer-rounds.md).

| `transfer/`, without tests | 746687a | Now |
|---|---|---|
| Lines | 1,822 | 2,171 |
| Constants | 102 | 109 |
| Regimes | 4: unscheduled, paced, exempt and fallback | The same, with a limit for the CPU, and pings above 50 MB/s |

## Steps, in order of their gain

1. **Several connections for a session.** Four streams between two nodes move what one does, a quarter of the control, since one task encrypts and writes for all.
   `ConnectionPath` has one slot, and `SendChannel::reliable` means "on the current connection". Give `Link` up to one further lane for each thread, behind a feature.
   A lane carries only stream channels, each pinned to it while it has unacknowledged bytes, so no channel has a gap and a closed lane rewinds only its own. Dial one when the
   first connection's writer is always busy and another channel has a backlog. Three things assume one connection: `validate` detaches any other, packet numbers have one
   replay window for each path, and a stream's announcement is repeated on the connection so that its bytes cannot overtake it. A lane should instead start only acknowledged channels.
2. **Longer grants.** A stampede on one core still takes 11 to 19 s, against 7 to 9 s for plain TCP. In a profile of 2,000 downloads, the cipher was 15% of the shard's core and the kernel 48%; X25519 was 4%.
   Each transfer sent its first 256 KiB in datagrams, with 16 reads and 19 sends. A source that is pending before each chunk also costs a grant, a pass of the driver and an
   acknowledgement for each 128 KiB. Let a flow keep its grant across a pending poll, request an acknowledgement only at its limit, and dial as soon as its predicted remainder is long.
   On slow links the grants are too small as well. With 34 KB instead of 9, a mesh of 32 blob peers at 100 Mbit/s took 35 CPU-seconds instead of 53 to 61; 68 KB overflowed its queue.
   At 1 Gbit/s, grants of 25 KB stay in datagrams and cost 5 to 6 s/GB. A grant should last a quarter of the measured queue. That needs `TCP_INFO`, since a connection hides its losses.
3. **Replace the fallback.** It and the exemptions hold about a third of the constants, and its tests pass on their own seeds by margins of 1 to 3%
   ([slower links](slower-links.md)). On 20 Mbit/s with a long round trip, the node's own backlog keeps it in that regime. Pings now separate the link's queue from a connection's, and
   `ConcurrencyLimit` already decides every 10 ms. Let that limit also follow the pings' delay, and leave the running flows to TCP with `SO_MAX_PACING_RATE`. Judge it on ten seeds of each test.
4. **Few transfers on a slow link.** Up to four are unscheduled, and fill a worker's queue. That is the probable reason why `gigabytes.toml` misses its slowdown and call limits; it was not traced.
   With `link_mbit_per_s`, a node could pace even one transfer.
5. **The order with slow peers.** Shortest first leaves the link half used at the end, when too few transfers remain. The `mesh` case's makespan may have the same cause.
   A transfer whose own path needs about as long as all remaining bytes should start at once.
6. **A short stream's cost.** The profile of 16 KB downloads is flat: the cipher 9%, copies 4%, the kernel 34%, and the rest in code that runs for each of 12 to 14 datagrams.
   One of 100 KB waits for credit after 16 KiB, and starts a task to release its chunk. Sending a known length of up to 128 KiB whole, and one such task for each node, were not tried.

## Open: memory on a fleet

On 112 virtual machines with a round trip of 2.3 ms, one run of `stampede-download.toml` finished all transfers in 52 s, with a residents' p99 of 18 ms, but the shard grew by 394 MiB. That is
about 80 KB for each session, which suggests partly written chunks. `Flow::receive_grant` subtracted a whole grant from `held_bytes`, so a flow that could
use only a part of it, for lack of credit or memory, lost its priority for the rest. A unit test showed that, and it is fixed. Whether it caused the growth on the fleet is not confirmed.
