# What the fleet showed about the new core

**Conclusion.** A fleet shows extra round trips and full links, which loopback hides.

All runs used 112 machines; docs/performance.md has the method and the last figures (e2a709c).

**The redesign alone gained nothing on the main job.** Right after the switch, the job p50 and p99 were 8.1 and 25.1 ms, against
8.3 and 24.6 for 38cb950, although gifts of promises were in. Our guess was CPU time. A run with a 40 ms round trip showed the real
cause: the median job paid a whole extra round trip, for first calls and replies that did not fit the handshake. With that fixed,
the p50 was 6.7 ms. The same run showed that early jumbo probes had raised the schedulers' bytes a handoff from 1,010 to 2,316;
restricting the probes brought them to 1,093.

Three alternating runs. The old grid has its raised limits and precomputed keys; the new one has defaults.

| | 38cb950 | New core | Against the target |
|---|---|---|---|
| Job p50, ms | 8.1 (7.8–8.3) | 7.0 (6.7–7.2) | 1.25x plain sockets; 1.15x is missed |
| Job p99, ms | 29.7 (24.3–31.0) | 25.6 (24.3–26.9) | 1.25x; 1.2x is missed. The ranges overlap. |
| Cores | 23.7 (23.6–23.8) | 24.5 (24.5–24.6) | 35% fewer is missed |
| Cold stampede p99, ms | 203 (162–221) | 217 (137–262) | 12x; 3x is missed |
| Open sessions | 37 (33–53) | 41 (35–58) | 1.4x |
| Closed sessions | 57 (50–69) | 24 (24–32) | 1.25x |

**A stampede with 100 KB downloads is worse than before.** The downloads saturate the shard's tunnel, which loopback never shows.
Single runs; the first is from another fleet:

| | First result p99, s | Download p99, s | Residents' p99, ms | Shard, MiB |
|---|---|---|---|---|
| New core | 5.7 | 6.6 | 52 | 521 |
| With four handshakes an iteration, and 32 slot grants a second while handshakes wait | 5.9 | 13.0 | 274 | 531 |
| 38cb950 | 4.1 | 0.63 | 112 | 88 |

The throttle on grants (f41ebd4) gained nothing here or on loopback, so it is removed. The shard had thousands of connections for
streams that should fit datagrams. Our untested guess: queueing in the tunnel looks like blocked UDP, so sessions dial without a
slot, which adds to the queue.

**Not explained yet**

- At 1,000,000 calls/s, one run had no failure and a job p99 of 122 ms (five machines' outputs were missing), and a later one
  0.2% failed calls and 827 ms. There was no plain-socket run at that rate.
- Far past the knee, the checker reports calls that end 3 to 4 s after their bound, on workers whose own timers are up to 16 s late.
  Calls still fail after the load falls, probably because the generator works off its backlog.
- After an 11 s partition that included a scheduler's machine, recovery took 12 s, and a scheduler had 1,161 connections.
