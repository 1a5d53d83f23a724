# Measuring behind a bottleneck

**Conclusion.** The grid, the simulator and the benchmark emulate a tail-drop queue, which loopback lacks.

Behind a link of 500 Mbit/s, a stampede of transfers lost up to half of the link. No test or workload showed it: loopback
and the simulators had no rate. The grid, the cluster simulator and the benchmark now each have a tail-drop queue.

## The grid

The kernel has since taken over the queues: see [Links for gigabytes](kernel-links.md).

**Where the queue is.** A `tbf` queue on the loopback interface would need no forwarder, but it is the sender's own
queue, so TCP gets backpressure from it. The user's bottleneck is a switch port, which only drops. The links therefore use
the forwarder of the delay faults. Those select packets by a firewall mark, after the socket has chosen its segment size
for loopback; links are routed by address, so sockets see an MTU of 1,500.

**One writing thread was too few.** With `stampede-link.toml --plain-sockets` at only 100 Mbit/s, 14% to 62% of packets
were over 20 ms late (three runs, six cores). The first guess was that the nodes starved the thread, but those runs already had a
niceness of -15. A profile showed 38% of its time in wake-ups of other cores: a write to a TUN device runs the receiver's
network stack. With a writing thread for each core, no packet was over 5 ms late in three runs. The report keeps
`link_late_share`, because that error looks like a slow network.

**The end of a job's transfer.** The scheduler could ask the worker for it, but that adds 5,000 calls to the stampede.
The report instead adds the scheduler's time to the first result and the worker's time from there.

`workloads/stampede-link.toml`, three runs each on six shared cores, with the paced scheduler of 0272ff7. The link needs 2.4 s.
The first two rows had one writing thread, and under 1% of late packets.

| System | First result p99, s | Median job, s | Last job, s | Packets dropped |
|---|---|---|---|---|
| Tercet | 0.199 (0.195–0.205) | 1.66 (1.59–2.56) | 3.60 (3.34–3.80) | 6.6% (5.1–7.5) |
| gRPC | 3.31 (3.24–5.24) | 2.33 (2.16–2.46) | 7.47 (7.08–10.6) | 14% (13–15) |
| Plain sockets | 3.11 (3.11–3.11) | 1.82 (1.82–1.90) | 6.55 (4.65–7.14) | 16% (15–16) |

## The simulator

A rate for datagrams alone would let a fallback to TCP bypass the bottleneck, and that fallback was the collapse. TCP on
such a path therefore has slow start, AIMD, and Linux's minimum timeouts for data and SYNs.

With 0272ff7, 8 of the first 12 seeds of `--cluster stampede --workers 500 --seconds 4` failed: 5.5% to 17% of bytes were
dropped, and the transfers took 1.35 to 1.7 times the link's time. All eight have a queue of 5 ms, or one of 20 ms at
100 Mbit/s. The 1 ms resolution of paused time was a suspect, but the grid's real sockets drop a similar share, as above.

## The benchmark

`tercet-bench link_stampede --variants main`: 5,000 downloads of 100 KB at 500 Mbit/s, for which the link needs 8 s. Three
runs on six shared cores, with 0272ff7. Finishing the transfers in turn would give a median of 3.5 s.

| System | First result p99, s | Median job, s | Last job, s | Residents' p99, s |
|---|---|---|---|---|
| Tercet | 0.066 (0.065–0.133) | 5.55 (5.41–5.73) | 8.67 (8.61–8.83) | 0.017 (0.014–0.031) |
| tonic | 6.05 (4.13–8.90) | 7.71 (6.93–8.18) | 51.4 (23.4–85.6) | 9.82 (9.66–10.3) |
