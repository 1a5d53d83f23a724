# Links for gigabytes

**Conclusion.** The kernel queues the grid's links, with one `tbf` on an `ifb` device for each direction, and a forwarder only
adds delays. `gigabytes` then takes 2.3 cores on plain sockets; with delays, only one of six runs kept up with 2.4 GB/s, on shared cores.

The [earlier forwarder](bottleneck-links.md) passed every packet of 1,500 bytes through one queueing thread. `gigabytes` needs
a million of those a second, each through two links. All figures are single runs of 10 s, on a machine that compilers shared.

## Options

| Option | Result |
|---|---|
| A namespace for each node | Not built. The sampler, the firewall and connection resets all assume one namespace. |
| One `htb` with a class for each link | Not built. All traffic would share a lock, and one core would run every receiver's stack. |
| Filters on `lo` | Not built. It has two hooks, and racks need four. A packet could not reach the forwarder after its queues. |
| `veth` stages whose filters divert to `ifb` devices | Chosen. One TCP connection gets 479 of 500 Mbit/s, which is the payload's share. 3,100 queues are ready within seconds. |

The delay comes after the queues. Before them, a late forwarder would release a burst into a short queue, and cause drops.

## What failed

- The first prototype delivered one SYN and nothing else. Early demultiplexing finds the local socket at the first stage,
  and the kernel does not forward a packet that has one. The namespace now sets `ip_early_demux = 0`.
- `tc actions add` needs root in the initial user namespace. A filter may create the same action in any.
- `tbf` counts a dropped buffer of 44 segments as one drop. Drops are now the action's packets less the queue's.
- The launcher's `wait` would have reaped the `tc` processes of the sampler's thread. It now uses `__WNOTHREAD`.

## Measurements

| Run | Cores | Result |
|---|---|---|
| `gigabytes`, plain sockets | 18 | 17 GB; nodes use 2.3 cores; 1.6% of packets dropped; job p99 10.5 ms |
| `gigabytes`, Tercet | 18, 10 | 4.6 and 4.3 cores; 1.8% and 2.4% dropped; job p99 9.1 and 16.3 ms. Generating and hashing bytes is 7.5% of the profile. |
| `distant`, plain sockets | 10 | Last transfer at 18.1 s, twice, where the link needs 16.7 s; 6.5% and 6.7% dropped; 0.1% late |
| `distant`, Tercet | 10 | 22.5 s; 2.1% dropped; 0.1% late |
| 250 nodes with delays, 2.4 GB/s offered, plain sockets | 18 | 1% late; 141 core-seconds for 28 GB |
| The same, after the baselines' transfers began to take turns | 18, of which other processes had half | Three void runs: 12%, 21% and 26% late, at 2.0, 1.3 and 1.2 GB/s |
| The same | 10 | Two void runs: 17% and 26% late |
| 0.3 GB/s with delays | 2 | 3% late; the forwarder has 42% of 3.9 core-seconds a GB |

The forwarder's profile is flat: no symbol has over 5%, and its copies have 8% of the run at 0.3 GB/s. A write runs the receiver's stack, and
sends its acknowledgement through two more stages. Once it is late, the cost of a byte nearly doubles. The guess, not tested,
is that BBR then sends smaller buffers. Batched reads and writes would be the next thing to try.

## Blobs and known pairs

A recipient stores no blob. It compares each write with generated content, and may read only ranges that it has written.
Generation is 1.2% of `toolchain`'s profile. A blob's reference inherits the grant of the reference that returned it, so every
fetch failed while the gift allowed only `query` and `get`. Those gifts are now unrestricted.

All 2.4 million pairs of `peak` would take minutes to meet, so a worker meets only the shards in its schedule. Its ticket cache
is therefore smaller than after hours. With 2,000 workers, `known_pair_share = 1` lowers the median job from 1.54 to 1.09 ms, and
its handshake from 0.82 to 0.25 ms.

## Not built: `resumable`

An artifact's digest follows its last byte, so a restarted shard cannot verify the rest of an upload. Resumption needs content
that is addressed by offset, as the blobs' is, and an offset that persists with the object. It should follow persistent objects.
