# Figures of release 0.2.0

**Conclusion.** The manual's figures until 0.4.0. On a fleet at peak, a job took 9.6 ms at the median, against 22 on gRPC and 8.1 on plain sockets.

Those of the fleet were taken at 60ec0b5. All use the public API and default settings, and a cell is the median and range of alternating runs. Every system has
encryption and mutual authentication, except plain sockets. Release 0.3.0 probably takes [about a tenth more CPU time](cost-of-the-fixes.md).
The [method](../../docs/benchmark.md#method) of `tercet-bench` is unchanged.

## The main job

A job's latency is the time from its assignment until all of its references have answered. The [grid](../../docs/grid.md) runs the same
schedule on each system, three times: 6,430 processes at 250,000 calls/s and 40,000 handoffs a minute, plus bursts. In a
stampede, 5,000 workers reach a one-core shard within a second, during that traffic.

| | Tercet | gRPC | Plain sockets |
|---|---|---|---|
| Peak: job p50, ms | 9.6 (7.9–10.4) | 22.5 (21.0–25.1) | 8.1 (7.2–8.1) |
| Peak: job p99, ms | 58 (37–135) | 128 (90–2,430) | 50 (40–60) |
| Peak: call p99, ms | 28 (17–40) | 39 (31–54) | 27 (26–31) |
| Peak: artifact p99.9, s | 0.94 (0.88–1.07) | 0.96 (0.91–1.08) | 0.98 (0.97–0.98) |
| Peak: cores of all nodes | 21.7 (21.4–23.0) | 34.2 (33.5–34.5) | 16.1 (15.5–16.3) |
| Stampede of unknown workers: p99, ms | 49 (30–130) | 2,290 (2,290–2,590) | 30 (22–36) |
| Stampede with open sessions: p99, ms | 30 (29–38) | 52 (36–96) | 24 (23–44) |
| Stampede after the sessions have closed: p99, ms | 27 (23–40) | 61 (40–680) | 22 (20–31) |

No job or call of Tercet failed in the peak runs, and none broke a guarantee: 39 million calls and 168,000 gifts were checked, with
107,000 order races. Of a run's 13,600 artifacts, one did not finish on every system, and a second in two runs of Tercet and one of gRPC.
Schedulers spent at most 1,140 bytes a handoff.

The [fleet](../../docs/fleet.md) has 112 virtual machines: 4 of schedulers and 76 of workers with two cores, and 32 of shards with four. Tunnels
that use those cores join them, with an MTU of 60,000 and an unloaded round trip of 3 ms at the median and 12 ms at p99. Speeds
differ between machines by up to 2x, and a cold stampede is a queue for one core, so it differs much more. That core also serves its machine's
network device. A scheduler times a job until
the worker's reply arrives, which adds half a round trip and needs no common clock.

The peak rows are 30 s of `peak.toml`, after a warmup of 8 s and without its probe. Three stampedes of unknown workers follow in the
same run, 5 s apart and each on its own shard: one without transfers, one with downloads and one with uploads. The last two rows are
`stampede-resumed.toml`, which has 5,050 workers, on another such fleet.

gRPC is tonic with mutual TLS and signed tokens. Its workers keep 64 connections, more than they need in these runs, so it never
reconnects. Its schedulers await their own calls before they assign, since gRPC has no gift order. Plain sockets send a datagram
for each call. All three generate, check and record the same data, which is about a fifth of Tercet's CPU time.

### A stampede with transfers

Each worker also moves 100 KB. Residents are workers that already call the shard.

| | Tercet | gRPC | Plain sockets |
|---|---|---|---|
| Downloads: first result p99, ms | 352 (225–418) | 2,520 (2,330–2,720) | 147 (68–360) |
| Median transfer ends, s | 1.25 (1.08–2.23) | 1.69 (1.66–1.87) | 0.20 (0.07–0.44) |
| Last transfer ends, s | 1.54 (1.46–2.65) | 2.88 (2.62–4.19) | 1.29 (0.38–1.59) |
| Residents' p99, ms | 160 (37–215) | 373 (365–446) | 147 (51–348) |
| Uploads: first result p99, ms | 84 (61–434) | 2,620 (2,520–2,650) | 262 (176–332) |
| Median transfer ends, s | 1.62 (1.13–1.79) | 1.52 (1.43–1.62) | 0.35 (0.26–0.51) |
| Last transfer ends, s | 1.90 (1.39–2.82) | 2.88 (2.85–2.98) | 0.98 (0.70–1.11) |
| Residents' p99, ms | 23 (14–30) | 295 (270–319) | 315 (172–324) |
| Largest growth of a shard's memory, MiB | 108 (59–111) | 168 (162–176) | 85 (77–93) |
| Most connections of a shard | 51 | 5,056 | 5,059 |

With an MTU of 1,500, the tunnels carry much less, and the shard's link is full. These are single runs on another 112 machines.

| MTU 1,500 | Tercet | gRPC | Plain sockets |
|---|---|---|---|
| Peak: job p50, p99, ms | 4.8, 35 | 12.9, 170 | 3.8, 25 |
| Stampede without transfers: p99, ms | 109 | 3,110 | 14 |
| Downloads: first result p99; residents' p99, ms | 319; 27 | 7,010; 1,160 | 1,180; 2,950 |
| Median and last transfer end, s | 1.9, 3.3 | 7.4, 11.1 | 10.0, three fail |
| Uploads: first result p99; residents' p99, ms | 336; 47 | 5,370; 1,620 | 795; 1,610 |
| Median and last transfer end, s | 3.0, 4.9 | 4.0, 6.0 | 5.4, 6.9 |

### A full link

Workers start within a second, behind an emulated link of 500 Mbit/s with a 20 ms queue, a 2.6 ms round trip and an MTU of 1,500.
Unless a row says otherwise, 2,000 of them download 100 KB each. The total is a multiple of the link's time for the payload; headers
alone make it 1.07. The ideal median is that of a shortest-first schedule without a round trip. Figures are medians and ranges of three runs
on eight cores of an AMD EPYC virtual machine, one of them for the host. No run in the table had a failure, and only the one with paused
peers had suspicions.

| Case | Total | Median job, s | Ideal | First result p99, ms | Residents' p99, ms |
|---|---|---|---|---|---|
| 5,000 downloads | 1.14 (1.09–1.18) | 4.3 (3.9–4.6) | 3.5 | 24 (22–42) | 10 (10–15) |
| 5,000 uploads | 1.15 (1.15–1.16) | 4.4 (4.4–4.4) | 3.5 | 28 (26–28) | 14 (14–16) |
| 5,000 × 60 KB | 1.11 (1.10–1.33) | 2.3 (2.2–3.2) | 1.9 | 29 (18–69) | 11 (11–18) |
| 2,500 × 1 MiB | 1.07 (1.07–1.07) | 22.0 (22.0–22.1) | 20.5 | 9 (7–11) | 10 (7–16) |
| 5,000 downloads of one byte | | 0.014 (0.008–0.022) | | 20 (13–22) | 10 (10–11) |
| Both directions | 1.14 (1.12–1.24) | 1.4 (1.4–1.8) | 1.1 | 32 (31–114) | 27 (26–105) |
| Queue of 1 ms | 1.11 (1.11–1.12) | 1.3 (1.3–1.3) | 1.1 | 5 (5–7) | 7 (5–7) |
| Queue of 1 ms, uploads | 1.11 (1.11–1.11) | 1.3 (1.3–1.4) | 1.1 | 5 (5–7) | 6 (5–8) |
| Queue of 5 ms | 1.07 (1.07–1.08) | 1.2 (1.2–1.2) | 1.1 | 8 (8–9) | 7 (6–8) |
| Queue of 100 ms | 1.08 (1.07–1.08) | 1.2 (1.2–1.2) | 1.1 | 8 (8–9) | 8 (7–8) |
| Jitter of up to 4 ms each way | 1.12 (1.11–1.12) | 1.3 (1.3–1.4) | 1.1 | 18 (17–23) | 18 (16–21) |
| 100 Mbit/s, 400 workers | 1.08 (1.08–1.10) | 1.3 (1.3–1.3) | 1.1 | 18 (15–27) | 16 (13–18) |
| The same with a queue of 1 ms | 1.29 (1.27–2.85) | 1.5 (1.5–5.3) | 1.1 | 6 (6–235) | 32 (31–76) |
| 10 Gbit/s, MTU 60,000, 200 × 10 MB | 2.03 (2.02–2.44) | 1.4 (1.3–1.8) | 0.3 | 12 (11–21) | 16 (8–18) |
| The same over unencrypted TCP | 1.34 (1.11–1.35) | 1.0 (0.8–1.2) | 0.3 | 194 (43–262) | 139 (109–164) |
| 1,000 × 10 KB to 1 MB | 1.07 (1.07–1.08) | 0.022 (0.021–0.022) | 0.002 | 7 (7–8) | 7 (7–42) |
| 40 × 10 KB to 100 MB | 1.08 (1.07–1.08) | 0.093 (0.091–0.100) | 0.014 | 17 (15–21) | 20 (14–22) |
| Beside a peer behind 10 Mbit/s | 1.09 (1.08–1.13) | 1.3 (1.3–1.4) | 1.1 | 14 (10–16) | 9 (9–39) |
| Beside 100 peers that pause | 1.16 (1.15–1.30) | 1.4 (1.4–1.5) | 1.1 | 13 (9–21) | 10 (8–20) |

The host's core is saturated at 10 Gbit/s, with both directions, and while 5,000 workers connect. The link drops at most 0.5% of packets,
but 4% (4–8) at 100 Mbit/s with a queue of 1 ms. The host has at most 131 connections.

| Other cases | Result |
|---|---|
| Share of repeated 50 KB transfers beside ten BBR flows | Downloads 47% (47–48), uploads 45% (44–45) |
| Beside ten CUBIC flows | Downloads 46% (40–49), uploads 42% (38–42) |
| Beside ten BBR flows with a queue of 5 ms, which drops 14% | Downloads 32% (28–42), uploads 34% (32–44) in the first 8 s, on a busy machine |
| Share of a 1 GiB download beside 2,000 small ones | 11.7% (11.7–11.9) |
| One stream of 200 MiB with a round trip of 100 ms | 8.6 s (8.5–9.3); 0.1.0 takes 8.5 s (8.4–9.5) |
| Recovery of 5,000 sessions from a cut of 11 s | 2 s (1.5–6.5), with no failed call and at most 69 connections |
| From a cut of 1.5 s at 10 Gbit/s | 0.5 s, with at most 37 connections |
| Loopback: 100 streams of one session, and one stream | 1.1 GB/s (0.7–1.3) and 1.7 GB/s (0.9–2.6) |
| Loopback, four cores: a 256 KiB download beside 3,000 uploads of 10 MiB | Median 1.4 ms, p99 29 ms (13–68) |
| Loopback, four cores: 5,000 uploads of 8 MiB | The median job takes 60% (57–66) of the longest. The host's memory peaks at 66 MiB and returns to 25. |

### Failures and overload

These are single runs on the same fleet, at peak; the workloads are in `workloads/fleet`. Neither history has a violation, in 141 million
calls and 544,000 gifts, with 273,000 order races and 103,000 unknown outcomes. The power loss spared the histories. A reissue is timed from the
fault, or from a later job that the fault made fail, and includes the wait for a shard to return.

| Event | Jobs that fail during it | Reissue ready: p50, p99, s | Other jobs' p99, ms | Recovery, s |
|---|---|---|---|---|
| The hottest shard is killed for 3 s | 13% | 3.3, 5.2 | 26 | 0.1 |
| Six machines, of every role, are cut off for 10 s | 18% | 9.8, 13.0 | 88 | 2.4 |
| The same machines lose power, and restart 6 s later | 2.6% | 6.9, 13.0 | 85 | Not measured |

No other job or call failed. Their p99 over the whole run is 73 ms, which misses the workload's limit of 62. Schedulers spend 1,460 bytes a
handoff, and no node has more than 93 connections.

| Offered load | Failed jobs | Failed calls | Job p50, p99, ms |
|---|---|---|---|
| 1,000,000 calls/s and 400,000 handoffs a minute | 0 | 0 of 25 million | 15, 213 |
| Then 2,000,000 calls/s | 0 | 0 of 30 million | 33, 256 |
| Then 4,000,000 calls/s and 800,000 handoffs a minute, beyond the machines' CPU | 1.7% | 6.9% | 199, failed |
| The next 20 s at peak; recovery takes 2.0 s | 0 | 0.4% | 8, 315 |

In an overload, the grid counts an operation that it cannot start within 2 s as failed. The machines decide much of this result. On another 112, with twice the
cores, the first row failed 5% (1–11) of jobs in three runs. Release 0.1.0 failed 2% and 10% there, and plain sockets 51%.

The largest run is a shortened `outages.toml` on 499 machines, mostly of one core, at 258,000 calls/s with onward gifts. Groups of 16 machines
lose power, pause and are cut off. Its 26 million calls and 128,000 gifts, with 83,000 order races and 158,000 unknown outcomes, have no violation.
No unaffected job or call failed. Schedulers spend 1,620 bytes a handoff.

### On one machine

These are runs of `scripts/run-experiment.sh` on virtual machines with 32 AMD EPYC cores. Jobs of `wide-short` have up to hundreds of references.

| Experiment | System | Runs | Job p50, ms | Job p99, ms | Call p99, ms | Cores of all nodes |
|---|---|---|---|---|---|---|
| `peak-short` | Tercet | 3 of 8 | 1.71 (1.66–1.81) | 4.99 (4.93–5.12) | 2.27 (2.08–2.27) | 16.2 (15.8–16.8) |
| | Release 0.1.0 | 3 of 8 | 1.70 (1.63–1.94) | 6.02 (5.70–9.34) | 2.21 (2.11–3.10) | 16.0 (15.6–17.9) |
| | gRPC | 1 of 3 | 24.6 | 7,730 | 3,970 | 30.3 |
| | Plain sockets | 2 of 6 | 0.70, 0.74 | 2.24, 2.37 | 2.11, 2.14 | 12.9, 13.4 |
| `wide-short` | Tercet | 5 | 5.57 (4.93–9.09) | 31.7 (27.9–72.7) | 4.42 (3.97–10.6) | 9.8 (8.9–12.2) |
| | Release 0.1.0 | 5 | 6.46 (6.08–6.72) | 55.3 (50.7–58.9) | 4.74 (4.22–4.86) | 9.4 (8.7–9.6) |
| | gRPC | 3 | 41.5 (27.6–112) | 819 (246–991) | 279 (73.7–893) | 19.8 (17.8–22.0) |
| | Plain sockets | 3 | 2.56 (1.92–3.20) | 18.9 (15.2–27.1) | 3.68 (2.56–6.08) | 5.4 (4.3–5.6) |

At peak, gRPC saturates the machine. The `peak-short` rows omit each group of runs in which the virtual CPUs waited over 10 s in total for the
hypervisor; that limit was chosen after the runs. Over all runs, the job p99 is 10.8 ms on Tercet, 11.6 on 0.1.0 and 4.2 on plain sockets, and the worst run of each had
failed jobs: 61, 4 and 8 of 4,042.

## One host

`tercet-bench` measures a one-core host beside tonic, tarpc, capnp-rpc and a **floor**: AES-GCM on raw sockets with no RPC layer.
Calls echo 64 bytes. There are three runs, on one of the same virtual machines, over loopback.

| Scenario | Tercet | tarpc | capnp-rpc | tonic | Floor |
|---|---|---|---|---|---|
| `stampede`, 5,000 new peers in 1 s: p50, ms | 1.63 (1.63–1.66) | 252 (235–333) | 389 (354–505) | 818 (722–1,044) | 1.41 (1.39–1.46) |
| `stampede`: p99, ms | 4.48 (2.66–9.28) | 393 (356–500) | 600 (585–676) | 1,041 (959–1,301) | 2.39 (2.26–2.47) |
| `stampede`: host µs a peer | 146 (144–149) | 243 (242–250) | 283 (278–283) | 321 (313–391) | 110 (103–117) |
| `handoff`, 20 ms round trip, first contact: p50, ms | 31.0 (30.9–31.4) | 72.4 (72.4–72.9) | 51.3 (51.3–51.4) | 72.8 (72.5–73.7) | 30.9 (30.8–31.0) |
| `fan_in`, 1,000 peers: host µs a call | 8.43 (8.37–9.91) | 16.6 (16.0–17.0) | 21.0 (21.0–26.0) | 36.6 (33.2–37.8) | 6.38 (5.48–6.51) |
| `pipelined`, 8 peers × 64 calls: host µs a call | 1.07 (0.971–1.10) | 2.43 (1.91–2.62) | 12.2 (12.2–12.3) | 10.0 (8.36–16.0) | 0.184 (0.180–0.202) |
| `latency`, every system polls: p50, µs | 24.6 (24.5–25.7) | 23.9 (22.4–24.1) | 28.2 (28.1–29.3) | 73.7 (70.0–83.9) | 14.8 (12.6–15.0) |
| `latency`, only Tercet [polls](../../docs/configuration.md#cpu): p50, µs | 24.1 (23.8–24.2) | 125 (115–128) | 135 (131–136) | 197 (190–210) | 104 (86.3–105) |
| `bulk` upload: GB/s a core | 2.22 (1.98–2.33) | 1.65 (1.65–1.66) | 1.44 (1.33–1.48) | 1.46 (1.40–1.47) | 2.56 (2.53–2.84) |
| `bulk` download: GB/s a core | 2.00 (1.98–2.12) | 1.34 (1.28–1.50) | 1.28 (1.19–1.49) | 1.48 (1.43–1.54) | 2.19 (2.09–2.22) |

Issuing a certificate takes 0.62 µs (0.61–0.67); an Ed25519 token takes 9.7 µs (9.7–10.2). An idle session takes 3,215 (3,209–3,218) bytes of resident
memory and no socket, and a reference with its object 516 bytes. While 30 peers release 1.8 million references, the longest unrelated call takes
6.8 ms (5.6–7.3); after 60,000 peers are killed, 9.7 ms (9.4–19.3).

| `cores`, one node | 1 core | 8 cores |
|---|---|---|
| Fan-in, thousand calls/s | 117 (101–120) | 664 (619–699) |
| Pipelined, 48 peers, thousand calls/s | 587 (527–728) | 3,574 (3,448–3,585) |
| Upload, GB/s | 1.85 (1.50–1.91) | 9.34 (7.86–10.1) |

### Message streams

`cargo run --release --example message_streams`, in `crates/tercet-bench`, streams 10 million log lines of about 40 bytes from one
thread to another on loopback, with five alternating runs. In three repetitions on a machine whose cores were all busy, Tercet
delivers 7.9 million a second (7.7–10.7), and tonic's server streaming 5.9 million (5.8–8.9). The ratio is 1.32 (1.20–1.33).
The reader's decoding limits both. A stalled reader stops its source after about 20,000 messages, and memory stays constant.
These figures are of an earlier development build, and have not been measured again.

### Under pressure

There are three runs, on the same machine. The floor of `isolation` uses TCP.

| Scenario | Tercet | tonic | Floor |
|---|---|---|---|
| `resumed`, 12,000 returning peers in 1 s: p99, ms | 2.75 (2.72–2.82) | 2,710 (2,580–3,150) | 2.11 (2.11–2.13) |
| `resumed`: host µs a peer | 77 (75–80) | 269 (260–303) | 23 (21–24) |
| `isolation`: four downloads alone, GB/s | 1.65 (1.56–2.00) | 1.05 (0.99–1.48) | 1.85 (1.85–2.03) |
| Beside 400 uploads of 100 bytes/s | 1.81 (1.51–1.92) | 1.16 (1.11–1.51) | 1.52 (1.47–2.15) |
| Beside 1,000 slow downloads | 1.47 (1.12–2.18) | 1.38 (0.77–1.48) | 2.04 (1.82–2.33) |
| Beside 300 paused uploads | 1.72 (1.66–1.93) | 1.46 (1.25–1.51) | 2.05 (1.93–2.19) |
| Beside 300 paused downloads | 0.86 (0.81–1.05) | 1.18 (1.13–1.59) | 1.97 (1.48–2.37) |
| Beside 300 paused callers | 1.67 (1.55–1.78) | 1.47 (1.25–1.57) | 2.15 (2.00–2.21) |
| 3,000 uploads, GB/s a core | 1.50 (1.29–1.63) | 1.05 (0.53–1.09) | 2.58 (2.35–2.63) |
| A 100 KiB call beside those: p99, ms | 67 (53–81) | 6,040 (5,040–21,400) | 598 (429–1,650) |
| `overload` of a host that can serve 5,000 calls/s: goodput at 2x | 4,050 (3,990–4,110) | 2,340 (2,280–2,340) | |
| Goodput at 10x | 3,850 (3,790–3,920) | 923 (813–1,290) | |

In `overload`, the load lasts 3 s, calls have a timeout of 1 s, and tonic has no layer that sheds load. A Tercet client that
asks for exactly its fair share has a p99 of 401 ms at 2x, where a fifth of its calls are not served, and 9 ms at 10x. TLS resumption in rustls keeps one X25519 agreement.

## The build cluster

Release 0.2.0 stored one copy of each blob. The figures are for the project of `check-bazel.sh` without the tool actions, with Bazel 7.7 and the default cluster sharing seven cores and one disk of an AMD
EPYC virtual machine. Each is the median of three runs, with the range.

| Measure | Result |
|---|---|
| 10,003 actions, one with a 2 GiB output | 90 s (85 to 93), or 112 actions a second |
| CPU an action | Workers 14.6 ms, Bazel 12.1 ms, shards 10.9 ms, the command 7.8 ms, gateway 2.9 ms, schedulers 1.0 ms |
| Scheduler bytes an action, in and out, with the job's description | 5,800 (5,600 to 5,900) |
| Peak memory of the cluster's largest process | 50 MiB (49 to 51) |
| One action at a time | 33 ms (32 to 34), against 26 ms (25 to 27) locally |
| Lua, 34 actions | 3.1 s (2.3 to 3.1) |
| Lua, with a busy worker killed and restarted | 2.7 s (2.4 to 2.7) |

The cluster's time goes mostly to the file system: a directory tree for each job, and two `fsync` calls for each blob.

## Python

These are of a development build before 0.3.0.

`python crates/tercet-python/benchmarks/compare.py` runs a Python client against a Python server on loopback, both
systems with encryption and mutual authentication. grpcio 1.86.1 sends raw bytes, without Protocol Buffers. The figures
are the median and range of three alternating runs, with Python 3.11 on six cores of an AMD EPYC virtual machine. **Its other
cores were busy**, so they are a rough comparison, not the peak of either system.

| | Tercet | grpcio |
|---|---|---|
| asyncio: 64 B echoes a second, 1 in flight | 1,488 (1,097 to 1,616) | 496 (482 to 833) |
| asyncio: 64 B echoes a second, 64 in flight | 38,612 (30,432 to 56,136) | 2,796 (2,755 to 4,021) |
| asyncio: 1 MiB echoes a second | 292 (279 to 304) | 85 (82 to 93) |
| asyncio: upload of a 512 MiB file, MB/s | 1,321 (1,150 to 1,463) | 454 (409 to 463) |
| Blocking: 64 B echoes a second | 1,407 (1,288 to 1,839) | 596 (442 to 669) |
| Blocking: 1 MiB echoes a second | 217 (216 to 298) | 100 (93 to 111) |
| Blocking: upload of a 512 MiB file, MB/s | 1,248 (1,215 to 1,271) | 478 (444 to 498) |

## The history checker

One run of `check_at_scale` on one core, with a development build before 0.3.0: 2.1 GiB of logs took 11 s to check, and their compact files of 20 MiB 1.3 s.
Those had at most 21 KiB for 11 workers, 304 KiB for a scheduler and 822 KiB for a shard.
