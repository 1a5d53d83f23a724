# Figures of protocol version 2

**Conclusion.** Figures of earlier versions on one machine.

These were the manual's figures at 38cb950. Its README quoted 1.4 ms for the job p99, the best of the 16 `peak` runs below,
whose median is 11 ms. The grid then raised `max_connections`, precomputed keys, prestarted threads and split wide jobs.

## Scale on one machine

These are results of the build grid with one process for each node. Fleet has those on many machines.

**All three workloads meet their limits while the machine is fast; all three usually miss their latency limits while it is slow.** Its
speed varies with its hypervisor's other guests: `peak` takes 7 cores in a fast period, and about 20 in a slow one, even without
steal. No operation failed in these runs. Cells are the job p99, with that of plain sockets in parentheses.

| Workload | Limit | Fast period | Slow period | An older machine (EPYC family 25) |
|---|---|---|---|---|
| `peak` | 5.2 to 5.8 | 1.4, 1.8 (0.62) | **6.7, 11, 12, 14, 16, 19, 279** (1.5, 12) | 5.0, **5.5, 5.8, 5.8, 11, 12, 164** |
| `stampede` | 20 to 21 | 0.66 to 0.81 in 4 runs (0.38) | 6.6 to 16 in 4 runs, **43 to 234** in 21 (1.1 to 14) | 3.0 to 17 in 10 runs |
| `wide` | 20 to 21 | 8.8 (7.1) | 17, and **24 to 40** in 5 runs (20, 21) | **22 to 26** in 7 runs |

```sh
cargo build --release -p tercet-grid
scripts/run-experiment.sh peak --output /dev/shm/tercet    # or another experiment named below
```

The machine is a virtual machine with 32 AMD EPYC cores (family 26), 125 GiB and Linux 7.3; traffic uses loopback. "Steal"
is the hypervisor's share of the busy time. The results depend on the grid's settings. Each
figure is from one run unless stated. Latencies are in milliseconds.

## Peak

`peak`, in a fast period: 6,433 processes achieved 258,290 calls/s and 50,263 handoffs a minute for 120 s, bursts included. The check covered
33,595,203 calls and 113,890 gifts, of which 57,018 raced a giver's call. No outcome was unknown.

| Latency | p50 | p90 | p99 | p99.9 | Limit of p99 |
|---|---|---|---|---|---|
| Assignment until all references have answered | 0.56 | 0.86 | 1.36 | 1.62 | 5.36 |
| Assignment until the first result | 0.50 | 0.67 | 0.95 | 1.15 | |
| Small call | 0.22 | 0.39 | 0.56 | 0.72 | 3.18 |

| Role | Cores, all nodes | Memory of the largest node | Most TCP connections of a node |
|---|---|---|---|
| Scheduler | 0.18 | 9.8 MiB | 0 |
| Shard | 2.8 | 10.7 MiB | 138 |
| Worker | 4.0 | 4.0 MiB | 22 |

### The tail under stress

These runs are from a slow period, in which the undisturbed job p99 was about 5.

| Experiment | Operations | Job p99, p99.9 | Call p99, p99.9 |
|---|---|---|---|
| `peak-burst`: 6x handoffs and 1.4x calls for 10 s | All; none failed | 9.3, 16 | 3.7, 6.3 |
| `peak-scheduler-death`: one is down for 5 s | All during the outage; none failed | 5.5, 7.3 | 1.8, 3.1 |
| | Calls on that scheduler's gifts afterwards | | 1.9, 2.3 |
| `peak-shard-death`: the hottest is down for 5 s | Those that do not involve it | 5.5, 7.8 | 1.9, 3.3 |
| | All during the outage | 26% failed | 9% failed |

## Wide

`wide`: 1,412 processes, 67,094 calls/s and 204,578 handoffs a minute, with up to 500 references in a job. No worker
exceeded its 64 connections.

| Metric | Limit | Fast period | Slow period | The older machine |
|---|---|---|---|---|
| `beside_bulk_call_p99` | 2.2 to 2.8 | 0.52 | 1.3 to **3.0** | Up to **2.3** |
| `bulk_vs_plain_tcp` | At least 0.7 | 1.7 | 0.97 to 1.2 | Down to **0.59** |

## Stampede

`stampede`: 5,000 unconnected workers receive one object of a one-core shard within a second. The residents' p99 was at most
4.9 ms against a limit of about 5.2, and the shard grew by about 16 MiB. The shard has computed 4,096 ephemeral keys
beforehand, which takes about 40 ms of CPU time and 1 MiB out of the measurement.

In a slow period, the shard's core serves an estimated 4,500 recipients a second beside its residents, so a queue builds.

Every handoff succeeded in every run of these variants. The slow period's cells are the median of four or five runs.

| Experiment | First result p99: fast, slow | Residents' p99 during it, slow | Shard growth |
|---|---|---|---|
| `stampede-instant`: all 5,000 at once | not run, 946 | 26 | 19 MiB |
| `stampede-large`: 19,800 workers in 1 s | 2,130, 6,420 | 49 | 66 MiB |
| `stampede-download`: 1 MiB each, through 256 connections | 114, 2,950 | 161 | 783 MiB |
| `stampede-restart`: 2.5 s after the shard restarts | 2.2, 38 | not separated | 16 MiB |

The workers release the object 8 s later, on the same schedule. Releases have the same priority as the residents' calls, so
they raised the residents' p99 to 106 ms in `stampede-instant`, and to **1.1 s** in `stampede-large`.

The launcher needs a descriptor for each node, and the machine's limit of 20,000 sets the size of `stampede-large`. All
downloads completed, with a p99 of 2.4 s in the fast period and 9.8 s in the slow one. In `stampede-restart`, the residents lost about 1 s of calls to the 0.5 s
outage.

## Where the time goes

`--plain-sockets` runs the same schedule with no handshake, encryption, ordering or history, and sends each burst as one
request. It takes most of the time of a wide job, because each datagram that wakes another process costs its sender 20 to 35 µs.

The slowest 1% of jobs are mostly the largest: about 28 references in `peak`, and 470 in `wide`. Each new shard costs both
sides two X25519 agreements of 26 to 36 µs. A worker shares those and its sends with its offload threads. In a wide job, its
own thread is then the limit, and about a third of that thread's time is page faults and allocation. A stampeded shard
spends 32% of its time in agreements and 31% in sending, of which two thirds is the wake-up; no other function exceeds 3%.

## Latency against load

`call-steps` and `handoff-steps` raise one rate of `peak` every 8 s; `scripts/plot-load.py` draws their reports. They are
from a slow period, and no operation failed.

The knees are between 375,000 and 500,000 calls/s, and between 600,000 and 800,000 handoffs a minute. At the stretch rate of
400,000 handoffs a minute, the job p99 is 7.7. **The stretch rate of 1,000,000 calls/s is not reached on this machine.** Beyond
the knees, a node that gets too little CPU time can deliver its timeouts seconds late.

## Large transfers

`transfer`: a 5 GiB upload and a 5 GiB download, each through a gift, arrive with the right digest. No process exceeds
18 MiB resident. The scheduler's sockets carry 849 bytes for the upload's job.

## Datagrams or TCP alone

Add `--set node.paths=tcp_only` to an experiment. The suffix `-loss` drops 1% of all packets; it needs `nft`.

Cells are the median of three alternating runs on the older machine.

| Experiment | Default (`auto`): job p99 | Call p99 | `tcp_only`: job p99 | Call p99 |
|---|---|---|---|---|
| `peak-short` | 4.9 | 2.0 | 46 | 17 |
| `wide-short` | 25 | 3.6 | 80 | 4.8 |
| `stampede` | 3.4 | 1.1 | 89 | 23 |
| `peak-short-loss` | 45 | 23 | 1,040 | 110 |
| `wide-short-loss` | 109 | 23 | 1,556 | 655 |
| `stampede-loss` | 166 | 22 | 1,024 | 51 |

The calls of the stampede rows are the residents'. Two of the `tcp_only` runs had more steal than any `auto` run; the
best of each had a job p99 of 13, 75 and 35 in the first three rows.

## Fleet


### Method and limits

The machines were AMD EPYC virtual machines with 4 GiB a core, joined by user-space tunnels with an MTU of 60,000. The
unloaded round trip was about 2.5 ms at the median and 7 to 8 ms at p99. The tunnels ran on the machines' own cores, and the
hypervisor took a few percent of a typical machine's time and up to half of the worst one's, so these latencies are several
times those of a physical network and vary between runs. Each figure is from one run unless three are given.

No latency subtracts two machines' clocks. A scheduler times a job until the worker's reply arrives, which adds half a
round trip. The plain-socket baseline is timed in the same way.

### Peak, on 100 machines

`workloads/peak.toml`, scored for 120 s: 6,433 processes, on 4 scheduler machines and 70 worker machines of two cores and
26 shard machines of four. **The run keeps every guarantee and meets its success and traffic limits, but misses both latency limits.**
Plain sockets, whose own round trip gives limits of 18.6 and 9.8 ms, meet the `all_ready` limit and miss the `call` limit.

| | Tercet | Plain sockets | Limit |
|---|---|---|---|
| Calls/s; handoffs/min; artifact MiB/s | 254,434; 44,893; 386 | 252,905; 44,892; 370 | |
| `all_ready` p50, p99 | 8.7, **28.9 ms** (4.8 p99 round trips) | 5.8, 17.2 ms | 17.0 ms |
| `call` p50, p99 | 3.2, **13.4 ms** | 2.9, 12.7 ms | 9.0 ms |
| Handoffs, calls and artifacts that failed | 0 | 0 | 0 |
| Scheduler traffic a handoff | 894 bytes | | 1,500 |
| Extra scheduler traffic for a 2 GB upload | 1,269 bytes | | 4,096 |
| Scheduler CPU a handoff, giver's calls and driver included | 726 us | 103 us | |
| Machine CPU as the hypervisor measures it, in one sample: median, busiest | 42%, 84% | 36%, 71% | |
| Machine memory, likewise | 4%, 5% | 4%, 5% | |

| Role | Cores in all (plain sockets) | Largest process, MiB | Most TCP connections of a process |
|---|---|---|---|
| Scheduler | 0.54 (0.08) | 9.7 | 1 |
| Shard | 9.4 (3.5) | 14.2 | 92 |
| Worker | 14.6 (7.5) | 9.9 | 25 |

A worker had sessions with 3.6 peers on average. The check covered 33,097,067 calls and 103,157 gifts, of which 51,603
raced a giver's call; it found no violation and no unknown outcome. CPU steal time over the run was about 1% on the median
machine and 9% on the worst (14% with plain sockets).

In a separate 40 s run, one unscored artifact transfer had not finished 30 s after scoring ended; the cause is unknown.

### Stampede, on the same machines

`workloads/stampede.toml`: 5,000 workers reach one shard within 1 s, during peak traffic. The shard is pinned to one core of
a four-core machine. **Every handoff succeeds and residents stay served, but the first-result latency limit is missed in
all three runs,** by a factor of 3.4 to 5.1.

| | Tercet, three runs | Plain sockets | Limit |
|---|---|---|---|
| First result p99, ms | **162, 117, 168** | 16.1 | 33 to 34 |
| The same in p99 round trips | 23, 16, 25 | 1.9 | |
| Residents' call p99, ms | 10.6, 9.7, 9.0 | 7.6 | 11.6 to 12.1 |
| The same during the stampede only, ms | 13.3, 12.5, 10.8 | 7.6 | |
| Growth of the shard's memory, MiB | 16.5, 16.9, 16.4 | 0.1 | 32 |

The check found no violation and no unknown outcome. In every run, the plain-socket one included, one of about 4,165
background artifacts counts as failed. In Tercet's runs, one worker logged tasks that outlasted the 5 s of `drain_s`.

### Faults at peak, on 1,000 machines

`workloads/fleet/outages.toml`, scored for 225 s: 6,430 processes on 1,060 cores, with onward gifts, reissued jobs and a
third of the peak artifact rate. An outside tool injected each fault into 16 machines, and the last into every scheduler's.
**The run passes**, at 258,040 calls/s and 62,207 handoffs/min, onward gifts included. It used protocol version 1.

| Fault | Nodes | Jobs of the whole grid that became ready without a reissue |
|---|---|---|
| Power loss, and a restart after 15 s | 107 | 94.4% |
| Pause of 12 s | 105 | 99.1% |
| Wall clock an hour ahead, then back | 105 | 100% |
| One-way partition, healed 21 s later | 104 | 96.6% |
| Two-way partition, healed 21 s later | 106 | 96.6% |
| Loss of all schedulers | 30 | All 3,523,487 later calls on confirmed references succeeded, at 0.98 times the earlier median latency. |

- The check covered 63,779,027 calls, of which 190,141 ended unknown, and 278,257 gifts, of which 181,993 raced a giver's
  call. It found no violation. The compacted histories left 8,218 reply digests unverified.
- No unaffected handoff or call failed. 3.3% of handoffs and 7.7% of calls were affected, and are left out of the latencies.
  With them, 3.1% of the jobs scheduled during faults failed, so that p99 is infinite.
- `all_ready` had a p50 of 35 ms and a p99 of 83 ms (16 p99 round trips); `call` had 3.3 and 14.2 ms. At this size the
  network delays the first packet between two machines, so the workload's limit is 1 s. A similar run on the 100 machines above
  had an `all_ready` p99 of 41 ms.
- The simulated power loss killed processes without closing their connections, but spared the histories, which were sealed.
- A partition, and its healing, took up to 26 s to reach every machine, so this run does not measure recovery time precisely.

## Comparison

The host has one core, and calls echo 64 bytes.

| Scenario | Tercet | tarpc | capnp-rpc | tonic | Floor |
|---|---|---|---|---|---|
| `stampede`, 5,000 new peers in 1 s: p99, ms | 13.1 (3.42–14.9) | 489 (285–990) | 552 (509–1,110) | 1,560 (1,390–2,750) | 2.63 (2.61–2.78) |
| `stampede`: host µs a peer | 157 (146–178) | 281 (234–384) | 288 (279–396) | 465 (428–713) | 130 (104–132) |
| `handoff`, 20 ms round trip, no earlier contact: p50, ms | 33.0 (32.9–33.3) | 75.3 (75.2–76.0) | 54.1 (53.7–54.4) | 75.7 (75.5–76.0) | 32.2 (31.9–32.5) |
| `handoff`: p99 (the slowest of 25), ms | 34.2 (33.6–35.7) | 76.4 (76.0–85.2) | 55.0 (54.5–60.4) | 77.2 (76.6–81.1) | 32.6 (32.2–37.6) |
| `fan_in`, 1,000 peers × 1 call: host µs a call | 13.0 (9.39–18.0) | 26.5 (19.5–33.0) | 41.0 (32.9–48.8) | 58.2 (43.8–66.5) | 9.31 (6.83–11.7) |
| `pipelined`, 8 peers × 64 calls: host µs a call | 0.97 (0.85–1.10) | 2.05 (1.62–2.54) | 14.6 (11.3–16.8) | 21.4 (15.2–24.4) | 0.19 (0.15–0.27) |
| `pipelined`, 1 peer × 64, host not saturated | 1.69 (1.29–2.09) | 2.72 (2.36–2.86) | 12.0 (11.4–15.7) | 21.3 (12.3–26.6) | 0.33 (0.22–0.45) |
| `latency`, one call at a time: p50, µs | 23.5 (22.5–30.1) | 128 (107–193) | 150 (110–198) | 188 (137–447) | 103 (92.0–119) |
| `latency`: p99, µs | 80.2 (59.6–170) | 593 (352–985) | 586 (334–999) | 814 (585–1,390) | 346 (299–557) |
| `latency`: host µs a call | 25.6 (23.6–35.7) | 65.3 (50.6–90.3) | 73.5 (52.5–94.7) | 99.5 (81.3–156) | 48.7 (45.8–56.1) |
| `latency` when every system busy-polls: p50, µs | 27.3 (22.3–32.1) | 27.0 (22.5–35.6) | 35.7 (27.5–41.9) | 65.7 (51.8–78.3) | 17.0 (14.5–19.6) |
| `bulk` upload: GB/s a core | 2.63 (2.42–3.68) | 1.96 (1.35–2.66) | 1.46 (1.20–2.47) | 1.45 (1.28–1.66) | 3.57 (3.04–5.26) |
| `bulk` download: GB/s a core | 2.54 (2.28–2.67) | 1.48 (1.46–1.64) | 1.38 (1.28–1.64) | 1.50 (1.26–1.81) | 2.89 (2.57–3.02) |

Tercet's latency is below the floor's because it polls between close packets and the floor sleeps.
That needs a round trip of a few tens of microseconds. When all systems poll, Tercet equals tarpc.

### Design targets

| Target | Measured | Result |
|---|---|---|
| Stampede p99 50x below the best peer, with no failure | 37x, with no failure; 169x in five runs on an uncontended EPYC of family 25 | **Missed** in a slow period |
| Stampede CPU 3x below the best peer | 1.8x; the floor reaches 2.2x | **Missed** |
| Handoff 2x faster than gRPC with a signed token | 2.3x | Met |
| Under 1 µs of giver CPU a certificate | 0.65 µs (0.60–0.68); an Ed25519 token takes 13.3 µs | Met |
| Fan-in CPU 2.5x below the best peer | 2.0x; the floor reaches 2.8x | **Missed** |
| Pipelined calls 3x the best peer | 2.1x; 1.6x with one peer | **Missed** |
| Bulk at 90% of the floor | 74% up, 88% down | **Missed** |
| Bulk 3x tonic | 1.8x up, 1.7x down; the floor reaches 2.5x and 1.9x | **Missed** |
| Latency within 15% of the floor | 77% below the sleeping floor; 61% above a polling one | Met by polling |
| An idle session takes 3 KiB and no socket | 2,765 bytes resident, no socket; 3,146 with huge pages | Met without huge pages |
| Eight cores give 6x one | One node: 1.1x to 1.9x for calls, 3.5x for bulk. One node a core: 6.7x to 9.8x | **Missed** for one node |

### Alternatives to a handoff

From the assignment to the recipient's first result, on a path with a 20 ms round trip:

| Design | p50, ms | Cost |
|---|---|---|
| Tercet, no earlier contact | 33.0 (32.9–33.3) | One handshake |
| Tercet, existing session | 32.7 (32.5–32.8) | |
| gRPC token, new connection | 75.7 (75.5–76.0) | One TCP and one TLS handshake |
| gRPC token, pooled connection | 32.9 (32.5–33.1) | A standing connection for every pair of nodes |
| gRPC, relayed by the giver | 54.5 (53.7–54.8) | The giver receives and sends every byte: 2.0 CPU-seconds a GB |

Five dependent calls (`chain`) take 21.6 ms when pipelined, and 108 ms when each is awaited.

### What limits each scenario

Shares of the host core's samples (`perf record -a`, setup included), and its system calls (`perf stat`):

| Scenario | System calls | Wake-ups | Copies | Other kernel | X25519 | AES, hashes | Allocator | All other code |
|---|---|---|---|---|---|---|---|---|
| `stampede` | 2.4 a peer | 12% | 2% | 12% | 47% | 6% | 5% | 16% |
| `fan_in` | 0.1 a call | 7% | 2% | 44% | 3% | 7% | 4% | 32% |
| `pipelined` | 0.03 a call | 7% | 6% | 19% | 0% | 5% | 7% | 56% |
| `latency` | about 18 a call, mostly polls | 3% | 1% | 43% | 0% | 1% | 4% | 48% |
| `bulk` | about 6 a MB | 3% | 41% | 24% | 0% | 20% | 1% | 12% |

| Scenario | Unavoidable work, as in the floor | Tercet's additional work |
|---|---|---|
| `stampede` | An X25519 key generation, two agreements and a wake-up | Noise hashing, the certificate, session state |
| `handoff` | Three one-way trips | Under 1 ms for the handshake |
| `fan_in` | One datagram each way | Cache misses on each session's keys, channel and queue |
| `pipelined` | One read and one write for 64 calls | Ordering, quotas, MessagePack with field names, four allocations a call |
| `latency` | One datagram each way | The whole call path on both sides |
| `bulk` | One kernel copy, AES-GCM and the benchmark's comparison | Credits, acknowledgements, and a turn for other tasks every 256 KiB |

## Several cores

One node runs handshakes, sends, stream encryption and slow handlers in parallel. **Its small calls are limited by one task.**

| `cores` | One core | 8 cores, one node | 8 cores, one node a core |
|---|---|---|---|
| Fan-in, thousand calls/s | 78.1 (68.2–115) | 148 (143–246) | 520 (456–551) |
| Pipelined, 48 peers, thousand calls/s | 640 (434–1,400) | 676 (624–712) | 6,260 (5,990–6,560) |
| Upload, GB/s | 2.88 (1.88–3.60) | 10.2 (9.66–10.3) | 20.9 (19.0–21.7) |
| 5,000 new peers at one instant: p99, ms | 526 (489–835) | 128 (113–170) | 116 (102–136) |

If small calls saturate a host, start a node for each core with `NodeBuilder::start_on_thread`, and divide the objects among
them, as in `partitioned_host.rs`. The same `Arc` can also be hosted on each,
but references from different nodes have different object IDs and no common order.

## Pressure

The host has one core, `max_connections = 256` and 1,024 file descriptors. Fifty resident peers each call it 20 times a
second during a stampede. No operation failed.

| `pressure` | p99 of the new peers, ms | p99 of the residents, ms |
|---|---|---|
| 5,000 peers at one instant | 871 | 15 |
| The same with a 212,992-byte socket buffer | 821 | 7.0 |
| 20,000 peers in 1 s | 2,700 | 14 |
| 5,000 peers in 1 s, until each has downloaded 1 MiB | 4,760 | 12 |

| Repeated 1 MiB downloads, on an EPYC of family 25 | GB/s | Slowest download, s | Jain's fairness index |
|---|---|---|---|
| 5,000 clients of that host, started for 10 s | 1.05 | 15.3 | 0.91 |
| One client with 64 connections and 400 hosts | 1.07 | 1.4 | 0.97 |

A pool with 20 clients for each connection serves all of them, but at a fraction of the bulk rate.

A client that holds references to 400 hosts and is idle for three default leases (180 s) has no TCP connection, and can
then call each one.

A stampede needs bandwidth. With both directions sharing one rate-limited link, 5,000 peers at one instant are served in
0.7 s at 100 Mbit/s, but some reach `handoff_timeout` at 20 Mbit/s (two runs each, on another machine).

## Breadth and memory

Host CPU time in µs, with one operation in flight for each peer:

| `breadth` | Size and time |
|---|---|
| Echoed payload | 0 B: 9.3; 1 KiB: 11; 16 KiB: 27; 256 KiB: 209; 4 MiB: 4,830; 16 MiB: 26,600 |
| Echoed tree of structs | 1: 11; 31: 18; 1,023: 175 |
| References in a message; each is created, handed off, called and released | 1: 30; 10: 5.2 each; 100: 4.5 each; 1,000: 11 each |
| Uploaded stream | 16 B: 41; 4 KiB: 39; 1 MiB: 422; 256 MiB: 70,100; 5 GiB: 1,620,000 |
| One call, by number of active peers | 1: 23; 10: 8.9; 100: 7.2; 1,000: 12; 10,000: 25 |

Cost is about linear in the size. At the largest sizes, a payload byte or a reference costs twice the least, and a call
3.5x as much with 10,000 active peers as with 100.

| Round trip, MTU 1,500 | Call p50, ms | 16 MiB uploads, MB/s | Floor, MB/s |
|---|---|---|---|
| 0 ms | 0.38 | 256 | 194 |
| 2 ms | 2.90 | 245 | 217 |
| 50 ms | 51.7 | 44 | 52 |

The emulated path itself carries at most about 300 MB/s. A stream sends only 64 KiB in its first round trip.

`memory` measures the growth of the host's resident memory over 10,000 sessions with one reference each. The allocator's
2 MiB pages add unused space; `MIMALLOC_ALLOW_THP=0` disables them. Each of a million references takes about 550 bytes, the
object included.

